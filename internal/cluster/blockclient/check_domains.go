package blockclient

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A check applies the rule of domains.go: copies that share a failure domain count separately only if no further
// domain can be reached (B1).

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
