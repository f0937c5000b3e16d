// Package fragment codes one block as a stripe of Reed-Solomon fragments, any DataCount of which restore it.
// The first DataCount are consecutive slices of the block. It does no I/O.
//
// A stored fragment is a prefix of PrefixSize bytes, followed by its slice. Integers are little-endian.
//
//	| CRC-32C of all later bytes u32 | block length u32 | index u32 | block hash [32] | block's hash tree | zeros |
package fragment

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// The geometry of a stripe is part of the on-disk format.
const (
	DataCount   = 8
	ParityCount = 3
	Count       = DataCount + ParityCount
	// MinBlockLength is the length of the shortest block that is coded.
	MinBlockLength = DataCount * block.GroupSize
	// PrefixSize is the offset of the slice in a stored fragment.
	PrefixSize = 4 << 10

	checksumSize = 4
	headerSize   = 12 + block.HashSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// MakeKey returns the name of a fragment in a block store. It has the mark and the placement group of hash.
// Applied to a key, it returns the hash.
func MakeKey(hash block.Hash, index int) block.Hash {
	hash[block.HashSize-1] ^= byte(index + 1)
	return hash
}

// GetStride returns the distance between the data slices of a block, which is the length of a parity slice.
func GetStride(blockLength int) int {
	return (blockLength + MinBlockLength - 1) / MinBlockLength * block.GroupSize
}

// GetSliceLength returns the stored length of a slice. The last data slices can be short or empty.
func GetSliceLength(blockLength, index int) int {
	stride := GetStride(blockLength)
	if index >= DataCount {
		return stride
	}
	return min(max(blockLength-index*stride, 0), stride)
}

// CheckBlockLength returns an error of the kind Invalid unless a block of blockLength bytes can be coded.
func CheckBlockLength(blockLength int) error {
	if blockLength < MinBlockLength || blockLength > block.MaxSize {
		return fserr.New(fserr.Invalid, "a coded block has %d bytes, expected %d to %d",
			blockLength, MinBlockLength, block.MaxSize)
	}
	return nil
}

// Header is the content of a prefix.
type Header struct {
	Hash        block.Hash
	BlockLength int
	Index       int
	Tree        []byte
}

// Encode returns a stored fragment in a bufpool buffer.
func Encode(header Header, slice []byte) []byte {
	stored := bufpool.Get(PrefixSize + len(slice))
	clear(stored[:PrefixSize])
	binary.LittleEndian.PutUint32(stored[4:], uint32(header.BlockLength))
	binary.LittleEndian.PutUint32(stored[8:], uint32(header.Index))
	copy(stored[12:], header.Hash[:])
	copy(stored[headerSize:PrefixSize], header.Tree)
	copy(stored[PrefixSize:], slice)
	binary.LittleEndian.PutUint32(stored, crc32.Checksum(stored[checksumSize:], castagnoli))
	return stored
}

// DecodeHeader returns an error of the kind Corrupt unless prefix starts a fragment with key. Tree refers to prefix.
func DecodeHeader(key block.Hash, prefix []byte) (Header, error) {
	if len(prefix) >= PrefixSize {
		header := Header{
			Hash: block.Hash(prefix[12:]), BlockLength: int(binary.LittleEndian.Uint32(prefix[4:])),
			Index: int(binary.LittleEndian.Uint32(prefix[8:])),
		}
		if header.Index < Count && MakeKey(header.Hash, header.Index) == key &&
			CheckBlockLength(header.BlockLength) == nil {
			header.Tree = prefix[headerSize:][:block.TreeSize(header.BlockLength)]
			return header, nil
		}
	}
	return Header{}, fserr.New(fserr.Corrupt, "fragment %s: the prefix is damaged", key)
}

// Verify returns an error of the kind Corrupt unless stored is an intact fragment with key.
func Verify(key block.Hash, stored []byte) error {
	header, err := DecodeHeader(key, stored)
	if err == nil && (len(stored) != PrefixSize+GetSliceLength(header.BlockLength, header.Index) ||
		binary.LittleEndian.Uint32(stored) != crc32.Checksum(stored[checksumSize:], castagnoli)) {
		err = fserr.New(fserr.Corrupt, "fragment %s: %d bytes do not match their checksum", key, len(stored))
	}
	return err
}
