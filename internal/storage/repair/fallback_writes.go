package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// A writer that cannot reach a failure domain puts two copies into another, and a short outage changes no map. One of
// those two nodes follows a candidate of its own domain, which makes its write a fallback write. The node numbers them
// from 1, and reports up to which number it has seen their blocks in three domains. The status waits for that.
//
// Most fallback writes are hedges that lack no domain. The check is separate from the passes, which move those blocks
// too, and can take minutes under load.

// fallbackWrites holds the groups of the fallback writes that are not checked. It is safe for concurrent use.
type fallbackWrites struct {
	// added holds a value after an addition.
	added chan struct{}

	mu sync.Mutex
	// firstNumbers has the number of each group's first write since takeGroups.
	firstNumbers map[placement.Group]uint64
	// spreadCount <= writeCount, and no group is waiting or being checked for a write up to spreadCount.
	writeCount, spreadCount uint64
}

func newFallbackWrites() *fallbackWrites {
	return &fallbackWrites{added: make(chan struct{}, 1), firstNumbers: make(map[placement.Group]uint64)}
}

func (writes *fallbackWrites) addWrite(group placement.Group) {
	writes.mu.Lock()
	defer writes.mu.Unlock()
	writes.writeCount++
	writes.firstNumbers[group] = cmp.Or(writes.firstNumbers[group], writes.writeCount)
	watch.Notify(writes.added)
}

// takeGroups removes and returns firstNumbers. returnGroups must follow it.
func (writes *fallbackWrites) takeGroups() map[placement.Group]uint64 {
	writes.mu.Lock()
	defer writes.mu.Unlock()
	taken := writes.firstNumbers
	writes.firstNumbers = make(map[placement.Group]uint64)
	return taken
}

// returnGroups takes back the groups that have not passed the check, and advances spreadCount.
func (writes *fallbackWrites) returnGroups(unconfirmed map[placement.Group]uint64) {
	writes.mu.Lock()
	defer writes.mu.Unlock()
	maps.Copy(writes.firstNumbers, unconfirmed)
	writes.spreadCount = writes.writeCount
	for _, number := range writes.firstNumbers {
		writes.spreadCount = min(writes.spreadCount, number-1)
		watch.Notify(writes.added)
	}
}

// GetFallbackWriteCounts returns the fallback_write_count and spread_write_count of a controlpb.StorageReport.
func (repairer *Repairer) GetFallbackWriteCounts() (writeCount, spreadCount uint64) {
	writes := repairer.fallbackWrites
	writes.mu.Lock()
	defer writes.mu.Unlock()
	return writes.writeCount, writes.spreadCount
}

func (repairer *Repairer) runSpreadChecks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-repairer.fallbackWrites.added:
		}
		if ctxtime.Sleep(ctx, batchDelay) {
			repairer.checkFallbackWrites(ctx)
		}
	}
}

// checkFallbackWrites checks the groups in the order of their writes. It stops at the first page with a block that
// lacks a domain, which bounds its cost during an outage.
func (repairer *Repairer) checkFallbackWrites(ctx context.Context) {
	unconfirmed := repairer.fallbackWrites.takeGroups()
	defer repairer.fallbackWrites.returnGroups(unconfirmed)
	groups := slices.SortedFunc(maps.Keys(unconfirmed), func(left, right placement.Group) int {
		return cmp.Compare(unconfirmed[left], unconfirmed[right])
	})
	var page []blockstore.Info
	// listed has the groups whose last blocks are in page.
	var listed []placement.Group
	checkPage := func() (isSpread bool) {
		lacking := repairer.findUnspreadGroups(ctx, page)
		for _, group := range listed {
			if !lacking[group] {
				delete(unconfirmed, group)
			}
		}
		page, listed = nil, nil
		return len(lacking) == 0
	}
	for _, group := range groups {
		for blocks, err := range repairer.options.Store.ListPages(group, group, pageSize) {
			if err != nil || len(page) >= pageSize && !checkPage() {
				return
			}
			page = append(page, blocks...)
		}
		listed = append(listed, group)
	}
	checkPage()
}

// findUnspreadGroups returns the groups in which one of blocks was not seen in three failure domains. It leaves
// fragments and corrupt copies to the passes, which count them as degraded.
func (repairer *Repairer) findUnspreadGroups(ctx context.Context, blocks []blockstore.Info) map[placement.Group]bool {
	blocks = slices.DeleteFunc(blocks, func(info blockstore.Info) bool { return info.IsFragment() || info.Corrupt })
	slices.SortFunc(blocks, func(left, right blockstore.Info) int {
		return slices.Compare(left.Hash[:], right.Hash[:])
	})
	hashes, stamps := make([]block.Hash, len(blocks)), make([]ids.Epoch, len(blocks))
	for index, info := range blocks {
		hashes[index], stamps[index] = info.Hash, info.Stamp
	}
	self := repairer.getMap().GetStorageNode(repairer.options.NodeID)
	var unspread []blockstore.Info
	for index, isSpread := range repairer.options.CheckSpread(ctx, self, hashes, stamps) {
		if !isSpread {
			unspread = append(unspread, blocks[index])
		}
	}
	garbage, groups := repairer.findGarbage(ctx, unspread), make(map[placement.Group]bool)
	for _, info := range unspread {
		if !garbage[info.Hash] {
			groups[placement.GetGroup(info.Hash)] = true
		}
	}
	return groups
}
