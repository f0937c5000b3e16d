package control

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const metricPrefix = "vulcan_control_"

// statusGauges are exported by the control leader only.
var statusGauges = []struct {
	description *prometheus.Desc
	getValue    func(*controlpb.Status) uint64
}{
	{describeGauge("map_version", "Version of the cluster map."), (*controlpb.Status).GetMapVersion},
	{describeGauge("gc_epoch", "Current GC epoch."), (*controlpb.Status).GetEpoch},
	{describeGauge("gc_horizon", "Lowest epoch of any session at the last GC cycle."), (*controlpb.Status).GetHorizon},
	{
		describeGauge("sessions", "Live client sessions."),
		func(s *controlpb.Status) uint64 { return uint64(s.SessionCount) },
	},
	{
		describeGauge("problems", "Conditions that make the cluster unhealthy."),
		func(s *controlpb.Status) uint64 { return uint64(s.CountErrors()) },
	},
	{
		describeGauge("warnings", "Conditions that need attention, but leave the cluster healthy."),
		func(s *controlpb.Status) uint64 { return uint64(len(s.Problems) - s.CountErrors()) },
	},
	{describeGauge("storage_nodes", "Storage nodes that are not removed."), func(s *controlpb.Status) uint64 {
		return uint64(len(s.StorageNodes))
	}},
	{
		describeGauge("storage_nodes_up", "Storage nodes with a recent heartbeat and no impairment."),
		func(s *controlpb.Status) uint64 { return uint64(controlpb.CountUp(s.StorageNodes)) },
	},
	{
		describeGauge("storage_nodes_needed", "Storage nodes that are down and may hold needed copies."),
		countNeededNodes,
	},
	{describeGauge("unavailable_blocks", "Blocks without a reachable copy, once per owner."), countUnavailableBlocks},
	{describeGauge("metadata_nodes", "Metadata nodes that are not removed."), func(s *controlpb.Status) uint64 {
		return uint64(len(s.MetadataNodes))
	}},
	{describeGauge("metadata_nodes_up", "Metadata nodes with a recent heartbeat."), func(s *controlpb.Status) uint64 {
		return uint64(controlpb.CountUp(s.MetadataNodes))
	}},
	{
		describeGauge("capacity_bytes", "Logical capacity of the cluster."),
		func(s *controlpb.Status) uint64 { return s.Usage.CapacityBytes },
	},
	{
		describeGauge("available_bytes", "Logical bytes that can still be written."),
		func(s *controlpb.Status) uint64 { return s.Usage.AvailableBytes },
	},
	{
		describeGauge("coded_bytes", "Size of the blocks that are stored as fragments."),
		func(s *controlpb.Status) uint64 { return s.Coding.GetCodedBytes() },
	},
	{
		describeGauge("coding_saved_bytes", "Raw bytes that fragments save over three copies."),
		func(s *controlpb.Status) uint64 { return s.Coding.GetSavedBytes() },
	},
	{
		describeGauge("coding_pending_bytes", "Size of the blocks that wait for conversion, in either direction."),
		func(s *controlpb.Status) uint64 { return s.Coding.GetPendingBytes() },
	},
	{describeGauge("inodes", "Linked inodes."), func(s *controlpb.Status) uint64 { return s.Usage.InodeCount }},
}

var slowNodesGauge = describeGauge("storage_nodes_slow", "Storage nodes that clients try last because they are slow.")

func describeGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, nil, nil)
}

// metrics holds the counters of the service, and collects statusGauges.
type metrics struct {
	service         *Service
	expiredSessions prometheus.Counter
	cycles          *prometheus.CounterVec
	cycleSeconds    prometheus.Gauge

	discardedHistoryBytes prometheus.Counter
	discardedHistoryItems prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, service *Service) *metrics {
	factory := promauto.With(registerer)
	result := &metrics{
		service: service,
		expiredSessions: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "expired_sessions_total", Help: "Sessions that were not renewed, or lagged.",
		}),
		cycles: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "gc_cycles_total", Help: "GC cycles by result.",
		}, []string{"result"}),
		cycleSeconds: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "gc_cycle_seconds", Help: "Duration of the last GC cycle, without the sweep.",
		}),
		discardedHistoryBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "history_discarded_bytes_total",
			Help: "History discarded early because space was low.",
		}),
		discardedHistoryItems: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "history_discarded_items_total",
			Help: "Items of history discarded early for lack of space.",
		}),
	}
	if registerer != nil {
		registerer.MustRegister(result)
	}
	return result
}

func (m *metrics) recordCycle(duration time.Duration, err error) {
	if err != nil {
		m.cycles.WithLabelValues("failed").Inc()
		return
	}
	m.cycles.WithLabelValues("complete").Inc()
	m.cycleSeconds.Set(duration.Seconds())
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- backlogGauge
	descriptions <- slowNodesGauge
	descriptions <- projectUsedGauge
	descriptions <- projectLimitGauge
	for _, gauge := range statusGauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	if current := m.service.leader.Load(); current != nil {
		samples <- current.measureReclaimBacklog()
		samples <- prometheus.MustNewConstMetric(slowNodesGauge, prometheus.GaugeValue,
			float64(current.avoidance.Load().Bitmap.CountNodes()))
		current.collectProjectMetrics(samples)
		status := current.buildStatus()
		for _, gauge := range statusGauges {
			samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue,
				float64(gauge.getValue(status)))
		}
	}
}

func countNeededNodes(status *controlpb.Status) (count uint64) {
	for _, node := range status.StorageNodes {
		if !node.IsUp && !node.IsDrained {
			count++
		}
	}
	return count
}

func countUnavailableBlocks(status *controlpb.Status) (count uint64) {
	for _, node := range status.StorageNodes {
		if node.IsUp {
			count += node.Report.GetUnavailableBlockCount()
		}
	}
	return count
}
