package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestHandshakesWaitForASlotWhileCallsProceed(t *testing.T) {
	f := newFixture(t)
	established, waiting := f.newEndpoint("first", pki.RoleClient).Pool, f.newEndpoint("second", pki.RoleClient).Pool
	callServer := func(ctx context.Context, pool *Pool) error {
		_, _, err := bulkEchoMethod.Call(ctx, pool, f.address, &rawMessage{}, []byte("block"))
		return err
	}
	require.NoError(t, callServer(t.Context(), established))
	slots := f.server.Server.handshakeSlots
	require.NoError(t, slots.Acquire(t.Context(), handshakeSlotCount))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, callServer(ctx, waiting), context.DeadlineExceeded)
	require.NoError(t, callServer(t.Context(), established))
	slots.Release(handshakeSlotCount)
	require.NoError(t, callServer(t.Context(), waiting))
}

// stallingConn reports the server's reply to a ClientHello, and never lets the handshake continue.
type stallingConn struct {
	net.Conn
}

func (c stallingConn) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Read(buffer); err != nil {
		return 0, err
	}
	return 0, context.Canceled
}

func TestStalledHandshakeHoldsNoSlot(t *testing.T) {
	f := newFixture(t)
	config := f.newEndpoint("client", pki.RoleClient).tlsConfig
	for range 3 {
		connection, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		require.ErrorIs(t, tls.Client(stallingConn{connection}, config).Handshake(), context.Canceled)
	}
	require.True(t, f.server.Server.handshakeSlots.TryAcquire(handshakeSlotCount))
}
