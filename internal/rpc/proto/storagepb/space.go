package storagepb

import "github.com/vulcan-fs/vulcan/internal/base/block"

// recordOverheadBytes exceeds what a store adds to the length of a block.
const recordOverheadBytes = 16 << 10

// HasSpace reports whether a node with availableBytes can store a block of blockLength bytes.
func HasSpace(availableBytes uint64, blockLength int) bool {
	return availableBytes >= uint64(blockLength+recordOverheadBytes)
}

// GetDecodingBytes returns the available bytes that a node needs to take a copy while coding is disabled. The
// conversion leaves it a twentieth of capacityBytes.
func GetDecodingBytes(capacityBytes uint64) int { return block.MaxSize + int(capacityBytes/20) }

// IsFull reports whether a node with availableBytes may refuse a block.
func IsFull(availableBytes uint64) bool {
	return !HasSpace(availableBytes, block.MaxSize)
}
