// Package placement interprets the cluster map: it maps a block hash to
// storage nodes and a slot to metadata nodes. It does no I/O.
//
// A hash belongs to a placement group, and weighted rendezvous hashing orders
// the storage nodes for each group. There is no location table. The map keeps
// the weights of every version since the cluster was last clean, so a saved
// block is on a node that Map.GetHolders returns, with the exceptions of
// Map.ListOtherNodes (B3).
package placement

import "encoding/binary"

const (
	groupBits = 14

	// GroupCount is the number of placement groups. It is part of the on-disk
	// and wire formats.
	GroupCount = 1 << groupBits

	// CopyCount is the number of copies of a block, and of owners of a group.
	CopyCount = 3

	// CandidateCount is the maximum length of a group's candidate list.
	CandidateCount = 10
)

// Group is a placement group: the hashes that share their first 14 bits. It is
// therefore a contiguous range of an index that is ordered by hash.
type Group uint16

// Mark is the first 8 bytes of a block hash as a big-endian integer. The
// garbage collector identifies blocks by mark; a collision only retains garbage.
type Mark uint64

// MarkSize is the encoded size of a Mark in bytes.
const MarkSize = 8

// GetMark returns the mark of a block hash.
func GetMark(hash [32]byte) Mark {
	return Mark(binary.BigEndian.Uint64(hash[:]))
}

// GetGroup returns the placement group of a block hash.
func GetGroup(hash [32]byte) Group {
	return GetMark(hash).Group()
}

// Group returns the placement group of the hashes with this mark.
func (mark Mark) Group() Group {
	return Group(mark >> (64 - groupBits))
}

// FirstMark returns the lowest mark of the group.
func (group Group) FirstMark() Mark {
	return Mark(group) << (64 - groupBits)
}

// DecodeMarks appends to marks the big-endian marks in encoded.
func DecodeMarks(marks []Mark, encoded []byte) []Mark {
	for ; len(encoded) >= MarkSize; encoded = encoded[MarkSize:] {
		marks = append(marks, Mark(binary.BigEndian.Uint64(encoded)))
	}
	return marks
}
