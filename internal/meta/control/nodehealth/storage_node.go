package nodehealth

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// StorageNode is the record of a storage node with the state of its heartbeats.
type StorageNode struct {
	Node *controlpb.StorageNode
	// Report is nil if the node's process has not reported to this leader.
	Report *controlpb.StorageReport
	// HeartbeatAge is the time since the last heartbeat, or since the election.
	HeartbeatAge time.Duration
	// InheritedDowntime is the downtime that earlier leaders have seen, or 0 once the node has been up.
	InheritedDowntime time.Duration
	// A node is up if it has a recent heartbeat and no impairment.
	HasHeartbeat, IsUp bool
	// IsRestarting is set if the node's process keeps ending soon after it starts.
	IsRestarting bool
}

// GetDowntime returns for how long the node has had the impairment fault, or else has sent no heartbeat. It includes
// InheritedDowntime only once this leader has seen more than MaxHeartbeatTimeout itself.
func (s StorageNode) GetDowntime(fault FaultRecord, now time.Duration) time.Duration {
	downtime := s.HeartbeatAge
	if fault.IsConfirmedImpairment() {
		downtime = now - fault.LastUnimpaired
	}
	if downtime > MaxHeartbeatTimeout {
		downtime += s.InheritedDowntime
	}
	return downtime
}

// GetAvailableBytes takes a node that has not reported to this leader for empty, so
// that neither an election nor an outage makes the cluster look full.
func (s StorageNode) GetAvailableBytes() uint64 {
	if s.Report == nil {
		return s.Node.CapacityBytes
	}
	return s.Report.AvailableBytes
}

// IsReportMissing reports whether a node that should be up has not reported to this leader.
func (s StorageNode) IsReportMissing() bool {
	return s.Node.IsExpected() && !s.Node.Down && s.Report == nil
}

// IsDrained reports whether other nodes are known to have every block of the node.
func (s StorageNode) IsDrained(cleanVersion uint64) bool {
	if s.HasUnreachableBlocks() {
		return s.Node.IsEvacuated
	}
	// The clean version may have passed the node while it was out, so its own counts too.
	return !s.Node.HasWeight() && s.Node.GetWeightVersion() <= min(cleanVersion, s.Report.GetCleanVersion())
}

// HasUnreachableBlocks reports whether the node is out or has an unusable disk.
func (s StorageNode) HasUnreachableBlocks() bool {
	isUnusable := func(disk *controlpb.DiskReport) bool { return disk.Fault != "" }
	return s.Node.Out || slices.ContainsFunc(s.Report.GetDisks(), isUnusable)
}
