package filedata

import (
	"context"
	"sync"
	"sync/atomic"
)

// view is a content that readers share. A view of a working copy points to the
// writer's own content until the writer is about to change a visible byte, and
// from then on to a clone.
type view struct {
	// mu guards the other fields and the content. It is the writer's mutex in a
	// view of a working copy, because the two share blocks that are in memory.
	mu      *sync.RWMutex
	content *content
	// isLive is set while content belongs to a writer.
	isLive      bool
	readerCount int
}

func (v *view) release() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.readerCount--; v.readerCount == 0 && !v.isLive {
		v.content.release()
	}
}

// Reader reads bytes that never change (F1), and protects them from garbage
// collection until Close. It is safe for concurrent use.
type Reader struct {
	store *Store
	// readAhead is shared with the other readers of the version or working copy.
	readAhead *readAhead
	view      *view
	isClosed  atomic.Bool
}

// OpenReader returns a reader of version. It makes no RPC unless version.Epoch
// is too old to pin or the file is unlinked, and fails with ESTALE if the version
// no longer exists.
func (s *Store) OpenReader(ctx context.Context, version Version) (*Reader, error) {
	opened, err := s.openVersionAtEpoch(ctx, version)
	if err != nil {
		return nil, err
	}
	private := &view{mu: new(sync.RWMutex), content: new(content), readerCount: 1}
	private.content.reset(opened)
	return &Reader{store: s, readAhead: &opened.shared.readAhead, view: private}, nil
}

func (r *Reader) takeLayout(request layoutRequest) (layout, error) {
	r.view.mu.RLock()
	defer r.view.mu.RUnlock()
	return r.view.content.takeLayout(request)
}

// ReadAt fills buffer from offset. The count is short only at the end of the
// file, which is not an error.
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	borrowed, err := r.BorrowAt(ctx, buffer, offset)
	return copyAndRelease(buffer, borrowed), err
}

// BorrowAt is like ReadAt, but returns the cache's own bytes where it can, and
// then does not use buffer. The result may outlive the reader.
func (r *Reader) BorrowAt(ctx context.Context, buffer []byte, offset int64) (BorrowedBytes, error) {
	r.readAhead.prefetch(ctx, r.store.options.Cache, r, offset, int64(len(buffer)))
	return r.store.borrowRange(ctx, r, buffer, offset)
}

// Size returns the number of readable bytes. It never decreases.
func (r *Reader) Size() int64 {
	r.view.mu.RLock()
	defer r.view.mu.RUnlock()
	return r.view.content.size
}

// SeekData returns the first offset >= offset that has data, or ENXIO.
func (r *Reader) SeekData(ctx context.Context, offset int64) (int64, error) {
	return seekData(ctx, r, offset)
}

// SeekHole returns the first offset >= offset that is in a hole or is the end
// of the file. It returns ENXIO if offset is not below the size.
func (r *Reader) SeekHole(ctx context.Context, offset int64) (int64, error) {
	return seekHole(ctx, r, offset)
}

// Close releases the reader without blocking. Further calls do nothing.
func (r *Reader) Close() {
	if !r.isClosed.Swap(true) {
		r.view.release()
	}
}
