package shard

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Placement is a policy for the slot of a new directory. A directory in its
// parent's slot is created, removed and renamed within the parent's subtree by
// one log entry; one in a random slot takes a transaction, and spreads load.
type Placement uint8

// The policies. journal/directory-placement.md compares them.
const (
	// PlacementAdaptive spreads the directories near the root, hash buckets, those of a parent that is hot or
	// has many subdirectories, and those of a large subtree or an overloaded shard. It keeps the rest
	// with their parents.
	PlacementAdaptive Placement = iota
	// PlacementLocal keeps the whole tree on the root's shard. It avoids all
	// transactions, but one shard then bounds the cluster's size and rate.
	PlacementLocal
	// PlacementSpread spreads every directory. It balances any tree, but makes
	// nearly every mkdir and rmdir a transaction. Tests use it for that.
	PlacementSpread
)

var placementNames = []string{PlacementAdaptive: "adaptive", PlacementLocal: "local", PlacementSpread: "spread"}

// ParsePlacement returns the policy with the given name. The default is "adaptive".
func ParsePlacement(name string) (Placement, error) {
	index := slices.Index(placementNames, cmp.Or(name, placementNames[PlacementAdaptive]))
	if index < 0 {
		return 0, fmt.Errorf("unknown policy %q, expected one of %q", name, placementNames)
	}
	return Placement(index), nil
}

const (
	// maxSpreadDepth is the depth of the deepest directories that always spread.
	maxSpreadDepth = 2
	// maxLocalSubdirectories is how many subdirectories stay with their parent.
	maxLocalSubdirectories = 16
	// maxSubtreeDirectories is how many new directories of one subtree stay in its slot.
	maxSubtreeDirectories = 32
	// maxSlotDraws bounds the search for a slot whose shard is not overloaded.
	maxSlotDraws = 8
)

// chooseDirectorySlot returns nil unless create makes a directory that should spread.
func (l *leader) chooseDirectorySlot(create *namespacepb.Create) *uint32 {
	if create.GetMode()&syscall.S_IFMT != syscall.S_IFDIR {
		return nil
	}
	parent := ids.Inode(create.Directory)
	if bucket, isBucket := parseBucketName(create.Name); isBucket && l.service.options.Placement == PlacementAdaptive {
		// Consecutive slots belong to different shards, so the buckets spread evenly.
		return new((uint32(parent.Slot()) + bucket) % ids.SlotCount)
	}
	if !l.shouldSpread(parent) {
		return nil
	}
	return new(uint32(l.service.drawSlot()))
}

// drawSlot returns a random slot, and avoids the overloaded shards. Preferring the least loaded shard would send
// it all new directories until the next measurement.
func (s *Service) drawSlot() (slot ids.Slot) {
	for range maxSlotDraws {
		if slot = ids.Slot(rand.Uint32N(ids.SlotCount)); !s.isOverloaded(s.options.Router.GetSlotGroup(slot)) {
			break
		}
	}
	return slot
}

// SetOverloadedShards names the shards that should get no new directories. The service retains shardIDs.
func (s *Service) SetOverloadedShards(shardIDs []uint32) { s.overloadedShardIDs.Store(&shardIDs) }

func (s *Service) isOverloaded(shard ids.GroupID) bool {
	shardIDs := s.overloadedShardIDs.Load()
	return shardIDs != nil && slices.Contains(*shardIDs, uint32(shard))
}

// parseBucketName accepts two hexadecimal digits. Programs give such names to sibling
// directories that share their load equally, as Nextflow does with work/00 to work/ff.
func parseBucketName(name []byte) (bucket uint32, isBucket bool) {
	if len(name) != 2 {
		return 0, false
	}
	value, err := strconv.ParseUint(string(name), 16, 8)
	return uint32(value), err == nil
}

func (l *leader) shouldSpread(parent ids.Inode) bool {
	if policy := l.service.options.Placement; policy != PlacementAdaptive {
		return policy == PlacementSpread
	}
	if l.activity.getAdditions(parent).isHot() || l.service.isOverloaded(l.group.GetID()) ||
		l.subtrees.getDirectoryCount(parent) >= maxSubtreeDirectories {
		return true
	}
	// If the read fails, so does the mutation, with the right error.
	directory, err := l.NewReader(l.group.GetDB()).ReadInode(parent)
	return err == nil &&
		(directory.Depth < maxSpreadDepth || directory.Attributes.LinkCount >= 2+maxLocalSubdirectories)
}
