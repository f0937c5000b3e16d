package space

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

const (
	// History is trimmed to keep lowSpacePercent of the space available.
	lowSpacePercent = 15
	// minHistoryPercent of the space stays with history until writes fail. Without it, a cluster
	// that live data has filled would discard small histories for no gain.
	minHistoryPercent = 1
	// domainShortageDelay is how long a shortage that only some failure domains have must last
	// before it costs history. Its cause is often another program's file on one disk.
	domainShortageDelay = time.Minute
	// While metadata disks are full, history loses itemTrimPercent of its items per itemTrimDelay.
	// The size of an item is unknown, so the delay lets compactions show what a trim has freed.
	itemTrimPercent = 25
	itemTrimDelay   = 30 * time.Second
	// MinHistoryItemCount items occupy a few megabytes, so discarding them would end no shortage.
	MinHistoryItemCount = 10_000
)

// Trimmer is the state of one term's decisions to discard history.
type Trimmer struct {
	// reclaimableBytes is the history that the last cycle has kept, or discarded for its sweep.
	// It is unbounded until the first cycle of a shortage, because earlier counts are outdated.
	reclaimableBytes atomic.Int64

	// The remaining fields belong to the collector.
	// lastSufficientSpaceTime is the leader's uptime when space was last seen not to be low.
	lastSufficientSpaceTime time.Duration
	// unsweptBytes were discarded in the cycles up to unsweptEpoch. The storage
	// nodes may still report them as used.
	unsweptBytes int64
	unsweptEpoch ids.Epoch
	// itemTrimDelayStart is the leader's uptime when the metadata disks were last seen
	// not to be full, or when the last trim of items ended.
	itemTrimDelayStart time.Duration
}

// getSpaceDeficits returns how many logical bytes the nodes lack of
// lowSpacePercent: as one pool, and if the copies of a block need different failure
// domains. It ignores space that other programs use on the same disks.
func getSpaceDeficits(health nodehealth.Snapshot) (pooledBytes, domainBytes, capacityBytes int64) {
	counted := selectHistoryNodes(health)
	var totalBytes, availableBytes uint64
	getTotalBytes := func(storage nodehealth.StorageNode) uint64 {
		return storage.Report.GetUsedBytes() + storage.GetAvailableBytes()
	}
	for _, storage := range counted.Storage {
		if storage.Node.HasWeight() {
			totalBytes, availableBytes = totalBytes+getTotalBytes(storage), availableBytes+storage.GetAvailableBytes()
		}
	}
	getDeficit := func(total, available uint64) int64 {
		return max(int64(total*lowSpacePercent/100)-int64(available), 0)
	}
	return getDeficit(totalBytes, availableBytes) / placement.CopyCount,
		getDeficit(SumStorableBytes(counted, getTotalBytes),
			SumStorableBytes(counted, nodehealth.StorageNode.GetAvailableBytes)),
		int64(totalBytes / placement.CopyCount)
}

// selectHistoryNodes returns the nodes whose space history may use. A node that is down but not out counts, so
// that an outage costs no history, unless writes lack space on the running nodes.
func selectHistoryNodes(health nodehealth.Snapshot) nodehealth.Snapshot {
	var running nodehealth.Snapshot
	for _, storage := range health.Storage {
		if storage.IsUp || storage.IsReportMissing() {
			running.Storage = append(running.Storage, storage)
		}
	}
	if freeBytes, reserveBytes := GetFreeBytes(running); freeBytes < reserveBytes || health.ClusterMap.GetIsFull() {
		return running
	}
	return health
}

// IsLow reports whether less than lowSpacePercent of the space is available.
func IsLow(health nodehealth.Snapshot) bool {
	pooledBytes, domainBytes, _ := getSpaceDeficits(health)
	return pooledBytes > 0 || domainBytes > 0
}

// ObserveSpace reports whether space is low at the leader's uptime elapsed.
func (t *Trimmer) ObserveSpace(current nodehealth.Snapshot, elapsed time.Duration) (isLow bool) {
	if isLow = IsLow(current); !isLow {
		t.lastSufficientSpaceTime = elapsed
		t.reclaimableBytes.Store(math.MaxInt64)
	}
	return isLow
}

// PlanTrim returns how many bytes of history to discard, and how many to keep in any case.
func (t *Trimmer) PlanTrim(current nodehealth.Snapshot, elapsed time.Duration) (excessBytes, minBytes int64) {
	if current.FindUnswept(uint64(t.unsweptEpoch)) == nil {
		t.unsweptBytes = 0
	}
	deficitBytes, domainBytes, capacityBytes := getSpaceDeficits(current)
	if t.ObserveSpace(current, elapsed) && elapsed-t.lastSufficientSpaceTime >= domainShortageDelay {
		deficitBytes = max(deficitBytes, domainBytes)
	}
	if !current.ClusterMap.GetIsFull() {
		minBytes = capacityBytes * minHistoryPercent / 100
	}
	return max(deficitBytes-t.unsweptBytes, 0), minBytes
}

// CanEndFullness reports whether the cluster is full, and the trims that are due or unswept will end that.
func (t *Trimmer) CanEndFullness(current nodehealth.Snapshot) bool {
	if !current.ClusterMap.GetIsFull() {
		return false
	}
	deficitBytes, _, _ := getSpaceDeficits(current)
	freeBytes, reserveBytes := GetFreeBytes(current)
	return freeBytes+uint64(min(deficitBytes, t.reclaimableBytes.Load())) >= GetResumeBytes(reserveBytes)
}

// IsItemTrimDue records isMetadataFull at the leader's uptime elapsed, and reports
// whether it has been true for itemTrimDelay without a trim.
func (t *Trimmer) IsItemTrimDue(isMetadataFull bool, elapsed time.Duration) bool {
	if !isMetadataFull {
		t.itemTrimDelayStart = elapsed
	}
	return elapsed-t.itemTrimDelayStart >= itemTrimDelay
}

// PlanItemTrim returns how many of the itemCount items of all histories to discard.
func (t *Trimmer) PlanItemTrim(isMetadataFull bool, elapsed time.Duration, itemCount int64) int64 {
	if !t.IsItemTrimDue(isMetadataFull, elapsed) {
		return 0
	}
	t.itemTrimDelayStart = elapsed
	return itemCount * itemTrimPercent / 100
}

// FinishItemTrim starts the delay before the next trim of items at the leader's uptime elapsed.
func (t *Trimmer) FinishItemTrim(elapsed time.Duration) { t.itemTrimDelayStart = elapsed }

// RecordHistoryBytes records the size of all histories before a cycle's trim.
func (t *Trimmer) RecordHistoryBytes(historyBytes int64) {
	t.reclaimableBytes.Store(historyBytes + t.unsweptBytes)
}

// RecordDiscard records that the sweep of the cycle epoch will free discardedBytes more.
func (t *Trimmer) RecordDiscard(discardedBytes int64, epoch ids.Epoch) {
	t.unsweptBytes, t.unsweptEpoch = t.unsweptBytes+discardedBytes, epoch
}
