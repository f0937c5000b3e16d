package posix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	earlyReadMetric     = "vulcan_mount_early_reads_total"
	earlyReadRoundCount = 50
)

// TestEarlyReads covers N2 for the LOOKUPs whose read starts before the caller
// waits for a kernel lock.
func TestEarlyReads(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testRenameReadsBothNamesEarly,
		testStatInLockedDirectoryIsCurrent,
		testUnusedEarlyReadAnswersNoLaterCall,
		testFailedRenameLeavesNoEarlyRead,
		testLostMkdirRaceDetachesNoMount,
	)
}

// keepLocked holds the kernel's lock of directory most of the time, until the test ends.
func keepLocked(t *testing.T, directory string) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for index := range 2 {
		path := fmt.Sprintf("%s/busy%d", directory, index)
		group.Go(func() error {
			for ctx.Err() == nil {
				if err := errors.Join(unix.Symlink("target", path), unix.Unlink(path)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, group.Wait())
	})
}

func testRenameReadsBothNamesEarly(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir source destination")
	rename := func() error {
		return unix.Renameat2(unix.AT_FDCWD, f.a+"/source/old", unix.AT_FDCWD, f.a+"/destination/new", unix.RENAME_NOREPLACE)
	}
	// A thread that is not asleep yet has an unknown call, so a round may have no early read.
	waitUntil(t, "one rename has two early reads", func() bool {
		require.ErrorIs(t, rename(), unix.ENOENT)
		runShell(t, f.b, "echo moved > source/old; touch destination/new")
		require.ErrorIs(t, rename(), unix.EEXIST)
		require.NoError(t, os.Remove(f.b+"/destination/new"))
		readCount := f.readMetric(t, 0, earlyReadMetric)
		require.NoError(t, rename())
		readCount = f.readMetric(t, 0, earlyReadMetric) - readCount
		require.Equal(t, "moved\n", loadFile(t, f.b+"/destination/new"))
		return readCount == 2
	})
}

func testStatInLockedDirectoryIsCurrent(t *testing.T, f fixture) {
	keepLocked(t, f.a)
	a, b := f.getPaths("file")
	const batchCount, readsPerBatch = 5, 100
	size := 0
	// Each batch has its own timeout, so that a slow machine needs no lower count.
	for range batchCount {
		expectedReadCount := f.readMetric(t, 0, earlyReadMetric) + readsPerBatch
		waitUntil(t, "enough reads were early", func() bool {
			size++
			content := makeRandomContent(size)
			saveFile(t, b, content)
			require.EqualValues(t, size, statPath(t, a).Size)
			require.Equal(t, content, loadFile(t, a))
			require.NoError(t, os.Remove(b))
			require.ErrorIs(t, unix.Access(a, unix.F_OK), unix.ENOENT)
			return f.readMetric(t, 0, earlyReadMetric) >= expectedReadCount
		})
	}
}

// The first path makes the mount read the name in the outer directory, where only
// the second call looks for it. Both calls have the same registers.
func testUnusedEarlyReadAnswersNoLaterCall(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir -p twin/twin")
	keepLocked(t, f.a+"/twin")
	outer := openFile(t, f.a+"/twin", os.O_RDONLY).Fd()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	buffer := make([]byte, unix.PathMax)
	checkExistence := func(path string) unix.Errno {
		copy(buffer, path+"\x00")
		_, _, errno := unix.Syscall6(unix.SYS_FACCESSAT, outer, uintptr(unsafe.Pointer(&buffer[0])), unix.F_OK, 0, 0, 0)
		return errno
	}
	for round := range earlyReadRoundCount {
		name := fmt.Sprintf("file%d", round)
		require.Equal(t, unix.ENOENT, checkExistence(f.a+"/twin/twin/"+name))
		saveFile(t, f.b+"/twin/"+name, "")
		require.Zero(t, checkExistence(name))
	}
}

// Each rename fails in the outer directory and is repeated in the inner one, with the
// same registers and paths. Its first LOOKUP then has the position of an unused read.
func testFailedRenameLeavesNoEarlyRead(t *testing.T, f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, c := range []struct{ source, destination, setup string }{
		{"old", "new", "touch old"},
		{"source/old", "inner/source", "mkdir source inner; touch source/old"},
	} {
		source, err := unix.BytePtrFromString(c.source)
		require.NoError(t, err)
		destination, err := unix.BytePtrFromString(c.destination)
		require.NoError(t, err)
		for range 10 {
			runShell(t, f.a, "rm -rf inner source; mkdir inner source")
			directory, inner := openFile(t, f.a, os.O_RDONLY).Fd(), openFile(t, f.a+"/inner", os.O_RDONLY).Fd()
			for _, expected := range []unix.Errno{unix.ENOENT, 0} {
				_, _, errno := unix.Syscall6(unix.SYS_RENAMEAT2, directory, uintptr(unsafe.Pointer(source)), directory, uintptr(unsafe.Pointer(destination)), 0, 0)
				require.Equal(t, expected, errno, "rename of %q", c.source)
				if errno != 0 {
					runShell(t, f.b+"/inner", c.setup)
					require.NoError(t, unix.Dup3(int(inner), int(directory), unix.O_CLOEXEC))
				}
			}
		}
	}
}

// Each loser has read the name as absent before the winner's mkdir.
func testLostMkdirRaceDetachesNoMount(t *testing.T, f fixture) {
	keepLocked(t, f.a)
	for round := range earlyReadRoundCount {
		path := fmt.Sprintf("%s/directory%d", f.a, round)
		var group errgroup.Group
		for range 8 {
			group.Go(func() error {
				err := unix.Mkdir(path, 0o755)
				if err == nil {
					err = unix.Mount("tmpfs", path, "tmpfs", 0, "")
				}
				if errors.Is(err, unix.EEXIST) {
					return nil
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.NoError(t, unix.Unmount(path, unix.MNT_DETACH))
	}
}
