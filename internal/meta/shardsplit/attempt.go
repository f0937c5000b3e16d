package shardsplit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	// A shard freezes only with at most maxFrozenKeyCount keys left to send.
	maxFrozenKeyCount = 16384
	// readinessPollInterval paces the wait for the leases and for a project change.
	readinessPollInterval = 50 * time.Millisecond
	drainPollInterval     = time.Millisecond
	// drainTimeout bounds the delay of transactions while an unavailable decider keeps an intent. They then run
	// for drainPause.
	drainTimeout = time.Second
	drainPause   = 4 * time.Second
)

// attempt is one copy of the source, which lasts at most one term.
type attempt struct {
	*Source
	*copier
	number uint64
	plan   *controlpb.ShardSplit
}

// runAttempt returns nil once the split is prepared.
func (s *Source) runAttempt(ctx context.Context, plan *controlpb.ShardSplit) error {
	if err := s.checkSplittable(); err != nil {
		s.setProgress(plan.Target, 0, "waiting: "+err.Error())
		return s.options.Runtime.Sleep(ctx, idleInterval)
	}
	split := &shardpb.SourceSplit{Target: plan.Target, SlotBitmap: plan.SlotBitmap}
	begun, err := s.execute(ctx, &shardpb.SplitCommand{Step: &shardpb.SplitCommand_Begin{Begin: split}})
	if err != nil {
		return err
	}
	split.Attempt = begun.SplitAttempt
	a := &attempt{Source: s, number: split.Attempt, plan: plan}
	a.copier = newCopier(s.options, split, plan.RecoveryVersion)
	removeObserver := s.options.Replica.AddWriteObserver(a.changes.recordBatch)
	defer removeObserver()
	for isComplete := false; !isComplete; {
		a.reportState("copying")
		if err := a.checkPlan(); err != nil {
			return err
		}
		if isComplete, err = a.sendNextPage(ctx); err != nil {
			return err
		}
	}
	if err := a.freezeWhenReady(ctx); err != nil {
		return err
	}
	a.reportState("committing")
	movedUsage, err := a.sendLastKeys(ctx, s.options.Replica.GetShardRecord())
	if err == nil {
		prepare := &shardpb.SplitCommand_Prepare{Prepare: movedUsage}
		_, err = s.execute(ctx, &shardpb.SplitCommand{Attempt: a.number, Step: prepare})
	}
	return err
}

func (s *Source) checkSplittable() error {
	return namespace.CheckSplittable(s.options.Replica.GetShardRecord(), s.options.Runtime.Now())
}

// checkPlan fails once a recovery has removed or replaced the plan, whose commit would be refused or move other slots.
func (a *attempt) checkPlan() error {
	if !a.options.Cluster.GetSplit().IsSamePlan(a.plan) {
		return fmt.Errorf("the plan of the split into shard %d has changed", a.plan.Target)
	}
	return nil
}

func (a *attempt) reportState(state string) { a.setProgress(a.split.Target, a.copiedBytes, state) }

// freezeWhenReady keeps the target current until the shard is frozen.
func (a *attempt) freezeWhenReady(ctx context.Context) error {
	runtime := a.options.Runtime
	for nextDrain := time.Duration(0); ; {
		if err := a.checkPlan(); err != nil {
			return err
		}
		sentCount, err := a.sendChanges(ctx)
		if err != nil {
			return err
		}
		switch err = a.checkSplittable(); {
		case sentCount > maxFrozenKeyCount:
			a.reportState("copying the latest changes")
			continue
		case err != nil:
		case runtime.ReadMonotonicClock() < nextDrain:
			err = namespace.ErrHasIntents
		case !a.options.Replica.ShortenLeases():
			err = errors.New("long leases have not expired")
		default:
			if err = cmp.Or(a.options.Cluster.CheckCommit(ctx), a.checkPlan()); err == nil {
				// After an error, the record may show a freeze before the writes of its batch are observed.
				if err = a.drainAndFreeze(ctx); err == nil || a.options.Replica.GetShardRecord().IsFrozen() {
					return err
				}
				nextDrain = runtime.ReadMonotonicClock() + drainPause
			}
		}
		a.reportState(fmt.Sprint("waiting: ", err))
		if err := runtime.Sleep(ctx, readinessPollInterval); err != nil {
			return err
		}
	}
}

func (a *attempt) drainAndFreeze(ctx context.Context) error {
	replica, runtime := a.options.Replica, a.options.Runtime
	stopDrain := replica.StartDrain()
	defer stopDrain()
	freeze := &shardpb.SplitCommand{Attempt: a.number, Step: &shardpb.SplitCommand_Freeze{Freeze: true}}
	for deadline := runtime.ReadMonotonicClock() + drainTimeout; runtime.ReadMonotonicClock() < deadline; {
		if len(replica.ListIntents()) == 0 {
			if _, err := a.execute(ctx, freeze); !errors.Is(err, namespace.ErrHasIntents) {
				return err
			}
		}
		if err := runtime.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
	return namespace.ErrHasIntents
}
