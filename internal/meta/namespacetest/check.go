package namespacetest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// CheckStructure runs recovery, and then checks the structure of all shards.
func (c *Cluster) CheckStructure() {
	c.Recover()
	var shards []namespace.Reader
	for _, shard := range c.Shards {
		shards = append(shards, shard.NewReader())
	}
	CheckStructure(c.T, shards)
}

// CheckStructure checks that the stored namespace is a tree without intents,
// whose link counts, entry counts and usage agree with its entries.
func CheckStructure(t require.TestingT, shards []namespace.Reader) {
	inodes, entries := scanAll(t, shards)
	linkCounts := map[uint64]uint32{Root: 2}
	entryCounts := make(map[uint64]uint64)
	for _, scanned := range entries {
		require.False(t, scanned.HasIntent, "entry %q", scanned.Name)
		require.NotZero(t, inodes[scanned.Directory].GetState().GetAttributes().GetLinkCount(),
			"directory of entry %q", scanned.Name)
		target := inodes[scanned.Entry.Inode].GetState()
		require.Equal(t, scanned.Entry.Type, target.GetAttributes().GetType(), "type of entry %q", scanned.Name)
		entryCounts[scanned.Directory]++
		linkCounts[scanned.Entry.Inode]++
		if scanned.Entry.IsDirectory() {
			parent := inodes[scanned.Directory].State.Attributes.GetVisibleInode()
			require.Equal(t, parent, target.Parent, "parent of entry %q", scanned.Name)
			linkCounts[scanned.Entry.Inode]++
			linkCounts[scanned.Directory]++
		}
	}
	for _, partition := range checkPartitions(t, shards, inodes, entries) {
		linkCounts[partition] += 2
	}
	unaccounted := sumUsage(t, shards)
	for number, inode := range inodes {
		attributes := inode.State.Attributes
		require.False(t, inode.HasIntent, "inode %d", number)
		require.Equal(t, linkCounts[number], attributes.LinkCount, "link count of inode %d", number)
		require.Equal(t, entryCounts[number], inode.EntryCount, "entry count of inode %d", number)
		if attributes.LinkCount == 0 || attributes.PartitionOf != 0 {
			continue
		}
		unaccounted.Inodes--
		unaccounted.Bytes -= int64(attributes.AllocatedBytes)
		for ancestor, depth := number, 0; attributes.IsDirectory() && ancestor != Root; depth++ {
			require.Less(t, depth, len(inodes), "directory %d is in a cycle", number)
			ancestor = inodes[ancestor].State.Parent
		}
	}
	require.Zero(t, unaccounted.SizeVT(), "usage without an inode: %v", unaccounted)
}

// checkPartitions checks that each partition has the permissions of its directory, and each entry
// is where the layout says. It returns the partitions of the directories that are not removed.
func checkPartitions(
	t require.TestingT, shards []namespace.Reader,
	inodes map[uint64]*namespacepb.ScannedInode, entries []*namespacepb.ScannedEntry,
) (partitions []uint64) {
	for number, inode := range inodes {
		if directory := inode.State.Attributes; directory.LinkCount > 0 {
			for _, partition := range directory.Partitions {
				attributes := inodes[partition].GetState().GetAttributes()
				require.Equal(t, number, attributes.GetPartitionOf(), "directory of partition %d", partition)
				require.Equal(t, directory.ToFile(), attributes.ToFile(), "permissions of partition %d", partition)
			}
			partitions = append(partitions, directory.Partitions...)
		}
	}
	for _, scanned := range entries {
		directory := inodes[scanned.Directory].State.Attributes.GetVisibleInode()
		index := slices.IndexFunc(shards, func(shard namespace.Reader) bool {
			return shard.IsLocal(ids.Inode(directory))
		})
		layout, err := shards[index].GetPartitionLayout(&namespacepb.GetPartitionLayoutRequest{Directory: directory})
		require.NoError(t, err)
		require.Equal(t, layout.LocateName(scanned.Name), scanned.Directory, "partition of entry %q", scanned.Name)
	}
	return partitions
}

func scanAll(
	t require.TestingT, shards []namespace.Reader,
) (inodes map[uint64]*namespacepb.ScannedInode, entries []*namespacepb.ScannedEntry) {
	inodes = make(map[uint64]*namespacepb.ScannedInode)
	for _, shard := range shards {
		for page := (*namespacepb.ScanInodesResponse)(nil); page == nil || page.Cursor != nil; {
			var err error
			page, err = shard.ScanInodes(&namespacepb.ScanInodesRequest{Cursor: page.GetCursor()})
			require.NoError(t, err)
			for _, inode := range page.Inodes {
				inodes[inode.State.Attributes.Inode] = inode
			}
		}
		for page := (*namespacepb.ScanEntriesResponse)(nil); page == nil || page.Cursor != nil; {
			var err error
			page, err = shard.ScanEntries(&namespacepb.ScanEntriesRequest{Cursor: page.GetCursor()})
			require.NoError(t, err)
			entries = append(entries, page.Entries...)
		}
	}
	return inodes, entries
}

func sumUsage(t require.TestingT, shards []namespace.Reader) *namespacepb.Usage {
	total := &namespacepb.Usage{}
	for _, shard := range shards {
		usage, err := shard.GetUsage(nil)
		require.NoError(t, err)
		total.Bytes += usage.Total.Bytes
		total.Inodes += usage.Total.Inodes
	}
	return total
}
