package metaclient

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxParallelShardReads bounds the second hop of one listing page.
const maxParallelShardReads = 16

// ReadExtents calls namespacepb.ReadExtents.
func (c *Client) ReadExtents(
	ctx context.Context, request *namespacepb.ReadExtentsRequest,
) (*namespacepb.ReadExtentsResponse, error) {
	return callShard(ctx, c, ids.Inode(request.Inode), namespacepb.ReadExtents, request)
}

// ListVersions returns the retained, replaced versions of a file, oldest first.
func (c *Client) ListVersions(ctx context.Context, inode ids.Inode) ([]*namespacepb.RetainedVersion, error) {
	var versions []*namespacepb.RetainedVersion
	for request := (&namespacepb.ListVersionsRequest{Inode: uint64(inode)}); ; {
		response, err := callShard(ctx, c, inode, namespacepb.ListVersions, request)
		if err != nil {
			return nil, err
		}
		versions = append(versions, response.Versions...)
		if response.End || len(response.Versions) == 0 {
			return versions, nil
		}
		request.AfterVersion = versions[len(versions)-1].Number
	}
}

// DirectoryPage is one page of a listing. It is linearizable, but only name by name if the directory is split.
type DirectoryPage struct {
	*namespacepb.ReadDirectoryResponse
	// Epoch is like State.Epoch, for all states of the page.
	Epoch ids.Epoch
}

// ReadDirectory returns one page of a listing. With WithStates it also fetches
// the states that are on other shards. An entry has no state only if its inode
// was reclaimed after the page was read.
func (c *Client) ReadDirectory(ctx context.Context, request *namespacepb.ReadDirectoryRequest) (DirectoryPage, error) {
	epoch := c.session.GetEpoch()
	if len(request.AfterName) == 0 {
		c.listings.recordListing(request.Directory, c.clock.Now())
	}
	response, err := c.partitions.ReadDirectory(ctx, request)
	if err == nil && request.WithStates {
		err = c.fetchRemoteStates(ctx, response.Entries)
	}
	if err != nil {
		return DirectoryPage{}, err
	}
	// A listing with states makes one read per directory, and uses no lease.
	if len(request.AfterName) == 0 && !request.WithStates {
		for _, next := range c.walks.recordListing(ids.Inode(request.Directory), response, time.Now()) {
			c.prefetchDirectory(next)
		}
	}
	return DirectoryPage{ReadDirectoryResponse: response, Epoch: epoch}, nil
}

func (c *Client) fetchRemoteStates(ctx context.Context, entries []*namespacepb.DirectoryEntry) error {
	entriesByShard := make(map[ids.GroupID][]*namespacepb.DirectoryEntry)
	for _, entry := range entries {
		if entry.State = restoreLastLink(entry.State); entry.State == nil {
			shard := c.getShard(ids.Inode(entry.Entry.GetInode()))
			entriesByShard[shard] = append(entriesByShard[shard], entry)
		}
	}
	var fetches errgroup.Group
	fetches.SetLimit(maxParallelShardReads)
	for _, shardEntries := range entriesByShard {
		for chunk := range slices.Chunk(shardEntries, namespacepb.MaxPageEntries) {
			fetches.Go(func() error { return c.fetchShardStates(ctx, chunk) })
		}
	}
	return fetches.Wait()
}

// fetchShardStates fills in the states of entries whose inodes share a shard.
func (c *Client) fetchShardStates(ctx context.Context, entries []*namespacepb.DirectoryEntry) error {
	request := &namespacepb.GetInodesRequest{Inodes: make([]uint64, len(entries))}
	for index, entry := range entries {
		request.Inodes[index] = entry.Entry.GetInode()
	}
	response, err := callShard(ctx, c, ids.Inode(request.Inodes[0]), namespacepb.GetInodes, request)
	if err != nil {
		return err
	}
	states := make(map[uint64]*namespacepb.InodeState, len(response.States))
	for _, state := range response.States {
		states[state.Attributes.GetInode()] = state
	}
	for _, entry := range entries {
		state := states[entry.Entry.GetInode()]
		if state == nil {
			// Only a read of a single inode waits for the transactions that change it.
			single, err := c.GetState(ctx, ids.Inode(entry.Entry.GetInode()))
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return err
			}
			state = single.InodeState
		}
		entry.State = restoreLastLink(state)
	}
	return nil
}
