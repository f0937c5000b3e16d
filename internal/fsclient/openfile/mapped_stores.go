package openfile

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// This file collects the stores of mappings for the calls before which the kernel writes back no page.

// maxDrainBytes is the size above which one fsync costs less than a drain, which has a request per page.
const maxDrainBytes = 256 << 10

// waitForQueuedWritebacks returns once the stores of the mappings that have ended are in their working copies. Before
// Linux 6.16, munmap returns before the kernel has even sent them.
func (f *File) waitForQueuedWritebacks(ctx context.Context) {
	if !f.isUnmapAsynchronous() {
		return
	}
	for _, v := range evaluate(f, func() []*View { return slices.Clone(f.views) }) {
		if !evaluate(f, func() bool { return v.mapping.lock != nil }) {
			continue
		}
		if isMapped, _ := f.findWritableMapping(evaluate(f, v.listPossibleMappersLocked)...); !isMapped {
			f.table.cache.WaitForWriteback(ctx, v.ID)
		}
	}
}

// writeBackMappings gives w all stores to the pages that show it, and reports whether w may be mapped.
func (w *workingCopy) writeBackMappings(ctx context.Context) (mayBeMapped bool) {
	return w.writeBackPages(ctx, toPages(0, namespacepb.MaxFileSize))
}

// writeBackPages is writeBackMappings for pages. If it fails for a mapped copy, so does each later save.
func (w *workingCopy) writeBackPages(ctx context.Context, pages filedata.Range) (mayBeMapped bool) {
	f := w.file
	views := evaluate(f, func() (views []*View) {
		for _, v := range f.views {
			if v.mapping.copy == w && v.mapping.isBuffered {
				if mayBeMapped = true; len(v.pages.ListUnreleased(pages)) > 0 {
					views = append(views, v)
				}
			}
		}
		return views
	})
	for _, v := range views {
		// A reader may have taken a padded last page and not yet loaded the size. Later writes must then fill that
		// same page; see last_page.go.
		if evaluate(f, v.mayHavePaddingLocked) && v.waitForWriteback(ctx) {
			continue
		}
		if err := v.evictAndDrainPages(ctx, pages); err != nil && ctx.Err() == nil {
			w.recordFailedDrain(err)
		}
	}
	return mayBeMapped
}

// evictAndDrainPages returns once the stores to pages are in the working copy. Before Linux 6.16, an eviction does not
// wait for a writeback that munmap, a close or the kernel's flusher has begun.
func (v *View) evictAndDrainPages(ctx context.Context, pages filedata.Range) (err error) {
	f := v.file
	if !f.isUnmapAsynchronous() {
		v.invalidateCopyPages(ctx, pages)
		return nil
	}
	finish := evaluate(f, func() func(bool) { return v.pages.BeginDrain(pages) })
	v.invalidateCopyPages(ctx, pages)
	unreleased := evaluate(f, func() filedata.RangeSet { return v.pages.ListUnreleased(pages) })
	if len(unreleased) > 0 {
		start, length := unreleased[0].Start, unreleased.GetEnd()-unreleased[0].Start
		if length <= maxDrainBytes || !v.waitForWriteback(ctx) {
			err = f.table.cache.DrainPages(ctx, v.ID, start, length)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	finish(err == nil)
	return err
}

func (w *workingCopy) recordFailedDrain(cause error) {
	f := w.file
	err := fmt.Errorf("cannot wait for the stores to a mapping of inode %d (%s); call msync before an unlock: %w",
		f.number, cause.Error(), syscall.EIO)
	f.table.logger.Error("a file's pages cannot be written back", "name", f.getEntry().name, "error", err)
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.isMappedLocked() {
		w.failure, w.preview = err, nil
	}
}

// waitForWriteback evicts nothing, and reports whether it has written back all pages.
func (v *View) waitForWriteback(ctx context.Context) bool {
	ctx, cancel := v.file.deadlocks.withTimeout(ctx)
	defer cancel()
	return v.file.table.cache.WaitForWriteback(ctx, v.ID)
}

// mayHavePaddingLocked reports whether buffered writes can extend the last page of v.
func (v *View) mayHavePaddingLocked() bool {
	return v.mapping.isBuffered && v.mapping.acceptsOpens && v.mapping.copy.status.Size%pageBytes != 0
}
