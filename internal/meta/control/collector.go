package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// horizonWait is how long a cycle waits for the sessions to reach its epoch.
	// After that it proceeds with a lower horizon.
	horizonWait = 2 * time.Second
	// lowSpaceInterval replaces the GC interval while space is low.
	lowSpaceInterval = 2 * time.Second
	// maxSweepWait is how long a slow sweep delays the next automatic cycle,
	// which may discard the marks that it reads.
	maxSweepWait = 10 * time.Minute
	// marksProbeInterval is how often an unswept cycle's marks are checked. They
	// are lost with their metadata node, and the sweep then needs a new cycle.
	marksProbeInterval = 2 * time.Second
)

// GetEpoch implements gc.Control.
func (l *leader) GetEpoch() ids.Epoch { return l.state.view.Load().epoch }

// RaiseEpoch implements gc.Control.
func (l *leader) RaiseEpoch(ctx context.Context, epoch ids.Epoch) error {
	_, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_RaiseEpoch{RaiseEpoch: uint64(epoch)}})
	return err
}

// RaiseHorizon implements gc.Control.
func (l *leader) RaiseHorizon(ctx context.Context) (ids.Epoch, error) {
	var horizon ids.Epoch
	waitUntil(ctx, horizonWait, func() bool {
		var holder ids.SessionID
		horizon, holder = l.computeHorizon()
		return holder == 0
	})
	_, err := l.propose(ctx, &controlpb.Command{
		Operation: &controlpb.Command_RaiseHorizon{RaiseHorizon: uint64(horizon)},
	})
	return horizon, err
}

func (l *leader) computeHorizon() (horizon ids.Epoch, holder ids.SessionID) {
	// The epoch is read before the sessions, so that a session which the list
	// lacks was opened at this epoch or a later one.
	current := l.state.view.Load()
	return l.sessions.ComputeHorizon(l.state.listLiveSessions(), current.epoch, current.horizon)
}

// runCollector runs GC cycles: on request, and otherwise periodically.
func (l *leader) runCollector() {
	var markDuration time.Duration
	var lastMark markPosition
	for {
		retention, isRequested := l.waitForNextCycle(markDuration)
		if !l.waitForWitnesses() {
			return
		}
		l.logFailure("raise the epoch to the stamps of a lost cluster", l.raiseEpochToLostStamps())
		l.logFailure("raise the epoch to the records of the storage nodes", l.raiseEpochToRecords())
		start, shards := time.Now(), l.shards.listCurrent()
		markStart, position := start, markPosition{}
		getRetention := func() time.Duration { return l.gcCallers.selectRetention(retention, l.policy.Retention) }
		// The early cycle deletes nothing, so that meta.gc_interval still protects the blocks of later backups.
		isAuditOnly := !isRequested && l.isFirstAuditDue()
		cycle, err := gc.RunCycle(l.ctx, l, shards, getRetention, func(ctx context.Context) error {
			markStart = time.Now()
			if err := l.trimHistory(ctx, shards); err != nil {
				return err
			}
			position = markPosition{startTime: markStart, freedBytes: l.shards.freedBytes.Load()}
			if !isRequested && l.canDeferMark(ctx, lastMark) {
				return errMarkDeferred
			}
			return nil
		})
		if errors.Is(err, errMarkDeferred) {
			markDuration = 0
			l.metrics.cycles.WithLabelValues("deferred").Inc()
			l.gcFailure.Store(nil)
			continue
		}
		if reason, _ := l.findMissingWitnesses(l.getMap()); err == nil && reason != "" {
			continue // A node restarted during the cycle.
		}
		duration := time.Since(start)
		if markDuration = time.Since(markStart); err == nil {
			cycle.DurationNanoseconds, cycle.IsRequested = int64(duration), isRequested
			cycle.MapVersion = uint64(shards.clusterMap.Version())
			l.setColdEpoch(cycle)
			if isAuditOnly || l.getMap().GetIsSweepSuspended() {
				cycle.Horizon, cycle.ColdEpoch = 0, 0
			}
			_, err = l.propose(l.ctx, &controlpb.Command{
				Operation: &controlpb.Command_CompleteCycle{CompleteCycle: cycle},
			})
		}
		if errors.Is(err, controlclient.ErrShardSplit) {
			continue
		}
		l.metrics.recordCycle(duration, err)
		if err == nil {
			if lastMark = position; isAuditOnly {
				lastMark = markPosition{}
			}
			l.gcFailure.Store(nil)
			continue
		}
		l.gcFailure.Store(new(err.Error()))
		l.logFailure("run a GC cycle", err)
		markDuration = 0
		ctxtime.Sleep(l.ctx, time.Second)
	}
}

// waitForNextCycle returns the retention of the next cycle once that is due or
// the term ends. The pause is at least markDuration, so that automatic marking
// runs at most half of the time.
func (l *leader) waitForNextCycle(markDuration time.Duration) (retention time.Duration, isRequested bool) {
	start, lastProbe := time.Now(), time.Now()
	for {
		select {
		case retention := <-l.gcRequests:
			return retention, true
		case <-l.ctx.Done():
			return 0, false
		case <-time.After(min(tickInterval, l.policy.GCInterval)):
		}
		current := l.getHealth()
		cycle := l.state.view.Load().cycle
		retention, pause := l.policy.Retention, max(l.policy.GCInterval, markDuration)
		isItemTrimDue := l.history.IsItemTrimDue(current.ClusterMap.GetIsMetadataFull(), l.getElapsed())
		if l.history.ObserveSpace(current, l.getElapsed()) || isItemTrimDue {
			pause = min(pause, lowSpaceInterval)
		}
		// A sweep that takes far longer than the mark has probably failed.
		sweepWait := min(10*pause, maxSweepWait)
		pause = min(pause, max(limitPauseForCoding(pause, current.ClusterMap.GetCoding(), cycle), markDuration))
		if membership.IsAuditDue(current, cycle) || l.isFirstAuditDue() {
			pause = markDuration
		}
		isSwept := current.FindUnswept(cycle.GetEpoch()) == nil
		if paused := time.Since(start); paused >= pause && (isSwept || paused >= sweepWait) {
			return retention, false
		}
		if !isSwept && time.Since(lastProbe) >= marksProbeInterval {
			if err := l.shards.probeMarks(l.ctx, cycle); err != nil {
				l.logFailure("reach the marks of an unswept GC cycle", err)
				return retention, cycle.IsRequested
			}
			lastProbe = time.Now()
		}
	}
}

// pollCollection serves one long poll of a manual collection.
func (l *leader) pollCollection(
	ctx context.Context, request *controlpb.RunGCRequest,
) (*controlpb.RunGCResponse, error) {
	retention := l.policy.Retention
	if request.RetentionNanoseconds != nil {
		retention = time.Duration(*request.RetentionNanoseconds)
	}
	if retention < 0 {
		return nil, fserr.New(fserr.Invalid, "retention is %s, expected at least 0s", retention)
	}
	if l.getMap().GetIsSweepSuspended() {
		return nil, fserr.New(fserr.Conflict, "%s; %s", sweepSuspensionMessage, sweepSuspensionAction)
	}
	removeCaller := l.gcCallers.addCaller(retention)
	defer removeCaller()
	response := &controlpb.RunGCResponse{}
	response.IsDone = waitUntil(ctx, min(time.Duration(request.WaitNanoseconds), maxPollWait), func() bool {
		cycle := l.state.view.Load().cycle
		response.CycleEpoch = cycle.GetEpoch()
		if request.SweptEpoch != 0 {
			node := l.getHealth().FindUnswept(request.SweptEpoch)
			response.WaitingFor = fmt.Sprintf("the sweep of storage node %s", node.GetName())
			return node == nil
		}
		if cycle.GetHorizon() >= request.Horizon && cycle.GetRetentionNanoseconds() <= int64(retention) &&
			!cycle.GetHasBacklog() {
			return true
		}
		response.WaitingFor = l.describeCycleDelay()
		select {
		case l.gcRequests <- retention:
		default: // A request is pending already.
		}
		return false
	})
	response.SweptBlockCount, response.SweptBytes = l.nodes.GetSweptTotals()
	return response, ctx.Err()
}

func (l *leader) describeCycleDelay() string {
	if reason, _ := l.findMissingWitnesses(l.getMap()); reason != "" {
		return reason
	}
	if failure := l.gcFailure.Load(); failure != nil {
		return "a cycle to succeed; the last one failed: " + *failure
	}
	if horizon, holder := l.computeHorizon(); holder != 0 {
		name, _ := l.state.getLiveSessionName(holder)
		return fmt.Sprintf("session %d (%s) to leave epoch %d", holder, name, horizon)
	}
	return "the mark phase"
}
