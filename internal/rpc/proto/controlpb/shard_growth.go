package controlpb

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// These calls go to the control leader, and are idempotent.
var (
	GrowShards  = rpc.NewMethod[GrowShardsRequest, GrowShardsResponse](730, "control.GrowShards", pki.RoleAdmin)
	CommitSplit = rpc.NewMethod[CommitSplitRequest, CommitSplitResponse](731, "control.CommitSplit", pki.RoleMeta)
)

// CountShards returns the number of shards, without the target of a split that is not committed.
func (x *MetadataLayout) CountShards() int { return max(len(x.GetGroups())-1, 0) }

// CountShardsAt returns the number of shards in an earlier version of the map.
func (x *MetadataLayout) CountShardsAt(mapVersion uint64) int {
	shardCount := x.CountShards()
	for shardCount > 0 && x.Groups[shardCount].CreatedVersion > mapVersion {
		shardCount--
	}
	return shardCount
}

// HasSplits reports whether a split is running or has been committed.
func (x *MetadataLayout) HasSplits() bool {
	return x.GetSplit() != nil || x.CountShardsAt(0) < x.CountShards()
}

// ListPlannedMembers returns the nodes of a group, with its preferred leader first, or nil for an unknown group.
// The target of a running split follows its source, so that it outlasts the replacement of its first members.
func (x *MetadataLayout) ListPlannedMembers(group uint32) []uint32 {
	switch {
	case int(group) < len(x.GetGroups()):
		return x.Groups[group].NodeIds
	case x.GetSplit() != nil && group == x.Split.Target:
		members := x.Groups[x.Split.Source].NodeIds
		return slices.Concat(members[1:], members[:1])
	default:
		return nil
	}
}

// DivideSlots returns the slot table for shardCount, which is a multiple of the layout's. The slots of shard s go
// in turn to s, s+CountShards and so on, so a round-robin table stays one.
func (x *MetadataLayout) DivideSlots(shardCount int) []uint32 {
	divided, slotCounts := make([]uint32, len(x.SlotShards)), make([]int, len(x.Groups))
	for slot, shard := range x.SlotShards {
		divided[slot] = shard + uint32(slotCounts[shard]*x.CountShards()%shardCount)
		slotCounts[shard]++
	}
	return divided
}

// IsSamePlan reports whether x, which may be nil, and other describe the same split.
func (x *ShardSplit) IsSamePlan(other *ShardSplit) bool {
	return x.GetSource() == other.Source && x.GetTarget() == other.Target &&
		x.GetRecoveryVersion() == other.RecoveryVersion
}
