package openfile

import (
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
)

// The kernel copies a cached write into an up-to-date page, unlocks that clean page, and then sends the WRITE. If the
// page is invalidated and read again before the working copy has the write, its next writeback undoes the write. So a
// read of pages includes the cached writes in progress.

// cachedWrite is a WRITE in progress. cachedWrites.mu guards wasRead.
type cachedWrite struct {
	offset  int64
	data    []byte
	wasRead bool
}

type cachedWrites struct {
	mu      sync.Mutex
	running []*cachedWrite
}

// BeginCachedWrite must precede a mount's WriteAt, whose result the caller passes to finishWrite.
func (h *Handle) BeginCachedWrite(data []byte, offset int64) (finishWrite func(error)) {
	if h.usesDirectIO {
		return func(error) {}
	}
	writes, write := &h.view.cachedWrites, &cachedWrite{offset: offset, data: data}
	writes.mu.Lock()
	defer writes.mu.Unlock()
	writes.running = append(writes.running, write)
	return func(err error) {
		writes.mu.Lock()
		defer writes.mu.Unlock()
		if writes.running = sliceedit.RemoveElement(writes.running, write); err != nil && write.wasRead {
			go h.file.table.cache.InvalidatePages(h.view.ID, offset, int64(len(data)))
		}
	}
}

// CaptureCachedWrites must precede a ReadPages into buffer. applyWrites returns its pages with those writes.
func (h *Handle) CaptureCachedWrites(buffer []byte, offset int64) (applyWrites func(pages []byte) []byte) {
	writes := &h.view.cachedWrites
	writes.mu.Lock()
	defer writes.mu.Unlock()
	var parts []cachedWrite
	for _, write := range writes.running {
		start, end := max(offset, write.offset), min(offset+int64(len(buffer)), write.offset+int64(len(write.data)))
		if start < end {
			data := slices.Clone(write.data[start-write.offset : end-write.offset])
			parts, write.wasRead = append(parts, cachedWrite{offset: start - offset, data: data}), true
		}
	}
	if len(parts) == 0 {
		return func(pages []byte) []byte { return pages }
	}
	return func(pages []byte) []byte {
		pages = buffer[:copy(buffer, pages)] // They may be borrowed from the block cache.
		for _, part := range parts {
			copy(pages[min(int(part.offset), len(pages)):], part.data)
		}
		return pages
	}
}
