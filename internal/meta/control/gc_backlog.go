package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
)

// reclaimTimeout is how long a cycle waits for a shard to reclaim, before the other shards' garbage is swept.
const reclaimTimeout = 10 * time.Second

var backlogGauge = prometheus.NewDesc(metricPrefix+"gc_backlog_seconds",
	"Longest time for which a shard has been reclaiming without catching up, or 0.", nil, nil)

func (l *leader) checkReclaimBacklog(problems *problem.List) {
	var shards []string
	starts := l.shards.GetBacklogStarts()
	for _, shard := range slices.Sorted(maps.Keys(starts)) {
		shards = append(shards, fmt.Sprintf("%d (for %s)", shard, time.Since(starts[shard]).Round(time.Second)))
	}
	problem.ReportNames(problems.AddWarning, "garbage collection has a backlog on shards", shards,
		"their deleted files free space late; check the load of the metadata nodes if this persists")
}

func (l *leader) checkHorizonLags(problems *problem.List) {
	var clients []string
	for _, lag := range l.sessions.ListLags(l.state.listLiveSessions(), l.getElapsed()) {
		name, _ := l.state.getLiveSessionName(lag.Session)
		clients = append(clients, fmt.Sprintf("%.64q (for %s)", name, lag.Duration.Round(time.Second)))
	}
	problem.ReportNames(problems.AddWarning, "clients delay garbage collection", clients,
		"deleted files free no space until their snapshots or slow uploads finish; end that work if space is low")
}

func (l *leader) measureReclaimBacklog() prometheus.Metric {
	var longest time.Duration
	for _, start := range l.shards.GetBacklogStarts() {
		longest = max(longest, time.Since(start))
	}
	return prometheus.MustNewConstMetric(backlogGauge, prometheus.GaugeValue, longest.Seconds())
}
