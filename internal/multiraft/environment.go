package multiraft

import (
	"maps"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// environment is the core.Environment of a Host. Its methods run in the executor.
type environment Host

type logAppend struct {
	record          *multiraftpb.LogRecord
	switchesSegment bool
}

func (e *environment) Send(address string, envelope *multiraftpb.Envelope) {
	s := e.senders[address]
	if s == nil {
		s = newSender((*Host)(e), address)
		e.senders[address] = s
	}
	e.metrics.sentEnvelopes.Inc()
	if s.enqueue(envelope) {
		e.effects.claimedSenders = append(e.effects.claimedSenders, s)
	}
}

func (e *environment) AppendLog(record *multiraftpb.LogRecord, switchesSegment bool) {
	e.logAppends <- logAppend{record, switchesSegment}
}

func (host *Host) runLogWriter() {
	hasTerm := false
	for {
		select {
		case request := <-host.logAppends:
			start := time.Now()
			usedBytes, err := host.log.Append(request.record, request.switchesSegment)
			if err != nil {
				host.fail(err)
				return
			}
			if hasTerm = hasTerm || raftlog.HasTerm(request.record); hasTerm {
				host.highWater.raiseMark(host.log.GetSequence())
			}
			host.appendLatency.addDuration(start, time.Since(start))
			host.metrics.logAppendSeconds.Observe(time.Since(start).Seconds())
			host.executor.submit(func() { host.node.CompleteLogAppend(usedBytes) })
		case isZeroed := <-host.zeroingRequests:
			if err := host.log.ZeroStaleFrames(); err != nil {
				host.fail(err)
				return
			}
			close(isZeroed)
		case <-host.ctx.Done():
			return
		}
	}
}

func (e *environment) RunJob(job *statestore.Job) {
	(*Host)(e).GetGroup(job.Group).jobs <- job
}

func (e *environment) FlushState() {
	e.workers.Go(func() {
		if err := e.store.Flush(); err != nil {
			(*Host)(e).fail(err)
			return
		}
		e.executor.submit(e.node.CompleteFlush)
	})
}

func (e *environment) SendSnapshot(transfer *core.SnapshotTransfer) {
	e.workers.Go(func() {
		err := e.snapshots.send(transfer)
		if err != nil {
			e.options.Logger.Warn("a snapshot transfer failed", "group", transfer.Group,
				"peer", transfer.Address, "error", err)
		}
		e.executor.submit(func() { e.node.CompleteSnapshotTransfer(transfer, err == nil) })
	})
}

// clockOrigin precedes every reading of the monotonic clock.
var clockOrigin = time.Now()

func (*environment) ReadMonotonicClock() time.Duration { return time.Since(clockOrigin) }

func (e *environment) PublishStatus(id ids.GroupID, status Status) {
	host := (*Host)(e)
	group := host.GetGroup(id)
	if group == nil {
		group = newGroup(host, id)
		groups := maps.Clone(*host.groups.Load())
		groups[id] = group
		host.groups.Store(&groups)
	}
	group.setStatus(status)
}
