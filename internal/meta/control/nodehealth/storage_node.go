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
	// A node is up if it has a recent heartbeat and no impairment.
	HasHeartbeat, IsUp bool
	// IsRestarting is set if the node's process keeps ending soon after it starts.
	IsRestarting bool
}

// GetAvailableBytes takes a node that has not reported to this leader for empty, so
// that neither an election nor an outage makes the cluster look full.
func (storage StorageNode) GetAvailableBytes() uint64 {
	if storage.Report == nil {
		return storage.Node.CapacityBytes
	}
	return storage.Report.AvailableBytes
}

// IsReportMissing reports whether a node that should be up has not reported to this leader.
func (storage StorageNode) IsReportMissing() bool {
	return storage.Node.IsExpected() && !storage.Node.Down && storage.Report == nil
}

// IsDrained reports whether other nodes are known to have every block of the node.
func (h StorageNode) IsDrained(cleanVersion uint64) bool {
	if h.HasUnreachableBlocks() {
		return h.Node.IsEvacuated
	}
	// The clean version may have passed the node while it was out, so its own counts too.
	return !h.Node.HasWeight() && h.Node.GetWeightVersion() <= min(cleanVersion, h.Report.GetCleanVersion())
}

// HasUnreachableBlocks reports whether the node is out or has an unusable disk.
func (h StorageNode) HasUnreachableBlocks() bool {
	isUnusable := func(disk *controlpb.DiskReport) bool { return disk.Fault != "" }
	return h.Node.Out || slices.ContainsFunc(h.Report.GetDisks(), isUnusable)
}
