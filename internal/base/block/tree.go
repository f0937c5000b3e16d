package block

import (
	"encoding/binary"

	"lukechampine.com/blake3/bao"
	"lukechampine.com/blake3/guts"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// groupShift is the base-2 logarithm of the BLAKE3 chunk count of a group.
	groupShift = 6

	// GroupSize is the smallest range that can be verified alone: 64 KiB.
	GroupSize = guts.ChunkSize << groupShift
)

// TreeSize returns the length of the hash tree of a block of blockLength
// bytes: at most 4,040, and 0 for a block of one group, which needs no tree.
func TreeSize(blockLength int) int {
	if blockLength <= GroupSize {
		return 0
	}
	return bao.EncodedSize(blockLength, groupShift, true)
}

// BuildTree returns the hash of data and writes its hash tree, in Bao outboard
// encoding, to tree, which must have TreeSize(len(data)) bytes.
func BuildTree(tree, data []byte) Hash {
	if len(data) <= GroupSize {
		return Sum(data)
	}
	binary.LittleEndian.PutUint64(tree, uint64(len(data)))
	return getRootHash(compressSubtree(tree[treeHeaderSize:], data, 0))
}

// AlignRange returns the smallest verifiable range of a block of blockLength
// bytes that contains the given range.
func AlignRange(offset, length, blockLength int) (alignedOffset, alignedLength int) {
	alignedOffset = offset / GroupSize * GroupSize
	alignedEnd := min((offset+length+GroupSize-1)/GroupSize*GroupSize, blockLength)
	return alignedOffset, alignedEnd - alignedOffset
}

// CheckRange returns an error of the kind Invalid unless the range is
// non-empty, inside a block of blockLength bytes and aligned as by AlignRange.
func CheckRange(offset, length, blockLength int) error {
	if offset >= 0 && length > 0 && offset <= blockLength-length {
		if alignedOffset, alignedLength := AlignRange(offset, length, blockLength); alignedOffset == offset &&
			alignedLength == length {
			return nil
		}
	}
	return fserr.New(fserr.Invalid, "range with offset %d and length %d is not an aligned part of a block of %d bytes",
		offset, length, blockLength)
}

// VerifyRange returns an error of the kind Corrupt unless data is the content
// at offset of the block with the given hash and blockLength. The range must
// satisfy CheckRange. The tree is untrusted, and unused for a whole block.
func VerifyRange(hash Hash, blockLength, offset int, data, tree []byte) error {
	if err := CheckRange(offset, len(data), blockLength); err != nil {
		return err
	}
	if len(data) == blockLength {
		return Verify(hash, data)
	}
	// The tree starts with the block's length, which the hash authenticates only
	// when the range includes the last group.
	check := rangeCheck{offset: offset, data: data}
	if len(tree) != TreeSize(blockLength) || binary.LittleEndian.Uint64(tree) != uint64(blockLength) ||
		!check.isSubtreeValid(decodeChainingValue(hash[:]), 0, blockLength, tree[treeHeaderSize:], guts.FlagRoot) {
		return fserr.New(fserr.Corrupt, "block %s: %d bytes at offset %d do not match the hash",
			hash, len(data), offset)
	}
	return nil
}

// VerifyPayload verifies the payload of a get of the given range and returns
// the range's bytes, which are a prefix of payload. A payload is the range,
// followed by the hash tree unless the range is the whole block.
func VerifyPayload(hash Hash, blockLength, offset, length int, payload []byte) ([]byte, error) {
	if expected := PayloadSize(blockLength, length); len(payload) != expected {
		return nil, fserr.New(fserr.Corrupt, "block %s: payload has %d bytes, expected %d",
			hash, len(payload), expected)
	}
	if err := VerifyRange(hash, blockLength, offset, payload[:length], payload[length:]); err != nil {
		return nil, err
	}
	return payload[:length], nil
}

// PayloadSize returns the length of the payload of a get of length bytes from
// a block of blockLength bytes.
func PayloadSize(blockLength, length int) int {
	if length == blockLength {
		return length
	}
	return length + TreeSize(blockLength)
}
