package simulation

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/shardsplit"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// shardGrowth splits shards during any scenario with shards. Each machine learns of a map after its own delay. It
// implements shardsplit.Cluster.
type shardGrowth struct {
	*metadata
	growthOptions
	plannedShardCount int
	// maps has the versions that a control leader has confirmed, oldest first.
	maps []publishedMap
	// maxMapDelay bounds the time until a machine has a published map.
	maxMapDelay time.Duration
	pageBytes   int
	splitChecks
}

// growthOptions selects the faults of the splits, apart from those of the scenario.
type growthOptions struct {
	bug injectedBug
	// Each step of a split is followed by a random fault, or only faultStep by fault if that is set.
	faultStep splitStep
	fault     splitFault
}

type publishedMap struct {
	*controlpb.ClusterMap
	// arrivalTimes has the time from which each machine has the map.
	arrivalTimes map[string]time.Duration
	time         time.Duration
}

// addGrowth must precede the world's run. It does nothing if options is nil.
func (m *metadata) addGrowth(options *growthOptions) {
	if options == nil {
		return
	}
	w := m.world
	var addresses []string
	for _, node := range m.ListNodes() {
		addresses = append(addresses, node.GetMachine())
	}
	m.growth = &shardGrowth{
		metadata: m, growthOptions: *options, plannedShardCount: m.shardCount + 1 + w.Random.IntN(3),
		maxMapDelay: world.DrawElement(w, time.Millisecond, 100*time.Millisecond, 3*time.Second),
		pageBytes:   world.DrawElement(w, 200, 2000, 1<<20),
		splitChecks: newSplitChecks(),
	}
	m.growth.publishMap(&controlpb.ClusterMap{
		FormatVersion: controlpb.MapFormatVersion, ClusterFormat: uint32(version.NewestFormat), Version: 1,
		Metadata: controlpb.NewMetadataLayout(addresses, m.shardCount, 3),
	})
	planner := w.NewProcess("planner")
	planner.Go(m.growth.runPlanner)
	planner.Go(m.growth.runGroupCreation)
}

func (g *shardGrowth) publishMap(clusterMap *controlpb.ClusterMap) {
	if len(g.maps) == 0 || clusterMap.Version > g.maps[len(g.maps)-1].Version {
		g.maps = append(g.maps, publishedMap{clusterMap, map[string]time.Duration{}, g.world.Now()})
		g.shardCount = clusterMap.Metadata.CountShards()
	}
}

// getLayout returns the newest layout that has reached machine.
func (g *shardGrowth) getLayout(machine string) *controlpb.MetadataLayout {
	for index := len(g.maps) - 1; index > 0; index-- {
		published := g.maps[index]
		if _, isDrawn := published.arrivalTimes[machine]; !isDrawn {
			published.arrivalTimes[machine] = published.time + g.world.DrawDuration(0, g.maxMapDelay)
		}
		if published.arrivalTimes[machine] <= g.world.Now() {
			return published.Metadata
		}
	}
	return g.maps[0].Metadata
}

func (g *shardGrowth) getLatestLayout() *controlpb.MetadataLayout {
	return g.maps[len(g.maps)-1].Metadata
}

// editMap makes one attempt at a change of the map on the control leader.
func (g *shardGrowth) editMap(edit func(*membership.Editor) error) error {
	_, err := raftcluster.CallLeader(g.Cluster, ids.ControlGroup, func(replica *raftcluster.Replica) (any, error) {
		term, err := replica.ReadIndex(context.Background())
		if err != nil {
			return nil, err
		}
		state := replica.Machine.(interface{ GetMap() *controlpb.ClusterMap })
		delta := g.maps[0].ClusterMap
		if current := state.GetMap(); current != nil {
			g.publishMap(current)
			editor := membership.NewEditor(current)
			if err := edit(editor); err != nil || !editor.IsChanged {
				return nil, err
			}
			delta = editor.Next.GetDelta(current.Version)
		}
		encoded, err := (&controlpb.Command{Operation: &controlpb.Command_UpdateMap{UpdateMap: delta}}).MarshalVT()
		world.Check(err)
		if refusal, err := replica.ProposeInTerm(context.Background(), term, encoded); err != nil {
			return nil, err
		} else if refusal != nil {
			return nil, refusal.(error)
		}
		switch g.publishMap(state.GetMap()); {
		case delta.BaseVersion == 0:
			return nil, fserr.New(fserr.Unavailable, "the first map was logged")
		case delta.Metadata.Split != nil:
			g.observeStep(stepPlan)
		default:
			g.observeStep(stepCommit)
		}
		return nil, nil
	})
	return err
}

func (g *shardGrowth) runPlanner() {
	w := g.world
	for g.shardCount < g.plannedShardCount {
		w.Sleep(w.DrawDuration(500*time.Millisecond, faultPeriod/3))
		for initialCount := g.shardCount; g.shardCount == initialCount; w.Sleep(100 * time.Millisecond) {
			err := g.editMap(func(editor *membership.Editor) error {
				if layout := editor.Next.Metadata; layout.Split != nil || layout.CountShards() > initialCount {
					return nil
				}
				return g.beginSplit(editor)
			})
			w.Requiref(err == nil || raftcluster.IsTransient(err), "the plan of a split failed: %v", err)
		}
	}
}

func (g *shardGrowth) beginSplit(editor *membership.Editor) error {
	source := ids.GroupID(1 + g.world.Random.IntN(editor.Next.Metadata.CountShards()))
	leader := g.FindLeader(source)
	if leader == nil || !leader.GetStatus().IsSettled {
		return fserr.New(fserr.Unavailable, "shard %d is not settled", source)
	}
	group := editor.EditMetadata().Groups[source]
	group.NodeIds = nil
	for _, member := range leader.GetStatus().Members {
		group.NodeIds = append(group.NodeIds, uint32(member.Node))
	}
	g.AddGroup(ids.GroupID(len(editor.Next.Metadata.Groups)))
	return editor.BeginSplit(source, func(nodeID uint32) (uint64, error) {
		if diskID := g.ListNodes()[nodeID-1].GetDiskID(); diskID != 0 {
			return diskID, nil
		}
		return 0, fserr.New(fserr.Unavailable, "is down")
	})
}

// runGroupCreation does what each node does after its heartbeat.
func (g *shardGrowth) runGroupCreation() {
	for ; ; g.world.Sleep(g.world.DrawDuration(0, 200*time.Millisecond)) {
		for _, node := range g.ListNodes() {
			if layout := g.getLayout(node.GetMachine()); layout.Split != nil {
				node.CreateGroup(shardsplit.DescribeTargetGroup(layout))
			}
		}
	}
}

// waitForGrowth requires that all planned splits complete. The scenario's faults must have ended.
func (m *metadata) waitForGrowth() {
	if g := m.growth; g != nil {
		isComplete := m.world.WaitUntil(2*time.Minute, func() bool {
			return g.countIdleShards() == g.plannedShardCount
		})
		m.world.Requiref(isComplete, "only %d of %d shards have completed their splits: %v",
			g.countIdleShards(), g.plannedShardCount, g.getLatestLayout().Split)
		m.world.Requiref(g.fault == faultRandom || g.hasInjectedFault, "no fault followed the step %q", g.faultStep)
	}
}

func (g *shardGrowth) runSource(ctx context.Context, runtime *shardLeader) {
	replica := runtime.replica
	shardsplit.NewSource(shardsplit.Options{
		Group: replica.Group, Replica: runtime.Replica, Database: replica.GetDB(), Cluster: g, Runtime: runtime,
		Log: runtime.NewTermLog(replica, runtime.term, runtime.Now), Logger: slog.New(slog.DiscardHandler),
		PageBytes: g.pageBytes,
	}).Run(ctx)
}

func (g *shardGrowth) GetSplit() *controlpb.ShardSplit {
	return g.getLayout(g.world.GetCurrentProcess().Machine).Split
}

func (g *shardGrowth) CheckCommit(context.Context) error {
	return g.editMap(func(*membership.Editor) error { return nil })
}

func (g *shardGrowth) CommitSplit(_ context.Context, request *controlpb.CommitSplitRequest) error {
	return g.editMap(func(editor *membership.Editor) error { return editor.CommitSplit(request) })
}

func (g *shardGrowth) Import(ctx context.Context, request *shardpb.ImportRequest) (*shardpb.MovedUsage, error) {
	var errs error
	for range 3 * peerAttemptCount {
		response, err := raftcluster.CallLeader(g.Cluster, ids.GroupID(request.Group),
			func(replica *raftcluster.Replica) (*shardpb.MovedUsage, error) {
				log := replica.Machine.(*shardReplica).NewTermLog(replica, 0, replica.Node.ReadWallClock)
				return shardsplit.ImportKeys(ctx, log, request.CloneVT())
			})
		if errs = errors.Join(errs, err); !raftcluster.IsTransient(err) {
			return response, err
		}
	}
	return nil, errs
}
