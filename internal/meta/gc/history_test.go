package gc

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestHistoryLimitCutsHeaviestProjectsFirst(t *testing.T) {
	var histories []*History
	for _, size := range []int64{1000, 10, 400} {
		part := &historyPart{ProjectHistory: &namespacepb.ProjectHistory{Bytes: size}}
		histories = append(histories, &History{parts: []*historyPart{part}})
	}
	for _, test := range []struct{ excessBytes, minBytes, expected int64 }{
		{0, 0, math.MaxInt64}, {100, 0, 900}, {800, 0, 300}, {5000, 0, 0}, {5000, 110, 50}, {5000, 2000, math.MaxInt64},
	} {
		limit := ComputeHistoryLimit(histories, HistoryBytes, test.excessBytes, test.minBytes)
		require.Equal(t, test.expected, limit, "%+v", test)
	}
}

// batchShards has, for one project, the epochs of each shard's batches of one byte.
type batchShards struct {
	recordingCluster
	epochs [2][]uint64
}

func (s *batchShards) ListProjectHistories(
	_ context.Context, shard ids.GroupID,
) ([]*namespacepb.ProjectHistory, error) {
	epochs := s.epochs[shard-1]
	return []*namespacepb.ProjectHistory{{Bytes: int64(len(epochs)), OldestEpoch: epochs[0]}}, nil
}

func (s *batchShards) TrimHistory(
	ctx context.Context, shard ids.GroupID, _ *namespacepb.HistoryTrim,
) (*namespacepb.ProjectHistory, error) {
	s.epochs[shard-1] = s.epochs[shard-1][1:]
	histories, err := s.ListProjectHistories(ctx, shard)
	return histories[0], err
}

func TestTrimDiscardsOldestHistoryAcrossShards(t *testing.T) {
	shards := &batchShards{epochs: [2][]uint64{{2, 7, 8, 9}, {1, 3, 4, 6}}}
	histories, err := ListHistories(t.Context(), shards)
	require.NoError(t, err)
	require.NoError(t, histories[0].Trim(t.Context(), shards, HistoryBytes, 4))
	require.EqualValues(t, 4, histories[0].GetSize(HistoryBytes))
	require.Equal(t, [2][]uint64{{7, 8, 9}, {6}}, shards.epochs)
}
