package shard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

type metrics struct {
	callSeconds         *prometheus.HistogramVec
	followerReadSeconds *prometheus.HistogramVec
	recallSeconds       *prometheus.HistogramVec
	sentCommits         prometheus.Counter
	sentAborts          prometheus.Counter
	intentInquiries     prometheus.Counter
	reclaimedItems      prometheus.Counter
	directorySplits     prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	decisions := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vulcan_meta_transaction_decisions_total",
		Help: "Decisions of cross-shard transactions, counted once per participant.",
	}, []string{"outcome"})
	buckets := prometheus.ExponentialBuckets(100e-6, 3, 11)
	return &metrics{
		callSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "vulcan_meta_shard_call_seconds",
			Help:    "Duration of the calls that shard leaders on this node served.",
			Buckets: buckets,
		}, []string{"method"}),
		followerReadSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "vulcan_meta_follower_read_seconds",
			Help:    "Duration of the reads that followers on this node served for busy leaders.",
			Buckets: buckets,
		}, []string{"method"}),
		recallSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "vulcan_meta_lease_recall_seconds",
			Help:    "Time that commands waited for the recall of leases, if they had to.",
			Buckets: buckets,
		}, []string{"operation"}),
		sentCommits: decisions.WithLabelValues("commit"),
		sentAborts:  decisions.WithLabelValues("abort"),
		intentInquiries: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_meta_intent_inquiries_total",
			Help: "Times that a call or recovery met an intent and asked its decider.",
		}),
		directorySplits: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_meta_directory_splits_total",
			Help: "Directories that shard leaders on this node split into partitions.",
		}),
		reclaimedItems: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_meta_reclaimed_items_total",
			Help: "Versions, inodes and deleted entries that garbage collection removed from shards.",
		}),
	}
}

func (m *metrics) countDecision(decision *shardpb.Decision) {
	if len(decision.Committed) > 0 {
		m.sentCommits.Inc()
	} else {
		m.sentAborts.Inc()
	}
}

// observeRecallWait labels a mutation with the name of its operation, and any other command with its action.
func (m *metrics) observeRecallWait(command *shardpb.Command, wait time.Duration) {
	message := command.ProtoReflect()
	if request := command.GetMutation().GetRequest(); request.GetOperation() != nil {
		message = request.ProtoReflect()
	}
	field := message.WhichOneof(message.Descriptor().Oneofs().Get(0))
	m.recallSeconds.WithLabelValues(string(field.Name())).Observe(wait.Seconds())
}
