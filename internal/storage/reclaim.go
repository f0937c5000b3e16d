package storage

import (
	"context"
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/repair"
)

const (
	sweepRetryDelay = 2 * time.Second
	// idleCheckInterval is how often a postponed compaction looks for idle time.
	idleCheckInterval = time.Second
	// A full compaction leaves at most 1 byte of garbage per this many live bytes.
	liveBytesPerGarbageByte = 25
	// Any compaction leaves at most 1 byte of garbage per this many available bytes.
	availableBytesPerGarbageByte = 4
	// A disk is almost full with less than 1 available byte per this many live bytes.
	liveBytesPerLastFreeByte = 10
)

// errBusy ends a full compaction that began while the node was idle.
var errBusy = errors.New("clients are using the node")

// sweepReport describes the last complete sweep.
type sweepReport struct {
	epoch, blockCount, byteCount, highestStamp uint64
}

// runSweeps sweeps each GC cycle that the node learns of, until ctx ends.
func (node *Node) runSweeps(ctx context.Context, member *membership) {
	// Listing the owned groups takes milliseconds on a large cluster.
	var ownedGroups []placement.Group
	var ownedVersion ids.MapVersion
	for {
		cycle, nextCycle := member.registration.WatchCycle()
		disksChanged := node.store.WatchDisks()
		var retry <-chan time.Time
		if cycle != nil {
			if clusterMap := node.control.GetMap(); clusterMap.RepairVersion() != ownedVersion {
				ownedGroups, ownedVersion = clusterMap.ListOwnedGroups(member.registration.NodeID()),
					clusterMap.RepairVersion()
			}
			if err := node.sweepCycle(ctx, member, cycle, nextCycle, ownedGroups); err != nil && ctx.Err() == nil {
				node.options.Logger.Warn("sweep failed", "cycle", cycle.Epoch, "error", err)
				retry = time.After(sweepRetryDelay)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-nextCycle:
		case <-disksChanged:
		case <-retry:
		}
		if isClosed(disksChanged) {
			member.repairer.SetAudit(repair.Audit{}) // The last audit may have counted a detached disk.
		}
	}
}

// sweepCycle reports a cycle as swept only when its space is back on the disk,
// as far as the node's load justifies the copying.
func (node *Node) sweepCycle(
	ctx context.Context, member *membership, cycle *controlpb.GCCycle, nextCycle <-chan struct{},
	ownedGroups []placement.Group,
) error {
	result, err := member.sweeper.Sweep(ctx, cycle, ownedGroups)
	node.metrics.sweptBlocks.Add(float64(result.DeletedCount))
	node.metrics.sweptBytes.Add(float64(result.DeletedBytes))
	defer node.scheduleCompaction()
	if err != nil {
		return err
	}
	member.coder.ObserveSweep()
	audit := repair.Audit{Missing: result.Missing, CycleEpoch: ids.Epoch(cycle.Epoch), IsRequested: cycle.IsRequested}
	if !result.IsTruncated() {
		audit.Version = ids.MapVersion(cycle.MapVersion)
	}
	auditCounted := member.repairer.SetAudit(audit)
	if err := node.compactForCycle(ctx, cycle); err != nil {
		return err
	}
	// The report of the sweep includes its audit, so that the status after 'vulcan gc run' is current.
	select {
	case <-auditCounted:
	case <-nextCycle:
	case <-ctx.Done():
	}
	node.lastSweep.Store(&sweepReport{
		epoch: cycle.Epoch, blockCount: result.DeletedCount, byteCount: result.DeletedBytes,
		highestStamp: uint64(result.HighestStamp),
	})
	member.registration.SendReport()
	return nil
}

func (node *Node) compactForCycle(ctx context.Context, cycle *controlpb.GCCycle) error {
	if cycle.IsRequested {
		return node.compactStore(ctx, true, node.throttle.Wait)
	}
	_, err := node.compactForLoad(ctx)
	return err
}

func (node *Node) scheduleCompaction() {
	watch.Notify(node.compactionDue)
}

// runCompactions frees the space of deleted blocks: the cheap part immediately, and
// the rest when clients leave the node idle.
func (node *Node) runCompactions(ctx context.Context) {
	var isPostponed bool
	for {
		var idleCheck <-chan time.Time
		if isPostponed {
			idleCheck = time.After(idleCheckInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-idleCheck:
			if node.throttle.IsBusy() {
				continue
			}
		case <-node.compactionDue:
		}
		var err error
		if isPostponed, err = node.compactForLoad(ctx); err != nil && ctx.Err() == nil {
			node.options.Logger.Warn("compaction failed", "error", err)
			isPostponed = ctxtime.Sleep(ctx, sweepRetryDelay)
		}
	}
}

// compactForLoad compacts fully for as long as the node is idle. Otherwise it
// does only the cheap part, and reports that the rest is postponed.
func (node *Node) compactForLoad(ctx context.Context) (isPostponed bool, err error) {
	checkIdle := func(context.Context, int) error {
		if node.throttle.IsBusy() {
			return errBusy
		}
		return nil
	}
	if !node.throttle.IsBusy() {
		if err := node.compactStore(ctx, true, checkIdle); !errors.Is(err, errBusy) {
			return false, err
		}
	}
	return true, node.compactStore(ctx, false, node.throttle.Wait)
}

// compactStore compacts all disks in parallel.
func (node *Node) compactStore(
	ctx context.Context, isFullCompaction bool, pace func(context.Context, int) error,
) error {
	return node.store.ForEachDisk(ctx, func(ctx context.Context, store *blockstore.Store) error {
		return compactDisk(ctx, store, isFullCompaction, pace)
	})
}

// compactDisk tolerates less garbage as the disk fills, and none on a full one.
func compactDisk(
	ctx context.Context, store *blockstore.Store, isFullCompaction bool, pace func(context.Context, int) error,
) error {
	usage, err := store.GetUsage()
	if err != nil {
		return err
	}
	maxGarbageBytes := usage.AvailableBytes / availableBytesPerGarbageByte
	if usage.AvailableBytes < min(usage.GarbageBytes, usage.LiveBytes/liveBytesPerLastFreeByte) {
		// Throttling would turn a shortage of space into failed puts.
		pace = func(context.Context, int) error { return nil }
	}
	if isFullCompaction {
		maxGarbageBytes = min(maxGarbageBytes, usage.LiveBytes/liveBytesPerGarbageByte)
	}
	return store.Compact(ctx, maxGarbageBytes, pace)
}
