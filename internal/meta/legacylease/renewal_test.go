package legacylease

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

func TestSlowRenewalsDoNotLetLeasesLapse(t *testing.T) {
	for _, latency := range []time.Duration{0, time.Second / 5, time.Second * 2 / 5} {
		synctest.Test(t, func(t *testing.T) {
			table, request := NewTable(time.Second), &leasepb.RenewRequest{}
			confirmSlowly := func(context.Context) (uint64, error) {
				time.Sleep(latency)
				return 1, nil
			}
			const renewalCount = 10
			start := time.Now()
			expiry := start.Add(time.Second)
			for range renewalCount {
				sendTime := time.Now()
				response, err := table.Renew(t.Context(), request, confirmSlowly)
				require.NoError(t, err)
				require.True(t, time.Now().Before(expiry), "a lease lapsed at a latency of %s", latency)
				request.Holder, expiry = response.Holder, sendTime.Add(time.Second)
			}
			require.Greater(t, time.Since(start), renewalCount*time.Second/3, "renewals are too frequent")
		})
	}
}
