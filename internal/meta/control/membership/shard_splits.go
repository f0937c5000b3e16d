package membership

import (
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxPlannedShardCount limits the damage of a typing error, because shards are never merged.
const maxPlannedShardCount = 1024

// PlanShardCount makes the control leader split shards until there are shardCount. A running split always completes.
func (e *Editor) PlanShardCount(shardCount uint32) error {
	layout := e.Next.Metadata
	switch currentCount := uint32(layout.CountShards()); {
	case e.Next.GetClusterVersion() < version.Format7:
		return fserr.New(fserr.Invalid, "the cluster version is %d, expected at least %d; upgrade all servers first",
			e.Next.GetClusterVersion(), version.Format7)
	case shardCount < currentCount:
		return fserr.New(fserr.Invalid, "shard count is %d, but the cluster has %d shards, and they cannot be merged",
			shardCount, currentCount)
	case shardCount > max(maxPlannedShardCount, currentCount):
		return fserr.New(fserr.Invalid, "shard count is %d, expected at most %d", shardCount, maxPlannedShardCount)
	case shardCount > currentCount && e.Next.CheckUnused() == nil:
		// A backup may be being restored.
		return fserr.New(fserr.Invalid, "the cluster has no storage node yet; start them first")
	case shardCount != max(layout.PlannedShardCount, currentCount):
		e.EditMetadata().PlannedShardCount = shardCount
	}
	return nil
}

// ChooseSplitSource returns the shard with the most slots and, among those, the most inodes. inodeCounts is indexed
// by shard id minus 1, and may be short.
func ChooseSplitSource(layout *controlpb.MetadataLayout, inodeCounts []int64) ids.GroupID {
	slotCounts := make([]int, len(layout.Groups))
	for _, shard := range layout.SlotShards {
		slotCounts[shard]++
	}
	inodeCounts = slices.Concat([]int64{0}, inodeCounts, make([]int64, len(layout.Groups)))
	source := 1
	for shard, slotCount := range slotCounts {
		isFuller := slotCount == slotCounts[source] && inodeCounts[shard] > inodeCounts[source]
		if slotCount > slotCounts[source] || isFuller {
			source = shard
		}
	}
	return ids.GroupID(source)
}

// BeginSplit plans a split of source onto its own nodes, from which RebalanceGroups later moves replicas. getDiskID
// fails for a node that cannot take a replica now.
func (e *Editor) BeginSplit(source ids.GroupID, getDiskID func(nodeID uint32) (uint64, error)) error {
	layout, split := e.Next.Metadata, e.planSplit(source)
	split.NodeIds = (&controlpb.MetadataLayout{Groups: layout.Groups, Split: split}).ListPlannedMembers(split.Target)
	for _, id := range split.NodeIds {
		diskID, err := getDiskID(id)
		if err != nil {
			return fmt.Errorf("metadata node %s %w", layout.FindNode(id).Name, err)
		}
		split.DiskIds = append(split.DiskIds, diskID)
		split.Addresses = append(split.Addresses, layout.FindNode(id).Address)
	}
	e.EditMetadata().Split = split
	return nil
}

// BeginSplitIntoExistingGroup plans a split for which no node creates a group. The target's leader moves the group to
// the nodes of source, and the import deletes its keys.
func (e *Editor) BeginSplitIntoExistingGroup(source ids.GroupID) {
	e.EditMetadata().Split = e.planSplit(source)
}

func (e *Editor) planSplit(source ids.GroupID) *controlpb.ShardSplit {
	layout := e.Next.Metadata
	return &controlpb.ShardSplit{
		Source: uint32(source), Target: uint32(len(layout.Groups)), SlotBitmap: chooseMovedSlots(layout, source),
		RecoveryVersion: e.Next.RecoveryVersion,
	}
}

// chooseMovedSlots takes every second slot of source, because hash buckets and partitions use consecutive ones. The
// root's slot stays, because its shard has the authoritative limits of the projects.
func chooseMovedSlots(layout *controlpb.MetadataLayout, source ids.GroupID) []byte {
	var slots []ids.Slot
	for slot, shard := range layout.SlotShards {
		if ids.GroupID(shard) == source {
			slots = append(slots, ids.Slot(slot))
		}
	}
	keptParity := max(slices.Index(slots, ids.RootInode.Slot()), 0) % 2
	return shardpb.MakeSlotBitmap(func(slot ids.Slot) bool {
		index, isOwned := slices.BinarySearch(slots, slot)
		return isOwned && index%2 != keptParity
	})
}

// CommitSplit gives the planned slots to the target, unless it has them.
func (e *Editor) CommitSplit(request *controlpb.CommitSplitRequest) error {
	target := request.Target
	if int(target) <= e.Next.Metadata.CountShards() {
		return nil
	}
	if e.Next.Metadata.Split.GetTarget() != target {
		return fserr.New(fserr.Conflict, "the cluster map plans no split into shard %d", target)
	}
	layout := e.EditMetadata()
	for slot := range layout.SlotShards {
		if shardpb.HasSlot(layout.Split.SlotBitmap, ids.Slot(slot)) {
			layout.SlotShards[slot] = target
		}
	}
	created := &controlpb.RaftGroup{NodeIds: layout.ListPlannedMembers(target), CreatedVersion: e.Next.Version}
	layout.Groups, layout.Split = append(layout.Groups, created), nil
	if request.TargetGeneration > 0 {
		generations := make([]uint64, len(layout.Groups))
		copy(generations, layout.RecoveredGenerations)
		generations[target], layout.RecoveredGenerations = request.TargetGeneration, generations
	}
	return nil
}

// RunningShard is what a shard's leader reports.
type RunningShard struct {
	// SlotBitmap is empty if the shard has taken part in no split.
	SlotBitmap []byte
	NodeIDs    []uint32
}

// RestoreSplits appends the shards that the map has lost. shards is indexed by shard id minus 1, and must have each
// slot exactly once.
func (e *Editor) RestoreSplits(shards []RunningShard) error {
	current := e.Next.Metadata
	if len(shards) <= current.CountShards() {
		return fmt.Errorf("%d shards run, and the map has %d", len(shards), current.CountShards())
	}
	slotShards := make([]uint32, len(current.SlotShards))
	for slot, mapped := range current.SlotShards {
		ownerCount := 0
		for index, shard := range shards {
			id := uint32(index + 1)
			if len(shard.SlotBitmap) == 0 && id == mapped ||
				len(shard.SlotBitmap) > 0 && shardpb.HasSlot(shard.SlotBitmap, ids.Slot(slot)) {
				slotShards[slot], ownerCount = id, ownerCount+1
			}
		}
		if ownerCount != 1 {
			return fmt.Errorf("slot %d is in %d shards, expected 1", slot, ownerCount)
		}
	}
	var added []*controlpb.RaftGroup
	for index := current.CountShards(); index < len(shards); index++ {
		if !slices.Contains(slotShards, uint32(index+1)) {
			return fmt.Errorf("shard %d has no slot", index+1)
		}
		for _, id := range shards[index].NodeIDs {
			if current.FindNode(id) == nil {
				return fmt.Errorf("metadata node %d of shard %d has not registered again", id, index+1)
			}
		}
		added = append(added, &controlpb.RaftGroup{NodeIds: shards[index].NodeIDs, CreatedVersion: e.Next.Version})
	}
	layout := e.EditMetadata()
	layout.SlotShards, layout.Groups, layout.Split = slotShards, append(layout.Groups, added...), nil
	return nil
}
