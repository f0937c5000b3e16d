package posix

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TestLockCosts counts the mutations of its mounts, so it has its own cluster and its cases run in sequence.
func TestLockCosts(t *testing.T) {
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("lock")
	saveFile(t, a, "content")
	countMutations := func() int {
		const metric = `vulcan_client_metadata_call_seconds_count{kind="mutation"}`
		return f.readMetric(t, 0, metric) + f.readMetric(t, 1, metric)
	}
	var files []*os.File
	for range 50 {
		files = append(files, openFile(t, a, os.O_RDONLY), openFile(t, b, os.O_RDONLY))
	}

	t.Run("a mount logs one shared flock", func(t *testing.T) {
		countBefore := countMutations()
		for _, operation := range []int{unix.LOCK_SH, unix.LOCK_UN} {
			for _, file := range files {
				require.NoError(t, tryFlock(file, operation))
			}
		}
		require.Equal(t, 4, countMutations()-countBefore)
	})
	t.Run("a release wakes one waiter", func(t *testing.T) {
		holder := openFile(t, a, os.O_RDONLY)
		require.NoError(t, tryFlock(holder, unix.LOCK_EX))
		countBefore := countMutations()
		var waiters errgroup.Group
		for _, file := range files {
			waiters.Go(func() error {
				err := error(unix.EINTR)
				for errors.Is(err, unix.EINTR) {
					err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
				}
				return errors.Join(err, tryFlock(file, unix.LOCK_UN))
			})
		}
		waitUntil(t, "every waiter was refused", func() bool { return countMutations() >= countBefore+len(files) })
		require.NoError(t, tryFlock(holder, unix.LOCK_UN))
		require.NoError(t, waiters.Wait())
		// Each needs a refusal, a lock and an unlock. A waiter that is slow to take its lock adds another refusal.
		require.Less(t, countMutations()-countBefore, 10*len(files))
	})
}
