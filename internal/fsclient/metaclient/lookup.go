package metaclient

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxDanglingReads is how often in a row an entry may name the same deleted
// inode. A race explains two: a link count is never too low (N3).
const maxDanglingReads = 4

// lookupStoredName is Lookup in the directory inode or partition that stores name.
func (c *Client) lookupStoredName(
	ctx context.Context, caller *namespacepb.Caller, directory ids.Inode, name string,
) (State, error) {
	key := leasepb.Key{Directory: directory, Name: name}
	var subdirectory ids.Inode
	var state State
	c.readLeased(ctx, key, func() bool {
		subdirectory, state = c.lookupCached(caller, key)
		return subdirectory != 0
	})
	if state.IsCached() {
		return state, nil
	}
	return c.resolveEntry(ctx, key, func() (*namespacepb.Entry, State, error) {
		if subdirectory == 0 {
			return c.readEntry(ctx, caller, key)
		}
		entry := &namespacepb.Entry{Inode: uint64(subdirectory), Type: syscall.S_IFDIR}
		subdirectory = 0
		return entry, State{}, nil
	})
}

// readLeased calls readCache, which reports whether key is leased. After a miss it
// waits for a renewal that may deliver key, if there is one, and calls it again.
func (c *Client) readLeased(ctx context.Context, key leasepb.Key, readCache func() bool) bool {
	return readCache() || c.leases.WaitForSharedLease(ctx, c.getShard(key.Directory), key) && readCache()
}

// resolveEntry completes readEntry with the inode's state if that is on another
// shard. If a concurrent rename or unlink has deleted the inode, the name may
// refer to another one by now, so it repeats readEntry (N2).
func (c *Client) resolveEntry(ctx context.Context, key leasepb.Key, readEntry func() (*namespacepb.Entry, State, error)) (State, error) {
	var deletedInode ids.Inode
	for danglingCount := 0; danglingCount < maxDanglingReads; danglingCount++ {
		entry, state, err := readEntry()
		if err != nil || state.InodeState != nil {
			return state, err
		}
		inode := ids.Inode(entry.GetInode())
		if entry.IsDirectory() {
			state, err = c.GetDirectoryPermissions(ctx, inode)
		} else {
			state, err = c.GetState(ctx, inode)
		}
		if isDeleted := errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.GetLinkCount() == 0; !isDeleted {
			return state, err
		}
		if inode != deletedInode {
			deletedInode, danglingCount = inode, 0
		}
	}
	return State{}, fserr.New(fserr.Corrupt, "entry %q in directory %d names the deleted inode %d", key.Name, key.Directory, deletedInode)
}

// lookupCached returns the subdirectory if its entry is leased, and its state if
// that is leased too. It leaves a denial of permission to the shard.
func (c *Client) lookupCached(caller *namespacepb.Caller, key leasepb.Key) (ids.Inode, State) {
	if key.Name == "" {
		return 0, State{}
	}
	view := c.leases.NewView()
	entry, entryRemaining := view.Get(c.getShard(key.Directory), key)
	if entryRemaining == 0 {
		return 0, State{}
	}
	if caller.GetCheckPermissions() && caller.GetUid() != 0 {
		parent := c.getCachedDirectory(&view, key.Directory)
		if !parent.IsCached() || !caller.HasAccess(parent.Attributes, namespacepb.AccessExecute) {
			return 0, State{}
		}
	}
	state := c.getCachedDirectory(&view, entry.Subdirectory)
	if state.IsCached() {
		state.LeaseRemaining, state.IsEntryLeased = min(state.LeaseRemaining, entryRemaining), true
		c.leaseHitCount.Inc()
	}
	return entry.Subdirectory, state
}

func (c *Client) getCachedDirectory(view *leasecache.View, directory ids.Inode) State {
	value, remaining := view.Get(c.getShard(directory), leasepb.Key{Directory: directory})
	return State{InodeState: value.State, LeaseRemaining: remaining}
}

func (c *Client) readEntry(ctx context.Context, caller *namespacepb.Caller, key leasepb.Key) (*namespacepb.Entry, State, error) {
	epoch, ticket := c.session.Epoch(), c.leases.BeginRead(c.getShard(key.Directory))
	request := &namespacepb.LookupRequest{
		Directory: uint64(key.Directory), Name: []byte(key.Name), Caller: caller, LeaseHolder: ticket.Holder, Options: c.makeCachingOptions(),
	}
	response, err := callVoter(ctx, c, key.Directory, namespacepb.Lookup, request)
	if err != nil {
		return nil, State{}, err
	}
	if response.Entry.IsDirectory() && isShortLeaseUseful(response.EntryLeased, response.Hints) {
		subdirectory := ids.Inode(response.Entry.Inode)
		c.leases.Put(ticket, key, leasepb.Value{Subdirectory: subdirectory}, response.EntryLeased)
		if response.AttributesLeased && response.State != nil {
			c.leases.Put(ticket, leasepb.Key{Directory: subdirectory}, leasepb.Value{State: response.State}, true)
		}
	}
	return response.Entry, State{InodeState: response.State, Epoch: epoch}, nil
}

// makeCachingOptions returns the options of a read whose result may be leased.
func (c *Client) makeCachingOptions() *namespacepb.ReadOptions {
	return &namespacepb.ReadOptions{Session: uint64(c.session.ID())}
}

// isShortLeaseUseful keeps the reads of a shared key from starting renewals of short leases.
func isShortLeaseUseful(isGranted bool, hints *namespacepb.ReadHints) bool {
	return isGranted || !hints.GetIsShared()
}

// GetDirectoryPermissions returns a state of directory whose mode, uid and gid
// are current. It takes a lease, so that later calls need no round trip.
func (c *Client) GetDirectoryPermissions(ctx context.Context, directory ids.Inode) (State, error) {
	var state State
	isLeased := c.readLeased(ctx, leasepb.Key{Directory: directory}, func() bool {
		state = c.getCachedDirectory(new(c.leases.NewView()), directory)
		return state.IsCached()
	})
	if isLeased {
		c.leaseHitCount.Inc()
		return state, nil
	}
	epoch, ticket := c.session.Epoch(), c.leases.BeginRead(c.getShard(directory))
	request := &namespacepb.GetInodeRequest{Inode: uint64(directory), LeaseHolder: ticket.Holder, Options: c.makeCachingOptions()}
	response, err := callVoter(ctx, c, directory, namespacepb.GetInode, request)
	if err != nil {
		return State{}, err
	}
	state = State{InodeState: response.State, Epoch: epoch}
	if state.IsDirectory() && state.Attributes.LinkCount > 0 && isShortLeaseUseful(response.AttributesLeased, response.Hints) {
		c.leases.Put(ticket, leasepb.Key{Directory: directory}, leasepb.Value{State: response.State}, response.AttributesLeased)
	}
	return state, nil
}

// getStoredState is GetState without the partitions of a split directory. It never uses the cache.
func (c *Client) getStoredState(ctx context.Context, inode ids.Inode) (State, error) {
	epoch := c.session.Epoch()
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode), Options: new(namespacepb.ReadOptions)}
	response, err := callVoter(ctx, c, inode, namespacepb.GetInode, request)
	return State{InodeState: response.GetState(), Epoch: epoch}, err
}
