package legacylease

import (
	"hash/maphash"
	"math/bits"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// minSharingClients is the number of clients from which a shard shares keys.
	// Below it, short leases cost its leader under 700 renewals a second.
	minSharingClients = 256
	// minKeyReaders keeps a job's own directories out of the shared keys.
	minKeyReaders  = 24
	maxCountedKeys = 1 << 16
)

// readerCounts counts the distinct clients that read a shard's directories in
// one time window. The counts only decide what is worth sharing.
type readerCounts struct {
	windowEnd time.Time
	// sessions stops growing at minSharingClients.
	sessions map[ids.SessionID]struct{}
	// keys has one bit for each reader's hash, so a count may be too low.
	keys map[Key]uint64
}

// advanceWindow starts a window of the given length if the current one has ended.
func (r *readerCounts) advanceWindow(length time.Duration) {
	if now := time.Now(); !now.Before(r.windowEnd) {
		*r = readerCounts{
			windowEnd: now.Add(length), sessions: make(map[ids.SessionID]struct{}), keys: make(map[Key]uint64),
		}
	}
}

// addKeyReader returns the number of readers of key.
func (r *readerCounts) addKeyReader(seed maphash.Seed, key Key, session ids.SessionID) int {
	readers, isCounted := r.keys[key]
	if !isCounted && len(r.keys) >= maxCountedKeys {
		return 0
	}
	readers |= 1 << (maphash.Comparable(seed, session) % 64)
	r.keys[key] = readers
	return bits.OnesCount64(readers)
}

// HasManyClients reports whether hundreds of clients use the shard.
func (t *Table) HasManyClients() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.countClientsLocked() >= minSharingClients
}

// countClientsLocked includes the holders, because their leases replace their reads.
func (t *Table) countClientsLocked() int {
	t.mu.readers.advanceWindow(t.sharedDuration)
	return max(len(t.mu.readers.sessions), len(t.mu.holders))
}
