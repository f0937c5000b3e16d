package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/processors"
	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// This file connects the nodehealth.LinkMonitor to the calls, to Raft, to the map and to the status.

const maxLinkReportBytes = 16 << 10

func (s *Service) registerLinkMethods(server *rpc.Server) {
	linkprobe.ServeProbes(server)
	controlpb.ReportLinks.Handle(server, s.receiveLinkReport)
	controlpb.ReportLinksToLeader.Handle(server, serveOnLeader(s, func(
		_ *leader, ctx context.Context, request *controlpb.ReportLinksRequest,
	) (*controlpb.ReportLinksResponse, error) {
		return s.receiveLinkReport(ctx, request)
	}))
}

func (s *Service) receiveLinkReport(
	ctx context.Context, request *controlpb.ReportLinksRequest,
) (*controlpb.ReportLinksResponse, error) {
	caller, key := rpc.GetPeer(ctx), nodehealth.ObserverKey{NodeID: request.NodeId}
	if (caller.Role == pki.RoleMeta) != (request.NodeId != 0) || request.SizeVT() > maxLinkReportBytes {
		return nil, fserr.New(fserr.Invalid, "a link report of %d bytes with node id %d is invalid for the role %s",
			request.SizeVT(), request.NodeId, caller.Role)
	}
	if request.NodeId == 0 {
		// A scoped certificate counts as one observer, whatever host names it gives.
		if key.ClientName = caller.Name; caller.Scope == nil && request.HostName != caller.Name {
			key.ClientName += fmt.Sprintf(" on %.64q", request.HostName)
		}
	}
	return &controlpb.ReportLinksResponse{IsFullObserver: s.links.RecordReport(key, request)}, nil
}

// ProbeLinks probes the metadata nodes, and reports the results to them, until ctx ends.
func (s *Service) ProbeLinks(ctx context.Context, host *multiraft.Host) {
	var callMeter rateMeter
	groupMeter := make(groupRequestMeter)
	var starvationMeter processors.StarvationMeter
	var timer sync.WaitGroup
	timer.Go(func() { starvationMeter.RunTimer(ctx) })
	defer timer.Wait()
	server := s.options.Client.Endpoint().Server
	linkprobe.RunOnMetadataNode(ctx, s.options.Client, func() *controlpb.ReportLinksRequest {
		cutClients := s.links.GetDiagnosis().CutClients
		admission, _ := server.GetAdmissionStatistics()
		rate := callMeter.measureRate(server.GetLimitedCallCount(), time.Now())
		return &controlpb.ReportLinksRequest{
			CutClients: cutClients[:min(len(cutClients), problem.MaxListedNames)],
			NodeId:     uint32(host.GetNodeID()), DiskLatencyNanoseconds: int64(host.GetMinAppendLatency()),
			CallsPerSecond: rate, StarvedPercent: starvationMeter.TakePercent(),
			OtherGroupsPercent:    groupMeter.measureOtherGroupsPercent(countGroupRequests(host)),
			QueueDelayNanoseconds: int64(estimateQueueDelay(admission.WaitingClientCount, rate)),
		}
	})
}

// estimateQueueDelay returns the wait of a client with one call. Clients take turns, so the long queue of
// one client does not count.
func estimateQueueDelay(waitingClientCount int, callsPerSecond int64) time.Duration {
	return time.Duration(waitingClientCount) * time.Second / time.Duration(max(callsPerSecond, nodehealth.MinBusyRate))
}

// IsOverloaded reports whether the load of this node makes it far slower than the others.
func (s *Service) IsOverloaded() bool { return s.isOverloaded.Load() }

// MonitorLinks tells host which nodes are impaired, until ctx ends. They are those of the map,
// or those of this node's diagnosis while the control leader, who writes the map, is impaired or missing.
func (s *Service) MonitorLinks(ctx context.Context, host *multiraft.Host) {
	for ctxtime.Sleep(ctx, tickInterval) {
		current := s.options.Client.GetMap()
		if current == nil {
			continue
		}
		var controlLeaderID uint32
		var leaderIDs []uint32
		for _, group := range host.ListGroups() {
			leaderID := uint32(group.GetStatus().Leader.Node)
			if leaderIDs = append(leaderIDs, leaderID); group.GetID() == ids.ControlGroup {
				controlLeaderID = leaderID
			}
		}
		diagnosis := s.links.Update(current.Record(), controlLeaderID, leaderIDs)
		s.isOverloaded.Store(slices.Contains(diagnosis.OverloadedIDs, uint32(host.GetNodeID())))
		var impairedIDs, slowIDs []ids.NodeID
		for _, node := range current.Record().Metadata.Nodes {
			isImpaired := node.Impairment != ""
			if controlLeaderID == 0 || diagnosis.Impairments[controlLeaderID].NodeID != 0 {
				isImpaired = diagnosis.Impairments[node.Id].NodeID != 0
			}
			if isImpaired {
				impairedIDs = append(impairedIDs, ids.NodeID(node.Id))
			} else if slices.Contains(diagnosis.SlowIDs, node.Id) {
				slowIDs = append(slowIDs, ids.NodeID(node.Id))
			}
		}
		host.SetImpairedNodes(impairedIDs)
		host.SetSlowNodes(slowIDs)
	}
}

// reconcileMetadataImpairments copies this node's diagnosis into the map. A changed reason costs no map version.
func (l *leader) reconcileMetadataImpairments(editor *membership.Editor) {
	diagnosis := l.links.GetDiagnosis()
	if diagnosis.Impairments == nil {
		return
	}
	for _, node := range editor.Next.Metadata.Nodes {
		reason := diagnosis.Impairments[node.Id].Reason
		if (reason == "") == (node.Impairment == "") {
			continue
		}
		if editor.EditMetadata().FindNode(node.Id).Impairment = reason; reason == "" {
			l.logger.Info("metadata node is no longer impaired", "name", node.Name)
		} else {
			l.logger.Warn("metadata node is impaired; its leaderships move", "name", node.Name, "reason", reason)
		}
	}
}

// rateMeter converts the readings of a counter into rates.
type rateMeter struct {
	lastCount uint64
	lastTime  time.Time
}

// measureRate returns the increase of count per second since the previous call, or 0 for the first.
func (r *rateMeter) measureRate(count uint64, now time.Time) (rate int64) {
	if !r.lastTime.IsZero() && now.After(r.lastTime) {
		rate = int64(float64(count-r.lastCount) / now.Sub(r.lastTime).Seconds())
	}
	r.lastCount, r.lastTime = count, now
	return rate
}

func countGroupRequests(host *multiraft.Host) map[ids.GroupID]uint64 {
	counts := make(map[ids.GroupID]uint64)
	for _, group := range host.ListGroups() {
		counts[group.GetID()] = group.GetRequestCount()
	}
	return counts
}

// groupRequestMeter has the previous request count of each group.
type groupRequestMeter map[ids.GroupID]uint64

// measureOtherGroupsPercent returns the share of the requests since the previous call outside the hottest group.
func (m groupRequestMeter) measureOtherGroupsPercent(counts map[ids.GroupID]uint64) uint32 {
	var totalIncrease, highestIncrease uint64
	for id, count := range counts {
		increase := count - min(m[id], count)
		totalIncrease, highestIncrease, m[id] = totalIncrease+increase, max(highestIncrease, increase), count
	}
	return uint32(100 * (totalIncrease - highestIncrease) / max(totalIncrease, 1))
}
