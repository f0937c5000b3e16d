package treerepair_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/treerepair"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

var errInterrupted = errors.New("injected interruption")

// fixture implements treerepair.Shards.
type fixture struct {
	*namespacetest.Cluster
	floor     uint64
	editCount int
	log       bytes.Buffer
	// interruptionProbability is the probability that a request with edits fails after a random number of them.
	interruptionProbability float64
}

func newFixture(t *testing.T, shardCount int, seed uint64) *fixture {
	return &fixture{Cluster: namespacetest.NewCluster(t, shardCount, seed)}
}

func (f *fixture) ListShards() (groups []ids.GroupID) {
	for _, shard := range f.Shards {
		groups = append(groups, shard.Group)
	}
	return groups
}

func (f *fixture) GetShard(inode ids.Inode) ids.GroupID { return f.Cluster.GetShard(inode).Group }

// ScanInodes also runs the pass with which a leader resolves intents in the background.
func (f *fixture) ScanInodes(
	ctx context.Context, request *namespacepb.ScanInodesRequest,
) (*namespacepb.ScanInodesResponse, error) {
	shard := f.Shards[request.Group-1]
	require.NoError(f.T, shard.Driver.Recover(ctx))
	return shard.NewReader().ScanInodes(request)
}

func (f *fixture) ScanNameSpans(
	_ context.Context, request *shardpb.ScanNameSpansRequest,
) (*shardpb.ScanNameSpansResponse, error) {
	return f.Shards[request.Group-1].NewReader().ScanNameSpans(request)
}

func (f *fixture) GetPartitionLayout(
	_ context.Context, request *namespacepb.GetPartitionLayoutRequest,
) (*namespacepb.PartitionLayout, error) {
	return f.Cluster.GetShard(ids.Inode(request.Directory)).NewReader().GetPartitionLayout(request)
}

func (f *fixture) RepairStructure(ctx context.Context, request *shardpb.RepairStructureRequest) (result error) {
	if len(request.Edits) > 0 && f.Random.Float64() < f.interruptionProbability {
		request.Edits, result = request.Edits[:f.Random.IntN(len(request.Edits))], errInterrupted
	}
	f.editCount += len(request.Edits)
	command := &shardpb.Command{Action: &shardpb.Command_RepairStructure{RepairStructure: request}}
	_, err := f.Shards[request.Group-1].Execute(ctx, command)
	return errors.Join(result, err)
}

func (f *fixture) RequireFormat(_ context.Context, format version.Format) error {
	for _, shard := range f.Shards {
		shard.Apply(&shardpb.Command{Action: &shardpb.Command_RaiseFormat{RaiseFormat: uint32(format)}})
	}
	return nil
}

func (f *fixture) takeSnapshot() *pebble.Snapshot {
	snapshot := f.Database.NewSnapshot()
	f.T.Cleanup(func() { require.NoError(f.T, snapshot.Close()) })
	return snapshot
}

// rollBackShard discards the commits of a shard since snapshot.
func (f *fixture) rollBackShard(shard *namespacetest.Shard, snapshot *pebble.Snapshot) {
	start, end := statestore.GetKeyPrefix(shard.Group), statestore.GetKeyPrefix(shard.Group+1)
	require.NoError(f.T, f.Database.DeleteRange(start, end, pebble.NoSync))
	iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	require.NoError(f.T, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		require.NoError(f.T, f.Database.Set(iterator.Key(), iterator.Value(), pebble.NoSync))
	}
	require.NoError(f.T, iterator.Close())
	shard.ChangeLeader()
}

// repairTree repeats an interrupted repair, and checks the result.
func (f *fixture) repairTree() {
	err := errInterrupted
	for f.editCount = 0; errors.Is(err, errInterrupted); {
		f.floor += 1 << 32
		f.advanceEpoch(&namespacepb.AdvanceEpochRequest{Epoch: f.floor, InodeCounterFloor: f.floor})
		logger := slog.New(slog.NewTextHandler(io.MultiWriter(f.T.Output(), &f.log), nil))
		err = treerepair.Run(f.T.Context(), f, f.floor, logger)
	}
	require.NoError(f.T, err)
	f.CheckStructure()
}

func (f *fixture) advanceEpoch(request *namespacepb.AdvanceEpochRequest) {
	for _, shard := range f.Shards {
		shard.Apply(&shardpb.Command{Action: &shardpb.Command_AdvanceEpoch{AdvanceEpoch: request}})
	}
}

func (f *fixture) reclaimHistory() {
	f.advanceEpoch(&namespacepb.AdvanceEpochRequest{Fence: f.Shards[0].Machine.GetShardRecord().Epoch + 1})
	for _, shard := range f.Shards {
		for hasMore := true; hasMore; {
			action := &shardpb.Command_Reclaim{Reclaim: &namespacepb.ReclaimRequest{}}
			result := shard.Apply(&shardpb.Command{Action: action})
			require.NoError(f.T, result.Err)
			hasMore = result.Reclaim.More
		}
	}
}
