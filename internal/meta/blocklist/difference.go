package blocklist

import (
	"bytes"
	"math"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// ListDifferences returns the edits that turn the list of older into that of newer. It skips the pages
// that they share. isComplete is false if there are more than limit edits.
func ListDifferences(
	pages PageReader, older, newer *shardpb.Page, limit int,
) (edits []*namespacepb.Extent, isComplete bool, err error) {
	from, to := newCursor(older), newCursor(newer)
	for err == nil && len(edits) <= limit {
		a, b := from.getNext(), to.getNext()
		switch {
		case a.start == math.MaxUint64 && b.start == math.MaxUint64:
			return edits, true, nil
		case a.reference != nil && a.reference.EqualVT(b.reference):
			from.skipTo(a.end)
			to.skipTo(b.end)
		case a.shouldExpandBefore(b):
			err = from.expandNext(pages)
		case b.shouldExpandBefore(a):
			err = to.expandNext(pages)
		case a.start < b.start:
			end := min(a.end, b.start)
			edits = append(edits, &namespacepb.Extent{Offset: a.start, Length: end - a.start})
			from.skipTo(end)
		case b.start < a.start:
			end := min(b.end, a.start)
			edits = append(edits, sliceExtent(b.extent, b.start, end))
			to.skipTo(end)
		default:
			end := min(a.end, b.end)
			previous, next := sliceExtent(a.extent, a.start, end), sliceExtent(b.extent, b.start, end)
			if previous.BlockOffset != next.BlockOffset || !bytes.Equal(previous.Hash, next.Hash) {
				edits = append(edits, next)
			}
			from.skipTo(end)
			to.skipTo(end)
		}
	}
	return nil, false, err
}

// cursorItem is the range [start, end) of an extent, or all of a page.
type cursorItem struct {
	start, end uint64
	extent     *namespacepb.Extent
	reference  *shardpb.PageReference
}

// shouldExpandBefore prefers the larger of two pages with one start, because the smaller may be its child.
func (item cursorItem) shouldExpandBefore(other cursorItem) bool {
	return item.reference != nil &&
		(item.start < other.start || item.start == other.start && (other.reference == nil || item.end >= other.end))
}

// cursor is the unvisited part of a list, in reverse order, after an item that marks the end.
type cursor []cursorItem

func newCursor(root *shardpb.Page) *cursor {
	c := &cursor{{start: math.MaxUint64}}
	c.pushPage(root)
	return c
}

func (c *cursor) getNext() cursorItem { return (*c)[len(*c)-1] }

func (c *cursor) pushPage(page *shardpb.Page) {
	for _, extent := range slices.Backward(page.GetExtents()) {
		*c = append(*c, cursorItem{start: extent.Offset, end: extent.GetEndOffset(), extent: extent})
	}
	for _, reference := range slices.Backward(page.GetChildren()) {
		*c = append(*c, cursorItem{start: reference.StartOffset, end: reference.EndOffset, reference: reference})
	}
}

// skipTo drops the bytes of the next item that are below offset.
func (c *cursor) skipTo(offset uint64) {
	last := len(*c) - 1
	if (*c)[last].start = offset; offset == (*c)[last].end {
		*c = (*c)[:last]
	}
}

// expandNext replaces the next item, which is a page, with its content.
func (c *cursor) expandNext(pages PageReader) error {
	next := c.getNext()
	child, err := readChild(pages, next.reference)
	c.skipTo(next.end)
	c.pushPage(child)
	return err
}
