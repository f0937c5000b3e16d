package snapshotfs

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// generationBytes bounds the encoded size of the nodes in each of the two generations of a nodeCache.
const generationBytes = 16 << 20

// nodeCache keeps decoded nodes, because each lookup in a directory needs the same ones.
type nodeCache struct {
	source snapshottree.NodeReader

	mu                sync.Mutex
	current, previous map[string]*snapshotpb.Node
	currentBytes      int
}

func (c *nodeCache) readNode(
	ctx context.Context, reference *snapshotpb.BlockReference,
) (_ *snapshotpb.Node, err error) {
	key := string(reference.Hash)
	c.mu.Lock()
	recent, node := c.current[key], c.previous[key]
	c.mu.Unlock()
	if recent != nil {
		return recent, nil
	}
	if node == nil {
		if node, err = c.source(ctx, reference); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.currentBytes >= generationBytes {
		c.previous, c.current, c.currentBytes = c.current, make(map[string]*snapshotpb.Node), 0
	}
	c.current[key] = node
	c.currentBytes += int(reference.Length)
	return node, nil
}
