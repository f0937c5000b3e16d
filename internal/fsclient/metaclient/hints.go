package metaclient

import (
	"cmp"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A mutation that spans shards carries what the client's leases say about the other shard. Its
// coordinator then need not ask that shard for a prediction. The shards verify every hint.

func (c *Client) getLeasedAttributes(inode uint64) *namespacepb.Attributes {
	return c.leases.GetState(ids.Inode(inode)).Value.GetAttributes()
}

func (c *Client) addLinkHints(link *namespacepb.Link) {
	if inode := link.Entry.GetInode(); c.getShard(ids.Inode(inode)) != c.getEntryShard(link.Directory, link.Name) {
		link.AttributesHint = c.getLeasedAttributes(inode)
	}
}

func (c *Client) addRemoveHints(remove *namespacepb.Remove) {
	if !remove.IsDirectory {
		return
	}
	entry := c.leases.Lookup(nil, ids.Inode(remove.Directory), string(remove.Name)).Entry
	if !entry.IsDirectory() {
		return
	}
	if listing := c.leases.ListDirectory(nil, ids.Inode(entry.Inode)); listing != nil && len(listing.Entries) == 0 {
		remove.EmptyDirectoryHint = entry.Inode
	}
}

func (c *Client) addRenameHints(rename *namespacepb.Rename) {
	sourceShard := c.getEntryShard(rename.SourceDirectory, rename.SourceName)
	if sourceShard != c.getEntryShard(rename.DestinationDirectory, rename.DestinationName) {
		partition := c.partitions.LocateName(rename.SourceDirectory, rename.SourceName)
		leased := c.leases.Lookup(nil, ids.Inode(partition), string(rename.SourceName))
		if leased.Remaining > 0 {
			rename.SourceHint = leased.Entry
		}
		rename.SourceDirectoryHint = cmp.Or(c.getLeasedAttributes(partition),
			c.getLeasedAttributes(rename.SourceDirectory))
	}
	if rename.SourceHint.IsDirectory() {
		rename.MovedDirectoryHint = c.getLeasedAttributes(rename.SourceHint.Inode)
	}
}
