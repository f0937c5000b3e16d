// Package multiraft runs many Raft groups over one log, one database and one
// connection per peer. It knows nothing about files.
//
// The protocol is in package core, which does no I/O. This package drives it
// with goroutines: one that writes the log (package raftlog), one per group that
// applies commands (package statestore), one per peer that sends, and a ticker.
package multiraft

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// ErrClosed is the result of Host.Err after Close.
var ErrClosed = fserr.New(fserr.Unavailable, "the Raft host is closed")

// Host runs the replicas of one node. Its methods are safe for concurrent use.
type Host struct {
	options Options
	pool    *rpc.Pool
	metrics *metrics
	log     *raftlog.Log
	store   *statestore.Store

	highWater highWaterFile
	startID   uint64

	// ctx ends when the host stops. workers counts the goroutines that Close
	// waits for; only Open and code that runs in the executor start one.
	ctx       context.Context
	stop      context.CancelCauseFunc
	workers   sync.WaitGroup
	closeOnce func() error

	executor executor
	// These four are accessed in the executor only.
	node    *core.Node
	senders map[string]*sender
	effects roundEffects
	batcher proposalBatcher

	nodeID    atomic.Uint32
	clusterID atomic.Uint64
	diskID    atomic.Uint64
	// isRunning is true once the recovery has ended.
	isRunning atomic.Bool
	isStalled atomic.Bool
	// overdueReadCount is the number of running table reads that have exceeded readStallTimeout.
	overdueReadCount atomic.Int64
	hasReserve       atomic.Bool
	diskStatus       atomic.Pointer[DiskStatus]
	waitStatus       atomic.Pointer[WaitStatus]
	lastTickTime     atomic.Pointer[time.Time]

	appendLatency minimumWindow
	// groups is replaced, never modified.
	groups     atomic.Pointer[map[ids.GroupID]*Group]
	logAppends chan logAppend
	// zeroingRequests has channels that the log writer closes after raftlog.Log.ZeroStaleFrames.
	zeroingRequests chan chan struct{}
	snapshots       snapshotService
}

// Open recovers the node's replicas, registers its handlers on endpoint.Server
// and returns without waiting for peers.
func Open(endpoint *rpc.Endpoint, options Options) (*Host, error) {
	options.setDefaults()
	host := &Host{
		options:    options,
		pool:       endpoint.Pool,
		senders:    map[string]*sender{},
		logAppends: make(chan logAppend, 1),

		zeroingRequests: make(chan chan struct{}),
	}
	host.groups.Store(&map[ids.GroupID]*Group{})
	host.diskStatus.Store(new(DiskStatus))
	host.ctx, host.stop = context.WithCancelCause(context.Background())
	host.highWater.open(options.HighWaterMarkFile)
	if err := host.recoverOrReplaceDirectory(); err != nil {
		host.stop(err)
		return nil, errors.Join(err, host.closeFiles())
	}
	host.startID, host.highWater.startCount = host.node.GetStartID(), host.node.GetStartCount()
	self := host.node.GetID()
	host.nodeID.Store(uint32(self))
	host.clusterID.Store(host.node.GetClusterID())
	formerMembers := listFormerMembers(&options, self, host.node.ListMembers())
	openedInodes, err := host.listLiveFiles()
	if err := cmp.Or(err, host.checkFormerMembers(self, formerMembers)); err != nil {
		host.stop(err)
		return nil, errors.Join(err, host.closeFiles())
	}
	host.waitStatus.Store(new(host.node.GetWaitStatus()))
	host.lastTickTime.Store(new(time.Now()))
	host.metrics = newMetrics(host)
	host.isRunning.Store(true)
	if err := host.store.Err(); err != nil {
		host.fail(err)
	}
	host.closeOnce = sync.OnceValue(host.close)
	host.executor.initialize(host.finishRound)
	host.snapshots.initialize(host)
	host.workers.Go(host.runLogWriter)
	host.workers.Go(host.runTicker)
	host.workers.Go(host.runHighWaterSyncs)
	host.workers.Go(func() { host.watchFormerMembers(self, formerMembers) })
	host.workers.Go(host.runDiskMonitor)
	host.workers.Go(func() { host.watchDirectory(openedInodes) })
	host.workers.Go(host.runCPUMonitor)
	host.workers.Go(host.runFlushesWhileFull)
	host.workers.Go(host.executor.runHandoffs)
	host.workers.Go(host.failRequestsAtStop)
	host.executor.submit(host.node.Tick)
	multiraftpb.Deliver.Handle(endpoint.Server, func(ctx context.Context, envelope *multiraftpb.Envelope) {
		// The node with the lower address dials. An echo shows that it receives the envelopes for that address.
		if envelope.Address < host.options.Address {
			host.pool.UpdateReturnPath(ctx, envelope.Address, envelope.EchoTick != 0)
		}
		host.executor.submitOrDrop(func() { host.node.Receive(envelope) })
	})
	multiraftpb.SendSnapshotPage.Handle(endpoint.Server, host.snapshots.receivePage)
	multiraftpb.GetTerm.Handle(endpoint.Server, host.getTerm)
	multiraftpb.DeclareLost.Handle(endpoint.Server, host.declareLost)
	return host, nil
}

func (host *Host) getTerm(
	_ context.Context, request *multiraftpb.GetTermRequest,
) (*multiraftpb.GetTermResponse, error) {
	group := host.GetGroup(ids.GroupID(request.Group))
	if group == nil || host.ctx.Err() != nil {
		return nil, fserr.New(fserr.Unavailable, "this node runs no replica of group %d", request.Group)
	}
	response := group.GetStatus().DescribeTerm()
	response.StartId = host.startID
	return response, nil
}

func (host *Host) recoverNode() (err error) {
	options := &host.options
	segmentBytes := options.LogRetentionBytes / 2
	fileSystem := retryingFS{options.FS, host}
	host.store, err = statestore.Open(statestore.Options{
		FS: fileSystem, Directory: options.Directory, Logger: options.Logger,
		CacheBytes: options.CacheBytes, MemTableBytes: min(max(options.LogRetentionBytes, 1<<20), 64<<20),
		ReportFailure: func(err error) {
			if host.isRunning.Load() {
				host.fail(err)
			}
		},
	})
	if err != nil {
		return err
	}
	fingerprint, err := readFingerprint(fileSystem, options.Directory)
	if err != nil {
		return err
	}
	var logState *raftlog.State
	if host.log, logState, err = raftlog.Open(fileSystem, options.Directory, segmentBytes); err != nil {
		return err
	}
	host.node, err = core.NewNode(core.Options{
		Address: options.Address, InitialMembers: options.InitialMembers, InitialGroups: options.InitialGroups,
		StickyGroups: options.StickyGroups, PrepareTransfer: options.PrepareTransfer,
		ObserveFollowerRead: options.ObserveFollowerRead,
		Fingerprint:         fingerprint, SegmentBytes: segmentBytes, Logger: options.Logger,
		ForbidsBootstrap: options.ForbidsBootstrap, HighWaterMark: host.highWater.initial,
		StartTimeMicroseconds: uint64(max(time.Now().UnixMicro(), 0)),
		Random:                rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}, (*environment)(host), logState, host.store.ReadAppliedState)
	return cmp.Or(host.store.Err(), err)
}

func (host *Host) finishRound() (effects roundEffects) {
	if host.ctx.Err() == nil {
		host.nodeID.Store(uint32(host.node.GetID()))
		host.clusterID.Store(host.node.GetClusterID())
		host.diskID.Store(host.node.GetDiskID())
		host.batcher.releaseIfDue(host.node.Propose)
		host.node.ProcessOutputs()
	}
	effects, host.effects = host.effects, roundEffects{}
	return effects
}

func (host *Host) runTicker() {
	ticker := time.NewTicker(host.options.TickInterval)
	defer ticker.Stop()
	// At most one tick waits in the executor, so a stall causes no burst.
	var isQueued atomic.Bool
	tick := func() {
		isQueued.Store(false)
		host.lastTickTime.Store(new(time.Now()))
		host.node.SetOverdueRead(host.overdueReadCount.Load() > 0)
		host.node.Tick()
		host.isStalled.Store(host.node.IsStalled())
		host.waitStatus.Store(new(host.node.GetWaitStatus()))
	}
	for {
		select {
		case <-ticker.C:
			if !isQueued.Swap(true) {
				host.executor.submit(tick)
			}
		case <-host.ctx.Done():
			return
		}
	}
}

// failRequestsAtStop fails all pending requests when the host stops, so that requests need not wait on one
// shared channel.
func (host *Host) failRequestsAtStop() {
	<-host.ctx.Done()
	host.executor.close()
	host.batcher.releaseBatch(host.node.Propose)
	host.node.Close()
	host.effects.perform()
}

// Close stops the host, waits for every Lead call and closes the database. The
// caller must first close its iterators and snapshots and stop reading.
func (host *Host) Close() error { return host.closeOnce() }

func (host *Host) close() error {
	host.stop(ErrClosed)
	host.workers.Wait()
	host.snapshots.close()
	var err error
	if errors.Is(host.Err(), ErrClosed) {
		// The next start then has nothing to apply again.
		err = host.store.Flush()
	}
	return errors.Join(err, host.closeFiles())
}

func (host *Host) closeFiles() (err error) {
	host.highWater.close()
	if host.log != nil {
		err = host.log.Close()
	}
	if host.store != nil {
		err = errors.Join(err, host.store.Close())
	}
	return err
}

// Done is closed when the host stops: after Close, or when its disk fails.
func (host *Host) Done() <-chan struct{} { return host.ctx.Done() }

// Err returns the reason why Done is closed, or nil.
func (host *Host) Err() error { return context.Cause(host.ctx) }

// AllowBootstrap ends the effect of Options.ForbidsBootstrap.
func (host *Host) AllowBootstrap() { host.executor.submit(host.node.AllowBootstrap) }

// SetImpairedNodes names the nodes that should lead no group and serve no follower read.
// They still vote, and lead if no other node can. The host retains nodeIDs.
func (host *Host) SetImpairedNodes(nodeIDs []ids.NodeID) {
	host.executor.submit(func() { host.node.SetImpairedNodes(nodeIDs) })
}

// SetSlowNodes supplies the nodes that should get no further leadership. The host retains nodeIDs.
func (host *Host) SetSlowNodes(nodeIDs []ids.NodeID) {
	host.executor.submit(func() { host.node.SetSlowNodes(nodeIDs) })
}

// GetMinAppendLatency returns the duration of the fastest log append of the last seconds.
// Load delays some appends, and a slow disk all.
func (host *Host) GetMinAppendLatency() time.Duration { return host.appendLatency.getMinimum() }

// SetNodeAddresses supplies the addresses of all nodes in the cluster map. The host retains addresses.
func (host *Host) SetNodeAddresses(addresses []string) {
	host.executor.submit(func() { host.node.SetNodeAddresses(addresses) })
}

// GetClusterID returns the id that all nodes of the cluster share, or 0 while GetNodeID does.
func (host *Host) GetClusterID() uint64 { return host.clusterID.Load() }

// GetNodeID returns this node's id, or 0 until it has bootstrapped or joined a cluster.
func (host *Host) GetNodeID() ids.NodeID { return ids.NodeID(host.nodeID.Load()) }

// GetDB returns the database of all groups, for reading only.
func (host *Host) GetDB() *pebble.DB { return host.store.GetDB() }

// GetGroup returns the handle of a group, or nil if this node has had no
// replica of it since Open. A handle stays valid until Close.
func (host *Host) GetGroup(id ids.GroupID) *Group { return (*host.groups.Load())[id] }

// ListGroups returns every handle, in order of id.
func (host *Host) ListGroups() []*Group {
	return slices.SortedFunc(maps.Values(*host.groups.Load()), func(a, b *Group) int { return int(a.id) - int(b.id) })
}
