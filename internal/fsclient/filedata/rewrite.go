package filedata

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// rewriteExtents stores the current bytes of extents, which span at most chunkSize, as one block. The overlay
// refers to it only after its upload, so a failure changes nothing. The caller holds operationMu.
func (w *Writer) rewriteExtents(ctx context.Context, readDeadline time.Time, extents []extent) error {
	store := w.store
	if store.options.IsClusterFull() {
		return fserr.New(fserr.NoSpace, "the cluster is full")
	}
	readCtx, cancel := context.WithDeadline(ctx, readDeadline)
	defer cancel()
	start := extents[0].offset
	span, err := store.buffers.allocateBuffer(readCtx, int(extents[len(extents)-1].end()-start))
	if err != nil {
		return err
	}
	defer store.buffers.freeBuffer(span, len(span))
	if _, err := store.readRange(readCtx, w, span, start); err != nil {
		return err
	}
	data := span[:0]
	for _, next := range extents {
		data = append(data, span[next.offset-start:][:next.length]...)
	}
	source, pin := &blockSource{hash: block.Sum(data), length: len(data)}, store.session.pinLatestEpoch()
	source.uploadStartTime = time.Now()
	if err := store.options.Blocks.Put(ctx, source.hash, data, pin.GetEpoch()); err != nil {
		pin.Release()
		return err
	}
	store.options.Cache.Insert(source.hash, append(bufpool.Get(len(data))[:0], data...))
	source.referencedBytes.Add(1)
	defer source.referencedBytes.Add(-1)
	w.content.base.protection.addBlocks(pin, source)

	w.mu.Lock()
	defer w.mu.Unlock()
	var blockOffset int32
	for _, next := range extents {
		if len(w.content.overlay.listExtents(next.offset, next.end())) == 0 {
			w.changes.repackedRanges.Add(next.offset, next.end())
		}
		w.content.overlay.insertExtent(extent{
			offset: next.offset, length: next.length, source: source, blockOffset: blockOffset,
		})
		if blockOffset += int32(next.length); !next.isInMemory {
			store.metrics.compactedBytes.Add(float64(next.length))
		}
	}
	return nil
}
