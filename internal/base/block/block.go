// Package block names and verifies the immutable blocks that hold file data.
//
// A block holds 1 to MaxSize bytes and is named by its BLAKE3-256 hash. BLAKE3
// is a tree hash, so any range aligned to GroupSize can be verified against
// that name with the block's hash tree, without the rest of the block.
package block

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// MaxSize is the length of the largest block, in bytes.
	MaxSize = 4 << 20
	// HashSize is the length of a Hash, in bytes.
	HashSize = 32
)

// Hash is the name of a block: the BLAKE3-256 hash of its bytes.
type Hash [HashSize]byte

// Sum returns the hash of data.
func Sum(data []byte) Hash { return getRootHash(compressSubtree(nil, data, 0)) }

// Verify returns an error of the kind Corrupt unless data is the whole block
// that hash names.
func Verify(hash Hash, data []byte) error {
	if actual := Sum(data); actual != hash {
		return fserr.New(fserr.Corrupt, "block %s: %d bytes have hash %s", hash, len(data), actual)
	}
	return nil
}

// HashFromBytes converts a hash from its wire form. It returns an error of the
// kind Invalid unless encoded has HashSize bytes.
func HashFromBytes(encoded []byte) (Hash, error) {
	if len(encoded) != HashSize {
		return Hash{}, fserr.New(fserr.Invalid, "hash has %d bytes, expected %d", len(encoded), HashSize)
	}
	return Hash(encoded), nil
}

// HashesFromBytes splits concatenated hashes, the wire form of a hash list.
func HashesFromBytes(encoded []byte) ([]Hash, error) {
	if len(encoded)%HashSize != 0 {
		return nil, fserr.New(fserr.Invalid, "hash list has %d bytes, expected a multiple of %d",
			len(encoded), HashSize)
	}
	hashes := make([]Hash, len(encoded)/HashSize)
	for index := range hashes {
		hashes[index] = Hash(encoded[index*HashSize:])
	}
	return hashes, nil
}

// ParseHash converts a hash from the form that String returns.
func ParseHash(text string) (Hash, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil {
		return Hash{}, fserr.New(fserr.Invalid, "hash %q: %v", text, err)
	}
	return HashFromBytes(encoded)
}

// String returns the hash in hexadecimal, as b3sum prints it.
func (hash Hash) String() string {
	return hex.EncodeToString(hash[:])
}

// Prefix returns the first 8 bytes as a big-endian number, so prefixes sort as
// hashes do. GC marks are prefixes, and a placement group is a range of them.
func (hash Hash) Prefix() uint64 {
	return binary.BigEndian.Uint64(hash[:])
}

// Compare orders hashes bytewise and returns -1, 0 or +1.
func (hash Hash) Compare(other Hash) int {
	return bytes.Compare(hash[:], other[:])
}
