package posix

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// startClusterWithReadOnlyMount starts the second mount read-only.
func startClusterWithReadOnlyMount(t *testing.T) *testcluster.Cluster {
	requireRoot(t)
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure:  func(node localcluster.Node, file *config.File) { file.Mount.ReadOnly = node.Name == "mount1" },
	})
}

func TestReadOnlyMount(t *testing.T) {
	runCases(t, startClusterWithReadOnlyMount(t),
		testReferencedLastPageGrows, testWritableBindMountRefusesChanges, testRemountAllowsChanges)
}

func TestMappedPageGrowsOnAReplacedReadOnlyMount(t *testing.T) {
	f := newFixture(t, startClusterWithReadOnlyMount(t))
	a, b := f.getPaths("file")
	saveFile(t, a, "first")
	reader := openFile(t, b, os.O_RDONLY)
	mapping := mapFile(t, reader, len("first"), unix.PROT_READ)
	require.Equal(t, "first", string(mapping))
	require.NoError(t, f.SignalNode(f.getMountNode(1), unix.SIGTERM))
	waitUntil(t, "the mount refuses new paths", func() bool { return unix.Access(b, unix.F_OK) != nil })
	require.NoError(t, unix.Unmount(f.Mounts[1], unix.MNT_DETACH))
	appendToFile(t, a, "next")
	require.Equal(t, "firstnext", readWholeFile(t, reader))
	require.NoError(t, errors.Join(unix.Munmap(mapping), reader.Close()))
	f.waitForMountExit(t, 1)
}

// spliceIntoPipe keeps a reference to the first page of file until the end of the test.
func spliceIntoPipe(t *testing.T, file *os.File) {
	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { pipeReader.Close() })
	defer pipeWriter.Close()
	_, err = unix.Splice(int(file.Fd()), new(int64), int(pipeWriter.Fd()), nil, kibibyte, 0)
	require.NoError(t, err)
}

func testReferencedLastPageGrows(t *testing.T, f fixture) {
	for name, referencePage := range map[string]func(*testing.T, *os.File){
		"splice": spliceIntoPipe,
		"mmap": func(t *testing.T, file *os.File) {
			require.Equal(t, "first", string(mapFile(t, file, len("first"), unix.PROT_READ)))
		},
	} {
		a, b := f.getPaths(name)
		expected := "first"
		saveFile(t, a, expected)
		reader := openFile(t, b, os.O_RDONLY)
		referencePage(t, reader)
		for range 3 {
			appendToFile(t, a, "next")
			expected += "next"
			require.Equal(t, expected, readWholeFile(t, reader), name)
			require.Equal(t, expected, copyCalls["sendfile"](t, reader, 0), name)
		}
	}
}

func testWritableBindMountRefusesChanges(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir directory; mkfifo fifo; echo -n data > file")
	require.NoError(t, unix.Setxattr(f.a+"/file", "user.name", []byte("value"), 0))
	bound := t.TempDir()
	bindMount(t, f.b, bound)
	require.NoError(t, unix.Mount("", bound, "", unix.MS_BIND|unix.MS_REMOUNT, ""))
	file, absent := bound+"/file", bound+"/absent"
	for name, err := range map[string]error{
		"access":      unix.Access(file, unix.W_OK),
		"open":        os.WriteFile(file, nil, 0o644),
		"create":      os.WriteFile(absent, nil, 0o644),
		"truncate":    os.Truncate(file, 0),
		"chmod":       os.Chmod(file, 0),
		"setxattr":    unix.Setxattr(file, "user.name", nil, 0),
		"removexattr": unix.Removexattr(file, "user.name"),
		"mkfifo":      unix.Mkfifo(absent, 0o644),
		"mkdir":       unix.Mkdir(absent, 0o755),
		"symlink":     unix.Symlink(file, absent),
		"link":        unix.Link(file, absent),
		"rename":      unix.Rename(file, absent),
		"renameat2":   unix.Renameat2(unix.AT_FDCWD, file, unix.AT_FDCWD, absent, unix.RENAME_NOREPLACE),
		"unlink":      unix.Unlink(file),
		"rmdir":       unix.Rmdir(bound + "/directory"),
	} {
		require.ErrorIs(t, err, unix.EROFS, name)
	}
	require.NoError(t, unix.Access(bound+"/fifo", unix.W_OK))
	require.Equal(t, "data", loadFile(t, file))
}

func testRemountAllowsChanges(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	require.NoError(t, unix.Mount("", f.Mounts[1], "", unix.MS_REMOUNT, ""))
	saveFile(t, b, "data")
	require.Equal(t, "data", loadFile(t, a))
}
