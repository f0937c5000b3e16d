// Package metaclient calls the namespace shards by inode. It routes each call
// to its shard's leader, or a read to any voter while that leader is busy. It makes
// mutations take effect once (N1), completes reads that span two shards (N2), and
// caches names and states under leases (N5).
//
// An error of the kind fserr.Unavailable means that no leader answered within
// the router's timeout or the caller's context; a mutation may then take effect,
// but not after the client's next call to that shard. Every other error is definite.
//
// Results may share memory with the cache, and must not be modified.
package metaclient

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Session is the part of controlclient.Session that a Client uses.
type Session interface {
	ID() ids.SessionID
	GetEpoch() ids.Epoch
	WaitForReplacement(ctx context.Context, expired ids.SessionID) (ids.SessionID, error)
}

// Options configures a Client.
type Options struct {
	Router *leaderclient.Router
	// GetShard returns the shard that stores a slot. It must not block.
	GetShard func(ids.Slot) ids.GroupID
	Session  Session
	// Clock is needed only by a client that calls Remove, AddReader, AcquireReaderLease or SetLeaseReleaseHook.
	Clock *hlc.Clock
	// WaitsForOutage, if not nil, reports whether the commit of a working copy is
	// repeated after a timeout, until the shard answers or has ended the session.
	WaitsForOutage func() bool
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Client is safe for concurrent use.
type Client struct {
	router        *leaderclient.Router
	getSlotShard  func(ids.Slot) ids.GroupID
	session       Session
	clock         *hlc.Clock
	readers       readerTable
	leases        *leasecache.Holder
	channels      *mutationChannelPool
	readSlots     readSlots
	firstReads    firstReads
	renewalSlots  readSlots
	listings      listingTimes
	listingCopies listingCopies
	walks         treeWalks
	prefetches    errgroup.Group
	partitions    *partition.Router

	// The leaders of busyShards are overloaded. Those of confirmingShards confirm many reads concurrently.
	busyShards, confirmingShards hintedShards

	waitsForOutage func() bool
	sessionCheck   atomic.Pointer[SessionCheck]

	queuedUnlocks retryList[queuedUnlock]
	// queuedUnlockMutex limits the queued unlocks to one mutation channel.
	queuedUnlockMutex sync.Mutex
	flocks            flockTable
	lockPolls         *semaphore.Weighted
	// cancellations has at most MaxMutationChannels elements per shard, because no mutation
	// starts on a shard that has one.
	cancellations retryList[cancellation]

	// readReportMutex is held for reading by each call of ReportUnleasedRead, so that Close waits for those.
	readReportMutex sync.RWMutex

	// ctx ends the background calls at Close.
	ctx    context.Context
	cancel context.CancelFunc

	readSeconds     prometheus.Observer
	mutationSeconds prometheus.Observer
	leaseHitCount   prometheus.Counter
}

// New returns a client. It makes no call.
func New(options Options) *Client {
	metrics := promauto.With(options.Registerer)
	callSeconds := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "vulcan_client_metadata_call_seconds",
		Help:    "Duration of calls to namespace shards, retries included.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 3, 12),
	}, []string{"kind"})
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{
		router:          options.Router,
		getSlotShard:    options.GetShard,
		session:         options.Session,
		clock:           cmp.Or(options.Clock, new(hlc.Clock)),
		leases:          leasecache.NewHolder(options.Router, options.GetShard),
		channels:        newMutationChannelPool(namespacepb.MaxMutationChannels),
		readSlots:       readSlots{slotCount: maxBusyShardReads},
		renewalSlots:    readSlots{slotCount: 1},
		lockPolls:       semaphore.NewWeighted(maxLockPolls),
		waitsForOutage:  options.WaitsForOutage,
		ctx:             ctx,
		cancel:          cancel,
		readSeconds:     callSeconds.WithLabelValues("read"),
		mutationSeconds: callSeconds.WithLabelValues("mutation"),
		leaseHitCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_directory_lease_hits_total",
			Help: "Reads that a lease answered without a call.",
		}),
	}
	client.prefetches.SetLimit(maxRunningPrefetches)
	client.partitions = partition.NewRouter(partitionShards{client})
	return client
}

// SetLeaseReleaseHook is leasecache.Cache.SetReleaseHook.
func (c *Client) SetLeaseReleaseHook(hook func(leasepb.Key)) {
	c.leases.SetReleaseHook(func(key leasepb.Key) {
		hook(key)
		c.renewReaderLease(key)
	})
	c.leases.SetOpenFileCheck(func(inode ids.Inode) bool { return c.readers.getReaders(inode).openCount > 0 })
}

// RelayAccesses calls namespacepb.RelayAccesses once, on the node that currently relays for many clients.
func (c *Client) RelayAccesses(ctx context.Context, request *namespacepb.ReportAccessesRequest) error {
	_, err := namespacepb.RelayAccesses.Call(ctx, c.router.GetPool(), c.leases.ChooseRelay(), request)
	return err
}

// Close returns the client's leases, so that no other client waits for them.
func (c *Client) Close() {
	c.readReportMutex.Lock()
	c.cancel()
	c.readReportMutex.Unlock()
	c.leases.Close()
}

// State is an inode as of one read or mutation.
type State struct {
	*namespacepb.InodeState
	// Epoch is the session's epoch from before the call. A pin at it keeps the
	// version from garbage collection.
	Epoch ids.Epoch
	// LeaseRemaining is positive if the state is from the lease cache.
	LeaseRemaining time.Duration
	// IsPartial is set for a directory from the lease cache of which only the inode number, mode,
	// owner, ACLs and project are current. The times, link count and parent may be old.
	IsPartial bool
	// IsEntryLeased is set by Lookup if LeaseRemaining also covers the entry. An
	// inode on another shard can be cached while its entry has no lease.
	IsEntryLeased bool
}

// GetInode returns the inode number.
func (s State) GetInode() ids.Inode {
	return ids.Inode(s.GetAttributes().GetInode())
}

// IsDirectory reports whether the inode is a directory.
func (s State) IsDirectory() bool {
	return s.GetAttributes().IsDirectory()
}

// IsCached reports whether the state came from the lease cache.
func (s State) IsCached() bool {
	return s.LeaseRemaining > 0
}

func (c *Client) getShard(inode ids.Inode) ids.GroupID {
	return c.getSlotShard(inode.Slot())
}

// callShard sends a read to the leader of the inode's shard.
func callShard[Request, Response any](
	ctx context.Context, c *Client, inode ids.Inode, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	defer c.observeRead(time.Now())
	if err := c.waitForCancellations(ctx, inode); err != nil {
		return nil, err
	}
	return leaderclient.Call(ctx, c.router, c.getShard(inode), method, request)
}

func (c *Client) observeRead(start time.Time) {
	c.readSeconds.Observe(time.Since(start).Seconds())
}
