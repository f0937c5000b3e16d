package posix

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func testEveryKindOfWriteRemovesSetID(t *testing.T, f fixture) {
	a, b := f.getPaths("program")
	api, apiPath := f.Connect(t).WithUser(otherUser.toClientUser()), f.getNamespacePath("program")
	editOpenFile := func(edit func(descriptor int) error) func() error {
		return func() error {
			file := openFile(t, a, os.O_RDWR)
			require.NoError(t, otherUser.run(func() error { return edit(int(file.Fd())) }))
			require.Zero(t, statFile(t, file).Mode&(unix.S_ISUID|unix.S_ISGID), "before the save")
			return file.Close()
		}
	}
	for name, write := range map[string]func() error{
		"write": editOpenFile(func(descriptor int) error {
			_, err := unix.Write(descriptor, []byte("x"))
			return err
		}),
		"fallocate":    editOpenFile(func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 1) }),
		"ftruncate":    editOpenFile(func(descriptor int) error { return unix.Ftruncate(descriptor, 1) }),
		"truncate":     func() error { return otherUser.run(func() error { return os.Truncate(a, 1) }) },
		"API write":    func() error { return api.WriteFile(t.Context(), apiPath, []byte("x"), 0) },
		"API truncate": func() error { return api.Truncate(t.Context(), apiPath, 1) },
	} {
		for _, mode := range []uint32{0o6777, 0o2666} {
			saveFile(t, a, "code")
			require.NoError(t, unix.Chmod(b, mode))
			require.NoError(t, write(), name)
			require.Equal(t, mode&0o777, statPath(t, b).Mode&0o7777, "%s on mode %o", name, mode)
		}
	}
}

func testFIFORefusesWriterWithoutPermission(t *testing.T, f fixture) {
	path := f.a + "/fifo"
	runShell(t, f.a, "mkfifo -m 644 fifo")
	peer := openFile(t, path, os.O_RDWR)
	require.ErrorIs(t, otherUser.open(path, os.O_WRONLY), unix.EACCES)
	require.ErrorIs(t, otherUser.open(path, os.O_RDWR), unix.EACCES)

	var reader, location *os.File
	require.NoError(t, otherUser.run(func() (err error) {
		if location, err = os.OpenFile(path, unix.O_PATH, 0); err == nil {
			reader, err = os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		}
		return err
	}))
	defer location.Close()
	defer reader.Close()
	link := fmt.Sprintf("/proc/self/fd/%d", location.Fd())
	require.ErrorIs(t, otherUser.open(link, os.O_WRONLY|unix.O_NONBLOCK), unix.ENXIO, "it must have no peer")
	writeString(t, peer, "x")
	_, err := reader.Read(make([]byte, 1))
	require.NoError(t, err)
}
