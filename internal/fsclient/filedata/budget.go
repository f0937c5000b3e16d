package filedata

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

const minWriteBufferBytes = 8 * chunkSize

// bufferBudget bounds the write buffers of all writers.
//
// A buffer is dirty while it can grow, and then sealed until its upload ends.
// Writers seal the oldest dirty buffers whenever those exceed maxDirtyBytes. So
// an allocation waits only for uploads, never for an idle writer to close.
type bufferBudget struct {
	capacity       *memorybudget.Semaphore
	allocatedBytes atomic.Int64

	mu struct {
		sync.Mutex
		// dirtyBuffers lists *dirtyBuffer, oldest first.
		dirtyBuffers  list.List
		dirtyBytes    int64
		maxDirtyBytes int64
	}
}

// budgetEntry is the state of a dirty buffer that bufferBudget.mu guards.
type budgetEntry struct {
	// element is nil unless the buffer is in dirtyBuffers.
	element    *list.Element
	dirtyBytes int64
}

func newBufferBudget(limitBytes int64) *bufferBudget {
	limitBytes = max(limitBytes, minWriteBufferBytes)
	b := &bufferBudget{capacity: memorybudget.NewSemaphore(limitBytes)}
	b.setLimit(context.Background(), limitBytes)
	return b
}

// setLimit waits until the buffers fit limitBytes, which is at most the initial limit.
func (b *bufferBudget) setLimit(ctx context.Context, limitBytes int64) {
	limitBytes = max(limitBytes, minWriteBufferBytes)
	b.mu.Lock()
	b.mu.maxDirtyBytes = limitBytes / 4 * 3
	b.mu.Unlock()
	b.sealExcessBuffers()
	b.capacity.SetSize(ctx, limitBytes)
}

// allocateBuffer returns a bufpool buffer of byteCount bytes, once they fit.
func (b *bufferBudget) allocateBuffer(ctx context.Context, byteCount int) ([]byte, error) {
	if err := b.capacity.Acquire(ctx, int64(byteCount)); err != nil {
		return nil, err
	}
	b.allocatedBytes.Add(int64(byteCount))
	return bufpool.Get(byteCount), nil
}

// releaseBytes returns the byteCount of an allocation to the budget.
func (b *bufferBudget) releaseBytes(byteCount int) {
	if byteCount > 0 {
		b.allocatedBytes.Add(-int64(byteCount))
		b.capacity.Release(int64(byteCount))
	}
}

// freeBuffer recycles data, for which byteCount bytes were allocated.
func (b *bufferBudget) freeBuffer(data []byte, byteCount int) {
	bufpool.Put(data)
	b.releaseBytes(byteCount)
}

// trackBuffer records that buffer is dirty and now occupies byteCount bytes.
func (b *bufferBudget) trackBuffer(buffer *dirtyBuffer, byteCount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if buffer.element == nil {
		buffer.element = b.mu.dirtyBuffers.PushBack(buffer)
	}
	b.mu.dirtyBytes += int64(byteCount) - buffer.dirtyBytes
	buffer.dirtyBytes = int64(byteCount)
}

func (b *bufferBudget) untrackBuffer(buffer *dirtyBuffer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.untrackBufferLocked(buffer)
}

func (b *bufferBudget) untrackBufferLocked(buffer *dirtyBuffer) {
	if buffer.element != nil {
		b.mu.dirtyBuffers.Remove(buffer.element)
		b.mu.dirtyBytes -= buffer.dirtyBytes
		buffer.budgetEntry = budgetEntry{}
	}
}

// takeExcessBuffer returns a buffer that the caller must seal, or nil.
func (b *bufferBudget) takeExcessBuffer() *dirtyBuffer {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mu.dirtyBytes <= b.mu.maxDirtyBytes {
		return nil
	}
	oldest := b.mu.dirtyBuffers.Front().Value.(*dirtyBuffer)
	b.untrackBufferLocked(oldest)
	return oldest
}

// sealExcessBuffers restores the bound on dirty bytes. The caller holds no
// writer's mu.
func (b *bufferBudget) sealExcessBuffers() {
	for buffer := b.takeExcessBuffer(); buffer != nil; buffer = b.takeExcessBuffer() {
		w := buffer.writer
		w.mu.Lock()
		if w.buffers[buffer.chunkStart] == buffer {
			w.sealBufferLocked(buffer)
		}
		w.mu.Unlock()
	}
}
