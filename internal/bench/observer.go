package bench

import (
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/controlclient"
	"github.com/vulcan-fs/vulcan/internal/ctxtime"
)

// heartbeatDelay exceeds the time for a storage node's counters to reach the control group.
const heartbeatDelay = 2500 * time.Millisecond

// StorageObserver adds to a run on Vulcan the figures that POSIX calls cannot observe.
// It is never used during a timed phase.
type StorageObserver struct {
	Control *controlclient.Client
	// Retention, if not nil, replaces the cluster's retention in the collections that churn requests.
	Retention *time.Duration
}

// storageUsage holds the counters of the storage nodes.
type storageUsage struct {
	servedBytes map[string]uint64 // by node name
	usedBytes   uint64
}

func (r *runner) observesStorage() bool {
	return r.options.Storage != nil && r.isCoordinator()
}

// getStorageUsage returns zero values on a worker that does not observe the storage nodes.
func (r *runner) getStorageUsage() (storageUsage, error) {
	usage := storageUsage{servedBytes: map[string]uint64{}}
	if !r.observesStorage() {
		return usage, nil
	}
	ctxtime.Sleep(r.ctx, heartbeatDelay)
	status, err := r.options.Storage.Control.GetStatus(r.ctx)
	if err != nil {
		return usage, fmt.Errorf("read the counters of the storage nodes: %w", err)
	}
	for _, node := range status.StorageNodes {
		usage.servedBytes[node.Name] = node.Report.GetServedBytes()
		usage.usedBytes += node.Report.GetUsedBytes()
	}
	return usage, nil
}

// collectGarbage returns the disk use of the storage nodes, once a full collection and the
// compaction that follows it no longer reduce it.
func (r *runner) collectGarbage() (usedBytes float64, err error) {
	if !r.observesStorage() {
		return 0, nil
	}
	observer := r.options.Storage
	if _, err := observer.Control.CollectGarbage(r.ctx, observer.Retention, func(controlclient.Collection) {}); err != nil {
		return 0, fmt.Errorf("collect garbage: %w", err)
	}
	for previous := ^uint64(0); ; {
		usage, err := r.getStorageUsage()
		if err != nil || usage.usedBytes >= previous {
			return float64(usage.usedBytes), err
		}
		previous = usage.usedBytes
	}
}
