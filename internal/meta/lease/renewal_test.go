package lease

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

func TestSlowRenewalsDoNotLetLeasesLapse(t *testing.T) {
	for _, latency := range []time.Duration{0, DefaultDuration / 5, DefaultDuration * 2 / 5} {
		synctest.Test(t, func(t *testing.T) {
			table, request := NewTable(DefaultDuration), &leasepb.RenewRequest{}
			confirmSlowly := func(context.Context) (uint64, error) {
				time.Sleep(latency)
				return 1, nil
			}
			const renewalCount = 10
			start := time.Now()
			expiry := start.Add(DefaultDuration)
			for range renewalCount {
				sendTime := time.Now()
				response, err := table.Renew(t.Context(), request, confirmSlowly)
				require.NoError(t, err)
				require.True(t, time.Now().Before(expiry), "a lease lapsed at a latency of %s", latency)
				request.Holder, expiry = response.Holder, sendTime.Add(DefaultDuration)
			}
			require.Greater(t, time.Since(start), renewalCount*DefaultDuration/3, "renewals are too frequent")
		})
	}
}
