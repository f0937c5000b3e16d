package metaclient

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	maxRunningPrefetches = 32
	// maxPrefetchedEntries is the size of the largest directory whose contents are leased ahead, and the number of
	// names in one call.
	maxPrefetchedEntries = 256
)

// startPrefetch runs a read of inode in the background, unless its shard is busy or too many are running.
// The call that needs the result reports any error.
func (c *Client) startPrefetch(inode ids.Inode, read func() error) {
	if !c.isShardBusy(inode) {
		c.prefetches.TryGo(read)
	}
}

// prefetchDirectory leases the state and the contents of directory, with the states of its files.
func (c *Client) prefetchDirectory(directory ids.Inode) {
	if c.leases.HasListing(directory) {
		return
	}
	c.startPrefetch(directory, func() error {
		callStart := c.leases.BeginCall(c.getShard(directory))
		callStart.Request.IncludesDirectoryState, callStart.Request.MaxContentsEntries = true, maxPrefetchedEntries
		_, err := c.readInode(c.ctx, &namespacepb.GetInodeRequest{Inode: uint64(directory)}, callStart)
		return err
	})
}

// PrefetchState passes the state of inode to useState: immediately if it is leased, and otherwise later or never.
func (c *Client) PrefetchState(inode ids.Inode, useState func(State)) {
	if state, isLeased := c.GetLeasedState(inode); isLeased {
		useState(state)
		return
	}
	c.startPrefetch(inode, func() error {
		state, err := c.getStoredState(c.ctx, inode)
		if err == nil {
			useState(state)
		}
		return err
	})
}

// PrefetchNames starts to lease names of directory, with the states that are on the shards of those names.
func (c *Client) PrefetchNames(directory ids.Inode, names [][]byte) {
	namesByOwner := make(map[ids.Inode][][]byte)
	for _, name := range names {
		owner := ids.Inode(c.partitions.LocateName(uint64(directory), name))
		if c.leases.Lookup(nil, owner, string(name)).Remaining == 0 {
			namesByOwner[owner] = append(namesByOwner[owner], name)
		}
	}
	for owner, ownedNames := range namesByOwner {
		for batch := range slices.Chunk(ownedNames, maxPrefetchedEntries) {
			c.startPrefetch(owner, func() error {
				callStart := c.leases.BeginCall(c.getShard(owner))
				callStart.Request.FurtherNames = batch[1:]
				_, _, err := c.readEntry(c.ctx, nil, leasepb.MakeEntryKey(owner, string(batch[0])), callStart)
				return err
			})
		}
	}
}

// ListLeasedEntries is leasecache.Cache.ListKnownEntries. It checks no permission.
func (c *Client) ListLeasedEntries(directory ids.Inode) []*namespacepb.DirectoryEntry {
	return c.leases.ListKnownEntries(directory)
}
