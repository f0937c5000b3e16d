package mirror

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// maxRememberedHashes bounds the memory for omitting duplicate blocks.
const maxRememberedHashes = 1 << 20

// Totals counts blocks.
type Totals struct {
	BlockCount int64 `json:"block_count"`
	Bytes      int64 `json:"bytes"`
}

// progressCounter is safe for concurrent use.
type progressCounter struct {
	// report may be nil.
	report func(Totals)
	mu     sync.Mutex
	totals Totals
}

func (c *progressCounter) addBlock(length int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.totals.BlockCount++
	if c.totals.Bytes += int64(length); c.report != nil {
		c.report(c.totals)
	}
}

type blockTransfer func(context.Context, block.Hash, *snapshotpb.BlockReference) error

// transferNewBlocks calls transfer, concurrently, for each block of newer, except some that older has too.
func transferNewBlocks(
	ctx context.Context, readNode snapshottree.NodeReader, older, newer *snapshotpb.Entry, transfer blockTransfer,
) error {
	var mu sync.Mutex
	isVisited := make(map[block.Hash]bool)
	// Each goroutine of the walk would otherwise add a transfer of its own when the pool is busy.
	permits := make(chan struct{}, transferParallelism)
	return forkjoin.NewPool(transferParallelism).Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		visit := func(_ context.Context, reference *snapshotpb.BlockReference) error {
			hash, err := block.HashFromBytes(reference.Hash)
			mu.Lock()
			isDuplicate := isVisited[hash]
			if len(isVisited) == maxRememberedHashes {
				clear(isVisited)
			}
			isVisited[hash] = true
			mu.Unlock()
			if err != nil || isDuplicate {
				return err
			}
			group.Go(func() error {
				permits <- struct{}{}
				defer func() { <-permits }()
				return transfer(ctx, hash, reference)
			})
			return context.Cause(ctx)
		}
		return snapshottree.VisitNewBlocks(ctx, readNode, older, newer, visit)
	})
}

// VisitBlocks visits every block of roots at least once, concurrently. It fails at an unreadable root or tree block.
func VisitBlocks(ctx context.Context, target Target, roots []Root, visit snapshottree.BlockVisitor) error {
	previous := make(map[string]*snapshotpb.Entry)
	for _, root := range roots {
		if root.Err != nil {
			return root.Err
		}
		err := snapshottree.VisitNewBlocks(ctx, NewNodeReader(target), previous[string(root.Path)],
			root.Snapshot.Root, visit)
		if err != nil {
			return err
		}
		previous[string(root.Path)] = root.Snapshot.Root
	}
	return nil
}
