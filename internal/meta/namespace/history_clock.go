package namespace

import (
	"cmp"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Proposers read the cluster time before their commands enter the log, so the times of commands are not in log
// order. From Format5, history is dated by a clock that is a part of the shard's state. The changes up to any
// instant then include every change on which they depend, because:
//
//   - Each change is later than all changes before it in the log.
//   - A transaction has one instant on all shards, which is at least that of each of its intents.
//   - Resolving a transaction advances the clock to that instant, and a conflicting change waits for that.

// getHistoryTime returns the instant at which the current change takes effect in history, or 0 under Format1.
func (e *execution) getHistoryTime() int64 {
	switch {
	case !e.isAtLeast(version.Format2):
		return 0
	case e.decisionNs != 0 || !e.isAtLeast(version.Format5) || e.isDryRun():
		return cmp.Or(e.decisionNs, e.now)
	case e.historyNs == 0:
		e.historyNs = max(e.now, e.machine.historyClock.LatestNs+1, e.plan.mutation.GetPreparedNs()+1)
		e.advanceHistoryClock(e.historyNs)
	}
	return e.historyNs
}

// advanceHistoryClock dates the changes of all later commands after timeNs.
func (e *execution) advanceHistoryClock(timeNs int64) {
	clock := e.machine.historyClock
	if !e.isAtLeast(version.Format5) || timeNs <= clock.LatestNs {
		return
	}
	if timeNs-timestampTolerance > max(e.now, findRepeatedPeriod(clock, e.now).GetEndNs()) {
		clock.RepeatedPeriods = append(clock.RepeatedPeriods, &shardpb.Period{StartNs: e.now, EndNs: timeNs})
	}
	clock.LatestNs, e.hasAdvancedHistoryClock = timeNs, true
	e.machine.latestHistoryNs.Store(timeNs)
}

// findRepeatedPeriod returns the latest repeated period that contains timeNs, or nil.
func findRepeatedPeriod(clock *shardpb.HistoryClock, timeNs int64) (found *shardpb.Period) {
	for _, period := range clock.RepeatedPeriods {
		if period.StartNs <= timeNs && timeNs < period.EndNs {
			found = period
		}
	}
	return found
}

func (e *execution) flushHistoryClock() error {
	if !e.hasAdvancedHistoryClock {
		return nil
	}
	return writeRecord(e.batch, e.makeKey(tableHistoryClock), e.machine.historyClock)
}

// ReadHistoryClock never returns nil. The database has every change up to its LatestNs, or that change's intents.
func (r Reader) ReadHistoryClock() (*shardpb.HistoryClock, error) {
	clock, err := readRecord[shardpb.HistoryClock](r.database, r.makeKey(tableHistoryClock))
	return cmp.Or(clock, new(shardpb.HistoryClock)), err
}

// GetLatestHistoryTime returns the instant of the latest applied change, which the database may not show yet.
func (m *Machine) GetLatestHistoryTime() int64 {
	return m.latestHistoryNs.Load()
}
