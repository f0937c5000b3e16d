package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestServerRefusesUntrustedCallers(t *testing.T) {
	f := newFixture(t)
	expired, err := f.authority.IssueIdentityFor(pki.Principal{Name: "expired", Role: pki.RoleClient}, -time.Minute)
	require.NoError(t, err)
	for name, testCase := range map[string]struct {
		edit          func(*tls.Config)
		expectedAlert string
	}{
		"no certificate": {func(c *tls.Config) { c.GetClientCertificate = nil }, "certificate required"},
		"another cluster": {func(c *tls.Config) {
			c.GetClientCertificate = newFixture(t).client.tlsConfig.GetClientCertificate
		}, "unknown certificate authority"},
		"expired": {
			func(c *tls.Config) { c.GetClientCertificate = expired.NewTLSConfig().GetClientCertificate }, "expired",
		},
		"another protocol": {func(c *tls.Config) { c.NextProtos = []string{"vulcan/999"} }, "no application protocol"},
	} {
		t.Run(name, func(t *testing.T) {
			config := f.client.tlsConfig.Clone()
			testCase.edit(config)
			connection, err := tls.Dial("tcp", f.address, config)
			if err == nil { // In TLS 1.3 the client's handshake ends before the server's.
				defer connection.Close()
				_, err = io.ReadAll(connection)
			}
			require.ErrorContains(t, err, testCase.expectedAlert)
		})
	}
}

func TestCallerRefusesUntrustedServers(t *testing.T) {
	f := newFixture(t)
	require.ErrorContains(t, f.callEcho(newFixture(t).client), "unknown authority")

	_, f.address = f.startServer(pki.RoleClient, "127.0.0.1:0")
	fserrtest.RequireKind(t, f.callEcho(f.client), fserr.Denied)
}

func TestMethodChecksCallerRole(t *testing.T) {
	f := newFixture(t)
	customMethod.Handle(f.server.Server, func(_ context.Context, request *rawMessage) (*rawMessage, error) {
		return request, nil
	})
	_, err := customMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{})
	require.NoError(t, err)
	_, err = customMethod.Call(t.Context(), f.newEndpoint("storage1", pki.RoleStorage).Pool, f.address, &rawMessage{})
	fserrtest.RequireKind(t, err, fserr.Denied)
}

func TestRevocationAppliesToEstablishedConnections(t *testing.T) {
	f := newFixture(t)
	other := f.newEndpoint("client1", pki.RoleClient)
	require.NoError(t, f.callEcho(f.client))

	f.server.AddRevokedNames([]string{"client0"})
	fserrtest.RequireKind(t, f.callEcho(f.client), fserr.Denied)
	require.NoError(t, f.callEcho(other))

	other.AddRevokedNames([]string{"server0"})
	require.ErrorContains(t, f.callEcho(other), "revoked")
}

func TestConnectionEndsWhenCertificateExpires(t *testing.T) {
	f := newFixture(t)
	identity, err := f.authority.IssueIdentityFor(pki.Principal{Name: "short-lived", Role: pki.RoleClient},
		4*time.Second)
	require.NoError(t, err)
	caller := NewEndpoint(identity)
	defer caller.Close()
	require.NoError(t, f.callEcho(caller))
	require.Eventually(t, func() bool { return f.callEcho(caller) != nil }, time.Minute, 100*time.Millisecond)
}
