// Package statahead predicts the next lookups of a thread that has listed a large directory, whose contents no single
// lease covers. ls -l follows the listing, while du, find and rm sort each batch of it by inode number.
package statahead

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// A series of lookups in one order is predicted growthFactor times its length ahead, up to maxAheadCount names.
	growthFactor  = 8
	maxAheadCount = 2048
	// A series continues if it skips fewer than maxStep entries.
	maxStep = 16
	// A batch has the entries that the thread has read since its last lookup, within these bounds.
	minBatchLength, maxBatchLength = 1 << 13, 1 << 17
	// maxListingCount and idleTimeout bound the memory of the batches.
	maxListingCount = 8
	idleTimeout     = 5 * time.Second
)

// Key identifies a thread's listing.
type Key struct {
	Thread    procfs.ThreadID
	Directory ids.Inode
}

// PageReader returns some entries of a listing from offset, or none at its end. Calls do not overlap.
type PageReader func(offset uint64) ([]*namespacepb.DirectoryEntry, error)

// Tracker is safe for concurrent use. The zero value is ready.
type Tracker struct {
	// listings maps a Key to its *listing.
	listings     sync.Map
	listingCount atomic.Int32
}

type listing struct {
	idleTimer *time.Timer

	mu       sync.Mutex
	readPage PageReader
	// The thread has read the entries from readStart to readEnd, and hasLookup is set by its next lookup.
	readStart, readEnd uint64
	hasLookup          bool
	// batchEnd is the offset after the entries of orders.
	batchEnd uint64
	orders   [2]order
}

// RecordRead notes that a thread has read the entries from the offset start to end.
func (t *Tracker) RecordRead(key Key, start, end uint64, readPage PageReader) {
	stored, isTracked := t.listings.Load(key)
	if !isTracked {
		if t.listingCount.Load() >= maxListingCount {
			return
		}
		t.listingCount.Add(1)
		created := new(listing)
		created.idleTimer = time.AfterFunc(idleTimeout, sync.OnceFunc(func() {
			t.listings.Delete(key)
			t.listingCount.Add(-1)
		}))
		stored, _ = t.listings.LoadOrStore(key, created)
	}
	l := stored.(*listing)
	l.idleTimer.Reset(idleTimeout)
	l.mu.Lock()
	defer l.mu.Unlock()
	if start != l.readEnd {
		l.batchEnd = 0
	}
	if l.hasLookup || start != l.readEnd {
		l.readStart = start
	}
	l.readPage, l.readEnd, l.hasLookup = readPage, end, false
}

// RecordLookup notes that a thread has found inode under name, and returns the names to prefetch.
func (t *Tracker) RecordLookup(key Key, name string, inode ids.Inode) [][]byte {
	if t.listingCount.Load() == 0 {
		return nil
	}
	stored, isTracked := t.listings.Load(key)
	if !isTracked {
		return nil
	}
	l := stored.(*listing)
	l.idleTimer.Reset(idleTimeout)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasLookup = true; l.batchEnd < l.readEnd {
		l.loadBatch()
	}
	found := &namespacepb.DirectoryEntry{Name: []byte(name), Entry: &namespacepb.Entry{Inode: uint64(inode)}}
	byName, byInode := &l.orders[0], &l.orders[1]
	byName.recordLookup(found)
	if byInode.recordLookup(found); byInode.seriesLength > byName.seriesLength {
		return byInode.takeNames()
	}
	return byName.takeNames()
}

// loadBatch stops at an error, which the thread's own read reports.
func (l *listing) loadBatch() {
	length := int(min(max(l.readEnd-l.readStart, minBatchLength), maxBatchLength))
	var entries []*namespacepb.DirectoryEntry
	for len(entries) < length {
		page, _ := l.readPage(l.readStart + uint64(len(entries)))
		if len(page) == 0 {
			break
		}
		entries = append(entries, page[:min(len(page), length-len(entries))]...)
	}
	l.batchEnd = max(l.readStart+uint64(len(entries)), l.readEnd)
	for index, compare := range [...]func(a, b *namespacepb.DirectoryEntry) int{compareNames, compareInodes} {
		sorted := slices.Clone(entries)
		slices.SortFunc(sorted, compare)
		l.orders[index] = order{entries: sorted, compare: compare}
	}
}

func compareNames(a, b *namespacepb.DirectoryEntry) int { return bytes.Compare(a.Name, b.Name) }

func compareInodes(a, b *namespacepb.DirectoryEntry) int {
	return cmp.Compare(a.Entry.Inode, b.Entry.Inode)
}

// order is the progress of the lookups through the sorted entries of a batch.
type order struct {
	entries []*namespacepb.DirectoryEntry
	compare func(a, b *namespacepb.DirectoryEntry) int
	// lastIndex ends a series of seriesLength steps. The entries before prefetchedEnd were returned.
	lastIndex, seriesLength, prefetchedEnd int
}

func (o *order) recordLookup(found *namespacepb.DirectoryEntry) {
	index, _ := slices.BinarySearchFunc(o.entries, found, o.compare)
	if step := index - o.lastIndex; step < 0 || step > maxStep {
		o.seriesLength, o.prefetchedEnd = 0, 0
	} else if step > 0 {
		o.seriesLength++
	}
	o.lastIndex, o.prefetchedEnd = index, max(o.prefetchedEnd, index+1)
}

// takeNames returns the next names once half of those ahead were looked up, so that each call fetches many.
func (o *order) takeNames() (names [][]byte) {
	aheadCount := min(growthFactor*o.seriesLength, maxAheadCount)
	if o.prefetchedEnd-o.lastIndex > aheadCount/2 {
		return nil
	}
	for ; o.prefetchedEnd < min(o.lastIndex+aheadCount, len(o.entries)); o.prefetchedEnd++ {
		names = append(names, o.entries[o.prefetchedEnd].Name)
	}
	return names
}
