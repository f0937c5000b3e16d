package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
)

const (
	// heartbeatDelay exceeds the time for a storage node's counters to reach the control group.
	heartbeatDelay = 2500 * time.Millisecond
	// usagePollInterval is short enough to see each of a node's heartbeats, one per second.
	usagePollInterval = 250 * time.Millisecond
)

// StorageObserver adds to a run on Vulcan the figures that POSIX calls cannot observe.
// During a timed phase it only polls the status.
type StorageObserver struct {
	Control *controlclient.Client
	// Retention, if not nil, replaces the cluster's retention in the collections that churn requests.
	Retention *time.Duration
}

// storageUsage holds the counters of the storage nodes.
type storageUsage struct {
	servedBytes map[string]uint64 // by node name
	usedBytes   uint64
	disks       map[string]diskTraffic // by node name
}

// diskTraffic holds a storage node's counters of block device I/O.
type diskTraffic struct{ readBytes, writtenBytes uint64 }

func (r *runner) observesStorage() bool {
	return r.options.Storage != nil && r.isCoordinator()
}

// getStorageUsage returns zero values on a worker that does not observe the storage nodes.
func (r *runner) getStorageUsage() (storageUsage, error) {
	if !r.observesStorage() {
		return storageUsage{}, nil
	}
	ctxtime.Sleep(r.ctx, heartbeatDelay)
	return r.readStorageUsage()
}

func (r *runner) readStorageUsage() (storageUsage, error) {
	usage := storageUsage{servedBytes: map[string]uint64{}, disks: map[string]diskTraffic{}}
	status, err := r.options.Storage.Control.GetStatus(r.ctx)
	if err != nil {
		return usage, fmt.Errorf("read the counters of the storage nodes: %w", err)
	}
	for _, node := range status.StorageNodes {
		usage.servedBytes[node.Name] = node.Report.GetServedBytes()
		usage.disks[node.Name] = diskTraffic{node.Report.GetDiskReadBytes(), node.Report.GetDiskWrittenBytes()}
		usage.usedBytes += node.Report.GetUsedBytes()
	}
	return usage, nil
}

// storageLoad is what the storage nodes served during a phase.
type storageLoad struct {
	first, last storageUsage
	// peakBytes is the most that a node served between two of its heartbeats.
	peakBytes uint64
}

func (l *storageLoad) addSample(usage storageUsage) {
	for name, servedBytes := range usage.servedBytes {
		if previous := l.last.servedBytes[name]; servedBytes > previous {
			l.peakBytes = max(l.peakBytes, servedBytes-previous)
		}
	}
	l.last = usage
}

// setFigures reports the balance of a phase that lasted for seconds and read readBytes.
func (l *storageLoad) setFigures(report *Report, seconds, readBytes float64) {
	var total, busiest float64
	for name, servedBytes := range l.last.servedBytes {
		served := float64(servedBytes - l.first.servedBytes[name])
		total, busiest = total+served, max(busiest, served)
	}
	nodeCount := float64(len(l.last.servedBytes))
	report.setRatio("busiest_storage_node_over_mean", busiest*nodeCount, total)
	report.setRatio("busiest_storage_node_second_over_mean", float64(l.peakBytes)*nodeCount*max(seconds, 1), total)
	report.setRatio("storage_bytes_over_read_bytes", total, readBytes)
}

// setDiskFigures reports the disk traffic of a phase that lasted for seconds. It omits nodes that have restarted.
func (l *storageLoad) setDiskFigures(report *Report, seconds float64) {
	var readBytes, writtenBytes float64
	for name, last := range l.last.disks {
		if first := l.first.disks[name]; last.readBytes >= first.readBytes && last.writtenBytes >= first.writtenBytes {
			readBytes += float64(last.readBytes - first.readBytes)
			writtenBytes += float64(last.writtenBytes - first.writtenBytes)
		}
	}
	report.setRatio("disk_read_megabytes_per_second", readBytes/1e6, seconds)
	report.setRatio("disk_written_megabytes_per_second", writtenBytes/1e6, seconds)
}

// observeStorageLoad calls run, and samples the storage nodes until their counters include it.
func (r *runner) observeStorageLoad(run func() error) (load storageLoad, err error) {
	if !r.observesStorage() {
		return load, run()
	}
	if load.first, err = r.getStorageUsage(); err != nil {
		return load, err
	}
	load.last = load.first
	ctx, stopSampling := context.WithCancel(r.ctx)
	defer stopSampling()
	var sampler errgroup.Group
	sampler.Go(func() error {
		for ctxtime.Sleep(ctx, usagePollInterval) {
			usage, err := r.readStorageUsage()
			if err != nil {
				return err
			}
			load.addSample(usage)
		}
		return nil
	})
	err = run()
	time.AfterFunc(heartbeatDelay, stopSampling)
	err = cmp.Or(err, sampler.Wait())
	return load, err
}

// collectGarbage returns the disk use of the storage nodes, once a full collection and the
// compaction that follows it no longer reduce it.
func (r *runner) collectGarbage() (usedBytes float64, err error) {
	if !r.observesStorage() {
		return 0, nil
	}
	observer := r.options.Storage
	ignoreProgress := func(controlclient.Collection) {}
	if _, err := observer.Control.CollectGarbage(r.ctx, observer.Retention, ignoreProgress); err != nil {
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
