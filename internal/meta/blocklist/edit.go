package blocklist

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Edit returns the root of a new list: that of root, overwritten by edits. The
// edits are sorted and disjoint, and one without a hash punches a hole. The old
// root stays valid, and the new one must eventually be passed to Release.
func Edit(pages PageStore, root *shardpb.Page, edits []*namespacepb.Extent) (*shardpb.Page, error) {
	level, err := editPage(pages, root, edits, 0, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return buildRoot(pages, level)
}

// Concatenate returns the root of a new list: that of first, and then that of
// second moved up by shift, which is not below the end of first. Its cost does
// not depend on their lengths. Like Edit, it leaves the old roots valid.
func Concatenate(pages PageStore, first, second *shardpb.Page, shift uint64) (*shardpb.Page, error) {
	var references []*shardpb.PageReference
	for index, root := range []*shardpb.Page{first, shiftPage(second, shift)} {
		err := addReferences(pages, root)
		switch {
		case err != nil, root == nil:
		case index == 0 && len(root.Children) > 0:
			// The depth must not grow with each call.
			references = slices.Clone(root.Children)
		default:
			references, err = createPages(pages, references, []*shardpb.Page{root})
		}
		if err != nil {
			return nil, err
		}
	}
	return buildRoot(pages, splitChildren(references))
}

// buildRoot returns the root of a tree over unstored pages.
func buildRoot(pages PageStore, level []*shardpb.Page) (_ *shardpb.Page, err error) {
	for err == nil && len(level) > 1 {
		var references []*shardpb.PageReference
		references, err = createPages(pages, nil, level)
		level = splitChildren(references)
	}
	if err != nil || len(level) == 0 {
		return nil, err
	}
	return collapseRoot(pages, level[0])
}

// editPage returns the unstored pages that replace page, at the same height.
// Every edit erases its range, and those that start in [low, high) are inserted.
func editPage(
	pages PageStore, page *shardpb.Page, edits []*namespacepb.Extent, low, high uint64,
) ([]*shardpb.Page, error) {
	if len(page.GetChildren()) == 0 {
		return splitExtents(editLeaf(page.GetExtents(), edits, low, high)), nil
	}
	var references []*shardpb.PageReference
	for index, reference := range page.Children {
		childHigh := high
		if index+1 < len(page.Children) {
			childHigh = page.Children[index+1].StartOffset
		}
		var err error
		references, err = editChild(pages, references, reference, selectEdits(edits, low, childHigh), low, childHigh)
		if err != nil {
			return nil, err
		}
		low = childHigh
	}
	return splitChildren(references), nil
}

// editChild appends the references that replace reference to output.
func editChild(
	pages PageStore, output []*shardpb.PageReference, reference *shardpb.PageReference,
	edits []*namespacepb.Extent, low, high uint64,
) ([]*shardpb.PageReference, error) {
	if len(edits) == 0 {
		return append(output, reference), pages.AddReference(reference.Page)
	}
	if only := edits[0]; len(edits) == 1 && len(only.Hash) == 0 &&
		only.Offset <= reference.StartOffset && only.GetEndOffset() >= reference.EndOffset {
		return output, nil
	}
	child, err := readChild(pages, reference)
	if err != nil {
		return nil, err
	}
	replacements, err := editPage(pages, child, edits, low, high)
	if err != nil {
		return nil, err
	}
	return createPages(pages, output, replacements)
}

// selectEdits returns the edits that overlap [low, high).
func selectEdits(edits []*namespacepb.Extent, low, high uint64) []*namespacepb.Extent {
	edits = edits[sort.Search(len(edits), func(index int) bool { return edits[index].GetEndOffset() > low }):]
	return edits[:sort.Search(len(edits), func(index int) bool { return edits[index].Offset >= high })]
}

func editLeaf(extents, edits []*namespacepb.Extent, low, high uint64) []*namespacepb.Extent {
	output := make([]*namespacepb.Extent, 0, len(extents)+len(edits))
	for _, extent := range extents {
		offset := extent.Offset
		for _, edit := range selectEdits(edits, offset, extent.GetEndOffset()) {
			if edit.Offset > offset {
				output = append(output, sliceExtent(extent, offset, edit.Offset))
			}
			offset = edit.GetEndOffset()
		}
		if offset < extent.GetEndOffset() {
			output = append(output, sliceExtent(extent, offset, extent.GetEndOffset()))
		}
	}
	for _, edit := range edits {
		if len(edit.Hash) > 0 && low <= edit.Offset && edit.Offset < high {
			output = append(output, sliceExtent(edit, edit.Offset, edit.GetEndOffset()))
		}
	}
	slices.SortFunc(output, func(a, b *namespacepb.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	return joinSlices(output)
}

// sliceExtent returns a copy of the part of extent in [start, end), without its stamp.
func sliceExtent(extent *namespacepb.Extent, start, end uint64) *namespacepb.Extent {
	return &namespacepb.Extent{
		Offset:      start,
		Length:      end - start,
		Hash:        extent.Hash,
		BlockOffset: extent.BlockOffset + uint32(start-extent.Offset),
		BlockLength: extent.BlockLength,
	}
}

// joinSlices joins, in place, neighbours that are adjacent in the file and in one block.
func joinSlices(extents []*namespacepb.Extent) []*namespacepb.Extent {
	joined := extents[:0]
	for _, extent := range extents {
		if len(joined) > 0 {
			last := joined[len(joined)-1]
			if last.GetEndOffset() == extent.Offset &&
				uint64(last.BlockOffset)+last.Length == uint64(extent.BlockOffset) &&
				bytes.Equal(last.Hash, extent.Hash) {
				last.Length += extent.Length
				continue
			}
		}
		joined = append(joined, extent)
	}
	return joined
}

func splitExtents(extents []*namespacepb.Extent) []*shardpb.Page {
	return splitEvenly(extents, maxLeafExtents, func(part []*namespacepb.Extent) *shardpb.Page {
		return &shardpb.Page{Extents: part}
	})
}

func splitChildren(references []*shardpb.PageReference) []*shardpb.Page {
	return splitEvenly(references, maxChildren, func(part []*shardpb.PageReference) *shardpb.Page {
		return &shardpb.Page{Children: part}
	})
}

// splitEvenly makes the fewest pages of equal size. Filling pages from the left
// would give a file that is written backwards one page per extent.
func splitEvenly[Item any](items []Item, maxItems int, newPage func([]Item) *shardpb.Page) []*shardpb.Page {
	pages := make([]*shardpb.Page, (len(items)+maxItems-1)/maxItems)
	for index := range pages {
		pages[index] = newPage(items[index*len(items)/len(pages) : (index+1)*len(items)/len(pages)])
	}
	return pages
}

// createPages stores level and appends its references to output.
func createPages(
	pages PageStore, output []*shardpb.PageReference, level []*shardpb.Page,
) ([]*shardpb.PageReference, error) {
	for _, page := range level {
		id, err := pages.CreatePage(page)
		if err != nil {
			return nil, err
		}
		reference := &shardpb.PageReference{Page: id, AllocatedBytes: CountAllocatedBytes(page)}
		if count := len(page.Children); count > 0 {
			reference.StartOffset, reference.EndOffset = page.Children[0].StartOffset, page.Children[count-1].EndOffset
		} else {
			reference.StartOffset, reference.EndOffset = page.Extents[0].Offset,
				page.Extents[len(page.Extents)-1].GetEndOffset()
		}
		output = append(output, reference)
	}
	return output, nil
}

// collapseRoot replaces a root that has a single child with a copy of that child.
func collapseRoot(pages PageStore, root *shardpb.Page) (*shardpb.Page, error) {
	for len(root.Children) == 1 {
		child, err := readChild(pages, root.Children[0])
		if err != nil {
			return nil, err
		}
		if err := addReferences(pages, child); err != nil {
			return nil, err
		}
		if err := Release(pages, root); err != nil {
			return nil, err
		}
		root = child
	}
	return root, nil
}

// addReferences accounts for a copy of page.
func addReferences(pages PageStore, page *shardpb.Page) error {
	for _, reference := range page.GetChildren() {
		if err := pages.AddReference(reference.Page); err != nil {
			return err
		}
	}
	return nil
}
