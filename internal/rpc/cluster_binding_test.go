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

func TestBoundEndpointsSpeakTheUntaggedProtocol(t *testing.T) {
	f := newFixture(t)
	f.server.BindCluster("first")
	f.client.BindCluster("first")
	f.client.tlsConfig.NextProtos = []string{untaggedProtocolName}
	require.NoError(t, f.callEcho(f.client))
}
