package filedata

import (
	"bytes"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

// compareRange reports whether two saved versions have the same bytes in compared. Bytes past the end count as zeros.
// It reads blocks only where the block lists differ.
func (s *Store) compareRange(ctx context.Context, first, second *Reader, compared Range) (isEqual bool, _ error) {
	for start := compared.Start; start < compared.End; {
		firstExtent, err := findExtentOrHole(ctx, first, start, compared.End)
		if err != nil {
			return false, err
		}
		secondExtent, err := findExtentOrHole(ctx, second, start, firstExtent.end())
		if err != nil {
			return false, err
		}
		if !haveSameStart(firstExtent, secondExtent) {
			isEqual, err := s.compareBytes(ctx, first, second, Range{start, secondExtent.end()})
			if err != nil || !isEqual {
				return false, err
			}
		}
		start = secondExtent.end()
	}
	return true, nil
}

// hasDataIn reports whether version has anything but holes in ranges.
func (s *Store) hasDataIn(ctx context.Context, version Version, ranges RangeSet) (bool, error) {
	reader, err := s.OpenReader(ctx, version)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	for _, next := range ranges {
		for start := next.Start; start < next.End; {
			found, err := findExtentOrHole(ctx, reader, start, next.End)
			if err != nil || found.source != nil {
				return err == nil, err
			}
			start = found.end()
		}
	}
	return false, nil
}

// findExtentOrHole returns the extent of a saved version that begins at start, clipped to end.
func findExtentOrHole(ctx context.Context, version *Reader, start, end int64) (extent, error) {
	found := extent{offset: start, length: end - start}
	taken, err := version.takeLayout(layoutRequest{offset: start, length: end - start})
	if err != nil {
		return found, err
	}
	defer taken.release()
	err = taken.visitExtents(ctx, func(next extent) bool {
		if found.length = next.offset - start; found.length == 0 {
			found = next
		}
		return false
	})
	return found, err
}

// haveSameStart reports whether two stored extents are both holes, or begin at the same byte of one block.
func haveSameStart(first, second extent) bool {
	if first.source == nil || second.source == nil {
		return first.source == second.source
	}
	return first.source.hash == second.source.hash && first.blockOffset == second.blockOffset
}

// compareBytes is compareRange that reads all bytes, and accepts a working copy.
func (s *Store) compareBytes(ctx context.Context, first, second Source, compared Range) (isEqual bool, _ error) {
	bufferBytes := int(min(chunkSize, compared.End-compared.Start))
	buffers := [2][]byte{bufpool.Get(bufferBytes), bufpool.Get(bufferBytes)}
	defer bufpool.Put(buffers[0])
	defer bufpool.Put(buffers[1])
	for offset := compared.Start; offset < compared.End; offset += chunkSize {
		length := min(chunkSize, compared.End-offset)
		for index, source := range []Source{first, second} {
			count, err := s.readRange(ctx, source, buffers[index][:length], offset)
			if err != nil {
				return false, err
			}
			clear(buffers[index][count:length])
		}
		if !bytes.Equal(buffers[0][:length], buffers[1][:length]) {
			return false, nil
		}
	}
	return true, nil
}
