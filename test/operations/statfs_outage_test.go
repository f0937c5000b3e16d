package operations

import (
	"os"
	"os/exec"
	"testing"
	"time"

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

func TestFirstDfSucceedsDuringAMetadataOutage(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 3, StorageCount: 3, MountCount: 1}), t}
	getModificationTime := func() time.Time {
		info, err := os.Stat(f.Mounts[0])
		require.NoError(t, err)
		return info.ModTime()
	}
	f.requireHealthy()
	savedTime := getModificationTime()
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)[:2]))
	f.waitUntil("the root counts as changed", func() bool { return getModificationTime().After(savedTime) })
	output, err := exec.CommandContext(t.Context(), "df", f.Mounts[0]).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.StartStoppedNodes()
	f.waitUntil("the root has its saved time", func() bool { return getModificationTime().Equal(savedTime) })
}
