package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestOnlyShardsFarAboveTheMeanRateAreBusy(t *testing.T) {
	// The first rate is that of the control group.
	listBusyShards := func(rates ...uint64) []uint32 {
		var load LeaderLoad
		for second := range uint64(60) {
			var reports []*controlpb.GroupReport
			for _, rate := range rates {
				reports = append(reports, &controlpb.GroupReport{Term: 1, RequestCount: rate * second})
			}
			load.RecordReports(reports, time.Duration(second+1)*time.Second)
		}
		return load.ListBusyShards()
	}
	require.Equal(t, []uint32{2}, listBusyShards(0, 1000, 20_000, 1000, 1000))
	require.Empty(t, listBusyShards(90_000, 20_000, 25_000, 15_000, 20_000), "an even load")
	require.Empty(t, listBusyShards(0, 1500, 0, 0, 0), "a lone caller")
}

func TestOnlyShardsFarAboveTheMeanSizeAreLarge(t *testing.T) {
	require.Equal(t, []uint32{3}, ListLargeShards([]int64{30e6, 30e6, 45e6, 30e6}))
	require.Empty(t, ListLargeShards([]int64{30e6, 28e6, 35e6, 30e6}))
	require.Empty(t, ListLargeShards([]int64{100_000, 0, 0, 0}), "a small cluster")
}
