// Package repair keeps each block on the three owners of its placement group.
// One mechanism serves lost and corrupt copies, writes that skipped an owner,
// rebalancing and draining: a node offers its blocks of a dirty group to the
// group's owners, which fetch what they lack, and then drops its surplus copies.
// The next candidate takes the copy of a full owner until that has space.
//
// A group becomes dirty when its candidates change or one of them restarts,
// when the node takes a put as a non-owner, when a copy is corrupt, when an
// owner's audit asks for it, and periodically.
//
// Invariants:
//   - A surplus copy is dropped only after three owners confirmed a durable,
//     reread copy with a stamp at least as high, and only if the stamp has not
//     changed since. None of the four nodes may know of a change to the group's
//     candidates after the map of the offer (B4).
//   - Repair copies stamps and never generates one.
//   - The node reports a map version as clean only when every block that it had
//     under that map is on its owners, is garbage, or has three copies and waits
//     on a candidate for its handoff or for a full owner. Readers may then stop
//     trying the candidates of older maps (B3).
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
	"github.com/vulcan-fs/vulcan/internal/storage/sweep"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

const (
	// batchDelay collects dirty groups into one pass.
	batchDelay = 500 * time.Millisecond
	// A pass that leaves work is retried after a delay between these.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 10 * time.Second
	// fullPassInterval is the period of the comparison of all groups.
	fullPassInterval = 24 * time.Hour
	warningInterval  = 10 * time.Second
)

// Store is the part of a blockstore.Store or diskset.Set that repair uses.
type Store interface {
	sweep.Store
	Put(hash block.Hash, data []byte, stamp ids.Epoch, hint blockstore.CacheHint) (ids.Epoch, error)
	RaiseStamps(blocks []blockstore.Info) ([]bool, error)
	Verify(hash block.Hash) (blockstore.Info, error)
	MayHaveFragments() bool
	HasMark(mark placement.Mark) (bool, error)
	GetUsage() (blockstore.Usage, error)
}

// Options configures a Repairer. Only Registerer and SlowNodes may be nil.
type Options struct {
	NodeID ids.NodeID
	Store  Store
	Maps   coding.MapSource
	// Coder repairs the stripes of fragments.
	Coder    *coding.Coder
	Pool     *rpc.Pool
	Throttle *throttle.Throttle
	// SlowNodes are the last sources of fetches, and their handoffs do not start before the deadline.
	SlowNodes *placement.SlowNodes
	// FindGarbage returns those of blocks, which are in hash order, that the
	// latest complete marks identify as garbage.
	FindGarbage func(ctx context.Context, blocks []blockstore.Info) (map[block.Hash]bool, error)
	// CheckSpread is the method of blockclient.Client.
	CheckSpread func(ctx context.Context, holder *placement.Node, hashes []block.Hash, minStamps []ids.Epoch) []bool
	// GetCycleEpoch returns the epoch of the latest GC cycle that the node knows.
	GetCycleEpoch func() ids.Epoch
	// OnPass is called after each pass, which may have changed the Status and
	// deleted blocks.
	OnPass     func()
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Status is the outcome of the passes so far.
type Status struct {
	// CleanVersion is the latest map under which a pass left no work, except for
	// handoffs to full owners, or 0.
	CleanVersion ids.MapVersion
	// SettledVersion is the latest map under which a pass was unclean only because fragments outside their stripe
	// wait for a full owner, or 0.
	SettledVersion ids.MapVersion
	// DegradedCount is the number of the node's blocks known to have too few good copies in distinct domains.
	DegradedCount int64
	AuditStatus
}

// Repairer runs one node's part of repair.
type Repairer struct {
	options Options

	dirtyMu sync.Mutex
	// dirty holds the groups that the next pass compares, each with the round in
	// which it does so.
	dirty map[placement.Group]round
	// dirtySignal holds a value after an addition to dirty.
	dirtySignal    chan struct{}
	handoffs       handoffQueue
	fallbackWrites *fallbackWrites
	// plannedMap is the last map whose changes are in dirty; nil makes every
	// group dirty. Only the pass loop accesses it.
	plannedMap *placement.Map
	// degradedCounts has the terms of degradedCount. Only the pass loop accesses it.
	degradedCounts map[placement.Group]int
	// storedGroupCount is the number of groups that had a block under plannedMap. Only the pass loop accesses it.
	storedGroupCount int
	// minSpreadGroupBytes is the mean group size from which a pass calls spreadCopies.
	minSpreadGroupBytes int64

	lastAudit      watch.Value[Audit]
	auditStatus    watch.Value[AuditStatus]
	cleanVersion   atomic.Uint64
	settledVersion atomic.Uint64
	degradedCount  atomic.Int64

	// fetches merges the fetches of a block that several holders offer concurrently.
	fetches singleflight.Group
	// Fallback copies, which are urgent, have their own slots so that they do not queue behind handoffs.
	ownerSlots, fallbackSlots chan struct{}

	warnings                                   rate.Sometimes
	fetchedBlocks, fetchedBytes, droppedBlocks prometheus.Counter
}

// New returns a Repairer.
func New(options Options) *Repairer {
	options.SlowNodes = cmp.Or(options.SlowNodes, new(placement.SlowNodes))
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "vulcan_storage_repair_" + name, Help: help,
		})
	}
	return &Repairer{
		warnings:       rate.Sometimes{Interval: warningInterval},
		options:        options,
		dirty:          make(map[placement.Group]round),
		degradedCounts: make(map[placement.Group]int),
		dirtySignal:    make(chan struct{}, 1),
		handoffs:       handoffQueue{added: make(chan struct{}, 1), deadlines: make(map[placement.Group]time.Time)},
		fallbackWrites: newFallbackWrites(),
		ownerSlots:     make(chan struct{}, fetchConcurrency),
		fallbackSlots:  make(chan struct{}, fetchConcurrency),
		fetchedBlocks:  newCounter("fetched_blocks_total", "Blocks that repair copied to this node."),
		fetchedBytes:   newCounter("fetched_bytes_total", "Bytes that repair copied to this node."),
		droppedBlocks:  newCounter("dropped_blocks_total", "Surplus copies dropped after their owners confirmed them."),

		minSpreadGroupBytes: minSpreadSeconds * options.Throttle.GetBytesPerSecond(),
	}
}

// GetStatus returns the current status.
func (repairer *Repairer) GetStatus() Status {
	return Status{
		CleanVersion:   ids.MapVersion(repairer.cleanVersion.Load()),
		SettledVersion: ids.MapVersion(repairer.settledVersion.Load()),
		DegradedCount:  repairer.degradedCount.Load(),
		AuditStatus:    repairer.auditStatus.Load(),
	}
}

// MarkDirty schedules a comparison of groups with their owners. It does not block.
func (repairer *Repairer) MarkDirty(groups ...placement.Group) {
	repairer.addDirty(groups, oneCopyRound)
	watch.Notify(repairer.dirtySignal)
}

// addDirty makes the next pass compare groups from the round first, unless they are due earlier.
func (repairer *Repairer) addDirty(groups []placement.Group, first round) {
	repairer.dirtyMu.Lock()
	defer repairer.dirtyMu.Unlock()
	for _, group := range groups {
		repairer.dirty[group] = min(cmp.Or(repairer.dirty[group], first), first)
	}
}

// resumeDirty returns to dirty what a pass left. A group that has become dirty
// again meanwhile keeps the earlier round.
func (repairer *Repairer) resumeDirty(unfinished map[placement.Group]round) {
	repairer.dirtyMu.Lock()
	defer repairer.dirtyMu.Unlock()
	for group, next := range unfinished {
		repairer.dirty[group] = min(cmp.Or(repairer.dirty[group], next), next)
	}
}

func (repairer *Repairer) takeDirty() map[placement.Group]round {
	repairer.dirtyMu.Lock()
	defer repairer.dirtyMu.Unlock()
	groups := repairer.dirty
	repairer.dirty = make(map[placement.Group]round)
	return groups
}

// Run repairs until ctx ends.
func (repairer *Repairer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { repairer.runAudits(ctx) })
	workers.Go(func() { repairer.scheduleHandoffs(ctx) })
	workers.Go(func() { repairer.runSpreadChecks(ctx) })

	fullPass := time.NewTicker(fullPassInterval)
	defer fullPass.Stop()
	retryDelays := backoff.New(minRetryDelay, maxRetryDelay)
	for ctx.Err() == nil {
		clusterMap, mapChanged := repairer.options.Maps.WatchMap()
		// While work is left, new dirty groups wait for the retry, so that a
		// stream of them does not repeat the failing part.
		dirtySignal, retry := repairer.dirtySignal, (<-chan time.Time)(nil)
		if repairer.runPass(ctx, clusterMap) {
			retryDelays.Reset()
		} else {
			dirtySignal, retry = nil, time.After(retryDelays.Next())
		}
		repairer.options.OnPass()
		select {
		case <-ctx.Done():
		case <-retry:
		case <-mapChanged:
			retryDelays.Reset()
		case <-dirtySignal:
			ctxtime.Sleep(ctx, batchDelay)
		case <-fullPass.C:
			repairer.plannedMap = nil
		}
	}
}

// runPass processes the dirty groups under clusterMap and reports whether it
// left no work.
func (repairer *Repairer) runPass(ctx context.Context, clusterMap *placement.Map) (isFinished bool) {
	if err := repairer.planGroups(clusterMap); err != nil {
		repairer.options.Logger.Warn("listing the placement groups failed", "error", err)
		return false
	}
	groups := repairer.takeDirty()
	pass := newPass(repairer, clusterMap)
	if pass.run(ctx, groups) {
		repairer.cleanVersion.Store(uint64(clusterMap.Version()))
	} else if pass.isSettled {
		repairer.settledVersion.Store(uint64(clusterMap.Version()))
	}
	repairer.resumeDirty(groups)
	return len(groups) == 0
}

// planGroups makes dirty the stored groups that differ between plannedMap and
// clusterMap. Any candidate counts, not only an owner: it may have held the
// third copy of a block whose put skipped an owner.
func (repairer *Repairer) planGroups(clusterMap *placement.Map) error {
	previous := repairer.plannedMap
	if previous != nil && previous.RepairVersion() == clusterMap.RepairVersion() {
		return nil
	}
	groups, err := repairer.options.Store.ListGroups()
	if err != nil {
		return err
	}
	repairer.storedGroupCount = len(groups)
	mayPostpone := repairer.mayPostponeHandoffs(clusterMap)
	repairer.addDirty(slices.DeleteFunc(groups, func(group placement.Group) bool {
		if previous == nil || hasOneOwnerLeft(clusterMap, group) {
			return false
		}
		if repairer.options.Store.MayHaveFragments() {
			return repairer.ownsUnchangedStripe(previous, clusterMap, group)
		}
		candidates := clusterMap.GetCandidates(group)
		isPostponed := mayPostpone && repairer.handoffs.hasGroup(group) && repairer.isFirstOfItsDomain(candidates)
		return (isPostponed || repairer.isOwner(clusterMap, group)) &&
			slices.EqualFunc(previous.GetCandidates(group), candidates, isSameProcess)
	}), oneCopyRound)
	repairer.plannedMap = clusterMap
	return nil
}

func isSameProcess(left, right *placement.Node) bool {
	return left.ID == right.ID && left.RegisteredVersion == right.RegisteredVersion
}

// hasOneOwnerLeft reports whether the blocks of group need a fallback copy during an outage.
func hasOneOwnerLeft(clusterMap *placement.Map, group placement.Group) bool {
	isAbsent := func(owner *placement.Node) bool { return owner.IsOutDeferred }
	return len(slices.DeleteFunc(clusterMap.GetOwners(group), isAbsent)) < outageCopyCount
}

// logWarning drops repeated warnings, since one fault affects many blocks.
func (repairer *Repairer) logWarning(message string, attributes ...any) {
	repairer.warnings.Do(func() { repairer.options.Logger.Warn(message, attributes...) })
}

func (repairer *Repairer) getMap() *placement.Map {
	clusterMap, _ := repairer.options.Maps.WatchMap()
	return clusterMap
}

func (repairer *Repairer) isOwner(clusterMap *placement.Map, group placement.Group) bool {
	return slices.ContainsFunc(clusterMap.GetOwners(group), repairer.isSelf)
}

func (repairer *Repairer) isSelf(node *placement.Node) bool {
	return node.ID == repairer.options.NodeID
}
