package incarnation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

func TestWaitingClientStillRefusesATrialRestoreThatMissesAProbe(t *testing.T) {
	network := rpctest.NewNetwork(t)
	trial, trialAddress := network.NewEndpoint(pki.RoleMeta)
	_, startingAddress := network.NewEndpoint(pki.RoleMeta)
	var isExamined atomic.Bool
	controlpb.GetMap.Handle(trial.Server,
		func(context.Context, *controlpb.GetMapRequest) (*controlpb.GetMapResponse, error) {
			if isExamined.Load() {
				return nil, fserr.New(fserr.Unavailable, "injected failure")
			}
			return &controlpb.GetMapResponse{Map: &controlpb.ClusterMap{ClusterId: "cluster", RestoredNs: 1}}, nil
		})
	controlpb.GetStatus.Handle(trial.Server,
		func(context.Context, *controlpb.GetStatusRequest) (*controlpb.Status, error) {
			isExamined.Store(true)
			return &controlpb.Status{}, nil
		})
	endpoint, _ := network.NewEndpoint(pki.RoleAdmin)
	selector := Selector{Endpoint: endpoint, Addresses: []string{trialAddress, startingAddress}, IsClient: true}

	err := selector.BindClient(t.Context(), time.Second)
	// On a slow machine, the first probe can time out.
	for retryCount := 0; !isExamined.Load() && retryCount < 10; retryCount++ {
		err = selector.BindClient(t.Context(), time.Second)
	}
	require.ErrorContains(t, err, "a restore that may be a test")
}
