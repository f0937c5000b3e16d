package snapshottree

import (
	"encoding/binary"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	// A node ends after one key in averageFanout, or once its elements have maxNodeBytes.
	averageFanout = 1024
	maxNodeBytes  = 512 << 10
)

// BlockWriter stores a block. It may keep data.
type BlockWriter func(hash block.Hash, data []byte) error

// Builder writes one list, and keeps one incomplete node per level in memory.
type Builder[T Item] struct {
	list       List[T]
	writeBlock BlockWriter
	// levels[0] is the leaf.
	levels []*openNode
}

type openNode struct {
	node                    snapshotpb.Node
	firstKey                []byte
	elementCount, byteCount int
}

// NewBuilder returns a builder of an empty list.
func (l List[T]) NewBuilder(writeBlock BlockWriter) *Builder[T] {
	return &Builder[T]{list: l, writeBlock: writeBlock, levels: []*openNode{{}}}
}

// AddItems appends items, whose keys must ascend.
func (b *Builder[T]) AddItems(items ...T) error {
	for _, item := range items {
		field := b.list.getNodeField(&b.levels[0].node)
		*field = append(*field, item)
		if err := b.countElement(0, b.list.getKey(item), item.SizeVT()); err != nil {
			return err
		}
	}
	return nil
}

// countElement follows an append to the node of level, and writes that node if it is complete.
func (b *Builder[T]) countElement(level int, key []byte, byteCount int) error {
	open := b.levels[level]
	open.elementCount, open.byteCount = open.elementCount+1, open.byteCount+byteCount
	if open.elementCount == 1 {
		open.firstKey = key
		return nil
	}
	hash := block.Sum(key)
	if open.byteCount < maxNodeBytes && binary.BigEndian.Uint16(hash[2*level%block.HashSize:])%averageFanout != 0 {
		return nil
	}
	return b.closeNode(level)
}

func (b *Builder[T]) closeNode(level int) error {
	open := b.levels[level]
	open.node.TreeFormat = treeFormat
	encoded, err := open.node.MarshalVT()
	if err != nil {
		return err
	}
	hash := block.Sum(encoded)
	if err := b.writeBlock(hash, encoded); err != nil {
		return err
	}
	if b.levels[level] = new(openNode); level+1 == len(b.levels) {
		b.levels = append(b.levels, new(openNode))
	}
	parent, child := &b.levels[level+1].node, &snapshotpb.Child{
		FirstKey: open.firstKey, Node: &snapshotpb.BlockReference{Hash: hash[:], Length: uint32(len(encoded))},
	}
	parent.Children = append(parent.Children, child)
	return b.countElement(level+1, child.FirstKey, child.SizeVT())
}

// FinishList writes the remaining nodes, and makes the list that of owner.
func (b *Builder[T]) FinishList(owner *snapshotpb.Entry) error {
	items, root := b.list.getEntryFields(owner)
	if leaf := b.levels[0]; len(b.levels) == 1 && leaf.byteCount <= b.list.maxInlineBytes {
		*items, *root = *b.list.getNodeField(&leaf.node), nil
		return nil
	}
	for level := 0; ; level++ {
		open := b.levels[level]
		if level+1 == len(b.levels) && len(open.node.Children) == 1 {
			*items, *root = nil, open.node.Children[0].Node
			return nil
		}
		if open.elementCount > 0 {
			if err := b.closeNode(level); err != nil {
				return err
			}
		}
	}
}
