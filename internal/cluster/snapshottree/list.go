// Package snapshottree writes, reads and compares the Merkle trees of snapshots.
//
// A directory's entries, a file's extents and an inode's extended attributes are sorted lists. Each is
// a tree of blocks whose boundaries depend on the hashes of its keys, so equal lists have equal blocks,
// and one change rewrites few of them. docs/reference/formats/snapshots.md specifies the format.
package snapshottree

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const treeFormat = 1

// Reader returns the verified bytes of a whole block.
type Reader interface {
	ReadBlock(ctx context.Context, reference *snapshotpb.BlockReference) ([]byte, error)
}

// Item is an element of a list.
type Item interface {
	comparable
	SizeVT() int
}

// List describes one of the three kinds of list.
type List[T Item] struct {
	getKey       func(T) []byte
	getNodeField func(*snapshotpb.Node) *[]T
	// getEntryFields returns the fields for a short list and for the root of a long one.
	getEntryFields func(*snapshotpb.Entry) (*[]T, **snapshotpb.BlockReference)
	maxInlineBytes int
}

// The kinds of list.
var (
	Entries = List[*snapshotpb.Entry]{
		getKey:       (*snapshotpb.Entry).GetName,
		getNodeField: func(node *snapshotpb.Node) *[]*snapshotpb.Entry { return &node.Entries },
		getEntryFields: func(owner *snapshotpb.Entry) (*[]*snapshotpb.Entry, **snapshotpb.BlockReference) {
			return new([]*snapshotpb.Entry), &owner.Contents
		},
	}
	Extents = List[*namespacepb.Extent]{
		getKey:       func(extent *namespacepb.Extent) []byte { return MakeOffsetKey(extent.Offset) },
		getNodeField: func(node *snapshotpb.Node) *[]*namespacepb.Extent { return &node.Extents },
		getEntryFields: func(owner *snapshotpb.Entry) (*[]*namespacepb.Extent, **snapshotpb.BlockReference) {
			return &owner.Extents, &owner.Contents
		},
		maxInlineBytes: 512,
	}
	Xattrs = List[*snapshotpb.Xattr]{
		getKey:       (*snapshotpb.Xattr).GetName,
		getNodeField: func(node *snapshotpb.Node) *[]*snapshotpb.Xattr { return &node.Xattrs },
		getEntryFields: func(owner *snapshotpb.Entry) (*[]*snapshotpb.Xattr, **snapshotpb.BlockReference) {
			return &owner.Xattrs, &owner.XattrNode
		},
		maxInlineBytes: 512,
	}
)

// MakeOffsetKey returns the key of the extent that starts at offset.
func MakeOffsetKey(offset uint64) []byte { return binary.BigEndian.AppendUint64(nil, offset) }

// NodeReader returns a node, which the caller must not modify.
type NodeReader func(ctx context.Context, reference *snapshotpb.BlockReference) (*snapshotpb.Node, error)

// NewNodeReader returns a NodeReader without a cache.
func NewNodeReader(blocks Reader) NodeReader {
	return func(ctx context.Context, reference *snapshotpb.BlockReference) (*snapshotpb.Node, error) {
		encoded, err := blocks.ReadBlock(ctx, reference)
		node := new(snapshotpb.Node)
		if err == nil {
			err = node.UnmarshalVT(encoded)
		}
		if err == nil && node.TreeFormat != treeFormat {
			err = fserr.New(fserr.Corrupt, "its tree format is %d, expected %d", node.TreeFormat, treeFormat)
		}
		if err != nil {
			return nil, fmt.Errorf("read the snapshot's tree block %x: %w", reference.Hash, err)
		}
		return node, nil
	}
}

// element is an item, or an unread node if reference is set.
type element[T Item] struct {
	key       []byte
	item      T
	reference *snapshotpb.BlockReference
}

// cursor is a position in a list.
type cursor[T Item] struct {
	list     List[T]
	readNode NodeReader
	// items precede all nodes.
	items []T
	// nodes is a stack with the next node last.
	nodes []*snapshotpb.Child
}

// newCursor returns an empty cursor if owner is nil.
func (l List[T]) newCursor(readNode NodeReader, owner *snapshotpb.Entry) *cursor[T] {
	c := &cursor[T]{list: l, readNode: readNode}
	if owner != nil {
		items, root := l.getEntryFields(owner)
		if c.items = *items; *root != nil {
			c.nodes = []*snapshotpb.Child{{Node: *root}}
		}
	}
	return c
}

func (c *cursor[T]) peekElement() (next element[T], exists bool) {
	if len(c.items) > 0 {
		return element[T]{key: c.list.getKey(c.items[0]), item: c.items[0]}, true
	}
	if len(c.nodes) == 0 {
		return next, false
	}
	child := c.nodes[len(c.nodes)-1]
	return element[T]{key: child.FirstKey, reference: child.Node}, true
}

func (c *cursor[T]) skipElement() {
	if len(c.items) > 0 {
		c.items = c.items[1:]
	} else {
		c.nodes = c.nodes[:len(c.nodes)-1]
	}
}

// expandNode replaces the next element, which must be a node, with its contents. It omits what precedes
// the last element whose key is at most startKey.
func (c *cursor[T]) expandNode(ctx context.Context, startKey []byte) error {
	next, _ := c.peekElement()
	node, err := c.readNode(ctx, next.reference)
	if err != nil {
		return err
	}
	c.skipElement()
	c.items = seekKey(*c.list.getNodeField(node), c.list.getKey, startKey)
	lacksNode := func(child *snapshotpb.Child) bool { return child.Node == nil }
	if (len(c.items) == 0) == (len(node.Children) == 0) || slices.ContainsFunc(node.Children, lacksNode) {
		return fserr.New(fserr.Corrupt, "the snapshot's tree block %x is malformed", next.reference.Hash)
	}
	for _, child := range slices.Backward(seekKey(node.Children, (*snapshotpb.Child).GetFirstKey, startKey)) {
		c.nodes = append(c.nodes, child)
	}
	return nil
}

func seekKey[T any](sorted []T, getKey func(T) []byte, startKey []byte) []T {
	index, isFound := slices.BinarySearchFunc(sorted, startKey, func(item T, key []byte) int {
		return bytes.Compare(getKey(item), key)
	})
	if !isFound {
		index = max(index-1, 0)
	}
	return sorted[index:]
}

// ErrSkipNode is the error with which a NodeReader makes ReadItems omit the items below a node.
var ErrSkipNode = errors.New("the tree block is skipped")

// ReadItems yields the list of owner, from the last item whose key is at most startKey, or else from the first.
// An error ends the sequence.
func (l List[T]) ReadItems(
	ctx context.Context, readNode NodeReader, owner *snapshotpb.Entry, startKey []byte,
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		c := l.newCursor(readNode, owner)
		c.items = seekKey(c.items, l.getKey, startKey)
		for next, exists := c.peekElement(); exists; next, exists = c.peekElement() {
			if next.reference == nil {
				if c.skipElement(); !yield(next.item, nil) {
					return
				}
			} else if err := c.expandNode(ctx, startKey); errors.Is(err, ErrSkipNode) {
				c.skipElement()
			} else if err != nil {
				yield(next.item, err)
				return
			}
		}
	}
}

// FindItem returns nil if the list of owner lacks key.
func (l List[T]) FindItem(
	ctx context.Context, readNode NodeReader, owner *snapshotpb.Entry, key []byte,
) (absent T, _ error) {
	for item, err := range l.ReadItems(ctx, readNode, owner, key) {
		if err != nil || bytes.Equal(l.getKey(item), key) {
			return item, err
		}
		break
	}
	return absent, nil
}
