package filedata

import (
	"context"
	"math"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxLayoutExtents bounds the work of one step of a long scan.
const maxLayoutExtents = 1024

// content is the bytes of a handle: base cut at keepSize, under overlay, and
// zeros elsewhere below size. Its owner's mutex guards it.
type content struct {
	// base is retained. It is nil once the content is released.
	base *openVersion
	// keepSize <= min(base.Size, size), and overlay ends at or below size.
	keepSize int64
	size     int64
	overlay  overlay
}

// reset makes the content equal to version, whose reference it takes over.
func (c *content) reset(version *openVersion) {
	c.release()
	*c = content{base: version, keepSize: version.Size, size: version.Size}
}

// clone returns an independent copy. No block of the overlay may still grow.
func (c *content) clone() *content {
	cloned := *c
	cloned.base, cloned.overlay = c.base.retain(), c.overlay.clone()
	return &cloned
}

func (c *content) release() {
	if c.base != nil {
		c.base.release()
		c.base = nil
		c.overlay.release()
	}
}

// layoutRequest selects the range [offset, offset+length) of a content.
type layoutRequest struct {
	offset, length int64
	// destination, if not nil, has length bytes and receives those that are in
	// memory. If it is nil, the layout may end early, after maxLayoutExtents.
	destination []byte
}

// layout is an immutable copy of the structure of [start, end) of a content, so
// that I/O on the range needs no lock. It must be released.
type layout struct {
	start, end     int64
	base           *openVersion
	keepSize, size int64
	overlay        []extent
}

// BorrowedBytes is the result of BorrowAt.
type BorrowedBytes = blockcache.BorrowedBytes

// Source is a *Reader or a *Writer.
type Source interface {
	// ReadAt and BorrowAt are described at Reader.
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	BorrowAt(ctx context.Context, buffer []byte, offset int64) (BorrowedBytes, error)
	takeLayout(request layoutRequest) (layout, error)
}

func (c *content) takeLayout(request layoutRequest) (layout, error) {
	if c.base == nil {
		return layout{}, fserr.FromErrno(syscall.EBADF)
	}
	if request.offset < 0 {
		return layout{}, fserr.New(fserr.Invalid, "offset %d is negative", request.offset)
	}
	taken := layout{start: request.offset, keepSize: c.keepSize, size: c.size}
	taken.end = taken.start + max(min(request.length, c.size-taken.start), 0)
	var err error
	c.overlay.visitExtents(taken.start, taken.end, func(next extent) bool {
		if request.destination == nil && len(taken.overlay) == maxLayoutExtents {
			taken.end = next.offset
			return false
		}
		next = next.clip(taken.start, taken.end)
		if next.source != nil {
			err, next.isInMemory = next.source.err, next.source.data != nil
		}
		if next.isInMemory && request.destination != nil {
			copy(request.destination[next.offset-taken.start:], next.getData())
		}
		taken.overlay = append(taken.overlay, next)
		return err == nil
	})
	if err != nil {
		return layout{}, err
	}
	taken.base = c.base.retain()
	taken.addReferences(1)
	return taken, nil
}

func (l *layout) release() {
	l.addReferences(-1)
	l.base.release()
}

func (l *layout) addReferences(count int64) {
	for _, next := range l.overlay {
		next.addReferences(count)
	}
}

// visitExtents calls visit, until it returns false, for each extent with data
// in order. The gaps between them are holes.
func (l *layout) visitExtents(ctx context.Context, visit func(extent) bool) error {
	position := l.start
	for _, next := range l.overlay {
		if more, err := l.base.visitExtents(ctx, position, min(next.offset, l.keepSize), visit); !more {
			return err
		}
		if next.source != nil && !visit(next) {
			return nil
		}
		position = next.end()
	}
	_, err := l.base.visitExtents(ctx, position, min(l.end, l.keepSize), visit)
	return err
}

// listExtents returns the first maxLayoutExtents extents with data, and ends
// the layout before any further one.
func (l *layout) listExtents(ctx context.Context) ([]extent, error) {
	var extents []extent
	end := l.end
	err := l.visitExtents(ctx, func(next extent) bool {
		if len(extents) == maxLayoutExtents {
			end = next.offset
			return false
		}
		extents = append(extents, next)
		return true
	})
	l.end = end
	return extents, err
}

// readRange fills buffer from offset, and returns the count.
func (s *Store) readRange(ctx context.Context, source Source, buffer []byte, offset int64) (int, error) {
	borrowed, err := s.borrowRange(ctx, source, buffer, offset)
	return copyAndRelease(buffer, borrowed), err
}

// copyAndRelease copies the data of borrowed to buffer, releases it and returns the count.
func copyAndRelease(buffer []byte, borrowed BorrowedBytes) int {
	defer borrowed.Release()
	return copy(buffer, borrowed.Data)
}

// borrowRange returns up to len(buffer) bytes from offset: in the cache if one
// block has them all, and otherwise in buffer.
func (s *Store) borrowRange(ctx context.Context, source Source, buffer []byte, offset int64) (BorrowedBytes, error) {
	taken, err := source.takeLayout(layoutRequest{offset: offset, length: int64(len(buffer)), destination: buffer})
	if err != nil {
		return BorrowedBytes{}, err
	}
	defer taken.release()
	buffer = buffer[:taken.end-offset]
	if err := s.waitForBytes(ctx, len(buffer), true); err != nil {
		return BorrowedBytes{}, err
	}
	requests, err := taken.planRead(ctx, buffer)
	if err != nil {
		return BorrowedBytes{}, err
	}
	return retryDuringOutage(ctx, s, func() (BorrowedBytes, error) { return s.borrowBlocks(ctx, requests, buffer) })
}

// borrowBlocks completes the read that planRead has planned for buffer.
func (s *Store) borrowBlocks(ctx context.Context, requests []blockcache.Request, buffer []byte) (BorrowedBytes, error) {
	borrowed := BorrowedBytes{Data: buffer}
	var err error
	switch {
	case len(requests) == 0:
	case requests[0].Length == len(borrowed.Data):
		borrowed, err = s.options.Cache.Borrow(ctx, requests[0])
	default:
		err = s.options.Cache.Read(ctx, requests...)
	}
	if err != nil {
		return BorrowedBytes{}, err
	}
	return borrowed, nil
}

// planRead zeroes the holes in buffer, which corresponds to the layout's range,
// and returns the requests for its stored bytes.
func (l *layout) planRead(ctx context.Context, buffer []byte) ([]blockcache.Request, error) {
	var requests []blockcache.Request
	var filled int64
	err := l.visitExtents(ctx, func(next extent) bool {
		clear(buffer[filled : next.offset-l.start])
		filled = next.end() - l.start
		if !next.isInMemory {
			requests = append(requests, blockcache.Request{
				Range: next.getBlockRange(), Destination: buffer[next.offset-l.start : filled],
			})
		}
		return true
	})
	clear(buffer[filled:])
	return requests, err
}

// holeAlignment is the granularity of reported holes. tar and qemu-img corrupt their output unless it is at least 512.
const holeAlignment = 4096

func alignHoleOffset(offset int64) int64 { return offset &^ (holeAlignment - 1) }

// scanExtents calls visit, until it returns false, for each extent with data
// from alignHoleOffset(offset) on. It returns the size, and ENXIO if offset is not below it.
func scanExtents(ctx context.Context, source Source, offset int64, visit func(extent) bool) (int64, error) {
	for position, more := alignHoleOffset(offset), true; ; {
		taken, err := source.takeLayout(layoutRequest{offset: position, length: math.MaxInt64})
		if err != nil {
			return 0, err
		}
		err = taken.visitExtents(ctx, func(next extent) bool {
			more = visit(next)
			return more
		})
		taken.release()
		if offset >= taken.size {
			return 0, fserr.FromErrno(syscall.ENXIO)
		}
		if position = taken.end; err != nil || !more || position >= taken.size {
			return taken.size, err
		}
	}
}

func seekData(ctx context.Context, source Source, offset int64) (int64, error) {
	found := int64(-1)
	_, err := scanExtents(ctx, source, offset, func(next extent) bool {
		found = max(offset, alignHoleOffset(next.offset))
		return false
	})
	if err == nil && found < 0 {
		err = fserr.FromErrno(syscall.ENXIO)
	}
	return found, err
}

func seekHole(ctx context.Context, source Source, offset int64) (int64, error) {
	position := alignHoleOffset(offset)
	size, err := scanExtents(ctx, source, offset, func(next extent) bool {
		if alignHoleOffset(next.offset) > position {
			return false
		}
		position = alignHoleOffset(next.end() + holeAlignment - 1)
		return true
	})
	return min(max(position, offset), size), err
}

// checkRange returns EINVAL or EFBIG unless a file can contain the range.
func checkRange(offset, length int64) error {
	if offset < 0 || length < 0 {
		return fserr.New(fserr.Invalid, "offset %d or length %d is negative", offset, length)
	}
	if offset > namespacepb.MaxFileSize-length {
		return fserr.FromErrno(syscall.EFBIG)
	}
	return nil
}
