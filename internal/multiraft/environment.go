package multiraft

import (
	"context"
	"maps"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/proto/multiraftpb"
)

// sendQueueLength bounds the envelopes that wait for one peer. Raft's flow
// control bounds the entries in them.
const sendQueueLength = 1024

// environment is the core.Environment of a Host. Its methods run in the executor.
type environment Host

type logAppend struct {
	record          *multiraftpb.LogRecord
	switchesSegment bool
}

func (e *environment) Send(address string, envelope *multiraftpb.Envelope) {
	queue := e.senders[address]
	if queue == nil {
		queue = make(chan *multiraftpb.Envelope, sendQueueLength)
		e.senders[address] = queue
		e.workers.Go(func() { (*Host)(e).runSender(address, queue) })
	}
	select {
	case queue <- envelope:
	default:
		e.metrics.droppedEnvelopes.Inc()
	}
}

func (host *Host) runSender(address string, queue chan *multiraftpb.Envelope) {
	for {
		select {
		case envelope := <-queue:
			if multiraftpb.Deliver.Send(host.ctx, host.pool, address, envelope) != nil {
				host.dropEnvelopes(queue)
			}
		case <-host.ctx.Done():
			return
		}
	}
}

// dropEnvelopes waits for a tick, which limits the rate of connection attempts,
// and then drops what has become stale.
func (host *Host) dropEnvelopes(queue chan *multiraftpb.Envelope) {
	ctx, cancel := context.WithTimeout(host.ctx, host.options.TickInterval)
	defer cancel()
	<-ctx.Done()
	host.metrics.droppedEnvelopes.Add(float64(1 + len(queue)))
	for range len(queue) {
		<-queue
	}
}

func (e *environment) AppendLog(record *multiraftpb.LogRecord, switchesSegment bool) {
	e.logAppends <- logAppend{record, switchesSegment}
}

func (host *Host) runLogWriter() {
	for {
		select {
		case request := <-host.logAppends:
			start := time.Now()
			usedBytes, err := host.log.Append(request.record, request.switchesSegment)
			if err != nil {
				host.fail(err)
				return
			}
			host.metrics.logAppendSeconds.Observe(time.Since(start).Seconds())
			host.executor.submit(func() { host.node.CompleteLogAppend(usedBytes) })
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
			e.options.Logger.Warn("a snapshot transfer failed", "group", transfer.Group, "peer", transfer.Address, "error", err)
		}
		e.executor.submit(func() { e.node.CompleteSnapshotTransfer(transfer, err == nil) })
	})
}

func (e *environment) PublishStatus(id base.GroupID, status Status) {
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
