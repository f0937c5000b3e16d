package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A session that opened the file in the first epoch holds the first horizon there.
func TestG3FirstCycleKeepsWhatRetiredInTheFirstEpoch(t *testing.T) {
	cluster := namespacetest.NewCluster(t, 1, 0)
	client := cluster.NewClient()
	inode := client.CreateFile(namespacetest.Root, "open")
	client.Mutate(&namespacepb.Remove{Directory: namespacetest.Root, Name: []byte("open")})

	advance := &namespacepb.AdvanceEpochRequest{Epoch: uint64(ids.FirstEpoch + 1), Fence: uint64(ids.FirstEpoch)}
	cluster.Shards[0].Apply(&shardpb.Command{Action: &shardpb.Command_AdvanceEpoch{AdvanceEpoch: advance}})
	cluster.Shards[0].Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: &namespacepb.ReclaimRequest{}}})
	_, err := cluster.GetInode(inode)
	require.NoError(t, err)
}
