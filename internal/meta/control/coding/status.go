package coding

import (
	"fmt"
	"math"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// SumStatus returns nil if coding was never enabled.
func SumStatus(health nodehealth.Snapshot) *controlpb.CodingStatus {
	setting := health.ClusterMap.GetCoding()
	if setting == nil {
		return nil
	}
	domains := MeasureDomains(health.ClusterMap.StorageNodes)
	// A stripe includes the limited nodes if it would otherwise survive the loss of no domain.
	unlimited := MeasureSelectedDomains(health.ClusterMap.StorageNodes,
		func(node *controlpb.StorageNode) bool { return node.HasWeight() && !node.IsStripeLimited })
	domains.Tolerance = max(unlimited.Tolerance, min(domains.Tolerance, 1))
	status := &controlpb.CodingStatus{
		IsEnabled: setting.IsEnabled, AfterNs: setting.AfterNs, DomainTolerance: uint32(domains.Tolerance),
		CountedEpoch: math.MaxUint64,
	}
	var coldCopyBytes uint64
	for _, storage := range health.Storage {
		if !storage.Node.IsExpected() {
			continue
		}
		report := storage.Report.GetCoding()
		status.CodedBytes += report.GetCodedBytes()
		status.FragmentBytes += report.GetFragmentBytes()
		coldCopyBytes += report.GetColdCopyBytes()
		status.CountedEpoch = min(status.CountedEpoch, report.GetCycleEpoch())
		if report.GetChangedVersion() != setting.ChangedVersion {
			status.CountedEpoch = 0
		}
	}
	status.SavedBytes = max(placement.CopyCount*status.CodedBytes, status.FragmentBytes) - status.FragmentBytes
	if setting.IsEnabled {
		status.PendingBytes = (coldCopyBytes + placement.CopyCount - 1) / placement.CopyCount
		status.Shortage = domains.DescribeShortage(setting.MinDomainTolerance)
	} else if status.FragmentBytes > 0 {
		status.PendingBytes = max(status.CodedBytes, 1) // The last fragments may be parity.
	}
	if status.Shortage == "" && status.PendingBytes > 0 {
		status.Shortage = describeFullNodes(health)
	}
	return status
}

// describeFullNodes returns which nodes lack the space for the conversion, or "".
func describeFullNodes(health nodehealth.Snapshot) string {
	var names []string
	for _, storage := range health.Storage {
		requiredBytes := block.MaxSize / fragment.DataCount
		if !health.ClusterMap.Coding.IsEnabled {
			requiredBytes = storagepb.GetDecodingBytes(storage.Node.CapacityBytes)
		}
		if storage.Node.HasWeight() && storage.Report != nil &&
			!storagepb.HasSpace(storage.Report.AvailableBytes, requiredBytes) {
			names = append(names, storage.Node.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("the conversion is slow or stopped, because %d of the storage nodes lack space, such as %s; "+
		"if that stays, delete files or add storage nodes", len(names), names[0])
}

// GetLogicalBytes returns a node's share of the size of all blocks.
func GetLogicalBytes(report *controlpb.StorageReport) uint64 {
	copyBytes := report.GetUsedBytes() - min(report.GetUsedBytes(), report.GetCoding().GetFragmentBytes())
	return copyBytes/placement.CopyCount + report.GetCoding().GetCodedBytes()
}
