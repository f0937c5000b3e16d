// Package cachedpages tracks the kernel's pages of one buffered inode.
//
// A buffered write copies its bytes into a page and unlocks that page before it sends its WRITE request
// (fuse_fill_write_pages). Two things can happen before the mount applies that request:
//
//   - An eviction drops the page, and a READ replaces it with one that lacks the write.
//   - A store changes the written bytes, and its writeback is applied first.
package cachedpages

import (
	"math"
	"os"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

const (
	// maxRangeCount is the length above which a set of pages is replaced by one range that covers it.
	maxRangeCount = 4096
	// maxWritebackCount is the number of writebacks that can overtake one WRITE request and still be recognized.
	maxWritebackCount = 1024
	// maxStoreCount is the number of changed ranges above which none of a writeback's is recorded.
	maxStoreCount = 256
)

// Tracker is not safe for concurrent use. The zero value has no pages.
type Tracker struct {
	// cached includes every page that the kernel has.
	cached filedata.RangeSet
	// evictions has, for each running eviction, the pages that the kernel has not received again since its start.
	evictions []*filedata.RangeSet
	// undrained has the evicted pages whose writeback may still be in flight.
	undrained filedata.RangeSet
	// overwritten has the bytes whose change a page may lack, until that page is released.
	overwritten filedata.RangeSet
	// drains is evictions for the running drains.
	drains []*filedata.RangeSet
	// diverged has the sets of MarkDiverged, without the pages that the kernel has dropped since.
	diverged []*filedata.RangeSet
	// mayHaveEvictedWrite is set if an eviction without the kernel's lock of the inode has followed the last write.
	mayHaveEvictedWrite bool
	// reread has the pages that the kernel has read since the start of that eviction, or of a running one. They may
	// have been evicted again, with a writeback that lacks the running write.
	reread filedata.RangeSet
	// lastReader is the thread of the last READ that has added to reread.
	lastReader procfs.ThreadID
	// ownReread has pages whose last READ that thread has sent.
	ownReread filedata.RangeSet
	// writebacks has those since the last write.
	writebacks []writeback
	// watches has those that are neither done nor stopped.
	watches []*Watch
}

type writeback struct {
	filedata.Range
	stores    filedata.RangeSet
	requestID uint64
}

// ListCached returns the parts of pages that the kernel may have.
func (t *Tracker) ListCached(pages filedata.Range) filedata.RangeSet {
	return t.cached.Clip(pages.Start, pages.End)
}

// HasCached reports whether the kernel may have a byte of ranges.
func (t *Tracker) HasCached(ranges filedata.RangeSet) bool { return t.cached.Overlaps(ranges) }

// ListUnreleased returns the parts of pages that the kernel may have, or whose writeback may be in flight.
func (t *Tracker) ListUnreleased(pages filedata.Range) filedata.RangeSet {
	return filedata.UniteRanges(t.ListCached(pages), t.undrained.Clip(pages.Start, pages.End))
}

// RecordMissing notes the arrival of a READ of pages. The kernel then has none of them, and no writeback of them.
func (t *Tracker) RecordMissing(pages filedata.Range) {
	t.cached.Remove(pages.Start, pages.End)
	t.undrained.Remove(pages.Start, pages.End)
	t.overwritten.Remove(pages.Start, pages.End)
	for _, diverged := range t.diverged {
		diverged.Remove(pages.Start, pages.End)
	}
	t.notifyWatches(pages)
}

// notifyWatches notes that the kernel has dropped pages.
func (t *Tracker) notifyWatches(pages filedata.Range) {
	t.watches = slices.DeleteFunc(t.watches, func(watch *Watch) bool {
		if watch.remaining.Remove(pages.Start, pages.End); len(watch.remaining) > 0 {
			return false
		}
		close(watch.done)
		return true
	})
}

// Watch detects that the kernel has dropped a range of pages.
type Watch struct {
	remaining filedata.RangeSet
	done      chan struct{}
	maxSize   int64
}

// LimitSize notes that the pages have padding from size on, so the kernel's size must not exceed it.
func (w *Watch) LimitSize(size int64) { w.maxSize = size }

// GetMaxSize returns the lowest such limit of the watches that are neither done nor stopped.
func (t *Tracker) GetMaxSize() int64 {
	maxSize := int64(math.MaxInt64)
	for _, watch := range t.watches {
		maxSize = min(maxSize, watch.maxSize)
	}
	return maxSize
}

// Done is closed once a READ or the end of an eviction has shown the absence of each of the pages since StartWatch.
func (w *Watch) Done() <-chan struct{} { return w.done }

// StartWatch returns a Watch of pages, which the caller must pass to StopWatch.
func (t *Tracker) StartWatch(pages filedata.Range) *Watch {
	watch := &Watch{remaining: filedata.RangeSet{pages}, done: make(chan struct{}), maxSize: math.MaxInt64}
	t.watches = append(t.watches, watch)
	return watch
}

// StopWatch unregisters watch, which may be done.
func (t *Tracker) StopWatch(watch *Watch) { t.watches = sliceedit.RemoveElement(t.watches, watch) }

// RecordRead must run before the mount fetches the bytes for a READ of pages by thread, which is 0 if it is unknown.
func (t *Tracker) RecordRead(pages filedata.Range, thread procfs.ThreadID) {
	t.addCached(pages)
	if !t.mayHaveEvictedWrite && len(t.evictions) == 0 {
		return
	}
	addBounded(&t.reread, pages)
	if thread != t.lastReader || len(t.ownReread) >= maxRangeCount {
		t.lastReader, t.ownReread = thread, nil
	}
	t.ownReread.Add(pages.Start, pages.End)
}

// RecordWriter must precede ListUnapplied for a buffered write by thread, which ends in lastPage. A thread sends no
// READ between its copy into that page and its WRITE. So if it has sent the last READ of the page, the kernel has no
// page there that lacks the write. It may have one that the write keeps locked, whose eviction would block.
func (t *Tracker) RecordWriter(thread procfs.ThreadID, lastPage filedata.Range) {
	if thread != 0 && thread == t.lastReader {
		t.reread.RemoveAll(t.ownReread.Clip(lastPage.Start, lastPage.End))
	}
}

func (t *Tracker) addCached(pages filedata.Range) {
	addBounded(&t.cached, pages)
	for _, evicted := range slices.Concat(t.evictions, t.drains) {
		evicted.Remove(pages.Start, pages.End)
	}
}

func addBounded(set *filedata.RangeSet, pages filedata.Range) {
	if set.Add(pages.Start, pages.End); len(*set) > maxRangeCount {
		*set = filedata.RangeSet{{Start: (*set)[0].Start, End: set.GetEnd()}}
	}
}

// BeginEviction must run before the kernel is told to drop pages, and finish after it has done so. hadInodeLock says
// whether the kernel's lock of the inode has excluded writes in between. With needsDrain, a writeback that has begun
// earlier can outlast the eviction.
func (t *Tracker) BeginEviction(pages filedata.Range, needsDrain bool) (finish func(hadInodeLock bool)) {
	evicted := &filedata.RangeSet{pages}
	t.evictions = append(t.evictions, evicted)
	return func(hadInodeLock bool) {
		t.evictions = sliceedit.RemoveElement(t.evictions, evicted)
		for _, next := range *evicted {
			t.notifyWatches(next)
			for _, dropped := range t.ListCached(next) {
				if needsDrain {
					addBounded(&t.undrained, dropped)
				}
			}
		}
		t.cached.RemoveAll(*evicted)
		if hadInodeLock {
			t.reread.RemoveAll(*evicted)
		}
		t.mayHaveEvictedWrite = t.mayHaveEvictedWrite || !hadInodeLock
		if !t.mayHaveEvictedWrite && len(t.evictions) == 0 {
			t.reread = nil
		}
	}
}

// BeginDrain must precede an eviction of pages, and finish follow the wait for their writebacks after that.
func (t *Tracker) BeginDrain(pages filedata.Range) (finish func(isDrained bool)) {
	drained := &filedata.RangeSet{pages}
	t.drains = append(t.drains, drained)
	return func(isDrained bool) {
		if t.drains = sliceedit.RemoveElement(t.drains, drained); isDrained {
			t.undrained.RemoveAll(*drained)
			t.overwritten.RemoveAll(*drained)
		}
	}
}

// RecordOverwrite notes that the pages may lack a change of edited. A writeback that outlasts their eviction then has
// the earlier bytes.
func (t *Tracker) RecordOverwrite(edited filedata.RangeSet) {
	for _, next := range edited {
		t.overwritten.AddAll(t.ListUnreleased(next))
	}
}

// ListOverwritten returns the parts of pages that a writeback must not apply for that reason.
func (t *Tracker) ListOverwritten(pages filedata.Range) filedata.RangeSet {
	return t.overwritten.Clip(pages.Start, pages.End)
}

// MarkDiverged notes that pages lack the stores of another inode, until their next READ or the call of unmark.
func (t *Tracker) MarkDiverged(pages filedata.RangeSet) (unmark func()) {
	t.diverged = append(t.diverged, &pages)
	return func() { t.diverged = sliceedit.RemoveElement(t.diverged, &pages) }
}

// HasDiverged reports whether one of pages has that mark.
func (t *Tracker) HasDiverged(pages filedata.Range) bool {
	return slices.ContainsFunc(t.diverged, func(diverged *filedata.RangeSet) bool {
		return diverged.Overlaps(filedata.RangeSet{pages})
	})
}

// RecordWriteback notes that the mount has applied the writeback of pages with the FUSE request id requestID. stores
// has bytes that it is known to have changed.
func (t *Tracker) RecordWriteback(requestID uint64, pages filedata.Range, stores filedata.RangeSet) {
	if len(stores) > maxStoreCount {
		stores = nil
	}
	kept := t.writebacks[max(0, len(t.writebacks)+1-maxWritebackCount):]
	t.writebacks = append(kept, writeback{pages, stores, requestID})
}

// ListUnapplied returns the parts of the buffered write with requestID that no later writeback has delivered. A page
// that was read again may lack the write, so there only a changed byte counts as delivered.
func (t *Tracker) ListUnapplied(requestID uint64, written filedata.Range) filedata.RangeSet {
	unapplied := filedata.RangeSet{written}
	for _, applied := range t.writebacks {
		if applied.requestID > requestID {
			unapplied.RemoveAll(t.reread.ListGaps(applied.Start, applied.End))
			unapplied.RemoveAll(applied.stores)
		}
	}
	return unapplied
}

// RecordWrite must follow each change under the kernel's lock of the inode. written is empty unless it was a buffered
// write. It returns the parts of written that the present pages may lack.
func (t *Tracker) RecordWrite(written filedata.RangeSet) (missed filedata.RangeSet) {
	pageBytes := int64(os.Getpagesize())
	t.overwritten.RemoveAll(written)
	for _, next := range written {
		missed.AddAll(t.reread.Clip(next.Start, next.End))
		// The kernel does not use a page that it had not read, and that the write has filled only in part.
		if first, limit := (next.Start+pageBytes-1)/pageBytes, next.End/pageBytes; first < limit {
			t.addCached(filedata.Range{Start: first * pageBytes, End: limit * pageBytes})
		}
	}
	t.mayHaveEvictedWrite, t.reread, t.ownReread, t.writebacks = false, nil, nil, nil
	return missed
}
