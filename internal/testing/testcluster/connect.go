package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// Connect returns a Go API client with its own session, which acts as root and
// closes when t ends.
func (c *Cluster) Connect(t testing.TB) *client.Client {
	t.Helper()
	connected, err := client.Connect(t.Context(), client.Options{ConfigFile: c.GetAdminConfigPath()})
	require.NoError(t, err)
	t.Cleanup(func() { connected.Close() })
	return connected.WithUser(client.User{})
}

// NewAdminEndpoint returns the administrator's configuration, and an endpoint with
// its credentials that closes when t ends.
func (c *Cluster) NewAdminEndpoint(t testing.TB) (*config.File, *rpc.Endpoint) {
	t.Helper()
	file, err := config.Load(c.GetAdminConfigPath())
	require.NoError(t, err)
	endpoint, err := file.NewEndpoint()
	require.NoError(t, err)
	t.Cleanup(endpoint.Close)
	return file, endpoint
}
