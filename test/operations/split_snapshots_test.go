package operations

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// startChangeLoops calls change for each round of workerCount concurrent workers, until stop.
func (f fixture) startChangeLoops(workerCount int, change func(worker, round int) error) (stop func()) {
	var workers errgroup.Group
	var isStopped atomic.Bool
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for round := 0; err == nil && !isStopped.Load(); round++ {
				err = change(worker, round)
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(f.t, workers.Wait())
	}
}

func makeRoundPath(worker, round int) string {
	return fmt.Sprintf("/run/%c%d-%d", "az"[round%2], worker, round%7)
}

func TestTreeOperationsOnSplitDirectoryHaveWholeRenames(t *testing.T) {
	t.Parallel()
	const workerCount, roundCount = 16, 5
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{StorageCount: 3}), t: t}
	api, entryCount := f.Connect(t), f.growUntilSplit("/run")+workerCount
	for worker := range workerCount {
		require.NoError(t, api.Symlink(t.Context(), "target", makeRoundPath(worker, 0)))
	}
	defer f.startChangeLoops(workerCount, func(worker, round int) error {
		return api.Rename(t.Context(), makeRoundPath(worker, round), makeRoundPath(worker, round+1))
	})()
	for range roundCount {
		require.Equal(t, entryCount, strings.Count(f.RequireCommand("ls", "/run"), "\n"))
		usage, err := api.DiskUsage(t.Context(), "/run")
		require.NoError(t, err)
		require.EqualValues(t, entryCount, usage.FileCount)
	}
	_, err := api.Clone(t.Context(), "/run", "/copy")
	require.NoError(t, err)
	copied, err := api.ReadDir(t.Context(), "/copy")
	require.NoError(t, err)
	require.Equal(t, entryCount, len(copied))
}
