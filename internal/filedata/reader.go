package filedata

import (
	"context"
	"sync"
)

// view is a content that readers share. A view of a working copy points to the
// writer's own content until the writer is about to change a visible byte, and
// from then on to a clone.
type view struct {
	// mu guards the other fields and the content. It is the writer's mutex in a
	// view of a working copy, because the two share blocks that are in memory.
	mu      *sync.RWMutex
	content *content
	// isFollowing is set while content belongs to a writer.
	isFollowing bool
	readerCount int
}

func newVersionView(version *openVersion) *view {
	created := &view{mu: new(sync.RWMutex), content: new(content), readerCount: 1}
	created.content.reset(version)
	return created
}

func (v *view) release() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.readerCount--; v.readerCount == 0 && !v.isFollowing {
		v.content.release()
	}
}

// Reader reads bytes that never change (F1), and protects them from garbage
// collection until Close. It is safe for concurrent use.
type Reader struct {
	store     *Store
	readAhead readAhead

	// mu guards the fields below. It is acquired before view.mu.
	mu       sync.RWMutex
	view     *view
	isClosed bool
}

// OpenReader returns a reader of version. It makes no RPC unless version.Epoch
// is too old to pin, and fails with ESTALE if the version no longer exists.
func (s *Store) OpenReader(ctx context.Context, version Version) (*Reader, error) {
	opened, err := s.openVersionAtEpoch(ctx, version)
	if err != nil {
		return nil, err
	}
	return &Reader{store: s, view: newVersionView(opened)}, nil
}

// inspectContent calls inspect with the content locked.
func (r *Reader) inspectContent(inspect func(*content)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	r.view.mu.RLock()
	defer r.view.mu.RUnlock()
	inspect(r.view.content)
}

func (r *Reader) takeLayout(request layoutRequest) (taken layout, err error) {
	r.inspectContent(func(c *content) { taken, err = c.takeLayout(request) })
	return taken, err
}

// ReadAt fills buffer from offset. The count is short only at the end of the
// file, which is not an error.
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	r.readAhead.prefetch(ctx, r.store, r, offset, int64(len(buffer)))
	return r.store.readRange(ctx, r, buffer, offset)
}

// Size returns the number of readable bytes. It never decreases.
func (r *Reader) Size() (size int64) {
	r.inspectContent(func(c *content) { size = c.size })
	return size
}

// Advance moves the reader to newer if newer merely extends the reader's bytes
// (F1), and reports whether the reader now has all the bytes of newer.
func (r *Reader) Advance(ctx context.Context, newer Version) bool {
	var isCurrent, canAdvance bool
	compare := func(c *content) {
		if c.base != nil && !c.isDirty {
			isCurrent, canAdvance = c.base.Extends(newer), newer.Extends(c.base.Version)
		} else {
			isCurrent, canAdvance = false, false
		}
	}
	if r.inspectContent(compare); isCurrent || !canAdvance {
		return isCurrent
	}
	opened, err := r.store.openVersionAtEpoch(ctx, newer)
	if err != nil {
		return false
	}
	// The content may have changed while newer was opened.
	r.mu.Lock()
	defer r.mu.Unlock()
	r.view.mu.RLock()
	compare(r.view.content)
	r.view.mu.RUnlock()
	if isCurrent || !canAdvance || r.isClosed {
		opened.release()
		return isCurrent
	}
	r.view.release()
	r.view = newVersionView(opened)
	return true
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
	r.readAhead.stop(r.store)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isClosed {
		r.isClosed = true
		r.view.release()
	}
}
