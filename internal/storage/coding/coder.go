// Package coding is a storage node's part of erasure coding. It converts cold blocks to stripes and back,
// assembles ranges from fragments, and repairs stripes during the passes of package repair.
//
// One operation converts, repairs, rebalances and drains: a node offers a block to the owners of its stripe,
// and each builds the fragment that it lacks.
//
// Invariants:
//   - A node drops a cold copy or a surplus fragment only after all owners of the stripe confirmed theirs
//     under one map, with stamps at least as high, and have reread the fragments that replace it. Its own
//     stamp, the stripe's owners and the setting must not have changed since (B5). A copy needs 11 owners,
//     and a fragment a stripe that survives the loss of any failure domain.
//   - Copies justify dropping a fragment only while coding is disabled, when no stripe justifies dropping a copy.
//     A map without any setting, as from an older backup, justifies neither.
//   - Every stored fragment and every assembled range derives from bytes that match the block's hash (B6).
package coding

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/sweep"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

const warningInterval = 10 * time.Second

// MapSource supplies the cluster map. The version never decreases, also not
// across a restart of the node.
type MapSource interface {
	// WatchMap returns the map and a channel that closes when it changes.
	WatchMap() (*placement.Map, <-chan struct{})
	// WaitForMap returns a map with at least the given version.
	WaitForMap(ctx context.Context, version ids.MapVersion) (*placement.Map, error)
}

// Store is the part of a blockstore.Store or diskset.Set that coding uses.
type Store interface {
	sweep.Store
	Lookup(hash block.Hash) (blockstore.Info, error)
	Read(ctx context.Context, hash block.Hash, offset, length int) ([]byte, error)
	Verify(hash block.Hash) (blockstore.Info, error)
	RaiseStamps(blocks []blockstore.Info) ([]bool, error)
	PutFragment(key block.Hash, stored []byte, stamp ids.Epoch) (ids.Epoch, error)
	ReadFragment(ctx context.Context, key block.Hash, offset, length int, withPrefix bool) ([]byte, error)
	MayHaveFragments() bool
	ListFragments(hash block.Hash) ([]blockstore.Info, error)
	GetUsage() (blockstore.Usage, error)
}

// Options configures a Coder. Only Registerer may be nil.
type Options struct {
	NodeID   ids.NodeID
	Store    Store
	Maps     MapSource
	Pool     *rpc.Pool
	Throttle *throttle.Throttle
	// GetCycle returns the latest GC cycle that the node knows, or nil.
	GetCycle func() *controlpb.GCCycle
	// MarkDirty schedules a repair pass over groups.
	MarkDirty func(groups ...placement.Group)
	// OnDrop is called after copies or fragments were deleted.
	OnDrop     func()
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Coder is safe for concurrent use.
type Coder struct {
	options Options

	assemblyBudget *memorybudget.Semaphore
	hedgeBudget    *rate.Limiter
	suspects       suspectSet
	// isReporting is set while a report of wrong fragments is in progress.
	isReporting atomic.Bool

	// builds merges the builds of a fragment that several holders offer concurrently.
	builds     singleflight.Group
	buildSlots chan struct{}

	// conversionDue has a value if a sweep has ended since the last conversion began.
	conversionDue chan struct{}
	lastCount     atomic.Pointer[controlpb.CodingReport]

	warnings                                                          rate.Sometimes
	builtFragments, droppedRecords, decodedReads, mismatchedFragments prometheus.Counter
}

// New returns a Coder, which does no background work before Run.
func New(options Options) *Coder {
	factory := promauto.With(options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "vulcan_storage_coding_" + name, Help: help})
	}
	coder := &Coder{
		options:        options,
		assemblyBudget: memorybudget.NewSemaphore(maxAssemblyBytes),
		hedgeBudget:    rate.NewLimiter(hedgesPerSecond, hedgesPerSecond),
		buildSlots:     make(chan struct{}, buildConcurrency),
		conversionDue:  make(chan struct{}, 1),
		warnings:       rate.Sometimes{Interval: warningInterval},
		builtFragments: newCounter("built_fragments_total", "Fragments that conversion or repair stored on this node."),
		droppedRecords: newCounter("dropped_records_total", "Copies and fragments dropped after their replacement."),
		decodedReads:   newCounter("decoded_reads_total", "Ranges that were assembled with parity."),
		mismatchedFragments: newCounter("mismatched_fragments_total",
			"Fragments that an assembly found not to match their block."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vulcan_storage_coding_fragments", Help: "Stored fragments, as last counted.",
	}, func() float64 { return float64(coder.GetReport().GetFragmentCount()) })
	return coder
}

func (coder *Coder) getMap() *placement.Map {
	clusterMap, _ := coder.options.Maps.WatchMap()
	return clusterMap
}

func (coder *Coder) isSelf(node *placement.Node) bool {
	return node != nil && node.ID == coder.options.NodeID
}

// logWarning drops repeated warnings, since one fault affects many blocks.
func (coder *Coder) logWarning(message string, attributes ...any) {
	coder.warnings.Do(func() { coder.options.Logger.Warn(message, attributes...) })
}

// isColdCopy reports whether info is a full copy that is long and old enough for conversion in cycle.
func isColdCopy(info blockstore.Info, cycle *controlpb.GCCycle) bool {
	return !info.IsFragment() && info.Length >= fragment.MinBlockLength &&
		uint64(info.Stamp) < min(cycle.GetColdEpoch(), cycle.GetHorizon())
}
