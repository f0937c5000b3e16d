package posix

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestMemoryLimitBoundsCachedNames(t *testing.T) {
	const maxNodeCount = 64 * mebibyte / 8 / (3 * kibibyte)
	requireRoot(t)
	cluster := startCluster(t)
	prefixMountCommands(t, cluster, "sh", "-c", `GOMEMLIMIT=52MiB exec "$@"`, "sh") // That is a budget of 64 MiB.
	require.NoError(t, cluster.KillNodes(cluster.ListNodes(localcluster.RoleMount)))
	cluster.StartStoppedNodes()
	f := newFixture(t, cluster)
	runBesideJobWithMounts(t, f, func(string) {
		saveFile(t, f.a+"/open", "")
		descriptorLink := fmt.Sprint("/proc/self/fd/", openFile(t, f.a+"/open", os.O_RDONLY).Fd())
		for kind, create := range map[string]func(string) error{
			"file":      func(path string) error { return os.WriteFile(path, nil, 0o644) },
			"directory": func(path string) error { return os.Mkdir(path, 0o755) },
		} {
			for index := range maxNodeCount + 1 {
				require.NoError(t, create(fmt.Sprint(f.a, "/", kind, index)))
			}
			waitUntil(t, "the kernel has forgotten nodes of the kind "+kind, func() bool {
				return f.readMetric(t, 0, "vulcan_mount_nodes") <= maxNodeCount
			})
		}
		target, err := os.Readlink(descriptorLink)
		require.NoError(t, err)
		require.Equal(t, f.a+"/open", target)
	})
}
