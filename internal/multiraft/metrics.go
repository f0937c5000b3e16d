package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	logAppendSeconds prometheus.Histogram
	proposalSeconds  prometheus.Histogram
	sentEnvelopes    prometheus.Counter
	appliedCommands  prometheus.Counter
	electionsWon     prometheus.Counter
	droppedEnvelopes prometheus.Counter
	snapshotBytes    prometheus.Counter
}

func newMetrics(host *Host) *metrics {
	const prefix = "vulcan_meta_raft_"
	factory := promauto.With(host.options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGroupGauge := func(name, help string, isCounted func(Status) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (count float64) {
			for _, group := range host.ListGroups() {
				if status := group.GetStatus(); status.HasReplica && isCounted(status) {
					count++
				}
			}
			return count
		})
	}
	addGroupGauge("replicas", "Groups with a replica on this node.", func(Status) bool { return true })
	addGroupGauge("leaders", "Groups that this node leads.", func(status Status) bool { return status.IsLeader })
	addGroupGauge("leaderless_groups", "Replicas that know no leader.",
		func(status Status) bool { return status.Leader.Node == 0 })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "disk_available_bytes", Help: "Free space on the disk."},
		func() float64 { return float64(host.GetDiskStatus().AvailableBytes) })
	addDiskGauge := func(name, help string, isSet func(DiskStatus) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			if isSet(host.GetDiskStatus()) {
				return 1
			}
			return 0
		})
	}
	addDiskGauge("disk_low", "1 if the disk will soon be full.", func(disk DiskStatus) bool { return disk.IsLow })
	addDiskGauge("disk_full", "1 if only the reserve is left.",
		func(disk DiskStatus) bool { return disk.Fullness >= Full })
	addDiskGauge("disk_stalled", "1 if disk I/O is overdue.", func(disk DiskStatus) bool { return disk.IsStalled })
	addDiskGauge("disk_damaged", "1 if the node keeps a damaged directory.",
		func(disk DiskStatus) bool { return len(disk.DamagedDirectories) > 0 })
	return &metrics{
		logAppendSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "log_append_seconds", Help: "Time to write and sync one record of the shared log.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 2, 15),
		}),
		proposalSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "proposal_seconds", Help: "Time from a proposal until its leader has applied it.",
			Buckets: prometheus.ExponentialBuckets(250e-6, 2, 15),
		}),
		sentEnvelopes:   newCounter("sent_envelopes_total", "Envelopes queued for peers."),
		appliedCommands: newCounter("applied_commands_total", "Commands applied, as leader or follower."),
		electionsWon:    newCounter("elections_won_total", "Terms in which this node began to serve a group."),
		droppedEnvelopes: newCounter("dropped_envelopes_total",
			"Envelopes dropped because a peer was unreachable or slow."),
		snapshotBytes: newCounter("snapshot_sent_bytes_total", "Bytes of snapshots sent."),
	}
}
