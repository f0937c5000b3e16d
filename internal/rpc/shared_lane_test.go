package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestSmallCallSharesOnlyAnIdleBulkConnection(t *testing.T) {
	f := newFixture(t)
	method := NewMethod[rawMessage, rawMessage](customMethod.id, "test.Shared", pki.RoleClient).SharingBulkConnection()
	method.Handle(f.server.Server, func(_ context.Context, request *rawMessage) (*rawMessage, error) {
		return request, nil
	})
	pool := f.client.Pool
	callNeedsOwnConnection := func() bool {
		_, err := method.Call(t.Context(), pool, f.address, new(rawMessage))
		require.NoError(t, err)
		return pool.getFirstConnection(route{address: f.address, lane: laneSmall}) != nil
	}
	_, err := pool.ConnectBulk(t.Context(), f.address)
	require.NoError(t, err)
	require.False(t, callNeedsOwnConnection())

	large := transfer{isLarge: true}
	busy := pool.chooseSeparateConnection(route{address: f.address, lane: laneBulk}, large)
	defer busy.endTransfer(large)
	require.True(t, callNeedsOwnConnection())
}
