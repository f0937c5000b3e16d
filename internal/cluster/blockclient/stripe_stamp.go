package blockclient

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// stampStripe reports whether one holder of a fragment has stamped the stripe of hash. It waits for that holder,
// because every candidate of a coded block is as slow as the slowest owner, and a put would triple the block's space.
func (c *Client) stampStripe(ctx context.Context, hash block.Hash, blockLength int, epoch ids.Epoch) bool {
	clusterMap := c.options.Maps.GetMap()
	if record := clusterMap.Record(); record.Coding == nil || blockLength < fragment.MinBlockLength ||
		record.GetClusterVersion() < version.Format8 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	for node, replica := range c.searchNodes(ctx, clusterMap.GetCandidates(placement.GetGroup(hash)), hash) {
		if replica.FragmentMask == 0 {
			break
		}
		request := &storagepb.StampRequest{
			Hashes: hash[:], Epoch: uint64(epoch), NodeId: uint32(node.ID), IsStripeOnly: true,
		}
		if response, err := storagepb.Stamp.Call(ctx, c.options.Pool, node.Address, request); err == nil {
			return slices.Equal(response.Stamped, []bool{true})
		}
	}
	return false
}
