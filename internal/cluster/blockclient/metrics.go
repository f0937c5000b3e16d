package blockclient

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	putBytes          prometheus.Counter
	fetchedBytes      prometheus.Counter
	corruptCopies     prometheus.Counter
	hedges            *prometheus.CounterVec
	failedAttempts    *prometheus.CounterVec
	bypasses          prometheus.Counter
	abandonedAttempts *prometheus.CounterVec
	abandonedBytes    *prometheus.CounterVec
	restoredBlocks    prometheus.Counter
	callSeconds       *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	makeCounterOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "vulcan_client_block_" + name, Help: help}
	}
	labels := []string{"operation"}
	return &metrics{
		putBytes: factory.NewCounter(makeCounterOptions("put_bytes_total",
			"Bytes of the blocks that were made durable, counted once per block.")),
		fetchedBytes: factory.NewCounter(makeCounterOptions("fetched_bytes_total",
			"Payload bytes received in answer to gets.")),
		corruptCopies: factory.NewCounter(makeCounterOptions("corrupt_copies_total",
			"Fetched copies that failed verification.")),
		hedges: factory.NewCounterVec(makeCounterOptions("hedges_total",
			"Attempts that were slow enough to justify trying a further node."), labels),
		failedAttempts: factory.NewCounterVec(makeCounterOptions("failed_attempts_total",
			"Attempts on one node that failed."), labels),
		bypasses: factory.NewCounter(makeCounterOptions("bypasses_total",
			"Pings before a large put that were slow enough to justify pinging a further node.")),
		abandonedAttempts: factory.NewCounterVec(makeCounterOptions("abandoned_attempts_total",
			"Attempts that were still in flight when their call ended."), labels),
		abandonedBytes: factory.NewCounterVec(makeCounterOptions("abandoned_bytes_total",
			"Payload bytes that abandoned attempts had sent or requested."), labels),
		restoredBlocks: factory.NewCounter(makeCounterOptions("restored_blocks_total",
			"Blocks that received further copies because a holder had failed or was late in a check.")),
		callSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "vulcan_client_block_call_seconds",
			Help:    "Duration of block calls, with retries.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 4, 10),
		}, labels),
	}
}
