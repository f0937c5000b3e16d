package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// rawMessage is a Message whose encoding is its bytes.
type rawMessage struct {
	data []byte
}

func (m *rawMessage) SizeVT() int { return len(m.data) }

func (m *rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m.data), nil
}

func (m *rawMessage) UnmarshalVT(buffer []byte) error {
	m.data = bytes.Clone(buffer)
	return nil
}

var (
	echoMethod     = NewMethod[rawMessage, rawMessage](1, "test.Echo", pki.RoleAny)
	bulkEchoMethod = NewBulkMethod[rawMessage, rawMessage](2, "test.BulkEcho", pki.RoleAny)
	// customMethod and oneWayMethod have no handler until a test registers one.
	customMethod = NewMethod[rawMessage, rawMessage](3, "test.Custom", pki.RoleClient)
	oneWayMethod = NewOneWayMethod[rawMessage](4, "test.OneWay", pki.RoleClient)
)

// fixture is a storage node that echoes, and a client.
type fixture struct {
	t              testing.TB
	authority      *pki.Authority
	server, client *Endpoint
	address        string
}

func newFixture(t testing.TB) *fixture {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	f := &fixture{t: t, authority: authority}
	f.server, f.address = f.startServer(pki.RoleStorage, "127.0.0.1:0")
	f.client = f.newEndpoint("client0", pki.RoleClient)
	return f
}

func (f *fixture) newEndpoint(name string, role pki.Role) *Endpoint {
	identity, err := f.authority.IssueIdentity(pki.Principal{Name: name, Role: role})
	require.NoError(f.t, err)
	endpoint := NewEndpoint(identity)
	f.t.Cleanup(endpoint.Close)
	return endpoint
}

func (f *fixture) startServer(role pki.Role, address string) (*Endpoint, string) {
	endpoint := f.newEndpoint("server0", role)
	echoMethod.Handle(endpoint.Server, func(_ context.Context, request *rawMessage) (*rawMessage, error) {
		return request, nil
	})
	bulkEchoMethod.Handle(endpoint.Server,
		func(_ context.Context, request *rawMessage, payload []byte) (*rawMessage, []byte, error) {
			return request, append(bufpool.Get(len(payload))[:0], payload...), nil
		})
	listener, err := net.Listen("tcp", address)
	require.NoError(f.t, err)
	go endpoint.Server.Serve(listener)
	return endpoint, listener.Addr().String()
}

func (f *fixture) callEcho(caller *Endpoint) error {
	_, err := echoMethod.Call(f.t.Context(), caller.Pool, f.address, &rawMessage{})
	return err
}

// dialRaw returns an authenticated connection on which a test writes its own bytes.
func (f *fixture) dialRaw() *tls.Conn {
	connection, err := tls.Dial("tcp", f.address, f.client.tlsConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.NetConn().Close() })
	return connection
}

func encodeFrame(h header, body []byte) []byte {
	buffer := make([]byte, headerBytes)
	h.encode(buffer)
	return append(buffer, body...)
}
