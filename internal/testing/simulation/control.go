package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/backup"
	"github.com/vulcan-fs/vulcan/internal/meta/control"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const sessionTimeout = 1500 * time.Millisecond

// controlReplica connects the production control state machine, session
// decisions and GC cycle to the simulated log.
type controlReplica struct {
	control.SteppedState
	scenario *gcScenario
	replica  *raftcluster.Replica
	// leader is that of the latest term in which this replica served.
	leader *controlLeader
}

// controlLeader implements gc.Control for one term.
type controlLeader struct {
	*controlReplica
	control.SteppedLeader
	ctx  context.Context
	term uint64
}

// Apply tells the scenario which sessions have ended.
func (c *controlReplica) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	command := new(controlpb.Command)
	world.Check(command.UnmarshalVT(encoded))
	for _, id := range command.GetEndSessions().GetIds() {
		c.scenario.endedSessions[ids.SessionID(id)] = true
	}
	return c.SteppedState.Apply(batch, index, encoded)
}

func (c *controlReplica) Lead(ctx context.Context, term uint64) {
	w, l := c.scenario.world, &controlLeader{c, c.BeginTerm(), ctx, term}
	c.leader = l
	steps := []func() error{l.expireSessions, l.propagateSessionEnds, l.runCycle}
	w.RunAll(len(steps), func(index int) {
		for ctx.Err() == nil && !c.scenario.isCollectionOver {
			if err := steps[index](); !raftcluster.IsTransient(err) {
				world.Check(err)
			}
			w.Sleep(w.DrawDuration(0, 500*time.Millisecond))
		}
	})
}

func (l *controlLeader) propose(command *controlpb.Command) (any, error) {
	encoded, err := command.MarshalVT()
	world.Check(err)
	return l.replica.ProposeInTerm(l.ctx, l.term, encoded)
}

func (l *controlLeader) expireSessions() (err error) {
	if expired := l.FindExpiredSessions(l.scenario.world.Now(), sessionTimeout); len(expired) > 0 {
		_, err = l.propose(&controlpb.Command{
			Operation: &controlpb.Command_EndSessions{EndSessions: &controlpb.SessionList{Ids: expired}},
		})
	}
	return err
}

func (l *controlLeader) propagateSessionEnds() error {
	ended, endedBelow := l.ListEndedSessions()
	if len(ended) == 0 {
		return nil
	}
	err := control.EndSessionsOnShards(l.ctx, l.listShards(), ended, endedBelow)
	if err == nil {
		_, err = l.propose(&controlpb.Command{
			Operation: &controlpb.Command_ForgetSessions{ForgetSessions: &controlpb.SessionList{Ids: ended}},
		})
	}
	return err
}

func (l *controlLeader) EndSessions(
	_ context.Context, request *namespacepb.EndSessionsRequest,
) (*namespacepb.EndSessionsResponse, error) {
	s, shard := l.scenario, ids.GroupID(request.Group)
	if s.bug == bugReleaseInFirstRound {
		request.KeepsLocks = false
	}
	if s.bug == bugReleaseBeforeDecisions {
		result, err := s.execute(shard, &shardpb.Command{Action: &shardpb.Command_EndSessions{EndSessions: request}})
		return &namespacepb.EndSessionsResponse{HasKeptLocks: err == nil && result.HasKeptLocks}, err
	}
	return callPeer(s.metadata, shard, func(leader *shardLeader) (*namespacepb.EndSessionsResponse, error) {
		return leader.EndSessions(leader.ctx, request.CloneVT())
	})
}

func (l *controlLeader) runCycle() error {
	cycle, err := gc.RunCycle(l.ctx, l, l.listShards(), func() time.Duration { return 0 }, l.deferMark)
	if errors.Is(err, errMarkDeferred) {
		return nil
	}
	if err == nil {
		for l.scenario.hasGrowthBug(bugUncheckedShardCount) && len(cycle.Shards) < l.scenario.shardCount {
			cycle.Shards = append(cycle.Shards, cycle.Shards[0]) // The control group would refuse a short list.
		}
		l.scenario.world.Counters["GC cycle"]++
		l.scenario.world.Tracef("cycle %d has the horizon %d", cycle.Epoch, cycle.Horizon)
		_, err = l.propose(&controlpb.Command{Operation: &controlpb.Command_CompleteCycle{CompleteCycle: cycle}})
	}
	return err
}

func (l *controlLeader) RaiseEpoch(_ context.Context, epoch ids.Epoch) error {
	_, err := l.propose(&controlpb.Command{Operation: &controlpb.Command_RaiseEpoch{RaiseEpoch: uint64(epoch)}})
	return err
}

func (l *controlLeader) RaiseHorizon(context.Context) (ids.Epoch, error) {
	w := l.scenario.world
	w.Sleep(w.DrawDuration(0, 200*time.Millisecond))
	horizon := l.ComputeHorizon()
	_, err := l.propose(&controlpb.Command{Operation: &controlpb.Command_RaiseHorizon{RaiseHorizon: uint64(horizon)}})
	return horizon, err
}

// shardSet implements gc.Shards and control.SessionShards with the shards of one map.
type shardSet struct {
	*controlLeader
	count int
}

func (l *controlLeader) listShards() shardSet {
	if clusterMap := l.GetMap(); clusterMap != nil {
		return shardSet{l, clusterMap.Metadata.CountShards()}
	}
	return shardSet{l, l.scenario.shardCount}
}

func (l shardSet) Count() int { return l.count }

func (l shardSet) ForEach(ctx context.Context, step func(context.Context, ids.GroupID) error) error {
	s, errs := l.scenario, make([]error, l.count)
	if s.growth != nil && s.growth.getLatestLayout().Split != nil && s.world.DrawChance(0.5) {
		s.world.Sleep(s.world.DrawDuration(0, 2*time.Second)) // The split may end meanwhile.
	}
	s.world.RunAll(len(errs), func(index int) { errs[index] = step(ctx, ids.GroupID(index+1)) })
	if err := errors.Join(errs...); err != nil || s.growth == nil || s.hasGrowthBug(bugUncheckedShardCount) {
		return err
	}
	if err := l.replica.ConfirmTerm(ctx, l.term); err != nil || l.listShards().count == l.count {
		return err
	}
	s.world.Counters["loop over an old shard list"]++
	return fserr.New(fserr.Unavailable, "a shard was split meanwhile")
}

func (l *controlLeader) AdvanceEpoch(_ context.Context, shard ids.GroupID, epoch, fence ids.Epoch) error {
	request := &namespacepb.AdvanceEpochRequest{Epoch: uint64(epoch), Fence: uint64(fence)}
	_, err := l.scenario.execute(shard, &shardpb.Command{Action: &shardpb.Command_AdvanceEpoch{AdvanceEpoch: request}})
	return err
}

func (l *controlLeader) Reclaim(_ context.Context, shard ids.GroupID, retention time.Duration) (bool, error) {
	request := &namespacepb.ReclaimRequest{RetentionNs: int64(retention)}
	result, err := l.scenario.execute(shard, &shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}})
	return err == nil && result.Reclaim.More, err
}

// BuildMarks keeps the marks in the scenario, in place of the mark service.
func (l *controlLeader) BuildMarks(
	_ context.Context, shard ids.GroupID, _, horizon ids.Epoch,
) (*controlpb.ShardMarks, error) {
	s := l.scenario
	return callPeer(s.metadata, shard, func(leader *shardLeader) (*controlpb.ShardMarks, error) {
		snapshot := leader.replica.GetDB().NewSnapshot()
		defer snapshot.Close()
		var marks []placement.Mark
		addMark := func(mark placement.Mark) error {
			marks = append(marks, mark)
			return nil
		}
		err := leader.ScanMarks(snapshot, horizon, func(hash block.Hash) error {
			return addMark(placement.GetMark(hash))
		})
		if fserr.Is(err, fserr.Conflict) {
			// A later control leader has raised the fence.
			return nil, fserr.New(fserr.Unavailable, "%v", err)
		}
		world.Check(backup.SteppedSeries{Shard: shard}.ScanMarks(snapshot, addMark))
		s.markSets = append(s.markSets, marks)
		return &controlpb.ShardMarks{
			ShardId: uint32(shard), MarkCount: uint64(len(marks)), SetId: uint64(len(s.markSets) - 1),
		}, err
	})
}

// FetchMarks implements sweep.MarkSource. It takes long enough for puts to race
// the sweep.
func (s *gcScenario) FetchMarks(
	_ context.Context, cycle *controlpb.GCCycle, groups []placement.Group,
) (marks []placement.Mark, err error) {
	s.world.Sleep(s.world.DrawDuration(0, world.DrawElement(s.world, 10*time.Millisecond, time.Second)))
	for _, shard := range cycle.Shards {
		marks = append(marks, s.markSets[shard.SetId]...)
	}
	slices.Sort(marks)
	return slices.DeleteFunc(slices.Compact(marks), func(mark placement.Mark) bool {
		return !slices.Contains(groups, mark.Group())
	}), nil
}

// callControl runs handler on the control leader, until the result is definite.
func callControl[Response any](s *gcScenario, handler func(*controlLeader) (Response, error)) (Response, error) {
	return raftcluster.CallLeaderUntilDone(s.Cluster, ids.ControlGroup,
		func(replica *raftcluster.Replica) (response Response, err error) {
			l := replica.Machine.(*controlReplica).leader
			if l == nil || l.ctx.Err() != nil {
				return response, replica.NewNotLeaderError()
			}
			return handler(l)
		})
}
