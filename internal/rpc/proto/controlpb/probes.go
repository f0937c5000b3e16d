package controlpb

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	// MinSlowLatency is the duration below which no probe in a StorageReport counts as slow.
	MinSlowLatency = 200 * time.Millisecond
	// MinSlowLinkLatency is the duration below which no probe in a LinkReport counts as slow.
	MinSlowLinkLatency = 15 * time.Millisecond
	// Distance explains roundTripsPerTransfer round trips of a test transfer, which starts
	// slowly in both directions. A round trip above maxDistanceRoundTrip is a queue instead.
	roundTripsPerTransfer = 10
	maxDistanceRoundTrip  = 300 * time.Millisecond

	// A link is lossy if it has lost minLostCount segments, and one in segmentsPerLoss.
	minLostCount    = 5
	segmentsPerLoss = 100
)

var (
	// ProbeLink is served by every metadata and storage node.
	ProbeLink = rpc.NewBulkMethod[ProbeLinkRequest, ProbeLinkResponse](
		470, "control.ProbeLink", clientRoles|pki.RoleMeta).WithoutTunnel()
	// ReportLinks is served by every metadata node, so that it does not depend on the link to a leader.
	ReportLinks = rpc.NewMethod[ReportLinksRequest, ReportLinksResponse](
		471, "control.ReportLinks", clientRoles|pki.RoleMeta)
	// ReportLinksToLeader is ReportLinks on the control leader, for clients that are not full observers.
	ReportLinksToLeader = rpc.NewMethod[ReportLinksRequest, ReportLinksResponse](
		472, "control.ReportLinksToLeader", clientRoles)
)

// GetDistanceLatency returns the part of a test transfer's duration that the link's shortest round trip explains.
func GetDistanceLatency(roundTrip time.Duration) time.Duration {
	return roundTripsPerTransfer * min(roundTrip, maxDistanceRoundTrip)
}

// IsLossy reports whether the counts show packet loss beyond chance. It accepts nil.
func (c *SegmentCounts) IsLossy() bool {
	return c.GetLostCount() >= max(minLostCount, c.GetSentCount()/segmentsPerLoss)
}

// IsDegraded reports whether the link has failed, is lossy, or may count as slow.
func (r *LinkReport) IsDegraded() bool {
	return r.HasFailed || r.Segments.IsLossy() || r.MinLatencyNanoseconds >= int64(MinSlowLinkLatency)
}
