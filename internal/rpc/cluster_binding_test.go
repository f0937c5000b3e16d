package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestCallFromAnotherClusterIsRefused(t *testing.T) {
	f := newFixture(t)
	f.server.BindCluster("second")
	require.NoError(t, f.callEcho(f.client), "a process without a map must be able to fetch one")
	f.client.BindCluster("first")
	f.client.BindCluster("second")
	require.ErrorContains(t, f.callEcho(f.client), "different clusters")

	member := f.newEndpoint("client1", pki.RoleClient)
	member.BindCluster("second")
	require.NoError(t, f.callEcho(member))
}

func TestProtocolWithoutClusterTagsIsRefused(t *testing.T) {
	f := newFixture(t)
	f.client.tlsConfig.NextProtos = []string{"vulcan/1"}
	require.ErrorContains(t, f.callEcho(f.client), "no application protocol")
}
