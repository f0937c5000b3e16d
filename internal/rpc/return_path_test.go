package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

var peerMessageMethod = NewOneWayMethod[rawMessage](40, "test.PeerMessage", pki.RoleMeta)

// messagePeer is a metadata node that passes the context of each received message to a channel.
type messagePeer struct {
	*Endpoint
	t        *testing.T
	address  string
	received chan context.Context
}

func startMessagePeers(t *testing.T) (dialer, acceptor *messagePeer) {
	f := newFixture(t)
	startPeer := func() *messagePeer {
		peer := &messagePeer{t: t, received: make(chan context.Context, 16)}
		peer.Endpoint, peer.address = f.startServer(pki.RoleMeta, "127.0.0.1:0")
		peerMessageMethod.Handle(peer.Server, func(ctx context.Context, _ *rawMessage) { peer.received <- ctx })
		return peer
	}
	return startPeer(), startPeer()
}

// sendTo returns the context of the receiver's handler.
func (p *messagePeer) sendTo(receiver *messagePeer) context.Context {
	require.NoError(p.t, peerMessageMethod.Send(p.t.Context(), p.Pool, receiver.address, &rawMessage{}))
	return <-receiver.received
}

func (p *messagePeer) getDialedConnection(receiver *messagePeer) *clientConnection {
	return p.Pool.getFirstConnection(route{address: receiver.address, lane: laneOneWay})
}

func TestReturnPathReplacesTheSecondConnection(t *testing.T) {
	dialer, acceptor := startMessagePeers(t)
	acceptor.sendTo(dialer)
	acceptor.Pool.UpdateReturnPath(dialer.sendTo(acceptor), dialer.address, true)
	require.Eventually(t, func() bool { return acceptor.getDialedConnection(dialer) == nil },
		time.Minute, time.Millisecond)
	acceptor.Pool.TakeLinkStatistics(dialer.address)
	for range 10 {
		require.Equal(t, pki.RoleMeta, GetPeer(acceptor.sendTo(dialer)).Role)
	}
	require.Nil(t, acceptor.getDialedConnection(dialer))
	require.GreaterOrEqual(t, acceptor.Pool.TakeLinkStatistics(dialer.address).SentSegmentCount, int64(10))
}

func TestSenderDialsWithoutValidReturnPath(t *testing.T) {
	for name, updatePath := range map[string]func(dialer, acceptor *messagePeer){
		"unverified address": func(dialer, acceptor *messagePeer) {
			acceptor.Pool.UpdateReturnPath(dialer.sendTo(acceptor), dialer.address, false)
		},
		"sender of release 0.6.0": func(dialer, acceptor *messagePeer) {
			acceptor.Pool.UpdateReturnPath(dialer.sendTo(acceptor), dialer.address, true)
			h := peerMessageMethod.makeHeader(frameOneWay, dialer.Pool)
			require.NoError(dialer.t, dialer.getDialedConnection(acceptor).writeFrame(dialer.t.Context(), h, nil, nil))
			acceptor.Pool.UpdateReturnPath(<-acceptor.received, dialer.address, true)
		},
		"closed connection": func(dialer, acceptor *messagePeer) {
			ctx := dialer.sendTo(acceptor)
			acceptor.Pool.UpdateReturnPath(ctx, dialer.address, true)
			dialer.getDialedConnection(acceptor).close()
			<-ctx.Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, acceptor := startMessagePeers(t)
			updatePath(dialer, acceptor)
			acceptor.sendTo(dialer)
			require.NotNil(t, acceptor.getDialedConnection(dialer))
		})
	}
}

func TestRevocationAppliesToBothEndsOfReturnPath(t *testing.T) {
	dialer, acceptor := startMessagePeers(t)
	ctx := dialer.sendTo(acceptor)
	acceptor.Pool.UpdateReturnPath(ctx, dialer.address, true)
	dialer.AddRevokedNames([]string{acceptor.Identity.Name})
	require.NoError(t, peerMessageMethod.Send(t.Context(), acceptor.Pool, dialer.address, &rawMessage{}))
	<-ctx.Done()
	require.Empty(t, dialer.received)

	dialer, acceptor = startMessagePeers(t)
	acceptor.Pool.UpdateReturnPath(dialer.sendTo(acceptor), dialer.address, true)
	acceptor.AddRevokedNames([]string{dialer.Identity.Name})
	err := peerMessageMethod.Send(t.Context(), acceptor.Pool, dialer.address, &rawMessage{})
	require.ErrorContains(t, err, "revoked")
}
