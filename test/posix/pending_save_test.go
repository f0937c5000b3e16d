package posix

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// isUnmapWritebackSynchronous reports whether munmap waits for the replies to its WRITE requests.
// Linux before 6.16 writes back from temporary pages.
func isUnmapWritebackSynchronous(t *testing.T) bool {
	var name unix.Utsname
	require.NoError(t, unix.Uname(&name))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	return major > 6 || major == 6 && minor >= 16
}

func testOpenOnOtherMountAfterUnmapSeesMappedWrites(t *testing.T, f fixture) {
	const size = 256 << 10
	if !isUnmapWritebackSynchronous(t) {
		t.Skip("munmap can return before the mount receives the dirty pages on Linux before 6.16")
	}
	writerPath, readerPath := f.getPaths("file")
	saveFile(t, writerPath, makeRandomContent(size))
	for range 10 {
		file := openFile(t, writerPath, os.O_RDWR)
		mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		expected := makeRandomContent(size)
		copy(mapping, expected)
		statPath(t, readerPath) // The other mount may lease the state.
		require.NoError(t, unix.Munmap(mapping))
		requireSameBytes(t, expected, loadFile(t, readerPath))
		writerPath, readerPath = readerPath, writerPath
	}
}

func testWritebackOfMappingInUsePublishesNothing(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old old")
	file := openFile(t, a, os.O_RDWR)
	var mappings [2][]byte
	for index := range mappings {
		var err error
		mappings[index], err = unix.Mmap(int(file.Fd()), 0, 7, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	copy(mappings[0], "new")
	require.NoError(t, unix.Munmap(mappings[0]))
	require.Equal(t, "old old", loadFile(t, b))
	copy(mappings[1][4:], "new")
	require.NoError(t, unix.Munmap(mappings[1]))
	require.Equal(t, "new new", loadFile(t, b))
}
