package operations

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestLowSpaceTakesNoBlockOfSnapshot(t *testing.T) {
	t.Parallel()
	configure := func(_ localcluster.Node, file *config.File) { file.Storage.Capacity.Bytes = 128 << 20 }
	f := fixture{testcluster.Start(t, testcluster.Options{StorageCount: 3, Configure: configure}), t}
	ctx, files := t.Context(), f.Connect(t)
	writeFiles(t, files, "/data", 10)
	f.RequireCommand("snapshot", "create", "/data", "s")
	require.NoError(t, files.RemoveAll(ctx, "/data"))
	for range 113 {
		contents := make([]byte, 1<<20)
		rand.Read(contents)
		require.NoError(t, files.WriteFile(ctx, "/checkpoint", contents, 0o644))
	}
	f.waitUntil("the oldest history is discarded and swept", func() bool {
		status := f.RunCommand("status").Stdout
		return strings.Contains(status, "history was discarded early") && !strings.Contains(status, "space is low")
	})
	require.NotZero(t, f.RunCommand("restore", "/data").ExitCode)
	f.requireSnapshotFiles("/data", "s", 10)
}
