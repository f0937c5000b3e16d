package coding

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Placement gives each of a few failure domains equally many fragments, whatever its capacity. The nodes of a domain
// that is too small for that get WeightChange.is_stripe_limited, if the other domains make stripes safe without them.
const (
	// From maxLimitedDomainCount domains on, placement follows the weights closely enough for the balancer.
	maxLimitedDomainCount = 2 * fragment.Count
	// minLoadRatio is the reduction of the highest load that justifies moving fragments.
	minLoadRatio = 1.2
)

type domain struct {
	key           nodehealth.DomainKey
	nodeCount     int
	capacityBytes float64
}

// IsActive reports whether node is neither draining nor removed. It may be out.
func IsActive(node *controlpb.StorageNode) bool {
	return node.State == controlpb.NodeState_NODE_STATE_ACTIVE
}

// SelectSmallDomains returns the failure domains whose nodes are to be limited. Nodes that are out count as present,
// so a failure changes nothing.
func SelectSmallDomains(nodes []*controlpb.StorageNode, minTolerance uint32) map[nodehealth.DomainKey]bool {
	domains := listActiveDomains(nodes)
	if len(domains) == 0 || len(domains) >= maxLimitedDomainCount {
		return nil
	}
	var selected map[nodehealth.DomainKey]bool
	loadLimit := estimateMaxLoad(domains, 0) / minLoadRatio
	for smallCount := 1; smallCount < len(domains); smallCount++ {
		load := estimateMaxLoad(domains, smallCount)
		if !(load < loadLimit) { // It is NaN without capacities.
			continue
		}
		isSmall := make(map[nodehealth.DomainKey]bool)
		for _, small := range domains[:smallCount] {
			isSmall[small.key] = true
		}
		others := MeasureSelectedDomains(nodes, func(node *controlpb.StorageNode) bool {
			return IsActive(node) && !isSmall[nodehealth.GetDomainKey(node)]
		})
		if others.Tolerance < max(int(minTolerance), 1) {
			break
		}
		selected, loadLimit = isSmall, load/minLoadRatio
	}
	return selected
}

// listActiveDomains returns the domains of the active nodes, in ascending order of capacity.
func listActiveDomains(nodes []*controlpb.StorageNode) (domains []domain) {
	indexes := make(map[nodehealth.DomainKey]int)
	for _, node := range nodes {
		if !IsActive(node) {
			continue
		}
		key := nodehealth.GetDomainKey(node)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], domains = len(domains), append(domains, domain{key: key})
		}
		domains[indexes[key]].nodeCount++
		domains[indexes[key]].capacityBytes += float64(node.CapacityBytes)
	}
	slices.SortStableFunc(domains, func(left, right domain) int {
		return cmp.Compare(left.capacityBytes, right.capacityBytes)
	})
	return domains
}

// estimateMaxLoad returns the most fragments per stripe and byte of capacity of any domain, if the first smallCount
// domains take their share by capacity, and the others equal parts of the rest.
func estimateMaxLoad(domains []domain, smallCount int) float64 {
	var totalBytes float64
	for _, next := range domains {
		totalBytes += next.capacityBytes
	}
	maxLoad, remainingCount := fragment.Count/totalBytes, float64(fragment.Count)
	for _, small := range domains[:smallCount] {
		remainingCount -= small.capacityBytes * maxLoad
	}
	others := slices.SortedStableFunc(slices.Values(domains[smallCount:]), func(left, right domain) int {
		return cmp.Compare(left.nodeCount, right.nodeCount)
	})
	for index, next := range others {
		fragmentCount := min(float64(next.nodeCount), remainingCount/float64(len(others)-index))
		maxLoad, remainingCount = max(maxLoad, fragmentCount/next.capacityBytes), remainingCount-fragmentCount
	}
	return maxLoad
}
