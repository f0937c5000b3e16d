package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/rpc"
)

var (
	queuedCallsMetric = prometheus.NewDesc("vulcan_rpc_queued_calls",
		"Calls of clients that wait because the node is saturated.", nil, nil)
	refusedCallsMetric = prometheus.NewDesc("vulcan_rpc_refused_calls_total",
		"Calls of clients that a full or slow admission queue has refused. Clients retry them.", nil, nil)
	shareCallsMetric = prometheus.NewDesc("vulcan_rpc_share_queued_calls",
		"The queued calls of a user, or of a client with a weight.", []string{"user", "client"}, nil)
	shareWaitMetric = prometheus.NewDesc("vulcan_rpc_share_wait_seconds_total",
		"The time that its calls have been queued, since it was last idle.", []string{"user", "client"}, nil)
)

// admissionCollector has series only for those who are waiting, so their number does not grow with the users.
type admissionCollector struct{ server *rpc.Server }

func (admissionCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- queuedCallsMetric
	descriptions <- refusedCallsMetric
	descriptions <- shareCallsMetric
	descriptions <- shareWaitMetric
}

func (c admissionCollector) Collect(metrics chan<- prometheus.Metric) {
	statistics, refusedCount := c.server.GetAdmissionStatistics()
	metrics <- prometheus.MustNewConstMetric(queuedCallsMetric, prometheus.GaugeValue, float64(statistics.WaiterCount))
	metrics <- prometheus.MustNewConstMetric(refusedCallsMetric, prometheus.CounterValue, float64(refusedCount))
	for _, share := range statistics.Shares {
		metrics <- prometheus.MustNewConstMetric(shareCallsMetric, prometheus.GaugeValue, float64(share.WaiterCount),
			share.User.String(), share.Client)
		metrics <- prometheus.MustNewConstMetric(shareWaitMetric, prometheus.CounterValue, share.WaitTime.Seconds(),
			share.User.String(), share.Client)
	}
}
