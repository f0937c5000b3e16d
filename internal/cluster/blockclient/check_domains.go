package blockclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A check applies the rule of domains.go: copies that share a failure domain count separately only if no further
// domain can be reached (B1).

// CheckSpread reports for each of hashes, of which holder has a copy, whether the candidates show a stripe, or copies
// in three failure domains with at least its element of minStamps. It makes no exception for an unreachable domain,
// and adds no copy.
func (c *Client) CheckSpread(
	ctx context.Context, holder *placement.Node, hashes []block.Hash, minStamps []ids.Epoch,
) (isSpread []bool) {
	check := c.newCopyCheck(make([]block.Range, len(hashes)), 0)
	check.requiresAllDomains = true
	for index, hash := range hashes {
		checked := &check.blocks[index]
		checked.Hash, checked.minStamp, checked.holders = hash, minStamps[index], []*placement.Node{holder}
	}
	check.run(ctx)
	for index := range check.blocks {
		isSpread = append(isSpread, check.blocks[index].isSafe)
	}
	return isSpread
}

// selectCountedHolders returns those of holders that count while every domain is reachable.
func (check *copyCheck) selectCountedHolders(holders []*placement.Node) []*placement.Node {
	if check.clusterMap.DomainCount() < placement.CopyCount {
		return holders
	}
	return selectOnePerDomain(holders)
}

func (checked *checkedBlock) hasCopyInDomain(node *placement.Node) bool {
	return slices.ContainsFunc(checked.holders, node.SharesDomain)
}

func (checked *checkedBlock) hasSpareInOtherDomain() bool {
	isInOtherDomain := func(node *placement.Node) bool { return !checked.hasCopyInDomain(node) }
	return slices.ContainsFunc(checked.spares, isInOtherDomain)
}

// acceptLostDomains marks the blocks with three copies as safe if no candidate in another domain is reachable.
func (check *copyCheck) acceptLostDomains(now time.Time) {
	if check.requiresAllDomains {
		return
	}
	for index := range check.blocks {
		checked := &check.blocks[index]
		if checked.isSafe || !checked.hasAskedAll || len(checked.holders) < placement.CopyCount ||
			checked.hasSpareInOtherDomain() {
			continue
		}
		areLost := true
		for _, query := range checked.pending { // It has no early exit, so that the nodes are probed together.
			if !query.hasFailed && !checked.hasCopyInDomain(query.node) &&
				check.client.prober.isResponsive(query.node.Address, now.Sub(query.progressTime) >= probeDelay) {
				areLost = false
			}
		}
		if areLost {
			check.markSafe(checked)
		}
	}
}
