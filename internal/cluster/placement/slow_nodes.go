package placement

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// slowNodesLifetime is how long a NodeBitmap applies without an update.
const slowNodesLifetime = 5 * time.Second

// NodeBitmap is a set of storage nodes. Bit id%8 of byte id/8 is set for each member.
type NodeBitmap []byte

// NewNodeBitmap returns the set of nodeIDs. It has at least one byte, so an empty set differs from an absent field.
func NewNodeBitmap(nodeIDs ...ids.NodeID) NodeBitmap {
	bitmap := make(NodeBitmap, 1)
	for _, id := range nodeIDs {
		bitmap = append(bitmap, make([]byte, max(int(id/8)+1-len(bitmap), 0))...)
		bitmap[id/8] |= 1 << (id % 8)
	}
	return bitmap
}

// Contains reports whether id is a member.
func (b NodeBitmap) Contains(id ids.NodeID) bool {
	return int(id/8) < len(b) && b[id/8]&(1<<(id%8)) != 0
}

// CountNodes returns the number of members.
func (b NodeBitmap) CountNodes() (count int) {
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// SlowNodes caches the storage nodes that the control leader advises callers to try last. The advice changes
// within seconds, so it is not in the map, of which each version costs the leader a response to every process.
// Storage nodes receive it with each heartbeat, and repeat it in their responses to puts and gets.
//
// The zero value is empty. It is safe for concurrent use.
type SlowNodes struct {
	latest atomic.Pointer[receivedBitmap]
}

type receivedBitmap struct {
	bitmap     NodeBitmap
	expiryTime time.Time
}

// Update replaces the set with bitmap, which it retains. It ignores an absent bitmap.
func (s *SlowNodes) Update(bitmap NodeBitmap) {
	if len(bitmap) > 0 {
		s.latest.Store(&receivedBitmap{bitmap, time.Now().Add(slowNodesLifetime)})
	}
}

// GetBitmap returns the set, which must not be modified, or nil if it has expired.
func (s *SlowNodes) GetBitmap() NodeBitmap {
	if latest := s.latest.Load(); latest != nil && time.Until(latest.expiryTime) > 0 {
		return latest.bitmap
	}
	return nil
}

// Contains reports whether the node id is slow.
func (s *SlowNodes) Contains(id ids.NodeID) bool {
	latest := s.latest.Load()
	return latest != nil && latest.bitmap.Contains(id) && time.Until(latest.expiryTime) > 0
}
