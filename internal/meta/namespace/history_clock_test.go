package namespace_test

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func listNameSpans(c *namespacetest.Client, directory uint64, timeNs int64) *namespacepb.ListNameSpansResponse {
	response, err := namespacetest.Read(c.Cluster, directory, namespace.Reader.ListNameSpans,
		&namespacepb.ListNameSpansRequest{Directory: directory, TimeNs: timeNs})
	require.NoError(c.T, err)
	require.Empty(c.T, response.Cursor)
	return response
}

func TestRenamedFileHasOneNameAtEveryInstant(t *testing.T) {
	const shardCount = 3
	for seed := range uint64(30) {
		c := namespacetest.NewCluster(t, shardCount, seed).NewClient()
		c.AdvanceClock(time.Hour)
		var directories []uint64
		for index := range shardCount {
			directories = append(directories, c.MakeDirectory(root, fmt.Sprint(index), index))
		}
		c.CreateFile(directories[0], "0")
		var clockOffset time.Duration
		c.FaultProbability, c.BeforePropose = 0.02, func(*namespacetest.Shard, *shardpb.Command) error {
			c.AdvanceClock(-clockOffset)
			clockOffset = time.Duration(c.Random.Int64N(int64(time.Second)))
			c.AdvanceClock(clockOffset)
			return nil
		}
		drawDirectory := func() uint64 { return directories[c.Random.IntN(shardCount)] }
		drawName := func() string { return fmt.Sprint(c.Random.IntN(2)) }
		for range 4 {
			renamer := c.NewClient()
			c.Go(func() {
				for index := range 100 {
					rename := namespacetest.NewRename(drawDirectory(), drawName(), drawDirectory(), drawName())
					if err := renamer.TryMutate(rename); err != nil {
						require.ErrorIs(t, err, syscall.ENOENT)
					}
					if index%25 == 0 {
						c.Shards[c.Random.IntN(shardCount)].ChangeLeader()
					}
				}
			})
		}
		c.Run()
		c.CheckStructure()

		var spans []*namespacepb.NameSpan
		for _, directory := range directories {
			spans = append(spans, listNameSpans(c, directory, 0).Spans...)
		}
		require.Greater(t, len(spans), 10, "seed %d", seed)
		slices.SortFunc(spans, func(a, b *namespacepb.NameSpan) int { return cmp.Compare(a.StartNs, b.StartNs) })
		for index, next := range spans[1:] {
			require.Equal(t, spans[index].EndNs, next.StartNs, "seed %d", seed)
		}
		require.Zero(t, spans[len(spans)-1].EndNs, "seed %d", seed)
	}
}

func TestVersionsStayInOrderAfterClockStepsBack(t *testing.T) {
	f := newFile(t)
	f.overwrite("first")
	firstNs := f.Now()
	f.AdvanceClock(time.Hour)
	f.overwrite("second")
	secondNs := f.shard.Machine.GetLatestHistoryTime()
	f.AdvanceClock(-time.Hour)
	f.overwrite("third")
	f.overwrite("fourth")

	f.requirePastContent("first", firstNs, false)
	f.requirePastContent("second", secondNs, false)
	f.requirePastContent("third", secondNs+1, false)
	require.Zero(t, listNameSpans(f.Client, root, firstNs).RepeatedUntilNs)
	require.Equal(t, secondNs+1, listNameSpans(f.Client, root, f.Now()).RepeatedUntilNs)
}
