package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestStatusNamesShardWithReclaimBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := func(ctx context.Context, _ *namespacepb.ReclaimRequest) (*namespacepb.ReclaimResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		l := &leader{shards: &shardClient{Reclaimer: gc.NewReclaimer(t.Context(), call, reclaimTimeout)}}
		_, err := l.shards.Reclaim(t.Context(), 3, 0)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)

		var problems problem.List
		l.checkReclaimBacklog(&problems)
		require.Len(t, problems, 1)
		require.Equal(t, "garbage collection has a backlog on shards: 3 (for 15s)", problems[0].Description)

		collect := func(samples chan<- prometheus.Metric) { samples <- l.measureReclaimBacklog() }
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(collect))
		families, err := registry.Gather()
		require.NoError(t, err)
		require.Equal(t, "vulcan_control_gc_backlog_seconds", families[0].GetName())
		require.EqualValues(t, 15, families[0].Metric[0].GetGauge().GetValue())
	})
}
