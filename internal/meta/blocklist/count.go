package blocklist

import (
	"sort"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// CountCoveredBytes returns how many bytes of data the list of root has at the offsets of ranges, which are sorted
// and disjoint. It stops once the count exceeds limit, and reads only pages that the ranges overlap.
func CountCoveredBytes(
	pages PageReader, root *shardpb.Page, ranges []*namespacepb.Extent, limit uint64,
) (byteCount uint64, _ error) {
	for _, extent := range root.GetExtents() {
		for _, covering := range selectOverlapping(ranges, extent.Offset, extent.GetEndOffset()) {
			byteCount += min(covering.GetEndOffset(), extent.GetEndOffset()) - max(covering.Offset, extent.Offset)
		}
	}
	for _, reference := range root.GetChildren() {
		overlapping := selectOverlapping(ranges, reference.StartOffset, reference.EndOffset)
		if len(overlapping) == 0 {
			continue
		}
		child, err := readChild(pages, reference)
		if err != nil {
			return 0, err
		}
		childByteCount, err := CountCoveredBytes(pages, child, overlapping, limit-byteCount)
		if byteCount += childByteCount; err != nil || byteCount > limit {
			return byteCount, err
		}
	}
	return byteCount, nil
}

// selectOverlapping returns those of ranges that overlap [start, end).
func selectOverlapping(ranges []*namespacepb.Extent, start, end uint64) []*namespacepb.Extent {
	ranges = ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].GetEndOffset() > start }):]
	return ranges[:sort.Search(len(ranges), func(index int) bool { return ranges[index].Offset >= end })]
}
