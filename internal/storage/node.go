// Package storage assembles a storage node: the block store, the calls that
// clients make on it, and the background work of repair, sweeping, compaction,
// scrubbing and probing.
//
// A node serves gets as soon as its store is open. It takes puts and confirms
// copies only after it has registered, which returns the control group's
// current map. Its map version therefore never decreases across a restart,
// whatever its disk holds, and no map is stored.
package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/clustertime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
	"github.com/vulcan-fs/vulcan/internal/storage/diskset"
	"github.com/vulcan-fs/vulcan/internal/storage/probe"
	"github.com/vulcan-fs/vulcan/internal/storage/redirect"
	"github.com/vulcan-fs/vulcan/internal/storage/repair"
	"github.com/vulcan-fs/vulcan/internal/storage/scrub"
	"github.com/vulcan-fs/vulcan/internal/storage/sweep"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

const (
	defaultBackgroundBytesPerSecond = 64 << 20
	defaultScrubPeriod              = 7 * 24 * time.Hour
	// slowBusyDuration spans a late heartbeat, and the time in which clients return to a node that was slow.
	slowBusyDuration = 3 * time.Second
)

// Options configures a storage node. The zero value of a tunable is its default.
type Options struct {
	// Name identifies the node in the cluster, also after its disk is replaced.
	Name string
	// Address is where other processes reach Endpoint.
	Address string
	// DataDirectories has one directory per disk.
	DataDirectories []string
	// InventoryPath is diskset.Options.InventoryPath.
	InventoryPath string
	// MetadataRecordPath is the file that remembers the newest metadata nodes. It may be empty.
	MetadataRecordPath string

	FailureDomain string
	MetaAddresses []string
	Endpoint      *rpc.Endpoint
	Logger        *slog.Logger
	Registerer    prometheus.Registerer

	// CapacityBytes limits the use of each disk. The default is the whole disk.
	CapacityBytes int64
	// BackgroundBytesPerSecond limits repair and compaction while clients use
	// the node. It is per disk, and the default is 64 MiB/s.
	BackgroundBytesPerSecond int64
	// ScrubPeriod is the time within which every block is reread. The default is 7 days.
	ScrubPeriod time.Duration
	// FS replaces the operating system's file system, to inject faults.
	FS vfs.FS
}

// Node is a running storage node.
type Node struct {
	options  Options
	store    *diskset.Set
	control  *controlclient.Client
	throttle *throttle.Throttle
	metrics  *metrics

	// unannouncedChange closes when the attached disks change after the last registration.
	unannouncedChange watch.Value[<-chan struct{}]

	metadataRecord metadataRecord

	slowNodes placement.SlowNodes
	hotBlocks redirect.Tracker
	peers     *blockclient.Client
	// readThrough caches the hot blocks of other nodes in memory. Its copies never count as replicas (B4).
	readThrough *blockcache.Cache

	activeGetCount atomic.Int32
	// member is nil until the node has registered.
	member watch.Value[*membership]
	// lastSweep holds the sweep's fields of the next report.
	lastSweep atomic.Pointer[sweepReport]
	// lastProblem is the latest failure of the disk.
	lastProblem atomic.Pointer[problem]
	// compactionDue has a value if blocks were deleted since the last compaction.
	compactionDue chan struct{}

	cancel context.CancelFunc
	done   chan struct{}
	// err is set before done is closed.
	err error
}

// membership holds the parts of a node that need its id.
type membership struct {
	registration *controlclient.Registration
	repairer     *repair.Repairer
	coder        *coding.Coder
	sweeper      sweep.Sweeper
	peerProber   *probe.PeerProber
}

// Start opens the node's store, registers its handlers on options.Endpoint and
// returns without waiting for the metadata service.
func Start(options Options) (*Node, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.FS = cmp.Or(options.FS, vfs.Default)
	diskRate := cmp.Or(options.BackgroundBytesPerSecond, defaultBackgroundBytesPerSecond)
	node := &Node{
		options: options,
		control: controlclient.New(controlclient.Options{
			MetaAddresses: options.MetaAddresses, Endpoint: options.Endpoint, Logger: options.Logger,
		}),
		throttle:      throttle.New(diskRate * int64(len(options.DataDirectories))),
		compactionDue: make(chan struct{}, 1),
		done:          make(chan struct{}),
	}
	node.lastSweep.Store(&sweepReport{})
	node.metrics = newMetrics(options.Registerer)
	err := node.metadataRecord.loadFile(options.MetadataRecordPath)
	if err != nil {
		// The other storage nodes have the same record.
		options.Logger.Warn("the node starts without a record of the metadata nodes", "error", err)
	}
	node.store, err = diskset.Open(diskset.Options{
		Directories:   options.DataDirectories,
		InventoryPath: options.InventoryPath,
		Store: blockstore.Options{
			FS:            options.FS,
			CapacityBytes: options.CapacityBytes,
			Logger:        options.Logger,
			OnCorrupt:     node.handleCorruptCopy,
		},
	})
	if err != nil {
		return nil, err
	}
	node.unannouncedChange.Store(node.store.WatchDisks())
	node.peers = node.newPeerClient()
	node.readThrough = blockcache.New(node.peers, blockcache.Options{})
	node.registerGauges()
	node.registerHandlers()
	clustertime.ServeClock(options.Endpoint)

	ctx, cancel := context.WithCancel(context.Background())
	node.cancel = cancel
	go func() {
		defer close(node.done)
		if err := node.run(ctx); ctx.Err() == nil {
			node.err = err
		}
	}()
	return node, nil
}

// Done returns a channel that closes when the node is closed, or fails permanently.
func (node *Node) Done() <-chan struct{} { return node.done }

// Err returns the failure that stopped the node. It is valid once Done is closed.
func (node *Node) Err() error { return node.err }

// Close stops the background work and closes the store.
func (node *Node) Close() error {
	node.cancel()
	<-node.done
	node.readThrough.Close()
	return node.store.Close()
}

func (node *Node) run(ctx context.Context) error {
	registration, err := node.register(ctx)
	if err != nil {
		return fmt.Errorf("register storage node %q: %w", node.options.Name, err)
	}
	defer registration.Close()
	member := node.newMembership(registration)
	node.member.Store(member)
	node.options.Logger.Info("storage node registered", "id", registration.NodeID())

	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { node.store.Run(ctx) })
	workers.Go(func() { node.announceDiskChanges(ctx, registration) })
	workers.Go(func() { node.updateMetadataRecord(ctx, registration) })
	workers.Go(func() { node.followSlowNodes(ctx, registration) })
	workers.Go(func() { member.peerProber.Run(ctx) })
	workers.Go(func() { member.repairer.Run(ctx) })
	workers.Go(func() { member.coder.Run(ctx) })
	workers.Go(func() { node.runSweeps(ctx, member) })
	workers.Go(func() { node.runCompactions(ctx) })
	workers.Go(func() { clustertime.FollowLeader(ctx, node.control) })
	workers.Go(func() {
		scrub.Run(ctx, scrub.Options{
			Disks:      node.store,
			Period:     cmp.Or(node.options.ScrubPeriod, defaultScrubPeriod),
			Logger:     node.options.Logger,
			Registerer: node.options.Registerer,
		})
	})
	select {
	case <-ctx.Done():
		return nil
	case <-registration.Done():
		return controlclient.ErrRegistrationExpired
	}
}

func (node *Node) newMembership(registration *controlclient.Registration) *membership {
	sweeper := sweep.Sweeper{Store: node.store, Marks: node.control}
	var reported repair.Status
	member := &membership{registration: registration, sweeper: sweeper}
	member.peerProber = probe.NewPeerProber(registration.NodeID(), node.control, node.options.Endpoint.Pool,
		&node.slowNodes)
	member.coder = node.newCoder(registration, member)
	member.repairer = repair.New(repair.Options{
		Coder:       member.coder,
		NodeID:      registration.NodeID(),
		Store:       node.store,
		Maps:        node.control,
		Pool:        node.options.Endpoint.Pool,
		Throttle:    node.throttle,
		SlowNodes:   &node.slowNodes,
		CheckSpread: node.peers.CheckSpread,
		FindGarbage: func(ctx context.Context, blocks []blockstore.Info) (map[block.Hash]bool, error) {
			cycle, _ := registration.WatchCycle()
			return sweeper.FindGarbage(ctx, cycle, blocks)
		},
		GetCycleEpoch: func() ids.Epoch {
			cycle, _ := registration.WatchCycle()
			return ids.Epoch(cycle.GetEpoch())
		},
		OnPass: func() {
			node.scheduleCompaction()
			if status := member.repairer.GetStatus(); status != reported {
				reported = status
				registration.SendReport()
			}
		},
		Logger:     node.options.Logger,
		Registerer: node.options.Registerer,
	})
	return member
}

// followSlowNodes keeps slowNodes current. A slow node gets no calls, but must not take itself for idle.
func (node *Node) followSlowNodes(ctx context.Context, registration *controlclient.Registration) {
	for ctx.Err() == nil {
		bitmap, changed := registration.WatchSlowNodes()
		node.slowNodes.Update(bitmap)
		if bitmap.Contains(registration.NodeID()) {
			node.throttle.MarkBusy(slowBusyDuration)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// handleCorruptCopy schedules a repair. The first pass after registration
// finds the copies that were marked before it.
func (node *Node) handleCorruptCopy(hash block.Hash) {
	node.metrics.corruptBlocks.Inc()
	if member := node.member.Load(); member != nil {
		member.repairer.MarkDirty(placement.GetGroup(hash))
	}
}
