package linkprobe

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	fullObserverReportInterval = 500 * time.Millisecond
	// Another client reports at backgroundReportInterval while a link looks bad, and
	// otherwise at MaxReportInterval, to learn whether it has become a full observer.
	backgroundReportInterval = 2 * time.Second
	// MaxReportInterval is the longest time between two reports of a running client.
	MaxReportInterval = 30 * time.Second
	reportTimeout     = 2 * time.Second
	// maxStorageTargetCount bounds the storage nodes that one client probes at a time.
	maxStorageTargetCount = 4
)

// observer runs the probes of one process. Only one goroutine calls its methods.
type observer struct {
	client  *controlclient.Client
	links   Runner[target, *link]
	workers sync.WaitGroup
	// isFullObserver is the latest answer to a report.
	isFullObserver atomic.Bool
}

// RunOnMetadataNode probes all metadata nodes, this one included, until ctx ends.
// newRequest returns a report with the node's id and disk latency.
func RunOnMetadataNode(
	ctx context.Context, client *controlclient.Client, newRequest func() *controlpb.ReportLinksRequest,
) {
	o := &observer{client: client}
	defer o.links.Wait()
	defer o.workers.Wait()
	for ctxtime.Sleep(ctx, fullObserverReportInterval) {
		// Nodes of release 0.3.0 serve no probes.
		current, request := client.GetMap(), newRequest()
		if current != nil && current.Record().GetClusterVersion() >= version.Format2 && request.NodeId != 0 {
			o.setTargets(ctx, o.listMetadataTargets(fullObserverSchedule))
			o.broadcastReport(ctx, o.addResults(request))
		}
	}
}

// RunOnClient probes until ctx ends. The few clients that are full observers probe all metadata
// nodes. The others probe one, rarely, which reveals a fault of their own link. Each also
// probes the storage nodes that listSuspects returns.
//
// A full observer's probes take up to 1.6 Mbit/s. So while isLinkSaturated returns true,
// every client probes only one node.
func RunOnClient(
	ctx context.Context, client *controlclient.Client, hostName string,
	listSuspects func() []ids.NodeID, isLinkSaturated func() bool,
) {
	o := &observer{client: client}
	defer o.links.Wait()
	defer o.workers.Wait()
	var reportTime time.Time
	targetIndex, interval, wasSuspect := rand.Int(), fullObserverReportInterval, false
	for ctxtime.Sleep(ctx, interval) {
		request := o.addResults(&controlpb.ReportLinksRequest{HostName: hostName})
		isFullObserver := o.isFullObserver.Load()
		if isFullObserver {
			o.broadcastReport(ctx, request)
		} else if wasSuspect || isSuspect(request) || time.Since(reportTime) >= MaxReportInterval {
			o.sendReportToLeader(ctx, request)
			reportTime, wasSuspect = time.Now(), isSuspect(request)
		}
		targets := o.listMetadataTargets(fullObserverSchedule)
		if !isFullObserver || isLinkSaturated() {
			targets = []target{o.chooseBackgroundTarget(targetIndex)}
		}
		if !isLinkSaturated() {
			targets = append(targets, o.listStorageTargets(listSuspects())...)
		}
		if interval = backgroundReportInterval; o.isFullObserver.Load() {
			interval = fullObserverReportInterval
		}
		o.setTargets(ctx, targets)
	}
}

// chooseBackgroundTarget prefers a node that the client reaches only through a tunnel, so that status names that link.
func (o *observer) chooseBackgroundTarget(defaultIndex int) target {
	targets := o.listMetadataTargets(backgroundSchedule)
	for _, candidate := range targets {
		if o.client.Endpoint().Pool.IsTunneled(candidate.address) {
			return candidate
		}
	}
	return targets[defaultIndex%len(targets)]
}

func isSuspect(request *controlpb.ReportLinksRequest) bool {
	return len(request.UnreachableStorageIds) > 0 ||
		slices.ContainsFunc(request.Links, (*controlpb.LinkReport).IsDegraded)
}

func (o *observer) listMetadataTargets(schedule schedule) (targets []target) {
	for _, node := range o.client.GetMap().Record().Metadata.Nodes {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			targets = append(targets, target{nodeID: node.Id, address: node.Address, schedule: schedule})
		}
	}
	return targets
}

func (o *observer) listStorageTargets(suspects []ids.NodeID) (targets []target) {
	for _, id := range suspects {
		node := o.client.GetMap().GetStorageNode(id)
		isInUse := node != nil && !node.Down && node.State != controlpb.NodeState_NODE_STATE_REMOVED
		if isInUse && len(targets) < maxStorageTargetCount {
			targets = append(targets, target{uint32(id), node.Address, true, backgroundSchedule})
		}
	}
	return targets
}

func (o *observer) setTargets(ctx context.Context, targets []target) {
	o.links.SetTargets(ctx, targets, func(added target) *link {
		return &link{target: added, startTime: time.Now(), pool: o.client.Endpoint().Pool}
	})
}

// addResults adds the results of the probes to request, and returns it.
func (o *observer) addResults(request *controlpb.ReportLinksRequest) *controlpb.ReportLinksRequest {
	for _, l := range o.links.ListProbers() {
		switch report := l.buildReport(time.Now()); {
		case report == nil:
		case !l.isStorage:
			request.Links = append(request.Links, report)
		case report.HasFailed:
			request.UnreachableStorageIds = append(request.UnreachableStorageIds, l.nodeID)
		}
	}
	return request
}

// broadcastReport sends request to each metadata node. It does not wait, so that a bad link delays no report
// on another.
func (o *observer) broadcastReport(ctx context.Context, request *controlpb.ReportLinksRequest) {
	for _, node := range o.listMetadataTargets(fullObserverSchedule) {
		o.workers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			response, err := controlpb.ReportLinks.Call(ctx, o.client.Endpoint().Pool, node.address, request)
			if err == nil && !response.IsFullObserver {
				o.isFullObserver.Store(false)
			}
		})
	}
}

func (o *observer) sendReportToLeader(ctx context.Context, request *controlpb.ReportLinksRequest) {
	callCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	response, err := controlclient.Call(callCtx, o.client, controlpb.ReportLinksToLeader, request)
	o.isFullObserver.Store(err != nil || response.IsFullObserver)
	if err != nil {
		// The leader may be the faulty node. The others dismiss this client if they have enough full observers.
		o.broadcastReport(ctx, request)
	}
}
