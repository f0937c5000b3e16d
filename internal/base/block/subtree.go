package block

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// These functions walk BLAKE3's tree with the library's compression functions. The library's own walks copy each byte
// once or twice, or start goroutines, which costs more CPU (journal/data-path.md).

const (
	// leafSize is the longest input of guts.CompressSlice.
	leafSize = guts.MaxSIMD * guts.ChunkSize
	// A hash tree is the block's length, and then in pre-order the two children of each parent of groups.
	treeHeaderSize = 8
	parentSize     = 2 * HashSize
)

// getLeftSize returns how many bytes of a subtree of size bytes belong to its left child.
func getLeftSize(size int) int { return 1 << (bits.Len(uint(size-1)) - 1) }

// getParentBytes returns the length of the parents of a subtree of size bytes in a hash tree.
func getParentBytes(size int) int { return (size - 1) / GroupSize * parentSize }

// compressSubtree returns the root of the subtree over data, which begins at offset in its block. Unless parents is
// nil, it receives that subtree's part of the hash tree.
func compressSubtree(parents, data []byte, offset int) guts.Node {
	if len(data) <= leafSize {
		return guts.CompressSlice(data[:len(data):len(data)], &guts.IV, uint64(offset/guts.ChunkSize), 0)
	}
	leftSize := getLeftSize(len(data))
	var leftParents, rightParents []byte
	isStored := parents != nil && len(data) > GroupSize
	if isStored {
		leftParents, rightParents = parents[parentSize:], parents[parentSize+getParentBytes(leftSize):]
	}
	left := guts.ChainingValue(compressSubtree(leftParents, data[:leftSize], offset))
	right := guts.ChainingValue(compressSubtree(rightParents, data[leftSize:], offset+leftSize))
	if isStored {
		*(*Hash)(parents), *(*Hash)(parents[HashSize:]) = encodeWords(left), encodeWords(right)
	}
	return guts.ParentNode(left, right, &guts.IV, 0)
}

func getRootHash(root guts.Node) Hash {
	root.Flags |= guts.FlagRoot
	return encodeWords(guts.ChainingValue(root))
}

func encodeWords(words [8]uint32) (encoded Hash) {
	for index, word := range words {
		binary.LittleEndian.PutUint32(encoded[4*index:], word)
	}
	return encoded
}
