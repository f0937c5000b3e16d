package filedata

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

const (
	minBufferBytes = 512
	// maxBufferExtents bounds the overlay's memory for tiny scattered writes.
	maxBufferExtents = 4096
	// maxUploadingBytes is the depth of one writer's upload pipeline. It keeps
	// a fast stream from taking all of the store's buffers.
	maxUploadingBytes = 12 * chunkSize
)

// dirtyBuffer collects the writes to one chunk in the order of their arrival,
// so its memory is that of the bytes written, wherever they are in the chunk.
// Sealing arranges them in file order. The writer's mu guards it.
type dirtyBuffer struct {
	writer     *Writer
	chunkStart int64
	// len(source.data) <= allocatedBytes <= chunkSize.
	source         *blockSource
	allocatedBytes int
	extentCount    int
	budgetEntry
}

// writeRange adds data at offset to the overlay. The caller holds operationMu.
func (w *Writer) writeRange(ctx context.Context, data []byte, offset int64, kind changeKind) error {
	if err := checkRange(offset, int64(len(data))); err != nil {
		return err
	}
	if len(data) == 0 {
		return w.getError()
	}
	ctx = w.recordUser(ctx)
	for len(data) > 0 {
		length := min(int64(len(data)), getChunkStart(offset)+chunkSize-offset)
		if err := w.store.waitForBytes(ctx, int(length), false); err != nil {
			return err
		}
		if err := w.writeWithinChunk(ctx, data[:length], offset, kind); err != nil {
			return err
		}
		data, offset = data[length:], offset+length
	}
	return nil
}

// recordUser makes the user of ctx that of the later uploads. If ctx has none, as for the writeback of a mapping, the
// result has the previous one.
func (w *Writer) recordUser(ctx context.Context) context.Context {
	if user := fairqueue.GetUser(ctx); user != fairqueue.NoUser {
		w.user.Store(uint32(user))
		return ctx
	}
	return fairqueue.WithUser(ctx, fairqueue.User(w.user.Load()))
}

// writeWithinChunk waits for memory with mu released, because uploads and other
// writers need that lock to free some.
func (w *Writer) writeWithinChunk(ctx context.Context, data []byte, offset int64, kind changeKind) error {
	budget := w.store.buffers
	var spare []byte
	for {
		w.mu.Lock()
		requiredBytes, err := w.tryWriteLocked(data, offset, kind, &spare)
		w.mu.Unlock()
		budget.freeBuffer(spare, len(spare))
		if requiredBytes == 0 {
			budget.sealExcessBuffers()
			return err
		}
		isBelowLimit := func(count int64) bool { return count < maxUploadingBytes }
		if _, err := w.uploadingBytes.WaitUntil(ctx, isBelowLimit); err != nil {
			return err
		}
		if spare, err = budget.allocateBuffer(ctx, requiredBytes); err != nil {
			return err
		}
	}
}

// tryWriteLocked writes data, taking *spare if the chunk's buffer has to grow.
// If *spare is too small, it writes nothing and returns the required size.
func (w *Writer) tryWriteLocked(
	data []byte, offset int64, kind changeKind, spare *[]byte,
) (requiredBytes int, err error) {
	if w.err != nil {
		return 0, w.err
	}
	if offset < w.content.size {
		w.detachLiveViewLocked() // It seals the buffers, so it precedes the choice of one.
	}
	chunkStart := getChunkStart(offset)
	buffer := w.buffers[chunkStart]
	if buffer != nil && len(buffer.source.data)+len(data) > chunkSize {
		w.sealBufferLocked(buffer)
		buffer = nil
	}
	if buffer == nil {
		buffer = &dirtyBuffer{writer: w, chunkStart: chunkStart, source: new(blockSource)}
	}
	if byteCount := len(buffer.source.data) + len(data); byteCount > buffer.allocatedBytes {
		if byteCount > len(*spare) {
			return w.chooseBufferSizeLocked(byteCount, offset), nil
		}
		w.growBufferLocked(buffer, *spare)
		*spare = nil
	}
	w.recordChangeLocked(offset, offset+int64(len(data)), kind)
	w.appendToBufferLocked(buffer, data, offset)
	return 0, nil
}

func (w *Writer) chooseBufferSizeLocked(byteCount int, offset int64) int {
	if w.isStreaming && offset == w.lastWriteEnd {
		return chunkSize
	}
	return max(1<<bits.Len(uint(byteCount-1)), minBufferBytes)
}

func (w *Writer) growBufferLocked(buffer *dirtyBuffer, larger []byte) {
	previous := buffer.source.data
	buffer.source.data = append(larger[:0], previous...)
	w.store.buffers.freeBuffer(previous, buffer.allocatedBytes)
	buffer.allocatedBytes = len(larger)
	w.buffers[buffer.chunkStart] = buffer
	w.store.buffers.trackBuffer(buffer, len(larger))
}

// appendToBufferLocked seals the buffer when no further write is likely to fit.
func (w *Writer) appendToBufferLocked(buffer *dirtyBuffer, data []byte, offset int64) {
	source := buffer.source
	written := extent{offset: offset, length: int64(len(data)), source: source, blockOffset: int32(len(source.data))}
	source.data = append(source.data, data...)
	if !w.content.overlay.insertExtent(written) {
		buffer.extentCount++
	}
	w.content.size = max(w.content.size, written.end())

	finishesChunk := offset == w.lastWriteEnd && written.end() == buffer.chunkStart+chunkSize && buffer.extentCount == 1
	w.lastWriteEnd = written.end()
	if finishesChunk || len(source.data) == chunkSize || buffer.extentCount == maxBufferExtents {
		w.sealBufferLocked(buffer)
	}
}

func (w *Writer) removeBufferLocked(buffer *dirtyBuffer) {
	delete(w.buffers, buffer.chunkStart)
	w.store.buffers.untrackBuffer(buffer)
}

func (w *Writer) discardBufferLocked(buffer *dirtyBuffer) {
	w.removeBufferLocked(buffer)
	w.store.buffers.freeBuffer(buffer.source.data, buffer.allocatedBytes)
	buffer.source.data = nil
}

func (w *Writer) sealAllBuffersLocked() {
	for _, buffer := range w.buffers {
		w.sealBufferLocked(buffer)
	}
}

// sealBufferLocked turns the bytes of buffer that are still visible into a
// block, and starts its upload.
func (w *Writer) sealBufferLocked(buffer *dirtyBuffer) {
	source := buffer.source
	visible := slices.DeleteFunc(w.content.overlay.listExtents(buffer.chunkStart, buffer.chunkStart+chunkSize),
		func(e extent) bool { return e.source != source })
	if len(visible) == 0 {
		w.discardBufferLocked(buffer)
		return
	}
	w.removeBufferLocked(buffer)
	if len(visible) > 1 || visible[0].length != int64(len(source.data)) {
		w.packExtentsLocked(source, visible)
	}
	source.length = len(source.data)
	w.isStreaming = source.length == chunkSize
	w.uploadingBytes.Store(w.uploadingBytes.Load() + int64(buffer.allocatedBytes))
	data, allocatedBytes, version := source.data, buffer.allocatedBytes, w.content.base.retain()
	user := fairqueue.User(w.user.Load())
	w.store.uploads.startUpload(user, func() { w.uploadBlock(user, source, data, allocatedBytes, version) })
}

// packExtentsLocked replaces the data of source with that of its extents, in order.
func (w *Writer) packExtentsLocked(source *blockSource, extents []extent) {
	var byteCount int64
	for _, next := range extents {
		byteCount += next.length
	}
	packed := bufpool.Get(int(byteCount))[:0]
	for _, next := range extents {
		data := next.getData()
		next.blockOffset = int32(len(packed))
		packed = append(packed, data...)
		w.content.overlay.insertExtent(next)
	}
	bufpool.Put(source.data)
	source.data = packed
}

// uploadBlock stores a sealed block, adds it to the protection of version, and
// transfers its memory to the cache.
func (w *Writer) uploadBlock(
	user fairqueue.User, source *blockSource, data []byte, allocatedBytes int, version *openVersion,
) {
	store := w.store
	ctx := fairqueue.WithUser(store.ctx, user)
	_ = store.uploadSlots.Acquire(context.WithoutCancel(ctx), 1) // It fails only if its context ends.
	source.hash, source.uploadStartTime = block.Sum(data), time.Now()
	pin, err := store.putBlock(ctx, source.hash, data)
	store.uploadSlots.Release(1)
	if err == nil {
		version.protection.addBlocks(pin, source)
	}
	version.release()

	w.mu.Lock()
	defer w.mu.Unlock()
	source.data, source.err = nil, err
	if err == nil {
		store.options.Cache.Insert(source.hash, data)
	} else {
		bufpool.Put(data)
		w.failLocked(err)
	}
	store.buffers.releaseBytes(allocatedBytes)
	w.uploadingBytes.Store(w.uploadingBytes.Load() - int64(allocatedBytes))
}
