package block

import (
	"encoding/binary"

	"lukechampine.com/blake3/guts"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// VerifyTree returns an error of the kind Corrupt unless tree is the hash tree of the block with hash and
// blockLength, which must exceed GroupSize. VerifyRange checks only the nodes above its range.
func VerifyTree(hash Hash, blockLength int, tree []byte) error {
	if len(tree) != TreeSize(blockLength) || binary.LittleEndian.Uint64(tree) != uint64(blockLength) ||
		!isSubtreeValid(decodeChainingValue(hash[:]), blockLength, tree[treeHeaderSize:], guts.FlagRoot) {
		return fserr.New(fserr.Corrupt, "block %s: the hash tree does not match the hash", hash)
	}
	return nil
}

// isSubtreeValid checks the parent nodes above length bytes, which start nodes in pre-order.
func isSubtreeValid(expected [8]uint32, length int, nodes []byte, flags uint32) bool {
	if length <= GroupSize {
		return true
	}
	left, right := decodeChainingValue(nodes), decodeChainingValue(nodes[HashSize:])
	leftLength := getLeftSize(length)
	return guts.ChainingValue(guts.ParentNode(left, right, &guts.IV, flags)) == expected &&
		isSubtreeValid(left, leftLength, nodes[parentSize:], 0) &&
		isSubtreeValid(right, length-leftLength, nodes[parentSize+getParentBytes(leftLength):], 0)
}

// rangeCheck verifies data, which is at offset in its block, and the nodes above it.
type rangeCheck struct {
	offset int
	data   []byte
}

// isSubtreeValid checks the subtree over length bytes from start, whose parents start nodes in pre-order.
func (c rangeCheck) isSubtreeValid(expected [8]uint32, start, length int, nodes []byte, flags uint32) bool {
	switch {
	case start+length <= c.offset || c.offset+len(c.data) <= start:
		return true
	case length <= GroupSize:
		return guts.ChainingValue(compressSubtree(nil, c.data[start-c.offset:][:length], start)) == expected
	}
	left, right := decodeChainingValue(nodes), decodeChainingValue(nodes[HashSize:])
	leftLength := getLeftSize(length)
	return guts.ChainingValue(guts.ParentNode(left, right, &guts.IV, flags)) == expected &&
		c.isSubtreeValid(left, start, leftLength, nodes[parentSize:], 0) &&
		c.isSubtreeValid(right, start+leftLength, length-leftLength, nodes[parentSize+getParentBytes(leftLength):], 0)
}

func decodeChainingValue(encoded []byte) (value [8]uint32) {
	for index := range value {
		value[index] = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return value
}
