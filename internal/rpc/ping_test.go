package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
)

func TestPingUsesTheBulkConnection(t *testing.T) {
	f := newFixture(t)
	pool, bulkRoute := f.client.Pool, route{address: f.address, lane: laneBulk}
	require.NoError(t, pool.PingBulk(t.Context(), f.address))
	connection := pool.getFirstConnection(bulkRoute)
	require.Zero(t, connection.lastCallID.Load(), "the handshake is the answer")

	require.NoError(t, pool.PingBulk(t.Context(), f.address))
	_, _, err := bulkEchoMethod.Call(t.Context(), pool, f.address, &rawMessage{}, []byte("payload"))
	require.NoError(t, err)
	require.EqualValues(t, 2, connection.lastCallID.Load())

	f.server.Close()
	hasFailed := func() bool { return pool.PingBulk(t.Context(), f.address) != nil }
	require.Eventually(t, hasFailed, handshakeTimeout, redialDelay)
	fserrtest.RequireKind(t, pool.PingBulk(t.Context(), f.address), fserr.Unavailable)
}
