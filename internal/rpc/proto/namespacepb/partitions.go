package namespacepb

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
	"sort"

	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// Calls of clients for large directories.
var (
	GetPartitionLayout = rpc.NewMethod[GetPartitionLayoutRequest, PartitionLayout](
		240, "namespace.GetPartitionLayout", clientRoles).WithAdmissionLimit()
	ReadChanges = rpc.NewMethod[ReadChangesRequest, ReadChangesResponse](
		241, "namespace.ReadChanges", clientRoles).WithAdmissionLimit()
	// GetSplitDirectory is GetInode with the link count and timestamps of all partitions. It grants no lease.
	GetSplitDirectory = rpc.NewMethod[GetInodeRequest, GetInodeResponse](
		242, "namespace.GetSplitDirectory", clientRoles).WithAdmissionLimit()
)

const nameHashBytes = 4

// GetReportedLinkCount returns st_nlink. It is 1, which means unknown, for a split directory, because no read sees
// all its partitions at one instant.
func (attributes *Attributes) GetReportedLinkCount() uint32 {
	if attributes.IsSplit() {
		return min(attributes.LinkCount, 1)
	}
	return attributes.GetLinkCount()
}

// IsSplit reports whether the inode is a directory with partitions. Its link count,
// mtime and ctime then cover only the entries that it stores itself.
func (attributes *Attributes) IsSplit() bool {
	return len(attributes.GetPartitions()) > 0
}

// IsPartitioned reports whether the inode stores only a part of a directory's
// entries: it is a split directory or a partition.
func (attributes *Attributes) IsPartitioned() bool {
	return attributes.IsSplit() || attributes.GetPartitionOf() != 0
}

// GetVisibleInode returns the inode number that users see: for a partition, its directory's.
func (attributes *Attributes) GetVisibleInode() uint64 {
	if directory := attributes.GetPartitionOf(); directory != 0 {
		return directory
	}
	return attributes.GetInode()
}

// HashName returns the hash that assigns a name to a partition. It is part of the on-disk format.
func HashName(name []byte) uint32 {
	// The multiplier, 2^64 divided by the golden ratio, carries a difference in the last
	// byte to the high bits, which FNV-1a alone does not.
	const multiplier = 0x9e3779b97f4a7c15
	hash := fnv.New64a()
	hash.Write(name)
	return uint32(hash.Sum64() * multiplier >> 32)
}

// EncodeRetainedHashes returns PartitionLayout.RetainedHashes. It reorders hashes.
func EncodeRetainedHashes(hashes []uint32) []byte {
	slices.Sort(hashes)
	encoded := make([]byte, 0, nameHashBytes*len(hashes))
	for _, hash := range hashes {
		encoded = binary.BigEndian.AppendUint32(encoded, hash)
	}
	return encoded
}

// LocateName returns the inode that stores name: the directory or one of its partitions.
func (layout *PartitionLayout) LocateName(name []byte) uint64 {
	hash := HashName(name)
	_, isRetained := sort.Find(len(layout.RetainedHashes)/nameHashBytes, func(index int) int {
		return cmp.Compare(hash, binary.BigEndian.Uint32(layout.RetainedHashes[index*nameHashBytes:]))
	})
	if isRetained || !layout.IsSplit() {
		return layout.Directory
	}
	return layout.Partitions[hash%uint32(len(layout.Partitions))]
}

// ListInodes returns the directory, and then its partitions.
func (layout *PartitionLayout) ListInodes() []uint64 {
	return append([]uint64{layout.Directory}, layout.Partitions...)
}

// IsSplit reports whether the directory has partitions.
func (layout *PartitionLayout) IsSplit() bool {
	return len(layout.Partitions) > 0
}
