package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestReclaimOutrunsDeletionsBetweenItsCommands(t *testing.T) {
	const backlogFileCount, filesPerRoundTrip = 4000, 500
	f := newFile(t)
	deleteFiles := func(count int) {
		for range count {
			f.CreateFile(root, "temporary")
			f.Mutate(&namespacepb.Remove{Directory: root, Name: []byte("temporary")})
		}
	}
	deleteFiles(backlogFileCount)
	advance := &namespacepb.AdvanceEpochRequest{Epoch: 2, Fence: 2}
	f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_AdvanceEpoch{AdvanceEpoch: advance}})

	var reclaimedCount uint64
	response := &namespacepb.ReclaimResponse{More: true}
	for deletedCount := 0; response.More; deletedCount += filesPerRoundTrip {
		require.Less(t, deletedCount, backlogFileCount, "the next cycle has a larger backlog than this one")
		request := &namespacepb.ReclaimRequest{PreviousLogIndex: response.LogIndex}
		response = f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}}).Reclaim
		reclaimedCount += response.ReclaimedCount
		deleteFiles(filesPerRoundTrip)
	}
	require.EqualValues(t, 2*backlogFileCount, reclaimedCount)
}
