package posix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Each stat of a growing file makes the kernel forget a node, while each fstat
// invalidates a page for which a READ may be queued.
func TestFollowingAGrowingFileDoesNotDeadlock(t *testing.T) {
	const loadDuration = 8 * time.Second
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	path := f.a + "/log"
	writer := openFile(t, path, os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, "first")
	reader := int(openFile(t, path, os.O_RDONLY).Fd())

	ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
	defer cancel()
	var group errgroup.Group
	for _, step := range []func() error{
		func() error { _, err := writer.WriteString("0123456789"); return err },
		func() error { return unix.Stat(path, new(unix.Stat_t)) },
		func() error { return readLastByte(reader, 1) },
		func() error { return readLastByte(reader, 20) },
	} {
		group.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = step()
			}
			return err
		})
	}
	<-ctx.Done()
	requireNoDeadlock(t, f, &group)
}

// RELEASE and read-ahead share the kernel's background slots. While the mount
// is paused, the READ of a page queues behind many RELEASE requests of its file,
// and a GETATTR that invalidates that page queues ahead of them.
func TestBurstOfClosesOfAGrowingFileDoesNotDeadlock(t *testing.T) {
	const closeCount, backgroundSlotCount = 600, 256
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("log")
	saveFile(t, b, "first")
	reader := int(openFile(t, a, os.O_RDONLY).Fd())
	// A close waits for its FLUSH, so it cannot queue a RELEASE on a paused mount. Removing a last mapping can.
	mappings := make([][]byte, closeCount)
	for index := range mappings {
		file := openFile(t, a, os.O_RDONLY)
		// Each RELEASE then has to unlock, which keeps the queue long.
		require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
		mappings[index] = mapFile(t, file, 1, unix.PROT_READ)
		require.NoError(t, file.Close())
	}
	steps := []struct {
		requestCount int
		run          func() error
	}{
		{1, func() error {
			const flags = unix.AT_EMPTY_PATH | unix.AT_STATX_FORCE_SYNC
			return unix.Statx(reader, "", flags, unix.STATX_BASIC_STATS, new(unix.Statx_t))
		}},
		{closeCount, func() (err error) {
			for _, mapping := range mappings {
				err = errors.Join(err, unix.Munmap(mapping))
			}
			return err
		}},
		// An ordinary read would skip its read-ahead on a congested connection.
		{1, func() error { return unix.Fadvise(reader, 0, 0, unix.FADV_WILLNEED) }},
	}
	connectionDirectory := mountConnectionDirectory(t, f.a)
	// The mount's own limit exceeds closeCount, so the READ would not queue behind any RELEASE.
	saveFile(t, connectionDirectory+"/max_background", fmt.Sprint(backgroundSlotCount))
	countWaitingRequests := func() (count int) {
		_, err := fmt.Sscan(loadFile(t, connectionDirectory+"/waiting"), &count)
		require.NoError(t, err)
		return count
	}
	var group errgroup.Group
	runWhilePaused(t, f, 0, func() {
		// A running mount would be told of the append, and invalidate the page before any request is queued.
		appendToFile(t, b, "next")
		for index, step := range steps {
			expectedCount := countWaitingRequests() + step.requestCount
			group.Go(step.run)
			waitUntil(t, fmt.Sprintf("the requests of step %d are queued", index), func() bool {
				return countWaitingRequests() >= expectedCount
			})
		}
	})
	requireNoDeadlock(t, f, &group)
}

// mountConnectionDirectory returns the fusectl directory of the mount that contains path.
func mountConnectionDirectory(t *testing.T, path string) string {
	controlDirectory := t.TempDir()
	require.NoError(t, unix.Mount("none", controlDirectory, "fusectl", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(controlDirectory, unix.MNT_DETACH)) })
	return fmt.Sprintf("%s/%d", controlDirectory, unix.Minor(statPath(t, path).Dev))
}

// The descriptors of a large SQLite database use the page cache, as do all read-write
// ones before Linux 6.6. Each write then keeps its own copy of the page locked.
func TestLockedWritesToOnePageDoNotDeadlock(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	saveFile(t, f.a+"/file", "SQLite format 3\x00")
	require.NoError(t, os.Truncate(f.a+"/file", 1<<20))
	files := make(map[int64]*os.File)
	for offset := range int64(4) {
		files[offset] = openFile(t, f.a+"/file", os.O_RDWR)
	}
	// Each round has its own timeout, because all writes together can exceed it on a slow machine.
	for round := range 10 {
		var group errgroup.Group
		for offset, file := range files {
			group.Go(func() (err error) {
				if round == 0 {
					err = setRangeLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, offset, 1)
				}
				for count := 0; count < 500 && err == nil; count++ {
					_, err = file.WriteAt([]byte{1}, offset)
				}
				return err
			})
		}
		requireNoDeadlock(t, f, &group)
	}
}

// readLastByte calls fstat, and then reads the last byte readCount times.
func readLastByte(descriptor, readCount int) error {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	for ; err == nil && readCount > 0; readCount-- {
		_, err = unix.Pread(descriptor, make([]byte, 1), status.Size-1)
	}
	return err
}

func requireNoDeadlock(t *testing.T, f fixture, group *errgroup.Group) {
	// No signal ends such a deadlock, but aborting the connection does.
	abortTimer := time.AfterFunc(waitTimeout, func() { _ = unix.Unmount(f.Mounts[0], unix.MNT_FORCE) })
	err := group.Wait()
	require.True(t, abortTimer.Stop(), "the mount stopped answering")
	require.NoError(t, err)
}
