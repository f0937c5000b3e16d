package operations

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// A sum over the partitions could include an rmdir but not the mkdir that preceded it.
func TestSplitDirectoryReportsAnUnknownLinkCount(t *testing.T) {
	t.Parallel()
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 1}), t: t}
	api := f.Connect(t)
	f.growUntilSplit("/run")
	require.NoError(t, api.Mkdir(t.Context(), makeRoundPath(0, 0), 0o755))
	var stat syscall.Stat_t
	require.NoError(t, syscall.Stat(f.Mounts[0]+"/run", &stat))
	require.EqualValues(t, 1, stat.Nlink)
	info, err := api.Stat(t.Context(), "/run")
	require.NoError(t, err)
	require.EqualValues(t, 1, info.Sys().(*client.Attributes).LinkCount)
}
