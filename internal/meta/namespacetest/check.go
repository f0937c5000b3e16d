package namespacetest

import (
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

// CheckStructure runs recovery, and then checks that the stored namespace is a
// tree whose link counts, entry counts and usage agree with its entries.
func (c *Cluster) CheckStructure() {
	c.Recover()
	inodes, entries := c.scanAll()
	linkCounts := map[uint64]uint32{Root: 2}
	entryCounts := make(map[uint64]uint64)
	for _, scanned := range entries {
		require.False(c.T, scanned.HasIntent, "entry %q", scanned.Name)
		require.NotZero(c.T, inodes[scanned.Directory].GetState().GetAttributes().GetLinkCount(), "directory of entry %q", scanned.Name)
		target := inodes[scanned.Entry.Inode].GetState()
		require.Equal(c.T, scanned.Entry.Type, target.GetAttributes().GetType(), "type of entry %q", scanned.Name)
		entryCounts[scanned.Directory]++
		linkCounts[scanned.Entry.Inode]++
		if scanned.Entry.IsDirectory() {
			require.Equal(c.T, scanned.Directory, target.Parent, "parent of entry %q", scanned.Name)
			linkCounts[scanned.Entry.Inode]++
			linkCounts[scanned.Directory]++
		}
	}
	unaccounted := c.sumUsage()
	for number, inode := range inodes {
		attributes := inode.State.Attributes
		require.False(c.T, inode.HasIntent, "inode %d", number)
		require.Equal(c.T, linkCounts[number], attributes.LinkCount, "link count of inode %d", number)
		require.Equal(c.T, entryCounts[number], inode.EntryCount, "entry count of inode %d", number)
		if attributes.LinkCount == 0 {
			continue
		}
		unaccounted.Inodes--
		unaccounted.Bytes -= int64(attributes.AllocatedBytes)
		for ancestor, depth := number, 0; attributes.IsDirectory() && ancestor != Root; depth++ {
			require.Less(c.T, depth, len(inodes), "directory %d is in a cycle", number)
			ancestor = inodes[ancestor].State.Parent
		}
	}
	require.Zero(c.T, unaccounted.SizeVT(), "usage without an inode: %v", unaccounted)
}

func (c *Cluster) scanAll() (inodes map[uint64]*namespacepb.ScannedInode, entries []*namespacepb.ScannedEntry) {
	inodes = make(map[uint64]*namespacepb.ScannedInode)
	for _, shard := range c.Shards {
		for page := (*namespacepb.ScanInodesResponse)(nil); page == nil || page.Cursor != nil; {
			var err error
			page, err = shard.NewReader().ScanInodes(&namespacepb.ScanInodesRequest{Cursor: page.GetCursor()})
			require.NoError(c.T, err)
			for _, inode := range page.Inodes {
				inodes[inode.State.Attributes.Inode] = inode
			}
		}
		for page := (*namespacepb.ScanEntriesResponse)(nil); page == nil || page.Cursor != nil; {
			var err error
			page, err = shard.NewReader().ScanEntries(&namespacepb.ScanEntriesRequest{Cursor: page.GetCursor()})
			require.NoError(c.T, err)
			entries = append(entries, page.Entries...)
		}
	}
	return inodes, entries
}

func (c *Cluster) sumUsage() *namespacepb.Usage {
	total := &namespacepb.Usage{}
	for _, shard := range c.Shards {
		usage, err := shard.NewReader().GetUsage(nil)
		require.NoError(c.T, err)
		total.Bytes += usage.Total.Bytes
		total.Inodes += usage.Total.Inodes
	}
	return total
}
