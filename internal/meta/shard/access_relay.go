package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// accessRelayInterval is how long a node collects the accesses for a shard.
const accessRelayInterval = time.Second

// accessRelay serves RelayAccesses. It sends each shard one report per accessRelayInterval for all of its clients.
type accessRelay struct {
	service *Service

	mutex sync.Mutex
	// unsent has the report that is being collected for each shard.
	unsent map[ids.GroupID]*relayedReport
}

type relayedReport struct {
	request namespacepb.ReportAccessesRequest
	// err is set before done closes.
	err  error
	done chan struct{}
}

func (s *Service) registerAccessRelay() {
	relay := &accessRelay{service: s, unsent: make(map[ids.GroupID]*relayedReport)}
	namespacepb.RelayAccesses.Handle(s.options.Endpoint.Server, relay.forwardAccesses)
}

// forwardAccesses succeeds if all shards have recorded the accesses of request.
func (r *accessRelay) forwardAccesses(
	_ context.Context, request *namespacepb.ReportAccessesRequest,
) (_ *namespacepb.ReportAccessesResponse, err error) {
	if count := len(request.Accesses); count > namespacepb.MaxRelayedAccesses {
		return nil, fserr.New(fserr.Invalid, "%d accesses exceed the limit of %d",
			count, namespacepb.MaxRelayedAccesses)
	}
	start := time.Now()
	for _, report := range r.queueAccesses(request.Accesses) {
		<-report.done
		err = cmp.Or(err, report.err)
	}
	r.service.metrics.callSeconds.WithLabelValues("relay_accesses").Observe(time.Since(start).Seconds())
	return new(namespacepb.ReportAccessesResponse), err
}

// queueAccesses returns the reports that have any of accesses.
func (r *accessRelay) queueAccesses(accesses []*namespacepb.InodeAccess) (reports []*relayedReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, access := range accesses {
		group := r.service.getInodeGroup(ids.Inode(access.Inode))
		report := r.unsent[group]
		if report == nil || len(report.request.Accesses) == namespacepb.MaxPageEntries {
			report = &relayedReport{done: make(chan struct{})}
			r.unsent[group], report.request.Group = report, uint32(group)
			time.AfterFunc(accessRelayInterval, func() { r.sendReport(group, report) })
		}
		if report.request.Accesses = append(report.request.Accesses, access); !slices.Contains(reports, report) {
			reports = append(reports, report)
		}
	}
	return reports
}

func (r *accessRelay) sendReport(group ids.GroupID, report *relayedReport) {
	r.mutex.Lock()
	if r.unsent[group] == report {
		delete(r.unsent, group)
	}
	r.mutex.Unlock()
	peers := r.service.peers
	_, report.err = leaderclient.Call(peers.ctx, peers.router, group, namespacepb.ReportAccesses, &report.request)
	close(report.done)
}
