package meta_test

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/meta"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Repair counts no degraded block while an owner is unreachable, so the two counts are the only sign of the problem.
func TestStatusFailsUntilFallbackWritesAreSpread(t *testing.T) {
	c := startClusterOfSize(t, 1, meta.Options{})
	var writeCount, spreadCount atomic.Uint64
	for index := range 3 {
		name := fmt.Sprint("storage", index)
		client := controlclient.New(controlclient.Options{
			MetaAddresses: c.addresses, Logger: slog.New(slog.DiscardHandler),
			Endpoint: c.network.NewIdleEndpoint(pki.Principal{Name: name, Role: pki.RoleStorage}),
		})
		registration, err := client.RegisterStorage(t.Context(), &controlpb.RegisterStorageRequest{
			Name: name, Address: c.network.Listen("127.0.0.1:0").Addr().String(), CapacityBytes: 1 << 40,
		}, func() *controlpb.StorageReport {
			mapVersion := uint64(client.GetMap().Version())
			return &controlpb.StorageReport{
				CapacityBytes: 1 << 40, AvailableBytes: 1 << 40, CleanVersion: mapVersion, AuditedVersion: mapVersion,
				FallbackWriteCount: writeCount.Load(), SpreadWriteCount: spreadCount.Load(),
			}
		})
		require.NoError(t, err)
		t.Cleanup(registration.Close)
	}
	requireHealthy := func() {
		status, err := c.admin.WaitUntilHealthy(t.Context(), waitTimeout)
		require.NoError(t, err)
		require.Zero(t, status.CountErrors(), "%v", status.Problems)
	}
	requireHealthy()

	writeCount.Store(1)
	status, err := c.admin.WaitUntilHealthy(t.Context(), 0)
	require.NoError(t, err)
	require.NotZero(t, status.CountErrors())

	spreadCount.Store(1)
	requireHealthy()
}
