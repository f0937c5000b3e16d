package operations

import (
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// A mount repeats a transfer that fails as unavailable without end.
func TestOpenFileOfRevokedClientIsRefusedAndNotUnavailable(t *testing.T) {
	f := startSmallFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	writeFiles(t, f.Connect(t), "/data", 1)
	file, err := f.connectWithScope("laptop").Open(ctx, "/data/0")
	require.NoError(t, err)
	defer file.Close()
	f.RequireCommand("certificate", "revoke", "laptop", "--yes")
	for _, node := range f.ListNodes(localcluster.RoleStorage) {
		settings, err := config.Load(f.GetConfigPath(node))
		require.NoError(t, err)
		f.waitUntil(node.Name+" has saved the revocation", func() bool {
			_, err := os.Stat(strings.TrimSuffix(settings.CredentialsFile, ".pem") + ".revoked")
			return !errors.Is(err, os.ErrNotExist)
		})
	}
	_, err = file.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.EACCES)
}
