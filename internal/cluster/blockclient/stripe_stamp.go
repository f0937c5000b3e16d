package blockclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// maxStripeStampCount bounds a client's stamps of stripes in flight. Each reads 11 disks, and a clone has hundreds.
const maxStripeStampCount = 64

// stampStripe reports whether one holder of a fragment has stamped the stripe of whole. It waits for that holder,
// because every candidate of a coded block is as slow as the slowest owner, and a put would triple the block's space.
// Unless isLastAttempt is set, it asks only the group's owners, and leaves one that fails a probe.
// isCoded is set if a holder has shown a fragment.
func (c *Client) stampStripe(
	ctx context.Context, whole block.Range, epoch ids.Epoch, isLastAttempt bool,
) (isStamped, isCoded bool) {
	clusterMap := c.options.Maps.GetMap()
	if record := clusterMap.Record(); record.Coding == nil || whole.BlockLength < fragment.MinBlockLength ||
		record.GetClusterVersion() < version.Format8 {
		return false, false
	}
	nodes := clusterMap.GetCandidates(placement.GetGroup(whole.Hash))
	if !isLastAttempt {
		nodes = nodes[:min(len(nodes), placement.CopyCount)]
	}
	var deadline time.Time
	for node, replica := range c.searchNodes(ctx, nodes, whole.Hash) {
		if replica.FragmentMask == 0 {
			break
		}
		if !isCoded {
			if c.stripeStampSlots.Acquire(ctx, 1) != nil {
				break
			}
			defer c.stripeStampSlots.Release(1)
			isCoded, deadline = true, time.Now().Add(c.options.Timeout)
		}
		callCtx, cancel := context.WithDeadline(ctx, deadline)
		if !isLastAttempt {
			callCtx, _ = c.prober.watchServer(callCtx, node.Address, c.options.Timeout) // cancel ends it too.
		}
		response, err := storagepb.Stamp.Call(callCtx, c.options.Pool, node.Address, &storagepb.StampRequest{
			Hashes: whole.Hash[:], Epoch: uint64(epoch), NodeId: uint32(node.ID), IsStripeOnly: true,
		})
		if cancel(); err == nil {
			return slices.Equal(response.Stamped, []bool{true}), true
		}
	}
	return false, isCoded
}
