package filedata

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// rewriteConcurrency bounds the chunks that one writer rewrites at a time. Each needs a get, a put and a buffer.
const rewriteConcurrency = 4

// runRewrites calls rewrite concurrently for chunks, which describe disjoint ranges. It starts no call after an error.
func runRewrites[Chunk any](chunks []Chunk, rewrite func(Chunk) error) error {
	var rewrites errgroup.Group
	var hasFailed atomic.Bool
	rewrites.SetLimit(rewriteConcurrency)
	for _, chunk := range chunks {
		rewrites.Go(func() error {
			if hasFailed.Load() {
				return nil
			}
			err := rewrite(chunk)
			hasFailed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return rewrites.Wait()
}

// uploadAndRewrite starts the uploads of a save, and meanwhile trims and compacts. The caller holds operationMu.
func (w *Writer) uploadAndRewrite(ctx context.Context, mayRewriteBase bool) {
	var compactedChunks []int64
	w.mu.Lock()
	if mayRewriteBase {
		compactedChunks = w.chooseCompactedChunksLocked()
	}
	for chunkStart, buffer := range w.buffers {
		if !slices.Contains(compactedChunks, chunkStart) {
			w.sealBufferLocked(buffer)
		}
	}
	w.mu.Unlock()
	w.trimOverlay(ctx)
	if mayRewriteBase {
		w.trimBase(ctx)
		w.compactChunks(ctx, compactedChunks)
	}
}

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
