package openfile

import (
	"bytes"
	"context"
	"os"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// The kernel invalidates the pages of a direct write before it sends the request, so a page fault can cache the old
// bytes again. The mount invalidates those pages before it replies. Until then their writeback must not undo the write,
// and the kernel's size must not expose their padding.

// mappedWrite is a direct write to the mapped copy of a view, from its edit until that invalidation.
type mappedWrite struct {
	data        []byte
	offset      int64
	extendsFile bool
	// currentRanges has the parts of the write that the last READ of their page has returned. File.mu guards it.
	currentRanges filedata.RangeSet
	// done is closed once the kernel has no stale page, and a size that covers the write.
	done chan struct{}
}

func (m *mappedWrite) getEnd() int64 { return m.offset + int64(len(m.data)) }

// applyWrite writes data to w. The caller holds w.mu, so w cannot become mapped meanwhile. It must pass the result to
// finishMappedWrite.
func (h *Handle) applyWrite(ctx context.Context, w *workingCopy, data []byte, offset int64) (*mappedWrite, error) {
	write := h.registerMappedWrite(w, data, offset)
	err := w.writer.WriteAt(ctx, data, offset)
	if err != nil && write != nil {
		h.view.unregisterMappedWrite(write) // No writeback may apply the refused bytes.
		return nil, err
	}
	return write, err
}

// registerMappedWrite returns nil unless a write of h to w is a mappedWrite.
func (h *Handle) registerMappedWrite(w *workingCopy, data []byte, offset int64) *mappedWrite {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if !h.usesDirectIO || len(data) == 0 || w != h.view.mapping.copy {
		return nil
	}
	write := &mappedWrite{data: data, offset: offset, done: make(chan struct{})}
	write.extendsFile = write.getEnd() > w.status.Size
	h.view.cache.mappedWrites = append(h.view.cache.mappedWrites, write)
	return write
}

// finishMappedWrite updates the kernel's cache and unregisters write, which may be nil. The caller holds no lock.
func (v *View) finishMappedWrite(write *mappedWrite) {
	if write == nil {
		return
	}
	cache := v.file.table.cache
	cache.InvalidatePages(v.ID, write.offset, int64(len(write.data))) // It waits for writeback in flight.
	if write.extendsFile {
		cache.RaiseSize(v.ID, write.getEnd())
	}
	v.unregisterMappedWrite(write)
}

func (v *View) unregisterMappedWrite(write *mappedWrite) {
	v.file.mu.Lock()
	defer v.file.mu.Unlock()
	v.cache.mappedWrites = sliceedit.RemoveElement(v.cache.mappedWrites, write)
	close(write.done)
}

// recordCachedPages notes for each mappedWrite which pages of the READ reply data contain its bytes.
func (v *View) recordCachedPages(data []byte, offset int64) {
	v.file.mu.Lock()
	defer v.file.mu.Unlock()
	for _, write := range v.cache.mappedWrites {
		limit := min(write.getEnd(), offset+int64(len(data)))
		for start := max(write.offset, offset); start < limit; {
			end := min(limit, roundDownToPage(start)+int64(os.Getpagesize()))
			if bytes.Equal(data[start-offset:end-offset], write.data[start-write.offset:end-write.offset]) {
				write.currentRanges.Add(start, end)
			} else {
				write.currentRanges.RemoveAll(filedata.RangeSet{{Start: start, End: end}})
			}
			start = end
		}
	}
}

// patchStalePages returns the written-back pages data with the bytes of each mappedWrite that they predate. The caller
// holds the mutex of the mapped copy.
func (v *View) patchStalePages(data []byte, offset int64) []byte {
	v.file.mu.Lock()
	defer v.file.mu.Unlock()
	for _, write := range v.cache.mappedWrites {
		start, end := max(write.offset, offset), min(write.getEnd(), offset+int64(len(data)))
		if start >= end {
			continue
		}
		data = slices.Clone(data)
		for _, stale := range write.currentRanges.ListGaps(start, end) {
			copy(data[stale.Start-offset:stale.End-offset], write.data[stale.Start-write.offset:])
		}
	}
	return data
}

// WaitForMappedExtension must precede a reply with size, which may include a mappedWrite that extends the file.
func (v *View) WaitForMappedExtension(size int64) {
	done := evaluate(v.file, func() chan struct{} {
		for _, write := range v.cache.mappedWrites {
			if write.extendsFile && write.getEnd() <= size {
				return write.done // The kernel sends one extension at a time.
			}
		}
		return nil
	})
	if done == nil {
		return
	}
	select {
	case <-done:
	case <-time.After(mappingSizeTimeout): // The invalidation may be waiting for a READ during an outage.
	}
}
