package filedata

import (
	"context"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// NewestSource is a Reader whose version was its file's newest at some time in or after Version.Epoch.
// CopyRange stamps none of its blocks while that epoch can be pinned (G6), and a stamp reads all three copies.
type NewestSource struct{ *Reader }

// pinSourceEpoch returns a pin whose epoch may serve as the stamp of the blocks of taken (G6), or nil.
func (s *Store) pinSourceEpoch(source Source, taken *layout) epochPin {
	if _, isNewest := source.(NewestSource); !isNewest || taken.base.isUnlinked || len(taken.overlay) > 0 {
		return nil
	}
	return s.session.pinEpoch(taken.base.Epoch)
}

// CopyRange copies up to length bytes from sourceOffset of source to offset,
// and returns the count, which is short only at the end of source or with an error.
// It shares blocks instead of transferring them, and holes remain holes. If source
// is w, ranges that overlap give EINVAL.
func (w *Writer) CopyRange(ctx context.Context, source Source, sourceOffset, offset, length int64) (int64, error) {
	if err := checkRange(offset, 0); err != nil {
		return 0, err
	}
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	if err := w.getError(); err != nil {
		return 0, err
	}
	var copied int64
	for copied < length {
		taken, err := source.takeLayout(layoutRequest{offset: sourceOffset + copied, length: length - copied})
		if err != nil {
			return copied, err
		}
		// A copy within one file stops at the size that the file had at its start.
		length = min(length, taken.size-sourceOffset)
		if source == Source(w) && max(offset-sourceOffset, sourceOffset-offset) < length {
			err = fserr.FromErrno(syscall.EINVAL)
		} else {
			var count int64
			count, err = w.copyLayout(ctx, source, &taken, offset-sourceOffset)
			copied += count
		}
		taken.release()
		if err != nil {
			return copied, err
		}
	}
	return copied, nil
}

// meetsSharingThreshold excludes small slices, each of which would cost a stamp and
// could keep a large block alive.
func meetsSharingThreshold(e extent) bool {
	return !e.isInMemory && (e.length >= block.GroupSize || e.length == int64(e.source.length))
}

// copyLayout copies a prefix of taken to its offsets plus shift, and returns the
// length of that prefix, also with an error.
func (w *Writer) copyLayout(ctx context.Context, source Source, taken *layout, shift int64) (int64, error) {
	extents, err := taken.listExtents(ctx)
	if err != nil || taken.start == taken.end {
		return 0, err
	}
	if err := checkRange(taken.start+shift, taken.end-taken.start); err != nil {
		return 0, err
	}
	shared, err := w.protectSharedBlocks(ctx, extents, w.store.pinSourceEpoch(source, taken))
	if err != nil {
		return 0, err
	}
	defer addBlockReferences(shared, -1)
	position := taken.start
	for _, next := range append(extents, extent{offset: taken.end}) {
		if next.offset > position {
			if err := w.insertHole(ctx, position+shift, next.offset-position); err != nil {
				return position - taken.start, err
			}
			position = next.offset
		}
		switch {
		case next.length == 0:
		case meetsSharingThreshold(next):
			next.offset, next.source = next.offset+shift, shared[next.source.hash]
			if err = w.admitRange(ctx, next.offset, next.length, changePositional); err == nil {
				err = w.insertExtent(next)
			}
		default:
			err = w.copyBytes(ctx, source, next, shift)
		}
		if err != nil {
			return position - taken.start, err
		}
		position += next.length
	}
	return position - taken.start, nil
}

// protectSharedBlocks protects the blocks that a copy of extents shares as if
// this writer had uploaded them (G1). Each has a reference that the caller drops.
// It takes ownership of pin, and stamps the blocks if that is nil.
func (w *Writer) protectSharedBlocks(
	ctx context.Context, extents []extent, pin epochPin,
) (map[block.Hash]*blockSource, error) {
	shared := make(map[block.Hash]*blockSource)
	var sources []*blockSource
	for _, next := range extents {
		if meetsSharingThreshold(next) && shared[next.source.hash] == nil {
			source := &blockSource{hash: next.source.hash, length: next.source.length, uploadStartTime: time.Now()}
			shared[source.hash], sources = source, append(sources, source)
		}
	}
	if pin == nil {
		var err error
		if pin, err = w.store.stampBlocks(ctx, sources, false); err != nil {
			return nil, err
		}
	} else {
		for _, source := range sources {
			source.uploadStartTime = time.Time{} // No copy was seen, so the save must check them first (B1).
			source.isSharedWithoutStamp = true
		}
	}
	addBlockReferences(shared, 1)
	// operationMu keeps the base from changing.
	w.content.base.protection.addBlocks(pin, sources...)
	return shared, nil
}

func addBlockReferences(sources map[block.Hash]*blockSource, count int64) {
	for _, source := range sources {
		source.referencedBytes.Add(count)
	}
}

func (w *Writer) copyBytes(ctx context.Context, source Source, copied extent, shift int64) error {
	data := bufpool.Get(int(copied.length))
	defer bufpool.Put(data)
	count, err := w.store.readRange(ctx, source, data, copied.offset)
	if err != nil {
		return err
	}
	return w.admitAndWrite(ctx, data[:count], copied.offset+shift, changePositional)
}
