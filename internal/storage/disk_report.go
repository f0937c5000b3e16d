package storage

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/diskset"
)

func buildDiskReports(disks *diskset.Set) (reports []*controlpb.DiskReport) {
	for _, status := range disks.ListDisks() {
		reports = append(reports, &controlpb.DiskReport{
			Directory:          strings.ToValidUTF8(status.Directory, "?"),
			Fault:              strings.ToValidUTF8(status.Fault, "?"),
			CapacityBytes:      uint64(status.CapacityBytes),
			UsedBytes:          uint64(status.LiveBytes + status.GarbageBytes),
			AvailableBytes:     uint64(status.AvailableBytes),
			BlockCount:         uint64(status.BlockCount),
			LatencyNanoseconds: int64(status.Latency),
		})
	}
	return reports
}

type diskGauge struct {
	description *prometheus.Desc
	getValue    func(*controlpb.DiskReport) float64
}

func newDiskGauge[Number uint64 | float64](name, help string, getValue func(*controlpb.DiskReport) Number) diskGauge {
	return diskGauge{
		description: prometheus.NewDesc(metricPrefix+"disk_"+name, help, []string{"directory"}, nil),
		getValue:    func(report *controlpb.DiskReport) float64 { return float64(getValue(report)) },
	}
}

var diskGauges = []diskGauge{
	newDiskGauge("blocks", "Blocks on the disk.", (*controlpb.DiskReport).GetBlockCount),
	newDiskGauge("used_bytes", "Space of the disk's segments.", (*controlpb.DiskReport).GetUsedBytes),
	newDiskGauge("available_bytes", "Space left on the disk for puts.", (*controlpb.DiskReport).GetAvailableBytes),
	newDiskGauge("capacity_bytes", "Capacity of the disk.", (*controlpb.DiskReport).GetCapacityBytes),
	newDiskGauge("probe_seconds", "Median duration of the latest probes.", func(report *controlpb.DiskReport) float64 {
		return float64(report.LatencyNanoseconds) / 1e9
	}),
	newDiskGauge("failed", "1 while the disk is unusable.", func(report *controlpb.DiskReport) float64 {
		if report.Fault != "" {
			return 1
		}
		return 0
	}),
}

// diskCollector exports diskGauges for each data directory.
type diskCollector struct{ disks *diskset.Set }

// Describe implements prometheus.Collector.
func (diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range diskGauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (collector diskCollector) Collect(samples chan<- prometheus.Metric) {
	for _, report := range buildDiskReports(collector.disks) {
		for _, gauge := range diskGauges {
			value := gauge.getValue(report)
			samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, value, report.Directory)
		}
	}
}
