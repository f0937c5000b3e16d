package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestQueryAcceptsOnlyAnswersToALaterCensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		censuses, sessions := NewCensuses(2), []ids.SessionID{7}
		renew := func(census uint64, inodes ...uint64) (isEnded func() bool) {
			ctx, release := censuses.ObserveRenewal(t.Context(), &controlpb.RenewSessionRequest{
				SessionId: 7, KnownCensus: &census,
				CensusAnswer: &controlpb.CensusAnswer{Census: census, Inodes: inodes},
			})
			t.Cleanup(release)
			return func() bool { return ctx.Err() != nil }
		}
		isEnded, first := renew(0), censuses.BeginQuery(sessions)
		require.False(t, isEnded())
		time.Sleep(time.Second)
		require.True(t, isEnded())

		census, second := censuses.GetLatest(), censuses.BeginQuery(sessions)
		require.False(t, renew(census, 11)())
		require.Empty(t, censuses.ListPending(first, sessions))
		require.Equal(t, map[ids.SessionID][]uint64{7: {11}}, censuses.EndQuery(first))
		require.Equal(t, sessions, censuses.ListPending(second, sessions))
		time.Sleep(time.Second)
		require.True(t, renew(census)(), "the client does not know the latest census")
		renew(censuses.GetLatest())
		require.Empty(t, censuses.ListPending(second, sessions))
		require.Empty(t, censuses.EndQuery(second))
	})
}
