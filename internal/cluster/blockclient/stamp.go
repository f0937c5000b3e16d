package blockclient

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// Stamp gives an existing block of blockLength bytes the guarantee of a Put
// with epoch. It transfers the bytes only if neither three candidates nor a
// stripe have them, and fails like Get if the block no longer exists.
func (c *Client) Stamp(ctx context.Context, hash block.Hash, blockLength int, epoch ids.Epoch) error {
	c.recordWriteEpoch(epoch)
	_, err := c.runQuorum(ctx, operation{
		name:          "stamp",
		hash:          hash,
		byteCount:     blockLength,
		requiredCount: placement.CopyCount,
		isSinglePass:  true,
		tracker:       c.stamps,
		listNodes: func(clusterMap *placement.Map) []*placement.Node {
			return c.stamps.sortByHealth(clusterMap.GetCandidates(placement.GetGroup(hash)))
		},
		call: func(ctx context.Context, version ids.MapVersion, node *placement.Node) ([]byte, error) {
			request := &storagepb.StampRequest{
				Hashes: hash[:], Epoch: uint64(epoch), MapVersion: uint64(version), NodeId: uint32(node.ID),
			}
			response, err := storagepb.Stamp.Call(ctx, c.options.Pool, node.Address, request)
			if err == nil && !slices.Equal(response.Stamped, []bool{true}) {
				err = fserr.New(fserr.NotFound, "node %s has no copy", node.Name)
			}
			return nil, err
		},
	})
	if err == nil || c.stampStripe(ctx, hash, blockLength, epoch) {
		return nil
	}
	data, err := c.Get(ctx, block.Range{Hash: hash, BlockLength: blockLength, Length: blockLength})
	if err != nil {
		return err
	}
	defer bufpool.Put(data)
	return c.Put(ctx, hash, data, epoch)
}
