package storage

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// problemLifetime is how long heartbeats report a failed write.
const problemLifetime = time.Minute

// problem is a failure that an operator should see.
type problem struct {
	message string
	time    time.Time
}

// buildReport returns the content of the next heartbeat.
func (node *Node) buildReport() *controlpb.StorageReport {
	lastSweep := node.lastSweep.Load()
	usage, err := node.store.GetUsage()
	report := &controlpb.StorageReport{
		CapacityBytes:   uint64(usage.CapacityBytes),
		UsedBytes:       uint64(usage.LiveBytes + usage.GarbageBytes),
		AvailableBytes:  uint64(usage.AvailableBytes),
		BlockCount:      uint64(usage.BlockCount),
		SweptEpoch:      lastSweep.epoch,
		SweptBlockCount: lastSweep.blockCount,
		SweptBytes:      lastSweep.byteCount,
		HighestStamp:    lastSweep.highestStamp,
		ServedBytes:     node.metrics.getBytes.Load(),
		Disks:           buildDiskReports(node.store),
	}
	if current := node.control.GetMap(); current != nil {
		report.RecordedEpoch = node.metadataRecord.getEpoch(current.Record())
	}
	report.DiskReadBytes, report.DiskWrittenBytes = getDiskTraffic()
	disk := node.store.GetCondition()
	report.DiskFault, report.DiskLatencyNanoseconds = disk.Fault, int64(disk.Latency)
	report.LoadBytesPerSecond = disk.LoadBytesPerSecond
	if err != nil {
		report.Problem = err.Error()
	} else if last := node.lastProblem.Load(); last != nil && time.Since(last.time) < problemLifetime {
		report.Problem = last.message
	}
	if member := node.member.Load(); member != nil {
		status := member.repairer.GetStatus()
		report.CleanVersion, report.DegradedBlockCount = uint64(status.CleanVersion), uint64(status.DegradedCount)
		report.RequestedBlockCount, report.AuditedVersion = uint64(status.RequestedCount), uint64(status.AuditedVersion)
		report.SettledVersion = uint64(status.SettledVersion)
		report.UnavailableBlockCount = uint64(status.UnavailableCount)
		report.HandoffBlockCount = uint64(status.HandoffCount)
		report.FallbackWriteCount, report.SpreadWriteCount = member.repairer.GetFallbackWriteCounts()
		report.Transfers, report.Coding = member.peerProber.ListReports(), member.coder.GetReport()
	}
	report.DegradedBlockCount += uint64(usage.UnverifiedCount)
	if node.store.HasReplacedDirectory() || isClosed(node.unannouncedChange.Load()) {
		// These may count on the blocks of a detached disk.
		report.CleanVersion, report.SettledVersion, report.AuditedVersion = 0, 0, 0
	}
	return report
}

func (node *Node) recordWriteFailure(ctx context.Context, err error) {
	kind := fserr.Classify(err).Kind
	node.metrics.failedWrites.WithLabelValues(kind.String()).Inc()
	switch {
	case kind == fserr.NoSpace:
		node.scheduleCompaction()
	case ctx.Err() == nil && (kind == fserr.Unavailable || kind == fserr.Internal):
		node.lastProblem.Store(&problem{message: err.Error(), time: time.Now()})
	}
}

const metricPrefix = "vulcan_storage_"

type metrics struct {
	getBytes atomic.Uint64 // Heartbeats report it too.

	putBytes, redirects, corruptBlocks, sweptBlocks, sweptBytes prometheus.Counter
	putSeconds, getSeconds                                      prometheus.Histogram
	failedWrites                                                *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(50e-6, 2, 18),
		})
	}
	return &metrics{
		putBytes:      newCounter("put_bytes_total", "Bytes of acknowledged puts."),
		redirects:     newCounter("redirects_total", "Gets of hot blocks that were sent to a mount or a cache node."),
		corruptBlocks: newCounter("corrupt_blocks_total", "Copies that failed verification."),
		sweptBlocks:   newCounter("swept_blocks_total", "Blocks deleted as garbage."),
		sweptBytes:    newCounter("swept_bytes_total", "Bytes of the blocks deleted as garbage."),
		putSeconds:    newHistogram("put_seconds", "Time to verify a block and make it durable."),
		getSeconds:    newHistogram("get_seconds", "Time to read a block or a range."),
		failedWrites: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "failed_writes_total", Help: "Puts that the block store failed, by kind of error.",
		}, []string{"kind"}),
	}
}

func (node *Node) registerGauges() {
	if node.options.Registerer != nil {
		node.options.Registerer.MustRegister(diskCollector{node.store})
	}
	factory := promauto.With(node.options.Registerer)
	addGauge := func(name, help string, getValue func(blockstore.Usage) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			usage, _ := node.store.GetUsage() // A disk that does not answer counts with its last values.
			return float64(getValue(usage))
		})
	}
	addGauge("blocks", "Stored blocks.", func(usage blockstore.Usage) int64 { return usage.BlockCount })
	addGauge("live_bytes", "Disk space of the stored blocks.",
		func(usage blockstore.Usage) int64 { return usage.LiveBytes })
	addGauge("garbage_bytes", "Disk space that compaction can free.",
		func(usage blockstore.Usage) int64 { return usage.GarbageBytes })
	addGauge("available_bytes", "Disk space left for puts.",
		func(usage blockstore.Usage) int64 { return usage.AvailableBytes })
	addGauge("capacity_bytes", "Capacity of the node.",
		func(usage blockstore.Usage) int64 { return usage.CapacityBytes })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "degraded_blocks", Help: "Stored blocks known to have fewer than three good copies.",
	}, func() float64 { return float64(node.buildReport().DegradedBlockCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "requested_blocks",
		Help: "Referenced blocks that the node owns, lacks and has requested from other nodes.",
	}, func() float64 { return float64(node.buildReport().RequestedBlockCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: metricPrefix + "get_bytes_total", Help: "Bytes served to clients and peers.",
	}, func() float64 { return float64(node.metrics.getBytes.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: metricPrefix + "index_rebuilds_total", Help: "Rebuilds of the block index from the segments.",
	}, func() float64 { return float64(node.store.GetRebuildCount()) })
}
