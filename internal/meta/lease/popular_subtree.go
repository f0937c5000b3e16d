package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// This file prefetches the directories that many clients request, so that a client without leases reads a software
// tree in a few calls. The leader reads such a subtree once for many clients. That is safe for the same reason as a
// slow read: a value is granted only if no revocation has followed the start of its read.

const (
	// By default, a directory is popular from the count at which its recall is broadcast, so that a further
	// holder adds no recall of it.
	defaultPopularRequestCount = maxListedHolders + 1
	// Clients that start together descend in step, so no subdirectory is popular before all have passed its parent.
	// If a directory gets the popular count of requests within burstWindow, its whole subtree counts as popular
	// for burstDuration.
	burstWindow   = time.Second
	burstDuration = 15 * time.Second
	// A subtree is read again after maxSubtreeAge, or after minSubtreeAge if a value was refused.
	minSubtreeAge = 20 * time.Millisecond
	maxSubtreeAge = time.Second
	// maxSubtreeCount bounds the subtrees of a table to about 32 MiB.
	maxSubtreeCount = 64
)

// contentsDemand counts the grants of a directory's contents since their last recall, prefetches excluded.
type contentsDemand struct {
	requestCount, windowCount int
	windowStart               time.Duration
	// burstNs is the cluster time at which the latest burst began, or 0.
	burstNs int64
}

// subtree has the prefetched values below one directory. table.mu guards the fields that follow values.
type subtree struct {
	start    readStart
	readTime time.Duration
	values   []sharedValue

	hasRefusal bool
	// recipients has the holders that got these values or earlier ones. Each job of a client may ask for them.
	recipients map[HolderID]bool
}

// sharedValue is immutable, and is a part of many responses.
type sharedValue struct {
	offeredValue
	longGrant *namespacepb.LeaseGrant
}

func newSharedValue(value offeredValue) sharedValue {
	short := value.grant
	long := &namespacepb.LeaseGrant{Key: short.Key, State: short.State, Names: short.Names, IsLong: true}
	return sharedValue{value, long}
}

// addPopularSubtree offers the small, popular descendants of the first directory whose contents the offer has.
// A client that requests no contents has usually received the subtree before.
func (o *offer) addPopularSubtree(minRequestCount int) {
	index := slices.IndexFunc(o.values, func(value offeredValue) bool { return value.key.Kind == leasepb.KindContents })
	if index < 0 {
		return
	}
	top := o.values[index]
	if o.subtree = o.table.findSubtree(top.key.Inode); o.subtree == nil {
		o.subtree = o.readSubtree(top, minRequestCount)
		o.table.storeSubtree(top.key.Inode, o.subtree)
	}
}

// readSubtree reads the descendants of top breadth first, up to maxPrefetchedBytes. It returns nil for none.
func (o *offer) readSubtree(top offeredValue, minRequestCount int) *subtree {
	reading := &offer{table: o.table, reader: o.reader, start: o.start, holder: o.holder, values: []offeredValue{top}}
	reading.omitsEmptyContents = o.omitsEmptyContents
	_, burstNs := o.table.getDemand(top.key.Inode)
	isPopular := func(directory ids.Inode) bool {
		if requestCount, _ := o.table.getDemand(directory); requestCount >= minRequestCount || burstNs == 0 {
			return requestCount >= minRequestCount
		}
		state := o.reader.ReadLeasableDirectory(directory)
		return state != nil && state.Attributes.CtimeNs <= burstNs
	}
	var values []sharedValue
	byteCount, isShared := 0, make(map[leasepb.Key]bool)
	for index := 0; index < len(reading.values); index++ { // The loop appends to the values.
		for _, name := range reading.values[index].grant.Names {
			child, valueCount := ids.Inode(name.Entry.GetInode()), len(reading.values)
			if byteCount < maxPrefetchedBytes && name.Entry.IsDirectory() && isPopular(child) {
				reading.addDirectory(child, namespacepb.SmallContentsEntries)
			}
			for _, value := range reading.values[valueCount:] {
				if !isShared[value.key] {
					values, isShared[value.key] = append(values, newSharedValue(value)), true
					byteCount += value.grant.SizeVT()
				}
			}
		}
	}
	if len(values) == 0 {
		return nil
	}
	return &subtree{start: o.start, readTime: o.table.runtime.ReadMonotonicClock(), values: values}
}

// findSubtree returns nil if the subtree of directory must be read.
func (t *table) findSubtree(directory ids.Inode) *subtree {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.subtrees[directory]
	if found == nil {
		return nil
	}
	age := t.runtime.ReadMonotonicClock() - found.readTime
	if age >= maxSubtreeAge || found.hasRefusal && age >= minSubtreeAge {
		return nil
	}
	return found
}

// storeSubtree accepts nil.
func (t *table) storeSubtree(directory ids.Inode, read *subtree) {
	if read == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	previous := t.subtrees[directory]
	if read.recipients = make(map[HolderID]bool); previous != nil {
		read.recipients = previous.recipients
	}
	if previous != nil || len(t.subtrees) < maxSubtreeCount {
		t.subtrees[directory] = read
	}
}

func (t *table) removeUnusedSubtreesLocked(now time.Duration) {
	maps.DeleteFunc(t.subtrees, func(_ ids.Inode, s *subtree) bool {
		return now-s.readTime > 2*maxSubtreeAge || len(s.recipients) > maxHolders
	})
}

// grantSubtreeLocked appends the granted values of s, which may be nil, to grants.
func (t *table) grantSubtreeLocked(
	s *subtree, lease heldLease, now time.Duration, grants []*namespacepb.LeaseGrant,
) []*namespacepb.LeaseGrant {
	if s == nil || s.recipients[lease.holder.id] {
		return grants
	}
	s.recipients[lease.holder.id], grants = true, slices.Grow(grants, len(s.values))
	var refused refusedDirectories
	for _, value := range s.values {
		switch isGranted, isLong := t.grantValueLocked(s.start, lease, value.offeredValue, now, &refused); {
		case !isGranted:
			s.hasRefusal = true
		case isLong:
			grants = append(grants, value.longGrant)
		default:
			grants = append(grants, value.grant)
		}
	}
	return grants
}

// recordContentsRequestLocked must follow the grant of a lease on the contents of directory.
func (t *table) recordContentsRequestLocked(directory ids.Inode, isLong bool, popularCount int, now time.Duration) {
	key := leasepb.MakeContentsKey(directory)
	if isLong {
		key = leasepb.MakeStableKey(directory)
	}
	demand := &t.records[key].demand
	if demand.requestCount++; now-demand.windowStart > burstWindow {
		demand.windowStart, demand.windowCount = now, 0
	}
	if demand.windowCount++; demand.windowCount == popularCount && !t.isBurstActive(demand.burstNs) {
		demand.burstNs = t.runtime.Now()
	}
}

func (t *table) isBurstActive(burstNs int64) bool {
	return burstNs != 0 && t.runtime.Now()-burstNs < int64(burstDuration)
}

// getDemand returns the request count of directory's contents, and the start of their burst if that is active.
func (t *table) getDemand(directory ids.Inode) (requestCount int, burstNs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range [...]leasepb.Key{leasepb.MakeContentsKey(directory), leasepb.MakeStableKey(directory)} {
		if record := t.records[key]; record != nil {
			if requestCount += record.demand.requestCount; t.isBurstActive(record.demand.burstNs) {
				burstNs = record.demand.burstNs
			}
		}
	}
	return requestCount, burstNs
}
