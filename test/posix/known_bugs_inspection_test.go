package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// startUninspectedCluster starts two mounts that may not trace their callers.
func startUninspectedCluster(t *testing.T) *testcluster.Cluster {
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
	})
	prefixMountCommands(t, cluster, "setpriv", "--bounding-set", "-sys_ptrace", "--inh-caps", "-sys_ptrace")
	cluster.StartStoppedNodes()
	return cluster
}

func TestUninspectedStatOfABindMountIsCurrent(t *testing.T) {
	a, b := newFixture(t, startUninspectedCluster(t)).getPaths("file")
	saveFile(t, a, "")
	bound, isStale, size := bindMountFile(t, a), false, int64(0)
	// A round that takes over 100 ms hides the symptom.
	for deadline := time.Now().Add(waitTimeout); !isStale && time.Now().Before(deadline); size++ {
		require.Equal(t, size, statPath(t, a).Size)
		require.NoError(t, os.Truncate(b, size+1))
		isStale = statPath(t, bound).Size == size
	}
	knownbug.ExpectFailure(t, "bind-mount-stat", isStale, "stat gives the size from before a finished truncate")
}
