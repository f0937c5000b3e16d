package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A path key is the key of a directory or of a subdirectory's name. One that many clients have requested is
// popular. It gets long leases once its hash is logged, even if its directory is new or keeps gaining entries.
// Only a rename, a removal, a split or a change of permissions recalls it.

const (
	// maxPopularKeys bounds the hashes in the shard's record, and the names that one lookup prefetches.
	maxPopularKeys = 512
	// maxPopularEvictions bounds the keys that one maintenance pass recalls to make room for others.
	maxPopularEvictions = 16
)

// popularKeys has the popular path keys of a table, whose mu guards it. Their records are broadcast,
// so each recall of one reaches all its holders, and ends its popularity.
type popularKeys struct {
	// records is in the order of addition.
	records []*keyRecord
	// expiries has, for the hash of each recalled key, when its long leases have expired.
	expiries map[uint32]time.Duration
	// refusedCount is the number of additions that found records full since the last maintenance pass.
	refusedCount int
}

// popularity is the zero value unless the key is popular.
type popularity struct {
	addedAt  time.Duration
	isLogged bool
}

// recordPathRequestLocked must follow the grant of a path key that the client has requested.
func (t *table) recordPathRequestLocked(key leasepb.Key, lease heldLease, minHolderCount int, now time.Duration) {
	record := t.records[key]
	if key.Kind == leasepb.KindEntry {
		// The grant may have recorded only the directory's stable key.
		record = t.addLeaseLocked(key, lease)
	}
	if record != nil && (record.isBroadcast || len(record.holders) >= minHolderCount) {
		t.addPopularKeyLocked(leasepb.MakeDirectoryKey(key.Inode), now)
		t.addPopularKeyLocked(key, now)
	}
}

func (t *table) addPopularKeyLocked(key leasepb.Key, now time.Duration) {
	switch {
	case t.getPopularityLocked(key).addedAt != 0:
	case len(t.popular.records) == maxPopularKeys:
		t.popular.refusedCount++
	default:
		record := t.getRecordLocked(key)
		t.makeBroadcastLocked(record)
		record.popularity.addedAt = now
		record.moveToQueue(&t.broadcast)
		t.popular.records = append(t.popular.records, record)
	}
}

// removePopularKeyLocked must accompany each recall of a broadcast record.
func (t *table) removePopularKeyLocked(record *keyRecord, now time.Duration) {
	if record.popularity.addedAt == 0 {
		return
	}
	if record.popularity.isLogged {
		t.popular.expiries[record.key.Hash()] = now + LongDurationFactor*t.duration
	}
	record.popularity = popularity{}
	t.popular.records = slices.DeleteFunc(t.popular.records, func(other *keyRecord) bool { return other == record })
}

func (t *table) getPopularityLocked(key leasepb.Key) popularity {
	if record := t.records[key]; record != nil {
		return record.popularity
	}
	return popularity{}
}

// allowsLongPathLeaseLocked also checks the directory's key, because a client uses that with each name.
func (t *table) allowsLongPathLeaseLocked(key leasepb.Key) bool {
	return t.stableCtimeNs != 0 && t.getPopularityLocked(key).isLogged &&
		t.getPopularityLocked(leasepb.MakeDirectoryKey(key.Inode)).isLogged
}

// maintainPopularKeys recalls the oldest keys if others were refused, but none before minAge. It returns the
// sorted hashes of the keys that are popular or may still have long leases.
func (t *table) maintainPopularKeys(minAge time.Duration) (hashes []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	popular, now := &t.popular, t.runtime.ReadMonotonicClock()
	keptCount := maxPopularKeys - min(popular.refusedCount, maxPopularEvictions)
	for len(popular.records) > keptCount && now >= popular.records[0].popularity.addedAt+minAge {
		oldest := popular.records[0]
		t.recallLocked(oldest, nil, now)
		t.retireLocked(oldest, now)
	}
	popular.refusedCount = 0
	maps.DeleteFunc(popular.expiries, func(_ uint32, expiry time.Duration) bool { return now >= expiry })
	hashes = slices.Collect(maps.Keys(popular.expiries))
	for _, record := range popular.records {
		hashes = append(hashes, record.key.Hash())
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// markLoggedKeys allows long leases on the popular keys among sortedHashes, which the shard's record must have.
func (t *table) markLoggedKeys(sortedHashes []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, record := range t.popular.records {
		record.popularity.isLogged = containsKeyHash(sortedHashes, record.key)
	}
}

func containsKeyHash(sortedHashes []uint32, key leasepb.Key) bool {
	_, isFound := slices.BinarySearch(sortedHashes, key.Hash())
	return isFound
}

// listPopularSiblings returns the other popular names in the directory of name, if that is popular.
func (t *table) listPopularSiblings(name leasepb.Key) (siblings []leasepb.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.getPopularityLocked(name).addedAt == 0 {
		return nil
	}
	for _, record := range t.popular.records {
		if key := record.key; key.Inode == name.Inode && key.Kind == leasepb.KindEntry && key != name {
			siblings = append(siblings, key)
		}
	}
	return siblings
}

// addPopularSiblings serves a directory that is too large or changes too often for a lease on its contents.
func (o *offer) addPopularSiblings(name leasepb.Key, directory *namespacepb.Attributes) {
	for _, key := range o.table.listPopularSiblings(name) {
		if target, isLeasable := o.reader.ReadLeasableEntry(key.Inode, []byte(key.Name)); isLeasable && target != nil {
			o.addValue(key, directory, &namespacepb.LeaseGrant{Entry: target})
		}
	}
}

// addUsedKey offers ExtendRequest.UsedKey again, so that it counts as requested, and its lease can become long.
func (o *offer) addUsedKey(request *leasepb.ExtendRequest) {
	switch used := request.UsedKey; {
	case leasepb.Kind(used.GetKind()) == leasepb.KindDirectory:
		o.pathKeys = append(o.pathKeys, leasepb.MakeDirectoryKey(ids.Inode(used.Inode)))
		o.addDirectory(ids.Inode(used.Inode), 0)
	case leasepb.Kind(used.GetKind()) == leasepb.KindEntry && namespacepb.ValidateName(used.Name) == nil:
		o.addName(request.Lease, ids.Inode(used.Inode), used.Name, nil)
	}
}
