package posix

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The kernel has one page cache and one size for the opens of a bind-mounted file, and for those of a mapped file.
func TestOpensThatShareAKernelInode(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testCachedReadEndsAtTheMappedCopy,
		testFollowersOfABindMountedFile,
		testBindMountedReaderDuringStores,
		testBindMountedReaderAfterAMapping,
		testStatOfBindMountedFileAfterStatByName,
		testSendfileOfUnsavedBytesBesideAMapping,
		testCopyDuringSeekOfAnotherOpen,
	)
}

// bindMountFile returns the path of a bind mount of the file source.
func bindMountFile(t *testing.T, source string) string {
	target := t.TempDir() + "/file"
	saveFile(t, target, "")
	bindMount(t, source, target)
	return target
}

func testCachedReadEndsAtTheMappedCopy(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, shortText)
	writer := openFile(t, a, os.O_RDWR)
	writeString(t, writer, "w")
	require.Equal(t, shortText, string(mapFile(t, openFile(t, a, os.O_RDWR), len(shortText), unix.PROT_READ)))
	reader := openFile(t, a, os.O_RDWR)
	writeStringAt(t, writer, "w", mebibyte)
	requireSameBytes(t, shortText, readWholeFile(t, reader))
}

func testFollowersOfABindMountedFile(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	saveFile(t, a, "")
	bound := bindMountFile(t, a)
	require.Zero(t, countWrongReads(t, bound, bound, 0, "read", "read", "sendfile", "sendfile"))
}

func testBindMountedReaderDuringStores(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "0000")
	bound := bindMountFile(t, a)
	reader := openFile(t, bound, os.O_RDONLY)
	_, err := unix.Mmap(int(openFile(t, bound, os.O_RDWR).Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.ErrorIs(t, err, unix.ENODEV)
	require.Equal(t, "0000", readWholeFile(t, reader))
}

func testBindMountedReaderAfterAMapping(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "0000")
	bound := bindMountFile(t, a)
	mapping := mapFile(t, openFile(t, bound, os.O_RDWR), 4, unix.PROT_READ|unix.PROT_WRITE)
	reader := openFile(t, bound, os.O_RDONLY)
	private, err := unix.Mmap(int(reader.Fd()), 0, 4, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(private)) }()
	copy(mapping, "AA")
	require.Equal(t, "0000", readWholeFile(t, reader))
	require.Contains(t, []string{"0000", "AA00"}, string(private))
	knownbug.ExpectFailure(t, "bind-mounted-file", string(private) == "AA00", "a private mapping showed unsaved stores")
}

func testStatOfBindMountedFileAfterStatByName(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, shortText)
	bound := bindMountFile(t, a)
	statPath(t, a)
	saveFile(t, b, longText)
	require.EqualValues(t, len(longText), statPath(t, bound).Size)
}

// The two opens have the same registers and the same path. Only its owner may open a file with O_NOATIME.
func TestOpenOfBindMountAfterIdenticalRefusedOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Options{MountCount: 2}))
	requirePrograms(t, "python3")
	const program = `
import ctypes, os, subprocess, sys
name, remote = sys.argv[1:]
libc, link = ctypes.CDLL(None), os.path.abspath(b"link")
for version in range(30):
    subprocess.run(["mount", "--bind", name, "bound"], check=True)
    for target, user in (name, 99), ("bound", 0):
        if user == 0:
            with open(remote, "wb") as file: file.write(b"%d." % version)
        os.symlink(target, link); libc.setfsuid(user)
        descriptor = libc.open(link, os.O_RDONLY | os.O_NOATIME, 0, 0, 0, 0)
        libc.setfsuid(0); os.unlink(link)
        assert (descriptor < 0) == (user != 0)
    actual = os.read(descriptor, 100)
    os.close(descriptor)
    subprocess.run(["umount", "--lazy", "bound"], check=True)
    assert actual == b"%d." % version, f"read {actual} after the save of {version}"`
	a, b := f.getPaths("file")
	saveFile(t, b, "initial")
	runShell(t, f.Directory, `touch bound; python3 -c "$@"`, program, a, b)
}

func testSendfileOfUnsavedBytesBesideAMapping(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "0000")
	writer := openFile(t, a, os.O_RDWR)
	writeString(t, writer, "AAAA")
	require.Equal(t, "0000", string(mapFile(t, openFile(t, a, os.O_RDWR), 4, unix.PROT_READ)))
	actual := copyCalls["sendfile"](t, writer, 0)
	require.Equal(t, "AAAA", actual)
}

func testCopyDuringSeekOfAnotherOpen(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, shortText)
	shorter, longer := openWithTwoSizes(t, a)
	repeatInBackground(t, func() error { _, err := shorter.Seek(0, io.SeekEnd); return err })
	expected := longText[len(shortText):]
	actual := expected
	for deadline := time.Now().Add(raceDuration); actual == expected && time.Now().Before(deadline); {
		actual = copyCalls["copy_file_range"](t, longer, int64(len(shortText)))
	}
	require.Equal(t, expected, actual)
}

func TestSavesThatReadersMustNotice(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testSaveIsNewerThanOutputOfReadWriteOpen,
		testOpenDuringDelayedSaveOfAMapping,
		testOpenAfterUnmapOnAPausedMount,
	)
}

func testSaveIsNewerThanOutputOfReadWriteOpen(t *testing.T, f fixture) {
	for name, readerDirectory := range map[string]string{"SameMount": f.a, "OtherMount": f.b} {
		a, b := f.getPaths(name)
		saveFile(t, a, "old")
		writer := openFile(t, a, os.O_WRONLY)
		writeString(t, writer, "new")
		statFile(t, writer)
		reader := openFile(t, readerDirectory+"/"+name, os.O_RDWR)
		saveFile(t, b+".output", readWholeFile(t, reader))
		require.NoError(t, errors.Join(reader.Close(), writer.Close()))
		input, output := statPath(t, b), statPath(t, b+".output")
		require.Greater(t, input.Mtim.Nano(), output.Mtim.Nano(), name)
	}
}

// munmap does not wait for the save, and a lookup on another mount waits for only 5 s.
func testOpenDuringDelayedSaveOfAMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	previous, next := makeRandomContent(64*kibibyte), makeRandomContent(64*kibibyte)
	saveFile(t, a, previous)
	writer := openFile(t, a, os.O_RDWR)
	mapping := mapFile(t, writer, len(next), unix.PROT_READ|unix.PROT_WRITE)
	require.NoError(t, writer.Close())
	copy(mapping, next)
	signalStorageNodes := func(signal syscall.Signal) {
		for _, node := range f.ListNodes(localcluster.RoleStorage) {
			require.NoError(t, f.SignalNode(node, signal))
		}
	}
	signalStorageNodes(syscall.SIGSTOP)
	resumption := time.AfterFunc(8*time.Second, func() { signalStorageNodes(syscall.SIGCONT) })
	defer resumption.Stop()
	require.NoError(t, unix.Munmap(mapping))
	requireSameBytes(t, next, loadFile(t, b))
}

// Without dirty pages, munmap returns before the mount has received any request.
func testOpenAfterUnmapOnAPausedMount(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	writer := openFile(t, a, os.O_RDWR)
	first, second := mapFile(t, writer, 3, unix.PROT_READ|unix.PROT_WRITE), mapFile(t, writer, 3, unix.PROT_READ)
	require.NoError(t, writer.Close())
	copy(first, "new")
	require.NoError(t, unix.Munmap(first))
	require.Equal(t, "old", loadFile(t, b)) // It waits until the lock of that writeback has ended.
	require.NoError(t, f.SignalNode(f.getMountNode(0), syscall.SIGSTOP))
	resumeMount := func() { require.NoError(t, f.SignalNode(f.getMountNode(0), syscall.SIGCONT)) }
	defer resumeMount()
	require.NoError(t, unix.Munmap(second))
	actual := loadFile(t, b)
	resumeMount()
	require.Contains(t, []string{"old", "new"}, actual)
	waitUntil(t, "the mapping is saved", func() bool { return loadFile(t, b) == "new" })
	knownbug.ExpectFailure(t, "mapping-after-close", actual == "old", "an open after munmap missed stores")
}

func TestOpenEndsDespiteContinuousWritebackOfAMapping(t *testing.T) {
	t.Parallel()
	a, b := newFixture(t, startCluster(t)).getPaths("file")
	saveFile(t, a, "old")
	writer := openFile(t, a, os.O_RDWR)
	duplicate, err := unix.Dup(int(writer.Fd()))
	require.NoError(t, errors.Join(err, unix.Close(duplicate)))
	deadline := time.Now().Add(waitTimeout)
	writeBack := func() error {
		mapping, err := unix.Mmap(int(writer.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		if time.Now().Before(deadline) {
			copy(mapping, "new")
		}
		return unix.Munmap(mapping)
	}
	require.NoError(t, writeBack())
	repeatInBackground(t, writeBack)
	require.Equal(t, "old", loadFile(t, b))
	require.True(t, time.Now().Before(deadline), "the open waited until the writebacks ended")
}
