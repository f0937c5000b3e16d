package openfile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile/cachedpages"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// This file orders buffered writes with evictions and writebacks. Package cachedpages describes the races.

// repairTimeout ends the wait of a write for the eviction of a page that a write may have locked. Linux keeps that lock
// only on the last page, and only if no call can read that page.
const repairTimeout = time.Second

// applyBufferedWrite omits the bytes that a later writeback has delivered. The caller holds w.mu.
func (w *workingCopy) applyBufferedWrite(ctx context.Context, v *View, actor Actor, data []byte, offset int64) error {
	written := filedata.Range{Start: offset, End: offset + int64(len(data))}
	unapplied := evaluate(w.file, func() filedata.RangeSet {
		v.pages.RecordWriter(actor.Thread, toPages(written.End-1, written.End))
		return v.pages.ListUnapplied(actor.RequestID, written)
	})
	for _, next := range unapplied {
		if err := w.writer.WriteAt(ctx, data[next.Start-offset:next.End-offset], next.Start); err != nil {
			return err
		}
	}
	return nil
}

// applyWriteback is writePages for the FUSE request requestID. The caller holds w.mu.
func (w *workingCopy) applyWriteback(ctx context.Context, v *View, requestID uint64, data []byte, offset int64) error {
	stores, err := w.writePages(ctx, v, data, offset)
	if err != nil {
		return err
	}
	w.file.mu.Lock()
	defer w.file.mu.Unlock()
	v.pages.RecordWriteback(requestID, filedata.Range{Start: offset, End: offset + int64(len(data))}, stores)
	return nil
}

// recordPageEditLocked updates v.pages after the edit c, which has changed edited.
func (v *View) recordPageEditLocked(c change, edited filedata.RangeSet) {
	switch {
	case c.blocksPages:
		missed := v.pages.RecordWrite(edited)
		if v.file.isUnmapAsynchronous() {
			v.pages.RecordOverwrite(missed)
		}
		v.addRepairLocked(v, missed)
	case c.isAllocation():
		// The kernel zeroes a hole in its pages only after the reply, and a writeback may precede that.
		v.pages.RecordWrite(nil)
		v.addRepairLocked(v, edited)
	case !c.isWriteback:
		v.pages.RecordWrite(nil)
	}
}

// pageRepair names pages of view that may lack the bytes in outdated.
type pageRepair struct {
	view     *View
	pages    filedata.Range
	outdated *outdatedBytes
	// watch ends the wait for the eviction, which can block behind a later READ that waits for the write's own page.
	watch *cachedpages.Watch
}

// addRepairLocked notes that the pages of target may lack the bytes missed of the running buffered write through v.
func (v *View) addRepairLocked(target *View, missed filedata.RangeSet) {
	for _, next := range missed {
		for _, pages := range target.pages.ListCached(toPages(next.Start, next.End)) {
			outdated := &outdatedBytes{ranges: missed.Clip(pages.Start, pages.End), isInRepair: true}
			target.addOutdatedBytesLocked(outdated)
			watch := target.pages.StartWatch(pages)
			v.cache.repairs = append(v.cache.repairs, pageRepair{target, pages, outdated, watch})
		}
	}
}

// finishBufferedWrite makes the running write through v visible in all views. It does not wait for the eviction of a
// sibling's other stale pages, because a READ that has locked one of them may be waiting for the write's own page.
func (v *View) finishBufferedWrite(ctx context.Context) error {
	err := v.repairPages(ctx)
	v.file.synchronizeSelectedViews(ctx, v, func(other *View) bool { return !other.isSiblingOfEqualSize(v) })
	return err
}

// repairPages evicts the pages that may lack the running buffered write through v.
func (v *View) repairPages(ctx context.Context) (firstErr error) {
	f := v.file
	f.mu.Lock()
	repairs := v.cache.repairs
	v.cache.repairs = nil
	f.mu.Unlock()
	for _, repair := range repairs {
		ctx.Done() // It tells the mount that the request may block.
		done := startTask(func() {
			if repair.view == v {
				v.evictPages(ctx, repair.pages, true)
			} else {
				repair.view.evictCachedPages(ctx, repair.pages)
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			repair.view.pages.StopWatch(repair.watch)
			cache := &repair.view.cache
			cache.outdated = sliceedit.RemoveElement(slices.Clone(cache.outdated), repair.outdated)
		})
		firstErr = cmp.Or(firstErr, repair.waitForEviction(done))
		f.mu.Lock()
		repair.watch.LimitSize(namespacepb.MaxFileSize) // After repairTimeout, the watch outlives the write.
		f.mu.Unlock()
	}
	return firstErr
}

// waitForEviction returns once done is closed, or no call can read the outdated pages for another reason.
func (r pageRepair) waitForEviction(done <-chan struct{}) error {
	ctx, cancel := r.view.file.deadlocks.withTimeout(context.Background())
	defer cancel()
	for ctx.Err() == nil {
		select {
		case <-done:
			return nil
		case <-r.watch.Done():
			return nil
		case <-time.After(repairTimeout):
		}
		if r.view.bufferedWriteCount.Load() > 0 && r.view.pageReadCount.Load() == 0 {
			return nil
		}
	}
	return r.view.newPageTimeoutError(r.pages)
}

// toPages returns the pages that have the bytes from start to end.
func toPages(start, end int64) filedata.Range {
	return filedata.Range{Start: roundDownToPage(start), End: roundDownToPage(end + pageBytes - 1)}
}

// evictPages writes back and drops pages. With usesInodeLock it first waits for running writes.
func (v *View) evictPages(ctx context.Context, pages filedata.Range, usesInodeLock bool) {
	f, cache := v.file, v.file.table.cache
	finish := evaluate(f, func() func(bool) { return v.pages.BeginEviction(pages, f.isUnmapAsynchronous()) })
	invalidate := func() { cache.InvalidatePages(v.ID, pages.Start, pages.End-pages.Start) }
	hadInodeLock := false
	if usesInodeLock {
		hadInodeLock = cache.RunWithInodeLock(ctx, v.ID, invalidate)
	} else {
		invalidate()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	finish(hadInodeLock)
}

// evictCachedPages is evictPages, unless a running call for the same pages leaves none of them cached. A redundant
// eviction can drop the page of a later READ, which the tracker then lists although a write can lock it. It takes no
// lock of the inode, whose holder may be waiting for it.
func (v *View) evictCachedPages(ctx context.Context, pages filedata.Range) {
	f, done := v.file, make(chan struct{})
	for {
		running, isRunning := v.runningEvictions.LoadOrStore(pages, done)
		if !isRunning {
			break
		}
		<-running.(chan struct{})
	}
	defer close(done)
	defer v.runningEvictions.Delete(pages)
	if evaluate(f, func() bool { return v.pages.HasCached(filedata.RangeSet{pages}) }) {
		v.evictPages(ctx, pages, false)
	}
}

// startTask runs task in the background.
func startTask(task func()) (done <-chan struct{}) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		task()
	}()
	return finished
}

// invalidateCopyPages is evictPages. The kernel's lock of the inode costs a call of a child process,
// so it is taken only where repairPages would be too late: a store can follow a write that has not returned, and a
// reader can keep a last page whose padding a write fills. The eviction after an append at an outdated size must not
// wait for that append; see recordCachedAppend.
func (v *View) invalidateCopyPages(ctx context.Context, pages filedata.Range) {
	v.evictPages(ctx, pages, evaluate(v.file, func() bool {
		return v.mapping.isBuffered && v.mapping.copy.hasStores || v.mayHavePaddingLocked()
	}))
}
