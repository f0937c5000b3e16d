package membership

import (
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Nodes that go down together usually come back together, with their disks. If
// repair would take the space that writers and history need, it waits for them.
const (
	// outageFillLimit is the fraction of the remaining space that repair may fill at once.
	// It leaves a margin to the point at which history is discarded.
	outageFillLimit = 0.8
	// Several nodes with minOutageFraction of the capacity are an outage, whatever
	// their failure domains.
	minOutageFraction = 0.1
)

// nodeSetUsage sums the space of some nodes that have a weight.
type nodeSetUsage struct {
	upCount, downCount                 int
	upCapacityBytes, downCapacityBytes float64
	// usedBytes and availableBytes are those of the nodes that are up.
	usedBytes, availableBytes float64
}

func (u *nodeSetUsage) addNode(storage nodehealth.StorageNode) {
	if !storage.IsUp {
		u.downCount++
		u.downCapacityBytes += float64(storage.Node.CapacityBytes)
		return
	}
	u.upCount++
	u.upCapacityBytes += float64(storage.Node.CapacityBytes)
	u.usedBytes += float64(storage.Report.GetUsedBytes())
	u.availableBytes += float64(storage.Report.GetAvailableBytes())
}

// wouldFill reports whether the nodes that are up lack the space for the blocks of the
// others. It takes those to be equally full, since a new leader has no report of them.
func (u nodeSetUsage) wouldFill() bool {
	return u.usedBytes*(u.upCapacityBytes+u.downCapacityBytes) >
		outageFillLimit*(u.usedBytes+u.availableBytes)*u.upCapacityBytes
}

// outage describes the nodes that are down but not out.
type outage struct {
	cluster nodeSetUsage
	domains map[nodehealth.DomainKey]nodeSetUsage
}

func measureOutage(storage []nodehealth.StorageNode) outage {
	result := outage{domains: make(map[nodehealth.DomainKey]nodeSetUsage)}
	for _, current := range storage {
		if current.Node.HasWeight() {
			result.cluster.addNode(current)
			domain := result.domains[nodehealth.GetDomainKey(current.Node)]
			domain.addNode(current)
			result.domains[nodehealth.GetDomainKey(current.Node)] = domain
		}
	}
	return result
}

// shouldWaitFor reports whether a node that is down stays in until Timeouts.DomainOutTimeout.
func (o outage) shouldWaitFor(node *controlpb.StorageNode) bool {
	cluster, domain := o.cluster, o.domains[nodehealth.GetDomainKey(node)]
	isDomainDown := domain.downCount > max(domain.upCount, 1)
	isLarge := cluster.downCount > 1 &&
		cluster.downCapacityBytes >= minOutageFraction*(cluster.upCapacityBytes+cluster.downCapacityBytes)
	// With as many domains as copies, the rest of a domain takes all of its blocks.
	wouldFill := cluster.wouldFill() || len(o.domains) == placement.CopyCount && domain.wouldFill()
	return node.HasWeight() && (isDomainDown || isLarge) && wouldFill
}
