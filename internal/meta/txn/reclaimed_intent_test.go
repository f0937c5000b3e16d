package txn_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestRecoveryResolvesTheCreationOfAReclaimedDirectory(t *testing.T) {
	f := newFixture(t)
	f.DropsDecisions = true
	directory, shard := f.MakeDirectory(root, "scratch", 0), f.Shards[0]
	f.Mutate(&namespacepb.Remove{Directory: root, Name: []byte("scratch"), IsDirectory: true})
	require.Zero(t, f.GetAttributes(directory).LinkCount)
	shard.Apply(&shardpb.Command{Action: &shardpb.Command_AdvanceEpoch{
		AdvanceEpoch: &namespacepb.AdvanceEpochRequest{Epoch: 100, Fence: 100},
	}})
	shard.Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: new(namespacepb.ReclaimRequest)}})
	_, err := f.GetInode(directory)
	require.ErrorIs(t, err, syscall.ESTALE)
	require.Len(t, shard.Machine.ListIntents(), 1)
	f.CheckStructure()
}
