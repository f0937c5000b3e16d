package blockclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// maxStampRestartCount bounds how often a stamp moves to other holders.
const maxStampRestartCount = 2

// Stamp gives an existing block of blockLength bytes the guarantee of a Put
// with epoch. It transfers the bytes only if neither three responsive candidates nor a
// stripe have them, and fails like Get if the block no longer exists. See also block.WithCopiedBytes.
func (c *Client) Stamp(ctx context.Context, hash block.Hash, blockLength int, epoch ids.Epoch) error {
	c.recordWriteEpoch(epoch)
	whole := block.Range{Hash: hash, BlockLength: blockLength, Length: blockLength}
	// Each candidate that stampResponsiveCopies asks about a coded block has the whole stripe reread.
	if isStamped, _ := c.stampStripe(ctx, whole, epoch, false); isStamped {
		return nil
	}
	isStamped, err := c.stampResponsiveCopies(ctx, whole, epoch)
	if isStamped || err != nil {
		return err
	}
	isStamped, isCoded := c.stampStripe(ctx, whole, epoch, true)
	if isStamped {
		return nil
	}
	return c.copyBuffers.runCopy(ctx, blockCopy{
		whole: whole, fetch: c.Get,
		put: func(data []byte) error { return c.putStampedCopies(ctx, hash, data, epoch, isCoded) },
	})
}

// putStampedCopies is a Put that charges the copies of a coded block to the clone of ctx, if there is one.
func (c *Client) putStampedCopies(
	ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch, isCoded bool,
) (err error) {
	copiedBytes := block.GetCopiedBytes(ctx)
	if !isCoded || copiedBytes == nil {
		return c.Put(ctx, hash, data, epoch)
	}
	nodeCount := int64(max(c.options.Maps.GetMap().CountPlacedNodes(), 1))
	shareBytes := placement.CopyCount * copiedBytes.Add(int64(len(data))) / nodeCount
	if err = c.runPut(ctx, c.newPutOperation(hash, data, epoch, uint64(max(shareBytes, 1)))); err != nil {
		copiedBytes.Add(-int64(len(data))) // The caller may repeat the stamp.
	}
	return err
}

// stampResponsiveCopies reports whether three candidates have stamped whole. If that is late or fails, ConfirmCopies
// finds or adds copies on other nodes, and the stamp moves there. A node whose reread is merely slow passes that check.
func (c *Client) stampResponsiveCopies(ctx context.Context, whole block.Range, epoch ids.Epoch) (bool, error) {
	var holders []*placement.Node
	for range maxStampRestartCount {
		expected := c.locations.listExpectedHolders(c.options.Maps.GetMap(), whole.Hash)
		attemptCtx, cancel := context.WithCancel(ctx)
		findOtherHolders := sync.OnceValues(func() ([]*placement.Node, error) {
			if attemptCtx.Err() != nil {
				return nil, nil
			}
			result, err := c.ConfirmCopies(attemptCtx, CopyRequest{Blocks: []block.Range{whole}, Epoch: epoch})
			found := c.locations.listExpectedHolders(c.options.Maps.GetMap(), whole.Hash)
			if !result.HasCopies[0] || haveSameNodes(found, expected) {
				return nil, err
			}
			cancel()
			return found, nil
		})
		lateDelay := max(lateFactor*c.stamps.getMedianLatency(whole.BlockLength), checkHedgeDelay)
		if c.containsSlowNode(expected) {
			lateDelay = 0
		}
		hedge := time.AfterFunc(lateDelay, func() { _, _ = findOtherHolders() }) // The call below gets the result.
		isStamped := c.stampCopies(attemptCtx, whole, epoch, holders)
		if hedge.Stop(); isStamped {
			cancel()
		}
		var err error
		holders, err = findOtherHolders()
		if cancel(); isStamped {
			return true, nil
		} else if holders == nil {
			return false, err
		}
	}
	return c.stampCopies(ctx, whole, epoch, holders), nil
}

// stampCopies reports whether one pass over the candidates has stamped three. It begins with holders, which may be nil.
func (c *Client) stampCopies(ctx context.Context, whole block.Range, epoch ids.Epoch, holders []*placement.Node) bool {
	_, err := c.runQuorum(ctx, operation{
		name:          "stamp",
		hash:          whole.Hash,
		byteCount:     whole.BlockLength,
		requiredCount: placement.CopyCount,
		isSinglePass:  true,
		tracker:       c.stamps,
		listNodes: func(clusterMap *placement.Map) []*placement.Node {
			nodes := clusterMap.GetCandidates(placement.GetGroup(whole.Hash))
			moveNodesToFront(nodes, c.locations.listExpectedHolders(clusterMap, whole.Hash))
			return moveNodesToFront(c.stamps.sortByHealth(nodes), holders)
		},
		call: func(ctx context.Context, version ids.MapVersion, node *placement.Node) ([]byte, error) {
			request := &storagepb.StampRequest{
				Hashes: whole.Hash[:], Epoch: uint64(epoch), MapVersion: uint64(version), NodeId: uint32(node.ID),
			}
			response, err := storagepb.Stamp.Call(ctx, c.options.Pool, node.Address, request)
			if err == nil && !slices.Equal(response.Stamped, []bool{true}) {
				err = fserr.New(fserr.NotFound, "node %s has no copy", node.Name)
			}
			return nil, err
		},
	})
	return err == nil
}
