package operations

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestLinkCountOfSplitDirectoryHasWholeRenames(t *testing.T) {
	t.Parallel()
	const workerCount, statCount, expectedLinkCount = 4, 60, 2 + 4
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 1}), t: t}
	api := f.Connect(t)
	f.growUntilSplit("/run")
	for worker := range workerCount {
		require.NoError(t, api.Mkdir(t.Context(), makeRoundPath(worker, 0), 0o755))
	}
	listLinkCounts := func() (linkCounts []int) {
		for range statCount {
			var stat syscall.Stat_t
			require.NoError(t, syscall.Stat(f.Mounts[0]+"/run", &stat))
			linkCounts = append(linkCounts, int(stat.Nlink))
		}
		return linkCounts
	}
	defer f.startChangeLoops(workerCount, func(worker, round int) error {
		return api.Rename(t.Context(), makeRoundPath(worker, round), makeRoundPath(worker, round+1))
	})()
	require.Subset(t, []int{expectedLinkCount}, listLinkCounts())

	// One further subdirectory always exists, because its successor is created before it is removed.
	require.NoError(t, api.Mkdir(t.Context(), makeRoundPath(workerCount, 0), 0o755))
	defer f.startChangeLoops(1, func(_, round int) error {
		if err := api.Mkdir(t.Context(), makeRoundPath(workerCount, round+1), 0o755); err != nil {
			return err
		}
		return api.Remove(t.Context(), makeRoundPath(workerCount, round))
	})()
	knownbug.ExpectIntermittentFailure(t, "names-3", slices.Min(listLinkCounts()) <= expectedLinkCount,
		"the link count has an rmdir but not the mkdir that preceded it")
}
