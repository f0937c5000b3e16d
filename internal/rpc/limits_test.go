package rpc

import (
	"context"
	"io"
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestOversizedMessagesAreRefusedBySender(t *testing.T) {
	f := newFixture(t)
	oversized := &rawMessage{make([]byte, MaxMessageBytes+1)}
	_, err := echoMethod.Call(t.Context(), f.client.Pool, f.address, oversized)
	fserrtest.RequireKind(t, err, fserr.Invalid)

	customMethod.Handle(f.server.Server, func(context.Context, *rawMessage) (*rawMessage, error) {
		return oversized, nil
	})
	_, err = customMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{})
	require.ErrorContains(t, err, "exceeds the limit")
	require.NoError(t, f.callEcho(f.client))
}

func TestMalformedHeaderClosesOnlyItsConnection(t *testing.T) {
	f := newFixture(t)
	for name, h := range map[string]header{
		"oversized message": {kind: frameRequest, method: echoMethod.id, messageBytes: math.MaxUint32},
		"oversized payload": {kind: frameRequest, method: bulkEchoMethod.id, payloadBytes: MaxPayloadBytes + 1},
		"unknown kind":      {kind: 99},
		"response":          {kind: frameResponse},
		"one-way call":      {kind: frameOneWay, method: echoMethod.id},
	} {
		t.Run(name, func(t *testing.T) {
			connection := f.dialRaw()
			_, err := connection.Write(encodeFrame(h, nil))
			require.NoError(t, err)
			response, _ := io.ReadAll(connection)
			require.Empty(t, response)
			require.NoError(t, f.callEcho(f.client))
		})
	}
}

func TestFloodingCallerDoesNotStarveOthers(t *testing.T) {
	f := newFixture(t)
	var admitted sync.WaitGroup
	admitted.Add(maxCallsInFlight)
	customMethod.Handle(f.server.Server, func(ctx context.Context, _ *rawMessage) (*rawMessage, error) {
		admitted.Done()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for range maxCallsInFlight {
		//nolint:errcheck // It ends with the test.
		go customMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{})
	}
	admitted.Wait()
	fserrtest.RequireKind(t, f.callEcho(f.client), fserr.Overloaded)
	require.NoError(t, f.callEcho(f.newEndpoint("client1", pki.RoleClient)))
}

func FuzzFrames(f *testing.F) {
	f.Add(encodeFrame(header{kind: frameRequest, method: echoMethod.id, messageBytes: 3, timeoutMilliseconds: 1},
		[]byte("abc")))
	f.Add(encodeFrame(header{kind: frameRequest, method: bulkEchoMethod.id, payloadBytes: 9}, []byte("abc")))
	f.Add(encodeFrame(header{kind: frameCancel, callID: 1}, encodeFrame(header{kind: frameRequest, method: 77}, nil)))
	fixture := newFixture(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		fixture.t = t
		connection := fixture.dialRaw()
		go func() {
			_, _ = connection.Write(input) // The server may close the connection first.
			_ = connection.CloseWrite()
		}()
		_, _ = io.Copy(io.Discard, connection)
		require.NoError(t, fixture.callEcho(fixture.client))
	})
}

func FuzzErrorMessage(f *testing.F) {
	f.Add([]byte{3, 2, 0, 1, 0, 'a', 'b'})
	f.Add([]byte{3, 2, 0, 9, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		var message errorMessage
		if err := message.UnmarshalVT(input); err != nil {
			fserrtest.RequireKind(t, err, fserr.Invalid)
			return
		}
		encoded := make([]byte, message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(encoded)
		require.NoError(t, err)
		require.Equal(t, input, encoded)
	})
}
