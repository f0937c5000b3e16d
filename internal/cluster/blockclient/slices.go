package blockclient

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// The data fragments of a coded block are slices of it. A client fetches them itself while their owners are healthy,
// which halves the bytes on the network. After any fault a storage node assembles the range instead: only nodes
// decode, search for moved fragments and report wrong ones.

// sliceTimeoutMargin is added to the time after which an ordinary get would be late.
const sliceTimeoutMargin = 200 * time.Millisecond

// errCoded is the answer of a node that has only a fragment, to a get that accepts it.
var errCoded = errors.New("the block is coded")

// fetchFromNodeOrSlices is fetchFromNode that fetches the slices if node reports a coded block.
func (c *Client) fetchFromNodeOrSlices(ctx context.Context, node *placement.Node, part block.Range) ([]byte, error) {
	// On a slow link, the transfer window and the hedges need one connection per get.
	acceptsCoded := part.BlockLength >= fragment.MinBlockLength && !c.downloads.isLinkSlow()
	data, err := c.fetchFromNode(ctx, node, part, getOptions{acceptsRedirect: true, acceptsCoded: acceptsCoded})
	if !errors.Is(err, errCoded) {
		return data, err
	}
	if data = c.fetchSlices(ctx, part); data != nil {
		return data, nil
	}
	return c.fetchFromNode(ctx, node, part, getOptions{}) // The first get has counted as the read of a hot block.
}

// fetchSlices returns the verified bytes of part, or nil.
func (c *Client) fetchSlices(ctx context.Context, part block.Range) []byte {
	stride := fragment.GetStride(part.BlockLength)
	firstIndex, lastIndex := part.Offset/stride, (part.End()-1)/stride
	stripe := c.options.Maps.GetMap().GetStripe(placement.GetGroup(part.Hash))
	if !c.slices.areHealthy(stripe[firstIndex : lastIndex+1]) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lateFactor*c.gets.getMedianLatency(part.Length)+sliceTimeoutMargin)
	defer cancel()
	payload := bufpool.Get(block.PayloadSize(part.BlockLength, part.Length))
	var fetches errgroup.Group
	for index := firstIndex; index <= lastIndex; index++ {
		start, end := max(part.Offset, index*stride), min(part.End(), (index+1)*stride)
		request := &storagepb.GetFragmentRequest{
			Hash: part.Hash[:], Index: uint32(index), Offset: uint32(start - index*stride), Length: uint32(end - start),
			WithPrefix: index == firstIndex && len(payload) > part.Length, IsForClient: true,
		}
		fetches.Go(func() error {
			owner, startTime := stripe[index], time.Now()
			err := c.fetchSlice(ctx, owner, request, payload[start-part.Offset:end-part.Offset], payload[part.Length:])
			if err == nil {
				c.slices.recordRecovery(owner.ID)
			} else {
				c.slices.recordFailure(owner.ID, startTime, time.Now())
			}
			return err
		})
	}
	err := fetches.Wait()
	if err == nil {
		_, err = block.VerifyPayload(part.Hash, part.BlockLength, part.Offset, part.Length, payload)
	}
	if err != nil { // A connection may still be writing to payload, so it does not return to the pool.
		c.metrics.failedAttempts.WithLabelValues("slices").Inc()
		return nil
	}
	return payload[:part.Length]
}

// fetchSlice fills data, and with request.WithPrefix also tree, with unverified bytes.
func (c *Client) fetchSlice(
	ctx context.Context, owner *placement.Node, request *storagepb.GetFragmentRequest, data, tree []byte,
) error {
	ctx = new(rpc.Progress).Observe(ctx) // That of the attempt observes one call at a time.
	_, rest, err := storagepb.GetFragment.Call(rpc.WithResponseBuffer(ctx, data), c.options.Pool, owner.Address,
		request, nil)
	if err != nil {
		return err
	}
	defer bufpool.Put(rest)
	c.metrics.fetchedBytes.Add(float64(len(data) + len(rest)))
	if request.WithPrefix {
		header, err := fragment.DecodeHeader(fragment.MakeKey(block.Hash(request.Hash), int(request.Index)), rest)
		copy(tree, header.Tree)
		return err
	}
	return nil
}

// areHealthy reports whether none of nodes is nil or is to be avoided.
func (t *nodeTracker) areHealthy(nodes []*placement.Node) bool {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, node := range nodes {
		if node == nil || t.getHealthRankLocked(node, now) > 0 {
			return false
		}
	}
	return true
}
