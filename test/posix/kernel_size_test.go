package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// raceDuration is how long a test repeats the calls of a race.
const raceDuration = 4 * time.Second

var shortText, longText = strings.Repeat("o", 10), strings.Repeat("n", 100)

// Copies, SEEK_END and the offset after an append use the size that the kernel has stored.
func TestKernelHasTheSizeOfEachDescriptor(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testCopyFromUnusedDescriptorHasAWholeVersion,
		testCopyAfterOpenHasTheNewSize,
		testCopyAfterHandOffHasTheNewSize,
		testCopyAfterLockHasTheSizeOfALocalSave,
		testLockRaisesTheSizeOfACachedDescriptor,
		testCopyIgnoresSeekOfAnotherOpen,
		testOffsetAfterLockedAppend,
		testFstatDescribesItsOwnDescriptor,
		testSeekEndUnderLockDespiteOtherOpens,
	)
}

func TestReadWriteOpenSeesNoStalePages(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t), testConcurrentOpensAfterRewrite, testOpenDuringSaveOfAMapping)
}

// repeatInBackground calls step until it fails or stop is called, which also happens when the test ends.
func repeatInBackground(t *testing.T, step func() error) (stop func()) {
	var group errgroup.Group
	var isStopped atomic.Bool
	group.Go(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = step()
		}
		return err
	})
	stop = func() {
		if !isStopped.Swap(true) {
			require.NoError(t, group.Wait())
		}
	}
	t.Cleanup(stop)
	return stop
}

// forEachCopyCall runs check on a new file with shortText. copyAll repeats the call until it returns no bytes.
func forEachCopyCall(t *testing.T, f fixture, check func(t *testing.T, a, b string, copyAll func(*os.File) string)) {
	for name, copyFrom := range copyCalls {
		t.Run(name, func(t *testing.T) {
			a, b := newFixture(t, f.Cluster).getPaths(name)
			saveFile(t, a, shortText)
			check(t, a, b, func(source *os.File) (content string) {
				for part := copyFrom(t, source, 0); part != ""; part = copyFrom(t, source, int64(len(content))) {
					content += part
				}
				return content
			})
		})
	}
}

func seekFile(t *testing.T, file *os.File, whence int) int {
	t.Helper()
	offset, err := file.Seek(0, whence)
	require.NoError(t, err)
	return int(offset)
}

func testCopyFromUnusedDescriptorHasAWholeVersion(t *testing.T, f fixture) {
	for _, readsFirst := range []bool{false, true} {
		forEachCopyCall(t, f, func(t *testing.T, a, b string, copyAll func(*os.File) string) {
			source := openFile(t, a, os.O_RDWR)
			saveFile(t, b, longText)
			statPath(t, a)
			if readsFirst {
				require.Equal(t, longText, readWholeFile(t, source))
			}
			require.Equal(t, longText, copyAll(source))
		})
	}
}

func testCopyAfterOpenHasTheNewSize(t *testing.T, f fixture) {
	forEachCopyCall(t, f, func(t *testing.T, a, b string, copyAll func(*os.File) string) {
		runShell(t, f.a, `exec 3<>"$1"; stat - <&3`, a)
		saveFile(t, b, longText)
		require.Equal(t, longText, copyAll(openFile(t, a, os.O_RDWR)))
	})
}

func testCopyAfterHandOffHasTheNewSize(t *testing.T, f fixture) {
	forEachCopyCall(t, f, func(t *testing.T, a, _ string, copyAll func(*os.File) string) {
		require.NoError(t, os.Remove(a))
		temporary := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_EXCL|os.O_APPEND)
		writeString(t, temporary, shortText)
		require.NoError(t, temporary.Sync())
		require.NoError(t, temporary.Truncate(0))
		writeString(t, temporary, longText)
		require.Equal(t, longText, copyAll(openFile(t, a, os.O_RDWR)))
	})
}

func testCopyAfterLockHasTheSizeOfALocalSave(t *testing.T, f fixture) {
	forEachCopyCall(t, f, func(t *testing.T, a, _ string, copyAll func(*os.File) string) {
		setLock := func(file *os.File, lockType int16) {
			require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: lockType}))
		}
		source, writer := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_WRONLY)
		setLock(source, unix.F_WRLCK)
		setLock(source, unix.F_UNLCK)
		setLock(writer, unix.F_WRLCK)
		writeString(t, writer, longText)
		setLock(writer, unix.F_UNLCK)
		setLock(source, unix.F_WRLCK)
		require.Equal(t, longText, copyAll(source))
	})
}

func testLockRaisesTheSizeOfACachedDescriptor(t *testing.T, f fixture) {
	forEachCopyCall(t, f, func(t *testing.T, a, b string, copyAll func(*os.File) string) {
		earlier := openFile(t, a, os.O_RDWR)
		mapping := mapFile(t, earlier, len(shortText), unix.PROT_READ)
		require.Equal(t, shortText, string(mapping))
		source := openFile(t, a, os.O_RDWR)
		require.NoError(t, errors.Join(unix.Munmap(mapping), earlier.Close()))
		saveFile(t, b, longText)
		require.NoError(t, unix.Flock(int(source.Fd()), unix.LOCK_EX))
		require.Equal(t, longText, copyAll(source))
	})
}

// openWithTwoSizes returns read-write descriptors of path that have shortText and longText.
func openWithTwoSizes(t *testing.T, path string) (shorter, longer *os.File) {
	shorter = openFile(t, path, os.O_RDWR)
	require.Equal(t, shortText, readWholeFile(t, shorter))
	longer = openFile(t, path, os.O_RDWR)
	writeString(t, longer, longText)
	require.NoError(t, longer.Sync())
	return shorter, longer
}

func testCopyIgnoresSeekOfAnotherOpen(t *testing.T, f fixture) {
	forEachCopyCall(t, f, func(t *testing.T, a, _ string, copyAll func(*os.File) string) {
		shorter, longer := openWithTwoSizes(t, a)
		require.Equal(t, len(shortText), seekFile(t, shorter, io.SeekEnd))
		require.Equal(t, longText, copyAll(longer))
	})
}

func testOffsetAfterLockedAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("records")
	var appenders []*os.File
	for _, path := range []string{a, a, b} {
		appenders = append(appenders, openFile(t, path, os.O_WRONLY|os.O_CREATE|os.O_APPEND))
	}
	for turn := range 3 * len(appenders) {
		appender := appenders[turn%len(appenders)]
		require.NoError(t, unix.Flock(int(appender.Fd()), unix.LOCK_EX))
		writeString(t, appender, shortText)
		require.Equal(t, (turn+1)*len(shortText), seekFile(t, appender, io.SeekCurrent))
		require.NoError(t, unix.Flock(int(appender.Fd()), unix.LOCK_UN))
	}
}

func testFstatDescribesItsOwnDescriptor(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, shortText)
	shorter, longer := openWithTwoSizes(t, a)
	for file, text := range map[*os.File]string{shorter: shortText, longer: longText} {
		require.EqualValues(t, len(text), statFile(t, file).Size)
		child := exec.CommandContext(t.Context(), "stat", "--printf=%s", "-")
		child.Stdin = file
		output, err := child.Output()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(len(text)), string(output))
	}
}

func testSeekEndUnderLockDespiteOtherOpens(t *testing.T, f fixture) {
	a, _ := f.getPaths("mailbox")
	saveFile(t, a, shortText)
	shorter, longer := openWithTwoSizes(t, a)
	holders := []*os.File{openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)}
	for file, text := range map[*os.File]string{shorter: shortText, longer: longText} {
		repeatInBackground(t, func() error {
			if offset, err := file.Seek(0, io.SeekEnd); err != nil || int(offset) != len(text) {
				return fmt.Errorf("SEEK_END without a lock gave %d, expected %d: %w", offset, len(text), err)
			}
			return unix.Fstat(int(file.Fd()), new(unix.Stat_t))
		})
	}
	size := len(longText)
	for turn, deadline := 0, time.Now().Add(raceDuration); time.Now().Before(deadline); turn++ {
		holder := holders[turn%len(holders)]
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
		for range 10 {
			require.Equal(t, size, seekFile(t, holder, io.SeekEnd))
		}
		size = 1 + turn*37%150
		require.NoError(t, holder.Truncate(int64(size)))
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_UN))
	}
}

// A file whose name ends in -wal is read through the page cache.
func testConcurrentOpensAfterRewrite(t *testing.T, f fixture) {
	const size, readerCount = 8 * mebibyte, 3
	a, b := f.getPaths("data-wal")
	deadline := time.Now().Add(raceDuration)
	for version := 'a'; version <= 'z' && time.Now().Before(deadline); version++ {
		saveFile(t, b, strings.Repeat(string(version), size))
		var readers errgroup.Group
		for range readerCount {
			readers.Go(func() error {
				file, err := os.OpenFile(a, os.O_RDWR, 0)
				if err != nil {
					return err
				}
				defer file.Close()
				lastByte := make([]byte, 1)
				if _, err := file.ReadAt(lastByte, size-1); err != nil || rune(lastByte[0]) != version {
					return fmt.Errorf("read %q after the save of %q: %w", lastByte, version, err)
				}
				// This reference keeps the kernel from evicting the node with its pages.
				reference, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), unix.O_PATH, 0)
				if err != nil {
					return err
				}
				t.Cleanup(func() { reference.Close() })
				_, err = file.ReadAt(make([]byte, size), 0)
				return err
			})
		}
		require.NoError(t, readers.Wait())
	}
}

func testOpenDuringSaveOfAMapping(t *testing.T, f fixture) {
	const size, counterOffset = 16 * mebibyte, 16*mebibyte - 8
	a, _ := f.getPaths("data")
	saveFile(t, a, strings.Repeat("0", size))
	mapping := mapFile(t, openFile(t, a, os.O_RDWR), size, unix.PROT_READ|unix.PROT_WRITE)
	repeatInBackground(t, func() error {
		for offset := 0; offset < size; offset += os.Getpagesize() {
			mapping[0] += mapping[offset]
		}
		return unix.Msync(mapping, unix.MS_SYNC)
	})
	for counter, deadline := 1, time.Now().Add(raceDuration); time.Now().Before(deadline); counter++ {
		expected, actual := fmt.Sprintf("%08d", counter), make([]byte, 8)
		writer := openFile(t, a, os.O_WRONLY)
		writeStringAt(t, writer, expected, counterOffset)
		require.NoError(t, writer.Close())
		reader := openFile(t, a, os.O_RDWR)
		_, err := reader.ReadAt(actual, counterOffset)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		require.NoError(t, reader.Close())
	}
}
