package gateway

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGatewayClaimsTheFilesOfASharedDirectory(t *testing.T) {
	cluster, gatewayPath, otherPath := startCluster(t)
	cluster.RequireCommand("shared", "set", otherPath)
	for first, second := range map[string]string{gatewayPath: otherPath, otherPath: gatewayPath} {
		writer, err := os.Create(first + "/file")
		require.NoError(t, err)
		require.ErrorIs(t, os.WriteFile(second+"/file", nil, 0o644), unix.EBUSY)
		require.NoError(t, writer.Close())
	}
}
