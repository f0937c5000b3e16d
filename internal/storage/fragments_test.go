package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestCheckReportsTheLowestStampOfFragments(t *testing.T) {
	cluster := startCluster(t, 1)
	node, coded := cluster.nodes[0], storagetest.MakeBlock(2, fragment.MinBlockLength)
	stride := fragment.GetStride(len(coded.Data))
	for index, stamp := range []ids.Epoch{7, 5, 6} {
		header := fragment.Header{Hash: coded.Hash, BlockLength: len(coded.Data), Index: index}
		stored := fragment.Encode(header, coded.Data[index*stride:][:stride])
		_, err := node.store.PutFragment(fragment.MakeKey(coded.Hash, index), stored, stamp)
		require.NoError(t, err)
	}
	request := &storagepb.CheckRequest{Hashes: coded.Hash[:]}
	response, err := storagepb.Check.Call(t.Context(), cluster.pool, node.options.Address, request)
	require.NoError(t, err)
	require.Equal(t, uint32(0b111), response.Replicas[0].FragmentMask)
	require.Equal(t, uint64(5), response.Replicas[0].FragmentStamp)
}
