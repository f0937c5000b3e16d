// Package coding has the control leader's part of erasure coding: whether a cluster can use it, which
// blocks are cold, and how far the storage nodes have come. It does no I/O.
package coding

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// CopyDomainTolerance is the number of lost failure domains that full copies survive.
const CopyDomainTolerance = placement.CopyCount - 1

// Domains describes the storage nodes that take blocks.
type Domains struct {
	NodeCount, DomainCount int
	// Tolerance is the number of failure domains whose loss every stripe survives.
	Tolerance int
}

// MeasureDomains ignores the nodes without a weight.
func MeasureDomains(nodes []*controlpb.StorageNode) Domains {
	return MeasureSelectedDomains(nodes, (*controlpb.StorageNode).HasWeight)
}

// MeasureSelectedDomains describes the stripes on those of nodes that isSelected accepts.
func MeasureSelectedDomains(
	nodes []*controlpb.StorageNode, isSelected func(*controlpb.StorageNode) bool,
) (result Domains) {
	nodeCounts := make(map[nodehealth.DomainKey]int)
	for _, node := range nodes {
		if isSelected(node) {
			nodeCounts[nodehealth.GetDomainKey(node)]++
			result.NodeCount++
		}
	}
	if result.DomainCount = len(nodeCounts); result.NodeCount < fragment.Count {
		return result
	}
	// Placement takes one node per domain in each round. At worst, the last round takes the largest domains.
	sizes := slices.Sorted(maps.Values(nodeCounts))
	slices.Reverse(sizes)
	fragmentCounts := make([]int, len(sizes))
	for index, remainingCount := 0, fragment.Count; remainingCount > 0; index = (index + 1) % len(sizes) {
		if fragmentCounts[index] < sizes[index] {
			fragmentCounts[index]++
			remainingCount--
		}
	}
	for lostCount := fragmentCounts[0]; lostCount <= fragment.ParityCount; {
		result.Tolerance++
		lostCount += fragmentCounts[result.Tolerance]
	}
	return result
}

// DescribeShortage returns what the nodes lack for stripes that survive minTolerance lost domains, or "".
func (d Domains) DescribeShortage(minTolerance uint32) string {
	switch {
	case d.NodeCount < placement.MinCodingNodeCount:
		return fmt.Sprintf("erasure coding needs %d active storage nodes, and has %d",
			placement.MinCodingNodeCount, d.NodeCount)
	case d.Tolerance == 0:
		return fmt.Sprintf("erasure coding needs %d storage nodes of which at most %d share a failure domain, "+
			"so at least 4 domains; the %d domains lack those", fragment.Count, fragment.ParityCount, d.DomainCount)
	case d.Tolerance < int(minTolerance):
		return fmt.Sprintf("with %d failure domains, coded blocks survive the loss of one domain, and copies of two; "+
			"that needs %d domains, or consent with 'vulcan coding enable --accept-one-domain'",
			d.DomainCount, fragment.Count-1)
	}
	return ""
}

// DescribeNewShortage is DescribeShortage for what d has less of than before.
func (d Domains) DescribeNewShortage(before Domains, minTolerance uint32) string {
	if d.NodeCount >= before.NodeCount {
		if d.Tolerance >= before.Tolerance {
			return ""
		}
		d.NodeCount = max(d.NodeCount, placement.MinCodingNodeCount)
	}
	return d.DescribeShortage(minTolerance)
}
