package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestTemporaryFileThatIsDiscardedInAnOutageIsRemovedAfterIt(t *testing.T) {
	f, ctx := startFixture(t, 3), t.Context()
	observer := f.Connect(t)
	writer, err := client.Connect(ctx, client.Options{ConfigFile: f.GetAdminConfigPath(), Timeout: 5 * time.Second})
	require.NoError(t, err)
	defer writer.Close()
	file, err := writer.CreateTemporary(ctx, "/", 0o600)
	require.NoError(t, err)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	file.Discard()
	f.StartStoppedNodes()
	f.waitUntil("the temporary name is removed", func() bool {
		entries, err := observer.ReadDir(ctx, "/")
		return err == nil && len(entries) == 0
	})
}
