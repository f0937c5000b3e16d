package mirror

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// listExpiredRoots returns those of own, which is sorted by ID, that precede the p.RetainedCount newest. It omits
// the newest of the directory at p.Path, which a deleted directory's snapshots do not replace.
func (p *pusher) listExpiredRoots(own []Root) []Root {
	if p.RetainedCount == 0 || len(own) <= p.RetainedCount {
		return nil
	}
	var newestID string
	for _, root := range own {
		if root.Series == p.presentDirectory {
			newestID = root.ID
		}
	}
	older := slices.Clone(own[:len(own)-p.RetainedCount])
	return slices.DeleteFunc(older, func(root Root) bool { return root.ID == newestID })
}

// deleteExpiredRoots keeps the p.RetainedCount newest snapshots of p.Series.
func (p *pusher) deleteExpiredRoots(ctx context.Context) (result DeleteResult, _ error) {
	roots, err := ListRoots(ctx, p.Target)
	if err != nil || len(p.listExpiredRoots(p.listExpirableRoots(roots))) == 0 {
		return result, err
	}
	err = runLocked(ctx, p.Target, exclusiveLockPrefix, func(locked Target) error {
		roots, err := ListRoots(ctx, locked)
		own := p.listExpirableRoots(roots)
		expired := p.listExpiredRoots(own)
		if err != nil || len(expired) == 0 {
			return err
		}
		successor := own[len(own)-p.RetainedCount]
		if err := p.repairSuccessor(ctx, expired, successor); err != nil {
			return fmt.Errorf("snapshot %q (%s) is not known to be as intact as the older ones; run 'vulcan mirror "+
				"verify': %w", successor.Snapshot.Name, successor.ID, err)
		}
		result, err = deleteRoots(ctx, locked, roots, expired)
		return err
	})
	return result, err
}

// repairSuccessor reads the blocks of successor that any of expired lacks, and replaces the damaged ones.
// Afterwards, successor is restorable if any of expired was.
func (p *pusher) repairSuccessor(ctx context.Context, expired []Root, successor Root) error {
	var mu sync.Mutex
	isIntact := make(map[block.Hash]bool)
	repairBlock := func(ctx context.Context, hash block.Hash, reference *snapshotpb.BlockReference) error {
		mu.Lock()
		isRepeated := isIntact[hash]
		if len(isIntact) == maxRememberedHashes {
			clear(isIntact)
		}
		isIntact[hash] = true
		mu.Unlock()
		if isRepeated {
			return nil
		}
		data, err := targetReader{p.Target}.ReadBlock(ctx, reference)
		if bufpool.Put(data); isDamage(err) {
			return p.uploadBlock(ctx, hash, reference)
		}
		return err
	}
	for _, root := range expired {
		if err := p.transferBlocks(ctx, root.Snapshot.Root, successor, repairBlock); err != nil {
			return err
		}
	}
	return nil
}
