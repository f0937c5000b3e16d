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

// AnyCluster is the value of Push.AdoptedCluster for the only other cluster that has pushed Push.Path.
const AnyCluster = "any"

// listOwnRoots returns those of roots that belong to p.Series. A path does not identify them: another cluster, or a
// directory that was renamed since, can have pushed the same one.
func (p *pusher) listOwnRoots(roots []Root) []Root {
	return slices.DeleteFunc(slices.Clone(roots), func(root Root) bool {
		return root.Err != nil || root.ClusterId != p.ClusterID || !slices.ContainsFunc(p.Series,
			func(series *snapshotpb.Series) bool { return series.Directory == root.Series })
	})
}

// updateOwnership records the present path in the roots of a renamed directory, and this cluster in the adopted
// ones. It changes both the target and roots.
func (p *pusher) updateOwnership(ctx context.Context, roots []Root) (adoptedCount int, _ error) {
	adopted := slices.DeleteFunc(slices.Clone(roots), func(root Root) bool {
		return root.Err != nil || root.ClusterId == p.ClusterID || string(root.Path) != p.Path ||
			p.AdoptedCluster != AnyCluster && p.AdoptedCluster != root.ClusterId
	})
	if newestRoots := listNewestRoots(adopted); len(newestRoots) > 1 {
		return 0, fmt.Errorf("%d other clusters have pushed %s; name the lost one with --adopt=CLUSTER. The newest "+
			"snapshots are:%s", len(newestRoots), p.Path, formatRoots(newestRoots))
	}
	for _, root := range adopted {
		root.ClusterId, root.Series = p.ClusterID, p.Series[0].Directory
		if err := putRoot(ctx, p.Target, root); err != nil {
			return 0, err
		}
	}
	for _, root := range p.listOwnRoots(roots) {
		if string(root.Path) != p.Path {
			root.Path = []byte(p.Path)
			if err := putRoot(ctx, p.Target, root); err != nil {
				return 0, err
			}
		}
	}
	return len(adopted), nil
}

// deleteExpiredRoots keeps the p.RetainedCount newest snapshots of p.Series.
func (p *pusher) deleteExpiredRoots(ctx context.Context) (result DeleteResult, _ error) {
	roots, err := ListRoots(ctx, p.Target)
	if err != nil || len(p.listOwnRoots(roots)) <= p.RetainedCount {
		return result, err
	}
	err = runLocked(ctx, p.Target, exclusiveLockPrefix, func(locked Target) error {
		roots, err := ListRoots(ctx, locked)
		own := p.listOwnRoots(roots)
		expiredCount := len(own) - p.RetainedCount
		if err != nil || expiredCount <= 0 {
			return err
		}
		successor := own[expiredCount]
		if err := p.repairSuccessor(ctx, own[:expiredCount], successor); err != nil {
			return fmt.Errorf("snapshot %q (%s) is not known to be as intact as the older ones; run 'vulcan mirror "+
				"verify', and delete the damaged snapshots: %w", successor.Snapshot.Name, successor.ID, err)
		}
		result, err = deleteRoots(ctx, locked, roots, own[:expiredCount])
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
