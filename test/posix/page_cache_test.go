package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/cachehelper"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestPageCacheWithSeveralOpens(t *testing.T) {
	requireRoot(t)
	t.Parallel()
	runCases(t, startCluster(t),
		testSendfileBesideAnUnsavedExtension,
		testSendfileBesideAnExtensionByTruncation,
		testSendfileAfterCallOfALongerOpen,
		testSendfileDuringFstatOfALongerOpen,
		testFstatBesideAnUnusedOpen,
		testCopyAfterSendfileOfAShorterVersion,
		testLockedCopyAfterGrowthOfAnEndedMapping,
		testCloseWriteEventOfAGrowingFile,
		testLinkOfAGrowingFileIntoTheRoot,
		testFsyncByReadersOfAGrowingFile,
	)
}

func testSendfileBesideAnUnsavedExtension(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "")
	source, other := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	appendToFile(t, a, shortText)
	require.Equal(t, shortText, readWholeFile(t, other))
	writeStringAt(t, other, longText, int64(len(shortText)))
	require.Equal(t, shortText, sendWholeFile(t, source))
}

const extendedBytes = 13000

// openBesideAnExtension returns an unused open of path, which has shortText, and another open of extendedBytes.
func openBesideAnExtension(t *testing.T, path string) (source, other *os.File) {
	saveFile(t, path, "")
	source, other = openFile(t, path, os.O_RDWR), openFile(t, path, os.O_RDWR)
	appendToFile(t, path, shortText)
	require.NoError(t, other.Truncate(extendedBytes))
	return source, other
}

func trySendWholeFile(source *os.File) (string, error) {
	buffer := make([]byte, extendedBytes)
	count, err := rangeReaders["sendfile"](int(source.Fd()), buffer, 0)
	if err != nil {
		return "", err
	}
	return string(buffer[:count]), nil
}

func sendWholeFile(t *testing.T, source *os.File) string {
	content, err := trySendWholeFile(source)
	require.NoError(t, err)
	return content
}

func testSendfileBesideAnExtensionByTruncation(t *testing.T, f fixture) {
	for index := range 50 {
		a, _ := f.getPaths(fmt.Sprint("file", index))
		source, _ := openBesideAnExtension(t, a)
		requireSameBytes(t, shortText, sendWholeFile(t, source))
	}
}

// Each call raises the kernel's size while the last page of source is cached.
func testSendfileAfterCallOfALongerOpen(t *testing.T, f fixture) {
	for name, callOther := range map[string]func(*os.File) error{
		"fstat":     func(other *os.File) error { _, err := other.Stat(); return err },
		"lseek":     func(other *os.File) error { _, err := other.Seek(0, io.SeekEnd); return err },
		"fchmod":    func(other *os.File) error { return other.Chmod(0o600) },
		"ftruncate": func(other *os.File) error { return other.Truncate(2 * extendedBytes) },
		"pwrite":    func(other *os.File) error { _, err := other.WriteAt([]byte("w"), extendedBytes-1); return err },
		"open":      func(other *os.File) error { openFile(t, other.Name(), os.O_RDWR); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := f.getPaths(name)
			source, other := openBesideAnExtension(t, a)
			requireSameBytes(t, shortText, sendWholeFile(t, source))
			require.NoError(t, callOther(other))
			requireSameBytes(t, shortText, sendWholeFile(t, source))
		})
	}
}

func testSendfileDuringFstatOfALongerOpen(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	source, other := openBesideAnExtension(t, a)
	repeatInBackground(t, func() error { _, err := other.Stat(); return err })
	for deadline := time.Now().Add(raceDuration); time.Now().Before(deadline); {
		requireSameBytes(t, shortText, sendWholeFile(t, source))
	}
}

func testFstatBesideAnUnusedOpen(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, longText)
	used := openFile(t, a, os.O_RDWR)
	require.Equal(t, longText, readWholeFile(t, used))
	unused := openFile(t, a, os.O_RDWR)
	saveFile(t, b, shortText)
	require.EqualValues(t, len(longText), statFile(t, used).Size)
	require.EqualValues(t, len(shortText), statFile(t, unused).Size)
}

func testCopyAfterSendfileOfAShorterVersion(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, longText)
	source, other := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.Equal(t, longText, readWholeFile(t, source))
	saveFile(t, b, shortText)
	require.NoError(t, unix.Flock(int(other.Fd()), unix.LOCK_EX))
	require.Equal(t, shortText, sendWholeFile(t, other))
	require.Equal(t, longText[len(shortText):], copyCalls["copy_file_range"](t, source, int64(len(shortText))))
}

func testLockedCopyAfterGrowthOfAnEndedMapping(t *testing.T, f fixture) {
	for name, copyFrom := range copyCalls {
		a, _ := f.getPaths(name)
		saveFile(t, a, shortText)
		source := openFile(t, a, os.O_RDWR)
		for _, step := range [][]string{{"r+b", "mmap.mmap(file.fileno(), 0)[0]"}, {"ab", `file.write(b"next")`}} {
			startSteppedProgram(t, f.a, `
with open(sys.argv[1], sys.argv[2]) as file:
    fcntl.lockf(file, fcntl.LOCK_EX)
    `+step[1], name, step[0]).waitForExit()
		}
		requireProcessLock(t, source, unix.F_WRLCK, 0, 0)
		require.Equal(t, "next", copyFrom(t, source, int64(len(shortText))), name)
	}
}

func testCloseWriteEventOfAGrowingFile(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, shortText)
	reader := openFile(t, a, os.O_RDONLY)
	require.Equal(t, shortText, string(mapFile(t, reader, len(shortText), unix.PROT_READ)))
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, a, unix.IN_CLOSE_WRITE)
	require.NoError(t, err)
	writeString(t, openFile(t, a, os.O_WRONLY|os.O_APPEND), "next")
	_, err = unix.Read(watcher, make([]byte, kibibyte))
	require.ErrorIs(t, err, unix.EAGAIN, "IN_CLOSE_WRITE arrived while the writer was open")
	require.Equal(t, shortText+"next", readWholeFile(t, reader))
}

// requireNoHelperTimeout repeats steps concurrently with appends to path, and requires that no call deadlocks.
func requireNoHelperTimeout(t *testing.T, path string, duration time.Duration, steps ...func() error) {
	writer := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	appendLine := func() error { _, err := writer.WriteString("line\n"); return err }
	for index, step := range append(steps, appendLine) {
		stop := repeatInBackground(t, func() error {
			time.Sleep(time.Millisecond)
			start := time.Now()
			err := step()
			if elapsed := time.Since(start); elapsed > cachehelper.Timeout-time.Second {
				return errors.Join(err, fmt.Errorf("step %d took %v", index, elapsed))
			}
			return err
		})
		defer stop()
	}
	time.Sleep(duration)
}

func testLinkOfAGrowingFileIntoTheRoot(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	saveFile(t, a, "x")
	link, buffer := f.Mounts[0]+"/link", make([]byte, mebibyte)
	requireNoHelperTimeout(t, a, raceDuration, func() error {
		reader, err := os.Open(a)
		if err != nil {
			return err
		}
		_, err = reader.Read(buffer)
		return errors.Join(err, os.Link(a, link), os.Remove(link), reader.Close())
	})
}

func testFsyncByReadersOfAGrowingFile(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	saveFile(t, a, "x")
	var steps []func() error
	for range 3 {
		// Each reopened O_PATH descriptor has its own kernel inode.
		reader := openFile(t, fmt.Sprintf("/proc/self/fd/%d", openFile(t, a, unix.O_PATH).Fd()), os.O_RDONLY)
		steps = append(steps, func() error {
			status, err := reader.Stat()
			if err != nil {
				return err
			}
			const flags = unix.MAP_SHARED | unix.MAP_POPULATE
			mapping, err := unix.Mmap(int(reader.Fd()), 0, int(status.Size()), unix.PROT_READ, flags)
			if err != nil {
				return err
			}
			return errors.Join(reader.Sync(), reader.Sync(), unix.Munmap(mapping))
		})
	}
	requireNoHelperTimeout(t, a, raceDuration, steps...)
}

func TestOpenThroughBindMountAfterUnmount(t *testing.T) {
	requireRoot(t)
	t.Parallel()
	cluster, bound := startCluster(t), t.TempDir()
	bindMount(t, cluster.Mounts[0], bound)
	require.NoError(t, unix.Unmount(cluster.Mounts[0], unix.MNT_DETACH))
	for range repetitionCount {
		for _, expected := range []string{longText, shortText} {
			saveFile(t, cluster.Mounts[1]+"/file", expected)
			file := openFile(t, bound+"/file", os.O_RDWR)
			require.Equal(t, expected, readWholeFile(t, file))
			require.NoError(t, file.Close())
		}
	}
}

func TestSplicedLastPageOnAReadOnlyMount(t *testing.T) {
	requireRoot(t)
	t.Parallel()
	f := newFixture(t, startCluster(t))
	require.NoError(t, unix.Mount("", f.Mounts[0], "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	a, b := f.getPaths("log")
	saveFile(t, b, "first")
	reader := openFile(t, a, os.O_RDONLY)
	spliceIntoPipe(t, reader)
	appendToFile(t, b, "next")
	copied := copyCalls["sendfile"](t, reader, 0)
	require.Contains(t, []string{"first", "firstnext"}, copied)
	content, err := io.ReadAll(reader)
	if err == nil {
		require.Equal(t, "firstnext", string(content))
	} else {
		require.ErrorIs(t, err, unix.EIO)
	}
	knownbug.ExpectFailure(t, "reads-5", err != nil || copied == "first", "a reader missed a saved append")
}

// At the kernel's size, sendfile returns 0 without the request that would rebase an unused descriptor.
func testSendfileAfterSaveOfAnEmptyFile(t *testing.T, f fixture) {
	for name, copyFrom := range copyCalls {
		for index, directory := range []string{f.a, f.b} {
			name := fmt.Sprint(name, index)
			a, _ := f.getPaths(name)
			saveFile(t, a, "")
			sources := []*os.File{openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR|os.O_APPEND)}
			openFile(t, a, os.O_RDWR)
			appendToFile(t, directory+"/"+name, shortText)
			for _, source := range sources {
				require.Equal(t, shortText, copyFrom(t, source, 0), name)
			}
		}
	}
}
