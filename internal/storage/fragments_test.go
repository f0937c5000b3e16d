package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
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

func TestNodeRefusesOnlyClonesThatEndangerItsFreeSpace(t *testing.T) {
	const gibibyte = 1 << 30
	for _, test := range []struct {
		usedPercent int64
		shareBytes  uint64
		isAccepted  bool
	}{
		{79, 50 * gibibyte, true},
		{81, 1 << 20, true},
		{81, gibibyte, true},
		{81, 2 * gibibyte, false},
		{99, 1 << 20, true},
		{99, gibibyte, false},
		{100, 1, false},
	} {
		usage := blockstore.Usage{
			LiveBytes: test.usedPercent * gibibyte, AvailableBytes: (100 - test.usedPercent) * gibibyte,
		}
		require.Equal(t, test.isAccepted, hasSpaceForClone(usage, test.shareBytes), "%+v", test)
	}
}
