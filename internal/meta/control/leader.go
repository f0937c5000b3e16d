package control

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/quota"
	"github.com/vulcan-fs/vulcan/internal/meta/control/session"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	tickInterval = nodehealth.TickInterval
	// conditionInterval is the period at which waitUntil evaluates its condition.
	conditionInterval = 20 * time.Millisecond
)

// leader is the volatile state and the background work of one term.
type leader struct {
	// ctx ends with the term.
	ctx     context.Context
	term    uint64
	group   *multiraft.Group
	state   *state
	policy  Policy
	logger  *slog.Logger
	metrics *metrics
	shards  *shardClient

	capDivider limits.Divider

	// elapsed is the leader's clock: tickInterval times the ticks of this term.
	elapsed    atomic.Int64
	sessions   *session.Tracker
	censuses   *session.Censuses
	nodes      *nodehealth.Tracker
	clocks     clockTracker
	inodeCount atomic.Int64
	// liveSessionCount is from the last tick.
	liveSessionCount atomic.Int64
	// projects is nil until a shard has reported its usage.
	projects atomic.Pointer[map[uint64]quota.ProjectUsage]
	// storageFaults and avoidance are replaced at each tick.
	storageFaults watch.Value[nodehealth.FaultRecords]
	avoidance     watch.Value[nodehealth.Avoidance]
	// idleTimesMu orders the log entries with controlpb.IdleTimes.
	idleTimesMu sync.Mutex
	// joinMu is shared by joins, and exclusive for mergeLostRevocations.
	joinMu sync.RWMutex
	// links outlives the term.
	links *nodehealth.LinkMonitor
	load  membership.LeaderLoad
	// busyShardIDs and largeShardIDs should get no new directories.
	busyShardIDs, largeShardIDs watch.Value[[]uint32]

	// shardInodeCounts is indexed by shard id minus 1. growthDelay is why the next split has not begun, or nil.
	shardInodeCounts watch.Value[[]int64]
	growthDelay      watch.Value[error]
	// confirmation outlives the term.
	confirmation *Confirmation
	// replacementError is set while storage nodes use a restore that has replaced this metadata.
	replacementError watch.Value[error]
	// recordedEpoch is the highest epoch that a storage node has recorded.
	recordedEpoch atomic.Uint64

	edits chan pendingEdit
	// Senders on sessionEnded and gcRequests do not block. gcRequests carries a
	// retention, and has no buffer, so that a request ends with its caller.
	sessionEnded chan struct{}
	gcRequests   chan time.Duration
	gcCallers    gcCallers
	// gcFailure describes why the last GC cycle failed, or is nil.
	gcFailure atomic.Pointer[string]
	history   space.Trimmer
	// histories is the state after the last cycle, for the status.
	histories atomic.Pointer[[]*gc.History]
}

// Lead implements multiraft.Leader.
func (s *Service) Lead(ctx context.Context, term uint64) {
	l := &leader{
		ctx: ctx, term: term, group: s.group.Load(), state: s.state,
		policy: s.options.Policy, logger: s.options.Logger, metrics: s.metrics, links: s.links,
		shards:       &shardClient{client: s.options.Client},
		confirmation: &s.Confirmation,
		sessions:     session.NewTracker(),
		censuses:     session.NewCensuses(term),
		nodes:        nodehealth.NewTracker(s.options.Policy.DownTimeout),
		edits:        make(chan pendingEdit),
		sessionEnded: make(chan struct{}, 1),
		gcRequests:   make(chan time.Duration),
	}
	l.shards.leaderID, l.shards.getElapsed = mathrand.Uint64(), l.getElapsed
	l.shards.readMap = l.readConfirmedMap
	l.shards.Reclaimer = gc.NewReclaimer(ctx, l.shards.sendReclaim, reclaimTimeout)
	for s.view.Load().clusterMap == nil {
		err := l.bootstrapCluster(s.options.InitialLayout)
		l.logFailure("log the first cluster map", err)
		if err != nil && !ctxtime.Sleep(ctx, tickInterval) {
			return
		}
	}
	for err := l.inheritIdleTimes(); err != nil; err = l.inheritIdleTimes() {
		if l.logFailure("inherit the idle times of sessions", err); !ctxtime.Sleep(ctx, tickInterval) {
			return
		}
	}
	l.logger.Info("leading the control group", "term", term, "map_version", l.getMap().Version)
	l.inheritDowntimes(l.getMap(), l.state.storageDowntimes.Load())
	s.leader.Store(l)
	defer s.leader.Store(nil)
	var loops sync.WaitGroup
	for _, loop := range []func(){
		l.runTicks,
		l.runReplacementChecks,
		l.runMapEdits,
		l.runSessionEnds,
		l.runIdleTimeLogging,
		l.runCollector,
		l.runUsageAggregation,
		l.runQuotaCleanup,
		l.runBackupCleanup,
		l.runDowntimeLogging,
		l.runBalancer,
		l.runUpgrade,
		l.runRecoveries,
		l.runMapAnnouncements,
		l.runShardGrowth,
	} {
		loops.Go(loop)
	}
	loops.Wait()
}

func (l *leader) bootstrapCluster(layout *controlpb.MetadataLayout) error {
	_, err := l.propose(l.ctx, makeMapCommand(nil, &controlpb.ClusterMap{
		FormatVersion: controlpb.MapFormatVersion, ClusterFormat: uint32(version.NewestFormat),
		ClusterId: rand.Text(), Version: 1, Metadata: layout,
	}))
	return err
}

// getMap returns the logged map. A call can outlast the term, and even the
// deletion of the replica; it then gets the node's cached map.
func (l *leader) getMap() *controlpb.ClusterMap {
	if logged := l.state.view.Load().clusterMap; logged != nil {
		return logged
	}
	return l.shards.client.GetMap().Record()
}

func (l *leader) getHealth() nodehealth.Snapshot {
	return l.nodes.GetHealth(l.getMap(), l.getElapsed())
}

func (l *leader) getElapsed() time.Duration { return time.Duration(l.elapsed.Load()) }

// propose logs command in this term. A refusal is returned as the error.
func (l *leader) propose(ctx context.Context, command *controlpb.Command) (any, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	result, err := l.group.ProposeInTerm(ctx, l.term, encoded)
	if refusal, isRefused := result.(error); isRefused {
		return nil, refusal
	}
	return result, err
}

// confirmLeadership makes the reads of the state that follow it linearizable.
func (l *leader) confirmLeadership(ctx context.Context) error {
	term, err := l.group.ReadIndex(ctx)
	if err == nil && term != l.term {
		return fserr.New(fserr.NotLeader, "control term %d has ended", l.term)
	}
	return err
}

func (l *leader) readConfirmedMap(ctx context.Context) (*controlpb.ClusterMap, error) {
	err := l.confirmLeadership(ctx)
	return l.getMap(), err
}

// checkIncarnation refuses a process that knew metadata which has been lost.
// Its sessions, inode numbers and version numbers may since have been reused.
func (l *leader) checkIncarnation(ctx context.Context, incarnation string) error {
	if incarnation == l.getMap().GetIncarnation() {
		return l.checkRecovered()
	}
	if err := l.confirmLeadership(ctx); err != nil {
		return err
	}
	return fserr.New(fserr.Conflict, "the metadata was replaced or restored from a backup; restart this process")
}

// runTicks advances the leader's clock and acts on its timers.
func (l *leader) runTicks() {
	for ctxtime.Sleep(l.ctx, tickInterval) {
		// The edit waits for a majority, which stops the clock without one.
		if err := l.editMap(l.ctx, l.reconcileMap); err != nil {
			l.logFailure("update the cluster map", err)
			continue
		}
		l.elapsed.Add(int64(tickInterval))
		liveSessions := l.state.listLiveSessions()
		l.liveSessionCount.Store(int64(len(liveSessions)))
		l.sessions.UpdateLateness(liveSessions, l.getElapsed())
		l.logFailure("expire sessions", l.expireSessions())
	}
}

// waitForView holds a long poll until condition holds or the wait has passed,
// and returns the latest view.
func (l *leader) waitForView(ctx context.Context, waitNanoseconds int64, condition func(view) bool) (view, error) {
	pollCtx, cancel := limitPoll(ctx, waitNanoseconds)
	defer cancel()
	current, _ := l.state.view.WaitUntil(pollCtx, condition)
	if current.clusterMap == nil {
		return current, fserr.New(fserr.NotLeader, "the control replica of this node was deleted")
	}
	return current, ctx.Err()
}

func (l *leader) logFailure(operation string, err error) {
	if err != nil && l.ctx.Err() == nil && !errors.Is(err, controlclient.ErrShardSplit) {
		l.logger.Warn("control operation failed", "operation", operation, "error", err)
	}
}

// waitUntil reports whether condition held within timeout and before ctx ended.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !condition() {
		if !ctxtime.Sleep(ctx, conditionInterval) {
			return false
		}
	}
	return true
}
