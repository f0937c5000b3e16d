package filedata

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// chunkSize divides a file into aligned chunks. A writer never puts bytes of
// two chunks into one block, so equal files written in any order share blocks.
const chunkSize = block.MaxSize

func getChunkStart(offset int64) int64 { return offset - offset%chunkSize }

// blockSource is a block that extents point into. A writer's block is first in
// memory, and then either stored or failed; the content's mutex guards that
// change. A stored block is immutable but for its counters.
type blockSource struct {
	// data is nil unless the block is in memory.
	data []byte
	err  error

	hash block.Hash
	// length is 0 until the block is sealed.
	length int
	// referencedBytes is the total length of the extents of overlays and layouts that
	// point into the block. Once it has fallen to 0, it never rises again.
	referencedBytes atomic.Int64
	// stamp is the epoch of this client's last put or stamp of the block.
	stamp atomic.Uint64
	// isSharedWithoutStamp is set if the stored copies can be older than stamp (G6). It never changes.
	isSharedWithoutStamp bool
	// uploadStartTime precedes every acknowledgement of the block's put, or of the stamp of a shared block.
	uploadStartTime time.Time
}

// extent maps the file range [offset, offset+length) into a block.
type extent struct {
	offset, length int64
	// source is nil for a hole.
	source      *blockSource
	blockOffset int32
	// isInMemory is set in a layout if source was in memory when it was taken.
	// Such a source must not be accessed.
	isInMemory bool
}

func (e extent) end() int64 { return e.offset + e.length }

// addReferences adds count, which may be negative, references from e to its block,
// and returns the resulting change in the bytes that are data.
func (e extent) addReferences(count int64) int64 {
	if e.source == nil {
		return 0
	}
	e.source.referencedBytes.Add(count * e.length)
	return count * e.length
}

// clip returns the part of e in [start, end), which must overlap it.
func (e extent) clip(start, end int64) extent {
	start, end = max(start, e.offset), min(end, e.end())
	if e.source != nil {
		e.blockOffset += int32(start - e.offset)
	}
	e.offset, e.length = start, end-start
	return e
}

// isContiguousWith reports whether e follows previous both in the file and in one block.
func (e extent) isContiguousWith(previous extent) bool {
	return e.offset == previous.end() && e.source == previous.source &&
		(e.source == nil || int64(e.blockOffset) == int64(previous.blockOffset)+previous.length)
}

// getData returns the bytes of an extent whose source is in memory.
func (e extent) getData() []byte { return e.source.data[e.blockOffset:][:e.length] }

// getBlockRange returns the range of an extent whose source is stored.
func (e extent) getBlockRange() block.Range {
	return block.Range{
		Hash: e.source.hash, BlockLength: e.source.length, Offset: int(e.blockOffset), Length: int(e.length),
	}
}

// encode returns the extent for a commit whose offsets are relative to origin.
func (e extent) encode(origin int64) *namespacepb.Extent {
	encoded := &namespacepb.Extent{Offset: uint64(e.offset - origin), Length: uint64(e.length)}
	if e.source != nil {
		encoded.Hash, encoded.BlockLength = e.source.hash[:], uint32(e.source.length)
		encoded.BlockOffset, encoded.Stamp = uint32(e.blockOffset), e.source.stamp.Load()
	}
	return encoded
}

func decodeExtents(records []*namespacepb.Extent) ([]savedExtent, error) {
	extents := make([]savedExtent, len(records))
	var previousEnd uint64
	for index, record := range records {
		if len(record.Hash) != block.HashSize || record.Offset < previousEnd || record.Length == 0 ||
			record.BlockLength > block.MaxSize ||
			record.BlockOffset > record.BlockLength || record.Length > uint64(record.BlockLength-record.BlockOffset) {
			return nil, fserr.New(fserr.Corrupt, "block list has the invalid extent {%v} after offset %d",
				record, previousEnd)
		}
		previousEnd = record.GetEndOffset()
		extents[index] = savedExtent{
			offset: int64(record.Offset), length: int32(record.Length),
			hash: block.Hash(record.Hash), blockOffset: int32(record.BlockOffset),
			blockLength: int32(record.BlockLength),
		}
	}
	return extents, nil
}

const overlayDegree = 16

// overlayFreeList is shared, so that an overlay of one extent is small.
var overlayFreeList = btree.NewFreeListG[extent](btree.DefaultFreeListSize)

// overlay is a set of disjoint extents. The zero value is empty.
type overlay struct {
	tree *btree.BTreeG[extent]
	// dataBytes is the total length of the extents that are not holes.
	dataBytes int64
}

// clone returns an independent copy.
func (o *overlay) clone() overlay {
	if o.tree == nil {
		return overlay{}
	}
	o.addReferences(1)
	return overlay{o.tree.Clone(), o.dataBytes}
}

// release empties the overlay.
func (o *overlay) release() {
	o.addReferences(-1)
	*o = overlay{}
}

func (o *overlay) addReferences(count int64) {
	o.visitExtents(0, math.MaxInt64, func(e extent) bool {
		e.addReferences(count)
		return true
	})
}

// countDataBytes returns the number of bytes in [start, end) that extents map to blocks.
func (o *overlay) countDataBytes(start, end int64) (byteCount int64) {
	o.visitExtents(start, end, func(e extent) bool {
		if e.source != nil {
			byteCount += e.clip(start, end).length
		}
		return true
	})
	return byteCount
}

// findPredecessor returns the last extent that starts before offset.
func (o *overlay) findPredecessor(offset int64) (found extent, ok bool) {
	o.tree.DescendLessOrEqual(extent{offset: offset - 1}, func(e extent) bool {
		found, ok = e, true
		return false
	})
	return found, ok
}

// visitExtents calls visit, until it returns false, for each extent that
// overlaps [start, end), unclipped and in order.
func (o *overlay) visitExtents(start, end int64, visit func(extent) bool) {
	if o.tree == nil || start >= end {
		return
	}
	if first, ok := o.findPredecessor(start); ok && first.end() > start && !visit(first) {
		return
	}
	o.tree.AscendRange(extent{offset: start}, extent{offset: end}, visit)
}

// listExtents returns the extents that overlap [start, end), unclipped and in order.
func (o *overlay) listExtents(start, end int64) []extent {
	var extents []extent
	o.visitExtents(start, end, func(e extent) bool {
		extents = append(extents, e)
		return true
	})
	return extents
}

// removeRange removes [start, end), splitting the extents at its bounds.
func (o *overlay) removeRange(start, end int64) {
	for _, overlapping := range o.listExtents(start, end) {
		o.dataBytes += overlapping.clip(start, end).addReferences(-1)
		if overlapping.offset < start {
			o.tree.ReplaceOrInsert(overlapping.clip(overlapping.offset, start))
		} else {
			o.tree.Delete(overlapping)
		}
		if overlapping.end() > end {
			o.tree.ReplaceOrInsert(overlapping.clip(end, overlapping.end()))
		}
	}
}

// insertExtent overwrites the range of inserted. It reports whether inserted
// was joined to the preceding extent.
func (o *overlay) insertExtent(inserted extent) (isJoined bool) {
	if o.tree == nil {
		o.tree = btree.NewWithFreeListG(overlayDegree,
			func(a, b extent) bool { return a.offset < b.offset }, overlayFreeList)
	}
	o.dataBytes += inserted.addReferences(1)
	o.removeRange(inserted.offset, inserted.end())
	if previous, ok := o.findPredecessor(inserted.offset); ok && inserted.isContiguousWith(previous) {
		previous.length += inserted.length
		inserted, isJoined = previous, true
	}
	o.tree.ReplaceOrInsert(inserted)
	return isJoined
}
