package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	f := newFixture(t)
	var group errgroup.Group
	for range 8 {
		for _, size := range []int{0, 1, 100, smallChunkBytes, bulkReadBytes, largeChunkBytes + 1, MaxPayloadBytes} {
			group.Go(func() error {
				payload := make([]byte, size)
				rand.Read(payload)
				request := &rawMessage{payload[:size/8]}
				small, err := echoMethod.Call(t.Context(), f.client.Pool, f.address, request)
				if err != nil {
					return err
				}
				bulk, echoed, err := bulkEchoMethod.Call(t.Context(), f.client.Pool, f.address, request, payload)
				if err != nil {
					return err
				}
				defer bufpool.Put(echoed)
				if !bytes.Equal(small.data, request.data) || !bytes.Equal(bulk.data, request.data) ||
					!bytes.Equal(echoed, payload) {
					return fmt.Errorf("wrong response at size %d", size)
				}
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
}

func TestErrorKeepsItsFields(t *testing.T) {
	f := newFixture(t)
	expected := &fserr.Error{Kind: fserr.NotLeader, Errno: syscall.ENOENT, Message: "shard 3", Redirect: "host:1"}
	customMethod.Handle(f.server.Server, func(context.Context, *rawMessage) (*rawMessage, error) {
		return nil, expected
	})
	_, err := customMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{})
	require.Equal(t, expected, err)
}

func TestHandlerSeesCallerDeadlineAndCancellation(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	handlerContexts := make(chan context.Context, 1)
	customMethod.Handle(f.server.Server, func(ctx context.Context, _ *rawMessage) (*rawMessage, error) {
		cancel()
		<-ctx.Done()
		handlerContexts <- ctx
		return nil, ctx.Err()
	})
	_, err := customMethod.Call(ctx, f.client.Pool, f.address, &rawMessage{})
	require.ErrorIs(t, err, context.Canceled)
	fserrtest.RequireKind(t, err, fserr.Unavailable)

	handlerContext := <-handlerContexts
	require.Equal(t, f.client.Identity.Principal, GetPeer(handlerContext))
	deadline, _ := handlerContext.Deadline()
	require.WithinDuration(t, time.Now().Add(time.Hour), deadline, time.Minute)
}

func TestClockTravelsInBothDirections(t *testing.T) {
	f := newFixture(t)
	future := time.Now().Add(hlc.MaxLead).UnixNano()
	f.client.Clock.Observe(future)
	require.NoError(t, f.callEcho(f.client))
	laggingClient := f.newEndpoint("client1", pki.RoleClient)
	require.NoError(t, f.callEcho(laggingClient))
	require.Equal(t, future, laggingClient.Clock.Latest())
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	const messageCount = 2000
	f := newFixture(t)
	received := make(chan string, messageCount)
	oneWayMethod.Handle(f.server.Server, func(_ context.Context, message *rawMessage) {
		received <- string(message.data)
	})
	for index := range messageCount {
		require.NoError(t, oneWayMethod.Send(t.Context(), f.client.Pool, f.address,
			&rawMessage{[]byte(strconv.Itoa(index))}))
	}
	for index := range messageCount {
		require.Equal(t, strconv.Itoa(index), <-received)
	}
}

func TestPoolReconnectsAfterRestart(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.callEcho(f.client))
	f.server.Close()
	fserrtest.RequireKind(t, f.callEcho(f.client), fserr.Unavailable)
	f.startServer(pki.RoleStorage, f.address)
	require.Eventually(t, func() bool { return f.callEcho(f.client) == nil }, time.Minute, 10*time.Millisecond)
}

func TestCallToStalledServerHonoursContextAndBoundsQueue(t *testing.T) {
	f := newFixture(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", f.server.tlsConfig)
	require.NoError(t, err)
	defer listener.Close()
	go func() { // Completes handshakes and never reads a frame.
		for {
			var accepted net.Conn
			if accepted, _ = listener.Accept(); accepted == nil {
				return
			}
			defer accepted.Close()
			_ = accepted.(*tls.Conn).Handshake()
		}
	}()
	address, payload := listener.Addr().String(), make([]byte, 4<<20)
	connection, err := f.client.Pool.acquireConnection(t.Context(), address, &bulkEchoMethod.descriptor, transfer{})
	require.NoError(t, err)
	connection.release()
	for range 10 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, _, err := bulkEchoMethod.Call(ctx, f.client.Pool, address, &rawMessage{}, payload)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	connection.socket.mu.Lock()
	defer connection.socket.mu.Unlock()
	require.Less(t, connection.socket.mu.queuedBytes, sendQueueLimitBytes+2*len(payload))
}

func BenchmarkSmallCall(b *testing.B) {
	for _, callerCount := range []int{1, 256} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			f, request := newFixture(b), &rawMessage{make([]byte, 100)}
			runCallers(b, callerCount, func() error {
				_, err := echoMethod.Call(b.Context(), f.client.Pool, f.address, request)
				return err
			})
		})
	}
}

func BenchmarkBulkEcho(b *testing.B) {
	for _, size := range []int{64 << 10, 4 << 20} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			f, payload := newFixture(b), make([]byte, size)
			b.SetBytes(2 * int64(size))
			runCallers(b, 8, func() error {
				_, echoed, err := bulkEchoMethod.Call(b.Context(), f.client.Pool, f.address, &rawMessage{}, payload)
				bufpool.Put(echoed)
				return err
			})
		})
	}
}

func runCallers(b *testing.B, callerCount int, call func() error) {
	require.NoError(b, call())
	b.ResetTimer()
	var group errgroup.Group
	for caller := range callerCount {
		group.Go(func() (err error) {
			for index := caller; index < b.N && err == nil; index += callerCount {
				err = call()
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
}
