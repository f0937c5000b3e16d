package simulation

import (
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// leaseClient connects the production lease cache to the simulated shards, as packages
// metaclient and leasecache do to the real ones.
type leaseClient struct {
	*leaseScenario
	id      uint64
	process *world.Process
	cache   *leasecache.Cache
	// isUnchangedSource is true for a name whose latest mutation by this client was a rename onto another of its links.
	isUnchangedSource map[leasepb.Key]bool
}

func (s *leaseScenario) newClient(id uint64, process *world.Process) *leaseClient {
	c := &leaseClient{leaseScenario: s, id: id, process: process, isUnchangedSource: map[leasepb.Key]bool{}}
	c.cache = leasecache.NewCache(leasecache.Options{
		HolderID: id, GetShard: func(slot ids.Slot) ids.GroupID { return s.getSlotGroupOn(process.Machine, slot) },
		ReadClock: func() time.Duration { return s.readMonotonicClock(process.Machine) },
		RequestExtension: func(group ids.GroupID) {
			if !s.world.DrawChance(s.skipProbability) && !s.isEnding {
				process.Go(func() { c.extendLeases(group) })
			}
		},
		RequestBatch:     func() { process.Go(c.extendBatch) },
		ObserveExtension: func(ids.GroupID, time.Duration, bool) {},
	})
	shardCount := s.shardCount
	if s.growth != nil {
		shardCount = s.growth.plannedShardCount
	}
	for index := range shardCount {
		process.Go(func() { c.pollRecalls(ids.GroupID(index + 1)) })
	}
	return c
}

func (c *leaseClient) finishCall(callStart leasecache.CallStart, update *namespacepb.LeaseUpdate) {
	for _, grant := range update.GetGrants() {
		if c.world.Counters["grant"]++; grant.IsLong {
			c.world.Counters["long grant"]++
		}
		if grant.IsLong && grant.State.GetAttributes().GetCtimeNs() > update.StableCtimeNs {
			c.world.Counters["long grant of a popular key"]++
		}
	}
	c.world.Counters["revalidated inode"] += len(update.GetRevalidatedInodes())
	if c.bug == bugExtensionWithoutRecalls && update != nil {
		update.Recalls = nil
	}
	c.cache.FinishCall(callStart, update)
	c.checkCache(c)
}

func (c *leaseClient) extendLeases(group ids.GroupID) {
	callStart, request := c.cache.BeginExtension(group)
	c.finishCall(callStart, c.sendExtension(request))
}

// extendBatch delays and loses the extensions of a batch, as a relay may.
func (c *leaseClient) extendBatch() {
	callStarts, request := c.cache.BeginBatch()
	response := &leasepb.ExtendBatchResponse{Updates: make([]*namespacepb.LeaseUpdate, len(callStarts))}
	for index, extension := range request.Extensions {
		if !c.world.DrawChance(c.skipProbability) && !c.isEnding {
			c.world.Counters["batched extension"]++
			response.Updates[index] = c.sendExtension(extension)
			c.world.Sleep(c.world.DrawDuration(0, c.leaseSettings.duration/2))
		}
	}
	c.cache.FinishBatch(callStarts, response)
	c.checkCache(c)
}

// sendExtension returns nil if the call fails.
func (c *leaseClient) sendExtension(request *leasepb.ExtendRequest) *namespacepb.LeaseUpdate {
	update, _ := raftcluster.CallLeader(c.Cluster, ids.GroupID(request.Group),
		serveOnShard(func(l *shardLeader) (*namespacepb.LeaseUpdate, error) {
			if err := l.ReadIndex(l.ctx); err != nil {
				return nil, err
			}
			if c.world.DrawChance(0.02) {
				l.Leases.PrepareTransfer() // This suspends the long leases, and the leader later resumes them.
			}
			return l.Leases.Extend(request)
		}))
	return update
}

func (c *leaseClient) pollRecalls(group ids.GroupID) {
	const maxWait = 300 * time.Millisecond
	for w := c.world; !c.isEnding; {
		acknowledged := c.cache.ReleaseRecalledKeys()[uint32(group)]
		update, err := raftcluster.CallLeader(c.Cluster, group,
			serveOnShard(func(l *shardLeader) (update *namespacepb.LeaseUpdate, _ error) {
				w.WaitUntil(maxWait, func() bool {
					update = l.Leases.PollRecalls(lease.HolderID(c.id), acknowledged)
					return update != nil
				})
				return update, nil
			}))
		if c.cache.ApplyRecalls(group, update); err != nil {
			w.Sleep(w.DrawDuration(0, maxWait))
		}
	}
}

// readLeasing is readShard for a read that the leader's leases serve.
func readLeasing[Request, Response any](
	c *leaseClient, inode uint64,
	read func(*lease.Leader, namespace.Reader, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return readOnLeader(c.metadata, inode, func(l *shardLeader, reader namespace.Reader) (*Response, error) {
		return read(l.Leases, reader, request)
	})
}

func (c *leaseClient) Lookup(directory uint64, name string) (*namespacepb.Entry, error) {
	leased := c.cache.Lookup(nil, ids.Inode(directory), name)
	if leased.IsExpired && c.world.DrawChance(0.5) {
		start := c.readMonotonicClock(c.process.Machine)
		c.extendLeases(c.GetSlotGroup(ids.Inode(directory).Slot()))
		c.world.Sleep(c.world.DrawDuration(0, min(2*c.leaseSettings.duration, time.Second)))
		if leased = c.cache.LookupSince(nil, ids.Inode(directory), name, start); leased.Remaining == time.Nanosecond {
			c.world.Counters["lookup from a lease that expired during its wait"]++
		}
	}
	if leased.Remaining > 0 {
		c.world.Counters["lookup from a lease"]++
	} else {
		callStart := c.cache.BeginLookup(ids.Inode(directory), name)
		request := &namespacepb.LookupRequest{Directory: directory, Name: []byte(name), Lease: callStart.Request}
		response, err := readLeasing(c, directory, (*lease.Leader).Lookup, request)
		if c.finishCall(callStart, response.GetLease()); err != nil {
			return nil, err
		}
		leased.Entry = response.Entry
	}
	if leased.Entry == nil {
		return nil, fserr.FromErrno(syscall.ENOENT)
	}
	return leased.Entry, nil
}

func (c *leaseClient) ReadDirectory(
	request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	if listing := c.cache.ListDirectory(nil, ids.Inode(request.Directory)); listing != nil {
		c.world.Counters["listing from a lease"]++
		return listing, nil
	}
	callStart := c.cache.BeginListing(ids.Inode(request.Directory))
	request = &namespacepb.ReadDirectoryRequest{Directory: request.Directory, Lease: callStart.Request}
	response, err := readLeasing(c, request.Directory, (*lease.Leader).ReadDirectory, request)
	c.finishCall(callStart, response.GetLease())
	return response, err
}

// leaseState reads an inode only for its lease, whose value checkCache verifies.
func (c *leaseClient) leaseState(inode ids.Inode) {
	callStart := c.cache.BeginCall(c.GetSlotGroup(inode.Slot()))
	callStart.Request.IncludesDirectoryState = true
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode), Lease: callStart.Request}
	if response, err := readLeasing(c, request.Inode, (*lease.Leader).GetInode, request); err == nil {
		c.finishCall(callStart, response.Lease)
	}
}

// leaseThread is one of a client's concurrent callers. It implements namespacetest.Caller.
type leaseThread struct {
	*leaseClient
	identities namespaceClient
	channel    uint32
}

func (t *leaseThread) NewRequest(operation any) *namespacepb.MutateRequest {
	request := t.identities.NewRequest(operation)
	request.Id.Channel = t.channel
	return request
}

func (t *leaseThread) Send(
	request *namespacepb.MutateRequest, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	return t.sendWith(callOwnerUntilDone, request, directorySlot)
}

type mutationHandler = func(*shardLeader) (*namespacepb.MutateResponse, error)

func (t *leaseThread) sendWith(
	call func(*metadata, ids.Inode, mutationHandler) (*namespacepb.MutateResponse, error),
	request *namespacepb.MutateRequest, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	world.Check(namespace.ValidateMutation(request))
	mutation := t.cache.BeginMutation(request)
	response, err := call(t.metadata, request.GetRoutingInode(),
		func(l *shardLeader) (*namespacepb.MutateResponse, error) {
			response, err := l.Driver.Mutate(lease.WithRequester(l.ctx, mutation.Request),
				request.CloneVT(), directorySlot)
			if err != nil {
				return nil, err
			}
			return l.Leases.GrantMutation(mutation.Request, request, response), nil
		})
	t.cache.EndMutation(mutation, response)
	for _, key := range leasepb.ListMutationKeys(request) {
		t.isUnchangedSource[key] = response.GetExisted()
	}
	if inode := ids.Inode(response.GetEntry().GetInode()); inode != 0 && !slices.Contains(t.inodes, inode) {
		t.inodes = append(t.inodes, inode)
	}
	t.checkCache(t.leaseClient)
	return response, err
}

// changeInode makes one attempt to change an inode, so that its outcome may stay unknown.
func (t *leaseThread) changeInode(inode ids.Inode) {
	w, number := t.world, uint64(inode)
	mode := w.Random.Uint32N(0o777)
	exclusive := &namespacepb.Lock{Type: namespacepb.LockType_LOCK_TYPE_EXCLUSIVE}
	request := t.NewRequest(world.DrawElement[any](w,
		&namespacepb.Commit{Inode: number, Size: w.Random.Uint64N(1 << 20)},
		&namespacepb.SetAttributes{Inode: number, Changes: &namespacepb.AttributeChanges{Mode: &mode}},
		&namespacepb.SetAttributes{Inode: number, Changes: &namespacepb.AttributeChanges{MtimeNow: true}},
		&namespacepb.SetXattr{Inode: number, Name: []byte("user.name")},
		&namespacepb.SetLock{Inode: number, Lock: exclusive},
	))
	if _, err := t.sendWith(callOwner, request, nil); fserr.Is(err, fserr.Unavailable) {
		w.Counters["mutation with an unknown outcome"]++
	}
}
