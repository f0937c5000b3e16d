package leasecache

import (
	"cmp"
	"maps"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// clockRateMarginDivisor shortens each lease by 1/32, which covers a leader
	// whose clock runs 3% faster than the client's.
	clockRateMarginDivisor = 32
	// longExtensionWindow leaves time for a batch to fail, and for the direct calls after it.
	longExtensionWindow = batchTimeout + 500*time.Millisecond
	// growthGrantLifetime equals the period in which shards learn of each other's usage.
	growthGrantLifetime = time.Second
	// maxRememberedKeys bounds a recentKeys.
	maxRememberedKeys = 1024
)

// shardLeases holds the leases from one shard. Cache.mu guards the fields that are not atomic.
type shardLeases struct {
	group  ids.GroupID
	inodes map[ids.Inode]*inodeLeases
	// readerKeys has the inodes with a lease of leasepb.KindReader.
	readerKeys map[ids.Inode]bool
	// staleInodes has values of the previous registration, until an Extend call takes them.
	staleInodes map[ids.Inode]*inodeLeases
	// stableCtimeNs is from the latest update, and scannedStableCtimeNs its value at the latest Extend call.
	stableCtimeNs, scannedStableCtimeNs int64
	// short and long are the terms of the short and the long leases. long never ends before short.
	short, long          leaseTerm
	isExtensionRequested atomic.Bool
	// latencyMilliseconds is for the field of that name in a LeaseRequest.
	latencyMilliseconds uint32
	// usedKey, if not nil, is ExtendRequest.UsedKey for the requested extension.
	usedKey atomic.Pointer[namespacepb.LeaseKey]
	// expiredUseCtimeNs is the ctime of the latest inode whose expired short lease a caller needed, or 0.
	expiredUseCtimeNs atomic.Int64
	// lastUseTime is Options.ReadClock at the latest grant or use of a lease.
	lastUseTime atomic.Int64

	// cursor covers the recalls that were applied, and acknowledged those whose release
	// hooks have run too. unreleased has the keys in between. Cursors are immutable.
	cursor, acknowledged *namespacepb.RecallCursor
	unreleased           []leasepb.Key
	// unreportedReadTimeNs is for the field of that name in acknowledged.
	unreportedReadTimeNs int64
	// recalled has the sequence number of the latest recall of each key.
	recalled recentKeys

	// suspendedCounts has the number of this client's mutations in flight, by key. mutated
	// has Cache.mutationCount at their ends.
	suspendedCounts map[leasepb.Key]int
	mutated         recentKeys
}

// leaseTerm holds the times at which leases expire and are extended, as readings of Options.ReadClock.
type leaseTerm struct {
	expiry time.Duration
	// A lease that is used after extensionTime, or prefetched after earlyExtensionTime, is
	// extended in the background.
	extensionTime, earlyExtensionTime time.Duration
}

// extend sets extensionTime to the last fifth of duration or, up to a third, to the last minWindow.
func (t *leaseTerm) extend(sentAt, duration, minWindow time.Duration) {
	window := max(duration/5, min(minWindow, duration/3))
	if expiry := sentAt + duration - duration/clockRateMarginDivisor; duration > 0 && expiry > t.expiry {
		*t = leaseTerm{expiry: expiry, extensionTime: expiry - window, earlyExtensionTime: sentAt + duration/4}
	} else if duration > 0 {
		// The leader has shortened its leases. Until they would outlast this term, a further extension gains nothing.
		t.extensionTime = max(t.extensionTime, t.expiry-window)
	}
}

// recentKeys remembers the number of the latest event of each key. Numbers increase.
type recentKeys struct {
	numbers map[leasepb.Key]uint64
	// forgottenNumber is at least the number of any event that is not in numbers.
	forgottenNumber uint64
}

func (r *recentKeys) recordEvent(key leasepb.Key, number uint64) {
	if len(r.numbers) >= maxRememberedKeys {
		*r = recentKeys{forgottenNumber: number}
	}
	if r.numbers == nil {
		r.numbers = make(map[leasepb.Key]uint64)
	}
	r.numbers[key] = number
}

func (r *recentKeys) mayHaveEventAfter(key leasepb.Key, number uint64) bool {
	return max(r.numbers[key], r.forgottenNumber) > number
}

func newShardLeases(group ids.GroupID, suspendedCounts map[leasepb.Key]int) *shardLeases {
	return &shardLeases{
		group: group, inodes: make(map[ids.Inode]*inodeLeases), suspendedCounts: suspendedCounts,
		readerKeys: make(map[ids.Inode]bool),
	}
}

// adoptRegistration drops all leases if cursor belongs to a later registration. It returns
// false if cursor belongs to an earlier one.
func (s *shardLeases) adoptRegistration(cursor *namespacepb.RecallCursor) bool {
	order := cmp.Or(
		cmp.Compare(cursor.GetTerm(), s.cursor.GetTerm()),
		cmp.Compare(cursor.GetRegistration(), s.cursor.GetRegistration()))
	if order > 0 {
		s.keepStaleInodes()
		clear(s.readerKeys)
		s.cursor = &namespacepb.RecallCursor{Term: cursor.Term, Registration: cursor.Registration}
		s.short, s.long, s.recalled = leaseTerm{}, leaseTerm{}, recentKeys{}
	}
	return order >= 0 && cursor != nil
}

// applyRecalls returns the keys of the recalls that no earlier update has carried.
func (s *shardLeases) applyRecalls(update *namespacepb.LeaseUpdate) (keys []leasepb.Key) {
	for index, recall := range update.Recalls {
		if sequence := update.Cursor.Sequence - uint64(len(update.Recalls)-1-index); sequence > s.cursor.Sequence {
			key := leasepb.DecodeKey(recall)
			if key.Kind == leasepb.KindAccessTime {
				s.applyAccess(recall.Access, sequence)
			} else {
				s.dropKey(key)
				s.recalled.recordEvent(key, sequence)
			}
			keys = append(keys, key)
		}
	}
	if update.Cursor.Sequence > s.cursor.Sequence {
		s.cursor = update.Cursor
	}
	return keys
}

func (s *shardLeases) dropKey(key leasepb.Key) {
	if key.Kind == leasepb.KindReader {
		delete(s.readerKeys, key.Inode)
		return
	}
	leases := s.inodes[key.Inode]
	if leases == nil {
		return
	}
	switch key.Kind {
	case leasepb.KindState:
		if leases.state = (leasedState{}); leases.directory.value == nil {
			delete(s.inodes, key.Inode)
		}
	case leasepb.KindEntry:
		leases.setName(key.Name, leasedName{})
	case leasepb.KindContents:
		leases.hasContents = false
		maps.DeleteFunc(leases.names, func(_ string, leased leasedName) bool { return !leased.hasEntryLease })
	default:
		delete(s.inodes, key.Inode)
	}
}

func (s *shardLeases) overlapsMutation(callStart CallStart, key leasepb.Key) bool {
	return s.suspendedCounts[key] > 0 || s.mutated.mayHaveEventAfter(key, callStart.mutationCount)
}

// applyGrant stores a value that was granted after the recall with the given sequence.
func (s *shardLeases) applyGrant(callStart CallStart, sequence uint64, grant *namespacepb.LeaseGrant) {
	key := leasepb.DecodeKey(grant.Key)
	coveringKeys := [...]leasepb.Key{key, leasepb.MakeDirectoryKey(key.Inode), leasepb.MakeStableKey(key.Inode)}
	for _, covering := range coveringKeys {
		if s.recalled.mayHaveEventAfter(covering, sequence) || s.overlapsMutation(callStart, covering) {
			return
		}
	}
	leases := cmp.Or(s.inodes[key.Inode], new(inodeLeases))
	switch {
	case key.Kind == leasepb.KindReader:
		if len(s.readerKeys) >= maxReaderKeys {
			clear(s.readerKeys)
		}
		s.readerKeys[key.Inode] = true
		return
	case key.Kind == leasepb.KindState:
		leases.state = leasedState{
			value: grant.State, isLong: grant.IsLong,
			growthExpiry: callStart.sentAt + growthGrantLifetime, isWritten: callStart.isMutation,
		}
	case key.Kind == leasepb.KindDirectory:
		if leases.directory = (leasedState{value: grant.State, isLong: grant.IsLong}); leases.names == nil {
			leases.names = make(map[string]leasedName)
		}
	case leases.names == nil:
		return
	case key.Kind == leasepb.KindEntry:
		leases.setName(key.Name,
			leasedName{entry: grant.Entry, isKnown: true, hasEntryLease: true, isLong: grant.IsLong})
	case key.Kind == leasepb.KindContents:
		s.storeContents(callStart, key.Inode, leases, grant)
	}
	leases.hasShortGrant = leases.hasShortGrant || !grant.IsLong
	s.inodes[key.Inode] = leases
}

// storeContents keeps the names that other leases cover, and leaves those unknown that this
// client has changed during the call.
func (s *shardLeases) storeContents(
	callStart CallStart, directory ids.Inode, leases *inodeLeases, grant *namespacepb.LeaseGrant,
) {
	names := make(map[string]leasedName, len(grant.Names))
	for _, name := range grant.Names {
		names[string(name.Name)] = leasedName{entry: name.Entry, isKnown: name.Entry != nil, isLong: grant.IsLong}
	}
	forgetIfChanged := func(key leasepb.Key) {
		if key.Inode == directory && key.Kind == leasepb.KindEntry && s.overlapsMutation(callStart, key) {
			names[key.Name] = leasedName{}
		}
	}
	for key := range s.suspendedCounts {
		forgetIfChanged(key)
	}
	for key := range s.mutated.numbers {
		forgetIfChanged(key)
	}
	for name, leased := range leases.names {
		if leased.hasEntryLease || leased.writer != nil {
			names[name] = leased
		}
	}
	leases.names, leases.hasContents, leases.isContentsLong = names, true, grant.IsLong
}
