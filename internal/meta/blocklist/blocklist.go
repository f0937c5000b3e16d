// Package blocklist implements the block list of a file version: a
// copy-on-write B-tree of extents, ordered by file offset.
//
// The root is stored inside its version, so a small file has no pages. Other
// pages are immutable and shared between the versions of one inode. An edit
// rewrites only the paths to the extents that it changes, whichever version it
// starts from. A reference can shift the offsets under it, so a list is moved
// without rewriting it. The invariants:
//
//   - Extents are sorted, disjoint and not empty, and no page is empty.
//   - The reference count of a page is the number of roots and pages that point
//     to it. A page is deleted with its last reference.
package blocklist

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// An edit rewrites one leaf, and one reference count per child on its path.
const (
	maxLeafExtents = 64
	maxChildren    = 32
)

// PageReader reads the pages of one inode.
type PageReader interface {
	// ReadPage fails if the page does not exist.
	ReadPage(id uint64) (*shardpb.Page, error)
}

// PageStore stores the pages of one inode.
type PageStore interface {
	PageReader
	// CreatePage stores page under a new id, with one reference.
	CreatePage(page *shardpb.Page) (id uint64, err error)
	// AddReference increments the reference count of a page.
	AddReference(id uint64) error
	// DropReference decrements the reference count of a page. If that was the last
	// reference, it deletes the page and returns it.
	DropReference(id uint64) (deleted *shardpb.Page, err error)
}

// Read returns the first limit extents that end after offset, and whether
// more follow. The caller must not modify them. A nil root is an empty list.
func Read(
	pages PageReader, root *shardpb.Page, offset uint64, limit int,
) (extents []*namespacepb.Extent, hasMore bool, err error) {
	r := listReader{pages: pages, offset: offset, limit: limit}
	err = r.readPage(root)
	return r.extents, r.hasMore, err
}

type listReader struct {
	pages   PageReader
	offset  uint64
	limit   int
	extents []*namespacepb.Extent
	hasMore bool
}

func (r *listReader) readPage(page *shardpb.Page) error {
	if start := slices.IndexFunc(page.GetExtents(), func(extent *namespacepb.Extent) bool {
		return extent.GetEndOffset() > r.offset
	}); start >= 0 {
		end := min(len(page.Extents), start+r.limit-len(r.extents))
		r.extents = append(r.extents, page.Extents[start:end]...)
		r.hasMore = end < len(page.Extents)
	}
	for _, reference := range page.GetChildren() {
		if reference.EndOffset <= r.offset {
			continue
		}
		if len(r.extents) == r.limit {
			r.hasMore = true
			return nil
		}
		child, err := readChild(r.pages, reference)
		if err != nil {
			return err
		}
		if err := r.readPage(child); err != nil {
			return err
		}
	}
	return nil
}

// readChild returns the page that reference points to, with the offsets of the
// page that has the reference.
func readChild(pages PageReader, reference *shardpb.PageReference) (*shardpb.Page, error) {
	child, err := pages.ReadPage(reference.Page)
	return shiftPage(child, reference.Shift), err
}

// shiftPage returns page with all offsets under it increased by shift.
func shiftPage(page *shardpb.Page, shift uint64) *shardpb.Page {
	if page == nil || shift == 0 {
		return page
	}
	shifted := page.CloneVT()
	for _, extent := range shifted.Extents {
		extent.Offset += shift
	}
	for _, reference := range shifted.Children {
		reference.StartOffset += shift
		reference.EndOffset += shift
		reference.Shift += shift
	}
	return shifted
}

// CountAllocatedBytes returns the total length of the extents under page.
func CountAllocatedBytes(page *shardpb.Page) uint64 {
	var total uint64
	for _, extent := range page.GetExtents() {
		total += extent.Length
	}
	for _, reference := range page.GetChildren() {
		total += reference.AllocatedBytes
	}
	return total
}

// Release drops the references of a root, and deletes the pages that no other
// root reaches.
func Release(pages PageStore, root *shardpb.Page) error {
	for _, reference := range root.GetChildren() {
		deleted, err := pages.DropReference(reference.Page)
		if err != nil {
			return err
		}
		if err := Release(pages, deleted); err != nil {
			return err
		}
	}
	return nil
}
