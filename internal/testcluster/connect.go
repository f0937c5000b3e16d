package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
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
