package metaclient

import (
	"context"
	"errors"
	"syscall"
	"time"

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
	key := leasepb.MakeEntryKey(directory, name)
	return c.resolveEntry(ctx, key, func() (*namespacepb.Entry, State, error) {
		// A leased version is the newest at an instant after this, so a pin at epoch keeps it.
		epoch := c.session.GetEpoch()
		leased := c.leases.Lookup(caller, directory, name)
		if leased.Remaining == 0 {
			start := leasecache.ReadLeaseClock()
			defer c.waitBeforePathRead(ctx, key, leased.IsExpired, func() (isLeased, isExpired bool) {
				leased = c.leases.LookupSince(caller, directory, name, start)
				return leased.Remaining > 0, leased.IsExpired
			})()
		}
		if leased.Remaining == 0 {
			return c.readEntry(ctx, caller, key, c.leases.BeginLookup(directory, name))
		}
		if c.leaseHitCount.Inc(); leased.Entry == nil {
			return nil, State{}, fserr.FromErrno(syscall.ENOENT)
		}
		state := makeLeasedState(leased.Target, epoch)
		state.LeaseRemaining, state.IsEntryLeased = min(state.LeaseRemaining, leased.Remaining), true
		return leased.Entry, state, nil
	})
}

func makeLeasedState(leased leasecache.State, epoch ids.Epoch) State {
	return State{InodeState: leased.Value, Epoch: epoch, LeaseRemaining: leased.Remaining, IsPartial: leased.IsPartial}
}

// minPrefetchedLease is how long the leases must last that make PrefetchName unnecessary.
const minPrefetchedLease = 100 * time.Millisecond

// A name whose lease was refused more than maxPrefetchRefusals times is contended, and is not prefetched.
const maxPrefetchRefusals = 2

// PrefetchName tries to lease a name, present or absent, and its inode, so that a Lookup in the
// next moments needs no call. That Lookup reports any error.
func (c *Client) PrefetchName(ctx context.Context, caller *namespacepb.Caller, directory ids.Inode, name string) {
	_ = c.partitions.RouteLookup(ctx, uint64(directory), []byte(name), func(owner uint64) error {
		key := leasepb.MakeEntryKey(ids.Inode(owner), name)
		if c.leases.CountRefusals(key) > maxPrefetchRefusals &&
			c.leases.Lookup(caller, key.Inode, name).Remaining == 0 {
			return nil
		}
		_, err := c.resolveEntry(ctx, key, func() (*namespacepb.Entry, State, error) {
			leased := c.leases.Lookup(caller, key.Inode, name)
			if leased.Remaining < minPrefetchedLease {
				callStart := c.leases.BeginLookup(key.Inode, name)
				callStart.Request.IncludesAbsentName = true
				return c.readEntry(ctx, caller, key, callStart)
			}
			// Under load, a rename waits hundreds of milliseconds for the kernel's rename lock.
			c.leases.ExtendEarly(key.Inode)
			if leased.Entry == nil {
				return nil, State{}, fserr.FromErrno(syscall.ENOENT)
			}
			return leased.Entry, State{InodeState: leased.Target.Value, IsEntryLeased: true}, nil
		})
		return err
	})
}

// IsNameLeased reports whether a lease covers name, present or absent. It makes no call.
func (c *Client) IsNameLeased(caller *namespacepb.Caller, directory ids.Inode, name string) bool {
	owner := c.partitions.LocateName(uint64(directory), []byte(name))
	return c.leases.Lookup(caller, ids.Inode(owner), name).Remaining > 0
}

// resolveEntry completes readEntry with the inode's state if that is on another
// shard. If a concurrent rename or unlink has deleted the inode, the name may
// refer to another one by now, so it repeats readEntry (N2). If that inode is deleted
// too, the name changes faster than the round trips, and the lookup precedes the deletion.
func (c *Client) resolveEntry(
	ctx context.Context, key leasepb.Key, readEntry func() (*namespacepb.Entry, State, error),
) (State, error) {
	var deletedInode ids.Inode
	for danglingCount := 0; danglingCount < maxDanglingReads; danglingCount++ {
		epoch := c.session.GetEpoch()
		entry, state, err := readEntry()
		if err != nil || state.InodeState != nil {
			return state, err
		}
		inode := ids.Inode(entry.GetInode())
		switch {
		case entry.IsDirectory():
			state, err = c.getInodeState(ctx, inode, true, key.Name)
		case !state.IsEntryLeased && c.leases.CountRefusals(key) > 0:
			// The name is contended. The rename that replaces the inode would have to recall a lease on it.
			// A reader lease does not delay it, and spares an open that call.
			state, err = c.AcquireReaderLease(ctx, inode)
		default:
			state, err = c.GetState(ctx, inode)
		}
		if isDeleted := errors.Is(err, syscall.ESTALE) ||
			err == nil && state.Attributes.GetLinkCount() == 0; !isDeleted {
			return state, err
		}
		if inode != deletedInode {
			if deletedInode != 0 && err == nil {
				return State{InodeState: restoreLastLink(state.InodeState), Epoch: epoch}, nil
			}
			deletedInode, danglingCount = inode, 0
		}
	}
	return State{}, fserr.New(fserr.Corrupt, "entry %q in directory %d names the deleted inode %d",
		key.Name, key.Inode, deletedInode)
}

// restoreLastLink returns state with the link count from before the last unlink, for a caller that has read a
// name of the inode earlier in its operation. state may be nil.
func restoreLastLink(state *namespacepb.InodeState) *namespacepb.InodeState {
	if state == nil || state.Attributes.GetLinkCount() > 0 {
		return state
	}
	state = state.CloneVT()
	if state.Attributes.LinkCount = 1; state.Attributes.IsDirectory() {
		state.Attributes.LinkCount++
	}
	return state
}

func (c *Client) readEntry(
	ctx context.Context, caller *namespacepb.Caller, key leasepb.Key, callStart leasecache.CallStart,
) (*namespacepb.Entry, State, error) {
	epoch := c.session.GetEpoch()
	// A follower grants no lease, so the second miss of a name goes to the leader.
	options := &namespacepb.ReadOptions{AllowsFollower: c.leases.CountRefusals(key)%leaderRetryPeriod != 2}
	response, err := callVoter(ctx, c, key.Inode, namespacepb.Lookup, &namespacepb.LookupRequest{
		Directory: uint64(key.Inode), Name: []byte(key.Name), Caller: caller,
		Lease: callStart.Request, Options: options,
	})
	if c.leases.FinishCall(callStart, response.GetLease()); err == nil && response.Entry == nil {
		err = fserr.FromErrno(syscall.ENOENT)
	}
	return response.GetEntry(), State{InodeState: response.GetState(), Epoch: epoch}, err
}

// GetDirectoryPermissions returns a state of directory that may be partial. It
// takes a lease, so that later calls need no round trip.
func (c *Client) GetDirectoryPermissions(ctx context.Context, directory ids.Inode) (State, error) {
	return c.getInodeState(ctx, directory, true, "")
}

// GetLeasedState returns the state of inode, which may be partial, if that needs no call.
func (c *Client) GetLeasedState(inode ids.Inode) (state State, isLeased bool) {
	epoch := c.session.GetEpoch()
	state = makeLeasedState(c.leases.GetState(inode), epoch)
	return state, state.IsCached()
}

// getStoredState is GetState without the partitions of a split directory.
func (c *Client) getStoredState(ctx context.Context, inode ids.Inode) (State, error) {
	return c.getInodeState(ctx, inode, false, "")
}

// getInodeState takes the directoryName by which a lookup has reached inode, or "".
func (c *Client) getInodeState(
	ctx context.Context, inode ids.Inode, allowsPartial bool, directoryName string,
) (State, error) {
	epoch := c.session.GetEpoch()
	leased := c.leases.GetState(inode)
	isSufficient := func() bool { return leased.Remaining > 0 && (allowsPartial || !leased.IsPartial) }
	if !isSufficient() {
		start := leasecache.ReadLeaseClock()
		checkLeases := func() (isLeased, isExpired bool) {
			leased = c.leases.GetStateSince(inode, start)
			return isSufficient(), leased.IsExpired
		}
		if allowsPartial {
			defer c.waitBeforePathRead(ctx, leasepb.MakeDirectoryKey(inode), leased.IsExpired, checkLeases)()
		} else {
			defer c.waitBeforeRead(ctx, inode, leased.IsExpired, checkLeases)()
		}
	}
	if isSufficient() {
		c.leaseHitCount.Inc()
		return makeLeasedState(leased, epoch), nil
	}
	callStart := c.leases.BeginCall(c.getShard(inode))
	if allowsPartial {
		// A path walk continues in the directory.
		callStart.Request.MaxContentsEntries = namespacepb.SmallContentsEntries
		callStart.Request.FurtherNames = predictNextNames(ctx, directoryName)
		callStart.Request.IncludesAbsentName = true
	} else {
		callStart.Request.IncludesDirectoryState = true
	}
	return c.readInode(ctx, &namespacepb.GetInodeRequest{Inode: uint64(inode)}, callStart)
}

// readInode sets the options and the lease request of request, and sends it.
func (c *Client) readInode(
	ctx context.Context, request *namespacepb.GetInodeRequest, callStart leasecache.CallStart,
) (State, error) {
	epoch := c.session.GetEpoch()
	// A path walk needs a lease, which a follower does not grant.
	request.Options = &namespacepb.ReadOptions{AllowsFollower: callStart.Request.GetMaxContentsEntries() == 0}
	request.Lease = callStart.Request
	response, err := callVoter(ctx, c, ids.Inode(request.Inode), namespacepb.GetInode, request)
	c.leases.FinishCall(callStart, response.GetLease())
	return State{InodeState: response.GetState(), Epoch: epoch}, err
}

// readStoredDirectory returns a page of one directory inode or partition. It modifies request.
func (c *Client) readStoredDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	directory := ids.Inode(request.Directory)
	request.Options, request.Lease = &namespacepb.ReadOptions{AllowsFollower: true}, nil
	if len(request.AfterName) > 0 || request.WithStates || request.IsPartitionRead {
		return callVoter(ctx, c, directory, namespacepb.ReadDirectory, request)
	}
	listing := c.leases.ListDirectory(request.Caller, directory)
	if listing != nil && (request.Limit == 0 || len(listing.Entries) <= int(request.Limit)) {
		c.leaseHitCount.Inc()
		return listing, nil
	}
	callStart := c.leases.BeginListing(directory)
	request.Lease = callStart.Request
	response, err := callVoter(ctx, c, directory, namespacepb.ReadDirectory, request)
	c.leases.FinishCall(callStart, response.GetLease())
	return response, err
}

// checkLeasedCreate fails a create that the leases show to lack write permission. The shard
// would first recall the directory from every client, as often as Python tries to cache a module.
func (c *Client) checkLeasedCreate(request *namespacepb.MutateRequest) error {
	create := request.GetCreate()
	if create == nil || request.Caller.IsPrivileged() {
		return nil
	}
	leased := c.leases.Lookup(request.Caller, ids.Inode(create.Directory), string(create.Name))
	if leased.Remaining == 0 || leased.Entry != nil {
		return nil
	}
	if err := leased.Directory.CheckMutable(); err != nil {
		return err
	}
	return request.Caller.CheckAccess(leased.Directory, namespacepb.AccessWrite)
}
