package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// splitStep is a log entry of a split.
type splitStep string

const (
	stepPlan       splitStep = "plan"
	stepBegin      splitStep = "begin"
	stepImport     splitStep = "import"
	stepFreeze     splitStep = "freeze"
	stepLastImport splitStep = "last import"
	stepPrepare    splitStep = "prepare"
	stepCommit     splitStep = "commit"
	stepActivate   splitStep = "activate"
	stepFinish     splitStep = "finish"
	stepPrune      splitStep = "prune"
	stepAbort      splitStep = "abort"
)

// splitFault is what happens to a role of a split after a step.
type splitFault string

const (
	faultRandom        splitFault = ""
	faultCrashSource   splitFault = "crash of the source's leader"
	faultCrashTarget   splitFault = "crash of the target's leader"
	faultCrashControl  splitFault = "crash of the control leader"
	faultCrashAll      splitFault = "crash of all nodes"
	faultIsolateSource splitFault = "isolation of the source's leader"
)

var splitFaults = []splitFault{faultCrashSource, faultCrashTarget, faultCrashControl, faultCrashAll, faultIsolateSource}

// splitChecks follows the committed state of all shards.
type splitChecks struct {
	records map[ids.GroupID]*shardpb.ShardRecord
	// frozenKeys has, by attempt and target, the keys that the target must have after its last import.
	frozenKeys       map[[2]uint64]map[string]string
	source, target   ids.GroupID
	hasInjectedFault bool
}

func newSplitChecks() splitChecks {
	return splitChecks{
		records: map[ids.GroupID]*shardpb.ShardRecord{}, frozenKeys: map[[2]uint64]map[string]string{},
	}
}

// observeEntry sees each log entry of a shard once, when the first replica has applied it to batch.
func (g *shardGrowth) observeEntry(shard *shardReplica, batch *pebble.Batch, encoded []byte, result *namespace.Result) {
	command, group, record := new(shardpb.Command), shard.replica.Group, shard.GetShardRecord()
	world.Check(command.UnmarshalVT(encoded))
	previous := g.records[group]
	if record != nil {
		g.records[group] = record
	}
	switch split := command.GetSplitShard(); {
	case result.Err != nil:
	case previous == nil && record.GetFreezeCount() > 0:
		g.checkSlotOwners()
		g.observeStep(stepActivate)
	case split.GetBegin() != nil:
		g.observeStep(stepBegin)
	case split.GetImport().GetSourceRecord() != nil:
		g.checkImportedKeys(batch, group, split.GetImport())
		g.observeStep(stepLastImport)
	case split.GetImport() != nil:
		g.observeStep(stepImport)
	case split.GetFreeze():
		g.frozenKeys[[2]uint64{split.Attempt, uint64(record.Split.Target)}] = readCopiedKeys(batch, group, record.Split)
		g.observeStep(stepFreeze)
	case split.GetPrepare() != nil:
		g.observeStep(stepPrepare)
	case split.GetAbort():
		g.checkSlotOwners()
		g.observeStep(stepAbort)
	case split.GetFinish():
		g.checkSlotOwners()
		g.observeStep(stepFinish)
	case split.GetPrune():
		g.observeStep(stepPrune)
	}
}

// checkSlotOwners requires that at most one shard serves each slot (N8).
func (g *shardGrowth) checkSlotOwners() {
	for slot := range ids.Slot(ids.SlotCount) {
		ownerCount := 0
		for _, record := range g.records {
			if record.OwnsSlot(slot) && !record.IsFrozen() {
				ownerCount++
			}
		}
		g.world.Requiref(ownerCount <= 1, "%d shards serve slot %d", ownerCount, slot)
	}
}

func readCopiedKeys(batch *pebble.Batch, group ids.GroupID, split *shardpb.SourceSplit) map[string]string {
	prefix, keys := statestore.GetKeyPrefix(group), make(map[string]string)
	iterator, err := batch.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: append(prefix, 0xff)})
	world.Check(err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		// The target's own tables have no rule.
		if isCopied, _ := namespace.IsKeyCopied(iterator.Key(), split.MovesSlot); isCopied {
			keys[string(iterator.Key()[len(prefix):])] = string(iterator.Value())
		}
	}
	world.Check(iterator.Close())
	return keys
}

func (g *shardGrowth) checkImportedKeys(batch *pebble.Batch, target ids.GroupID, request *shardpb.ImportRequest) {
	expected := g.frozenKeys[[2]uint64{request.Attempt, uint64(target)}]
	actual := readCopiedKeys(batch, target, request.SourceRecord.Split)
	var differing []string
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected))) {
		value, isPresent := actual[key]
		if expectedValue, isExpected := expected[key]; isPresent != isExpected || value != expectedValue {
			differing = append(differing, key)
		}
	}
	g.world.Requiref(len(differing) == 0, "the %d keys of shard %d differ from the %d of its frozen source: %q",
		len(actual), target, len(expected), differing)
}

// countIdleShards returns the number of shards that serve, and have no step of a split left.
func (g *shardGrowth) countIdleShards() int {
	return len(slices.DeleteFunc(slices.Collect(maps.Values(g.records)), func(record *shardpb.ShardRecord) bool {
		return record.Split != nil || len(record.PruneCursor) > 0
	}))
}

// observeStep may inject a fault, before or just after the step's result reaches its proposer.
func (g *shardGrowth) observeStep(step splitStep) {
	w, fault := g.world, g.fault
	w.Counters["split step: "+string(step)]++
	w.Tracef("split step: %s", step)
	if split := g.getLatestLayout().Split; split != nil {
		g.source, g.target = ids.GroupID(split.Source), ids.GroupID(split.Target)
	}
	switch {
	case fault != faultRandom && (step != g.faultStep || g.hasInjectedFault):
		return
	case fault == faultRandom &&
		(w.Now() > faultPeriod || step == stepImport && w.DrawChance(0.9) || w.DrawChance(0.85)):
		return
	case fault == faultRandom:
		fault = world.DrawElement(w, splitFaults...)
	}
	g.hasInjectedFault = true
	w.After(world.DrawElement(w, 0, w.DrawDuration(0, 5*time.Millisecond)), func() { g.injectFault(fault) })
}

// injectFault waits until the role has a leader.
func (g *shardGrowth) injectFault(fault splitFault) {
	isInjected := true
	switch fault {
	case faultCrashSource:
		isInjected = g.CrashLeader(g.source)
	case faultCrashTarget:
		isInjected = g.CrashLeader(g.target)
	case faultCrashControl:
		isInjected = g.CrashLeader(ids.ControlGroup)
	case faultIsolateSource:
		isInjected = g.IsolateLeader(g.source)
	default:
		g.CrashAllNodes()
	}
	if isInjected {
		g.world.Counters["split fault: "+string(fault)]++
	} else {
		g.world.After(10*time.Millisecond, func() { g.injectFault(fault) })
	}
}
