package filedata

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commits        prometheus.Counter
	failedWriters  prometheus.Counter
	compactedBytes prometheus.Counter
	holdUpdates    prometheus.Counter

	reservationCalls prometheus.Counter
	outageRetries    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, buffers *bufferBudget) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "vulcan_client_" + name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vulcan_client_write_buffer_bytes", Help: "Memory of the writes that are not uploaded yet.",
	},
		func() float64 { return float64(buffers.allocatedBytes.Load()) })
	return &metrics{
		commits: newCounter("commits_total", "File versions that were saved."),
		failedWriters: newCounter("failed_writers_total",
			"Working copies whose changes were lost to a failed upload or commit."),
		compactedBytes: newCounter("compacted_bytes_total",
			"Saved bytes that were uploaded again to merge small extents."),
		holdUpdates: newCounter("hold_updates_total", "Mutations that recorded or released a hold."),

		reservationCalls: newCounter("reservation_calls_total", "Calls that recorded or renewed a quota reservation."),
		outageRetries:    newCounter("outage_retries_total", "Calls for open files that timed out and were repeated."),
	}
}
