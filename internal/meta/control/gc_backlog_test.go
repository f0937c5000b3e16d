package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/meta/control/session"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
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

func TestStatusNamesClientThatDelaysGarbageCollection(t *testing.T) {
	fixture := newStateFixture(t)
	l := &leader{state: fixture.state, sessions: session.NewTracker()}
	id := ids.SessionID(fixture.applyCommand(&controlpb.Command{
		Operation: &controlpb.Command_OpenSession{OpenSession: &controlpb.OpenSessionRequest{Name: "node7"}},
	}).(*controlpb.OpenSessionResponse).SessionId)
	listProblems := func(oldestEpoch ids.Epoch, elapsed time.Duration) (problems problem.List) {
		l.elapsed.Store(int64(elapsed))
		l.sessions.RecordRenewal(id, oldestEpoch, elapsed)
		l.sessions.UpdateLags([]ids.SessionID{id}, 100, elapsed)
		l.checkHorizonLags(&problems)
		return problems
	}
	require.Empty(t, listProblems(1, 0))
	problems := listProblems(1, time.Hour)
	require.Len(t, problems, 1)
	require.Equal(t, `clients delay garbage collection: "node7" (for 1h0m0s)`, problems[0].Description)
	require.Empty(t, listProblems(100, 2*time.Hour))
}
