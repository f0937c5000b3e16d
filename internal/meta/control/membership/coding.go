package membership

import (
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/coding"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// SetCoding enables erasure coding if the cluster has the nodes for it, or disables it if the copies would fit.
func (e *Editor) SetCoding(request *controlpb.SetCodingRequest, current nodehealth.Snapshot) error {
	previous := e.Next.Coding
	next := &controlpb.Coding{IsEnabled: request.IsEnabled, ChangedVersion: previous.GetChangedVersion()}
	switch {
	case e.Next.GetClusterVersion() < version.Format6:
		return fserr.New(fserr.Invalid, "erasure coding needs cluster version %d; upgrade all servers", version.Format6)
	case request.AfterNs < 0:
		return fserr.New(fserr.Invalid, "the age is %d ns, expected at least 0", request.AfterNs)
	case request.IsEnabled:
		next.AfterNs, next.MinDomainTolerance = request.AfterNs, coding.CopyDomainTolerance
		if request.AcceptsOneDomain {
			next.MinDomainTolerance = 1
		}
		domains := coding.MeasureDomains(e.Next.StorageNodes)
		if shortage := domains.DescribeShortage(next.MinDomainTolerance); shortage != "" {
			return fserr.New(fserr.Invalid, "%s", shortage)
		}
	case !previous.GetIsEnabled():
		return nil
	default:
		if err := checkSpaceForCopies(current); err != nil {
			return err
		}
	}
	if next.IsEnabled != previous.GetIsEnabled() {
		next.ChangedVersion, e.Next.RepairVersion = e.Next.Version, e.Next.Version
	}
	e.Next.Coding, e.IsChanged = next, true
	return nil
}

// LimitSmallDomains must follow the other edits of each version. It keeps the limits while coding is disabled,
// because a change would only move the remaining fragments.
func (e *Editor) LimitSmallDomains() {
	if !e.Next.Coding.GetIsEnabled() || e.Next.GetClusterVersion() < version.Format8 {
		return
	}
	isSmall := coding.SelectSmallDomains(e.Next.StorageNodes, e.Next.Coding.MinDomainTolerance)
	for _, node := range e.Next.StorageNodes {
		if isLimited := isSmall[nodehealth.GetDomainKey(node)]; node.State == stateActive &&
			node.IsStripeLimited != isLimited {
			node = e.editStorageNode(node.Id)
			node.IsStripeLimited = isLimited
			e.updateWeight(node)
		}
	}
}

// adoptFragments enables coding without further conversion if a node reports fragments that the map does not
// know of, which happens after the restore of a backup from before coding was first enabled.
func (e *Editor) adoptFragments(storage []nodehealth.StorageNode) {
	hasFragments := func(node nodehealth.StorageNode) bool { return node.Report.GetCoding().GetFragmentCount() > 0 }
	if e.Next.Coding != nil || !slices.ContainsFunc(storage, hasFragments) {
		return
	}
	tolerance := min(max(coding.MeasureDomains(e.Next.StorageNodes).Tolerance, 1), coding.CopyDomainTolerance)
	e.Next.Coding = &controlpb.Coding{
		IsEnabled: true, AfterNs: math.MaxInt64, ChangedVersion: e.Next.Version, MinDomainTolerance: uint32(tolerance),
	}
	e.Next.RepairVersion, e.IsChanged = e.Next.Version, true
}

func checkSpaceForCopies(current nodehealth.Snapshot) error {
	for _, storage := range current.Storage {
		if storage.Node.HasWeight() && storage.Report == nil {
			return fserr.New(fserr.Conflict,
				"storage node %q has not reported its space; start it, or wait until it is out", storage.Node.Name)
		}
	}
	freeBytes, reserveBytes := space.GetFreeBytes(current)
	availableBytes := freeBytes - min(freeBytes, space.GetResumeBytes(reserveBytes))
	if neededBytes := coding.SumStatus(current).GetSavedBytes() / placement.CopyCount; neededBytes > availableBytes {
		return fserr.New(fserr.Invalid, "three copies of the coded blocks need %s of available space, and %s is; "+
			"add storage nodes or delete files", humanize.IBytes(neededBytes), humanize.IBytes(availableBytes))
	}
	return nil
}

// checkCodingDomains refuses to replace the record of an active storage node with changed, or to deactivate it if
// changed is nil, if stripes would then lack nodes or failure domains: now, or once the nodes that are out return.
func (e *Editor) checkCodingDomains(node, changed *controlpb.StorageNode) error {
	if !e.Next.Coding.GetIsEnabled() || node.State != stateActive {
		return nil
	}
	// A node that registers gets its weight back.
	hasWeight := func(other *controlpb.StorageNode) bool {
		return other.HasWeight() || changed != nil && other.Id == node.Id
	}
	nodes := slices.Delete(slices.Clone(e.Next.StorageNodes), int(node.Id-1), int(node.Id))
	if changed != nil {
		nodes = append(nodes, changed)
	}
	for _, isCounted := range []func(*controlpb.StorageNode) bool{hasWeight, coding.IsActive} {
		before := coding.MeasureSelectedDomains(e.Next.StorageNodes, isCounted)
		after := coding.MeasureSelectedDomains(nodes, isCounted)
		if shortage := after.DescribeNewShortage(before, e.Next.Coding.MinDomainTolerance); shortage != "" {
			return fserr.New(fserr.Invalid,
				"after this change of storage node %q, %s; add a node, or disable coding first", node.Name, shortage)
		}
	}
	return nil
}
