package preconnect

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

type fakePool struct {
	dialDuration time.Duration
	connected    map[string]bool
}

func (p *fakePool) ConnectBulk(_ context.Context, address string) (hasDialed bool, _ error) {
	if hasDialed = !p.connected[address]; hasDialed {
		time.Sleep(p.dialDuration)
	}
	p.connected[address] = true
	return hasDialed, nil
}

func TestDialRateFollowsTheHandshakeDuration(t *testing.T) {
	nodes := []*placement.Node{{Address: "down", Down: true}}
	for index := range 600 {
		nodes = append(nodes, &placement.Node{Address: strconv.Itoa(index)})
	}
	for dialDuration, expectedCount := range map[time.Duration]int{5 * time.Millisecond: 600, time.Second / 10: 34} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			pool := &fakePool{dialDuration: dialDuration, connected: make(map[string]bool)}
			MaintainConnections(ctx, pool, func() []*placement.Node { return nodes })
			require.Len(t, pool.connected, expectedCount)
		})
	}
}

func TestOnlyALastingClientDialsThePreferredLeaders(t *testing.T) {
	layout := &controlpb.MetadataLayout{
		Nodes:  []*controlpb.MetadataNode{{Address: "first"}, {Address: "follower"}, {Address: "third"}},
		Groups: []*controlpb.RaftGroup{{NodeIds: []uint32{1, 2}}, {NodeIds: []uint32{3, 2}}, {NodeIds: []uint32{1, 2}}},
	}
	for lifetime, expected := range map[time.Duration][]string{time.Second / 10: nil, time.Minute: {"first", "third"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), lifetime)
			defer cancel()
			var dialed []string
			ConnectMetadataNodes(ctx, func(_ context.Context, address string) error {
				dialed = append(dialed, address)
				return nil
			}, layout)
			require.ElementsMatch(t, expected, dialed)
		})
	}
}

func TestRefusedMetadataNodeIsDialedAgain(t *testing.T) {
	layout := &controlpb.MetadataLayout{
		Nodes:  []*controlpb.MetadataNode{{Address: "busy"}, {Address: "down"}},
		Groups: []*controlpb.RaftGroup{{NodeIds: []uint32{1}}, {NodeIds: []uint32{2}}},
	}
	synctest.Test(t, func(t *testing.T) {
		dialCounts := map[string]int{}
		ConnectMetadataNodes(t.Context(), func(_ context.Context, address string) error {
			if dialCounts[address]++; address == "down" || dialCounts[address] == 1 {
				return context.DeadlineExceeded
			}
			return nil
		}, layout)
		require.Equal(t, map[string]int{"busy": 2, "down": maxMetadataDialCount}, dialCounts)
	})
}
