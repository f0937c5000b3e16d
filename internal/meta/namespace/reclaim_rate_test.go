package namespace_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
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

func TestReclaimBoundsTheBytesOfAHistoryBatch(t *testing.T) {
	const fileCount = 9000
	f, name := newFile(t), strings.Repeat("n", namespacepb.MaxNameLength)
	for range fileCount {
		f.CreateFile(root, name)
		f.Mutate(&namespacepb.Remove{Directory: root, Name: []byte(name)})
	}
	advance := &namespacepb.AdvanceEpochRequest{Epoch: 2, Fence: 2}
	f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_AdvanceEpoch{AdvanceEpoch: advance}})
	request := &namespacepb.ReclaimRequest{PreviousLogIndex: 1, RetentionNs: int64(time.Hour)}
	for f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}}).Reclaim.More {
		continue
	}

	histories, err := f.shard.NewReader().ListProjectHistories(nil)
	require.NoError(t, err)
	require.EqualValues(t, 2*fileCount, histories.Histories[0].ItemCount)
	iterator, err := f.Database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		require.Less(t, len(iterator.Value()), statestore.MaxValuePartBytes, "key %x", iterator.Key())
	}
}
