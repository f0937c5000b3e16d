package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestStatfsRepeatsItsFiguresDuringAMetadataOutage(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 3, StorageCount: 3, MountCount: 1}), t}
	var before, during unix.Statfs_t
	require.NoError(t, unix.Statfs(f.Mounts[0], &before))
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)[:2]))
	require.NoError(t, unix.Statfs(f.Mounts[0], &during))
	require.Equal(t, before, during)
}
