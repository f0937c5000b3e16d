package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// A mount in a time namespace with a boottime offset has no fork events, like one without privileges.
func startClusterWithoutForkEvents(t *testing.T) fixture {
	requireRoot(t)
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 3}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
		Configure: func(_ localcluster.Node, file *config.File) { file.Meta.SessionTimeout.Duration = 4 * time.Second },
	})
	prefixMountCommands(t, cluster, "unshare", "--time", "--boottime", "1")
	cluster.StartStoppedNodes()
	return newFixture(t, cluster)
}

// A new Unix session in a holder's cgroup cannot be distinguished from its orphan.
func TestFormerLockHolderChangesNothingWithoutForkEvents(t *testing.T) {
	checkFormerLockHolders(t, startClusterWithoutForkEvents(t), require.Error)
}

func TestOrphansWithoutForkEvents(t *testing.T) {
	f := startClusterWithoutForkEvents(t)
	require.Equal(t, "header", runBackgroundTool(t, f, "[table]"))
	expectOutcome(t, "realuse-5", "header", "old", runBackgroundTool(t, f, "[]"))

	isOrphanFenced, isUnrelatedFenced := checkFenceOfLostLock(t, f)
	knownbug.ExpectFailure(t, "lost-lock-orphans", !isOrphanFenced,
		"an orphan without the lock's descriptor is not fenced")
	knownbug.ExpectFailure(t, "lost-lock-orphans", isUnrelatedFenced,
		"an unrelated process with a new Unix session is fenced")
}

// requireLockOutlastsSave kills a job that holds a lock on f.b and has unsaved bytes on f.a, during a storage pause.
func requireLockOutlastsSave(t *testing.T, f fixture) {
	job := startSteppedProgram(t, f.a, `
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
os.write(os.open("output", os.O_WRONLY | os.O_CREAT), os.urandom(100000))
send_line("written")
signal.pause()`, f.b+"/lock")
	job.requireLine("written")
	lock := openFile(t, f.a+"/lock", os.O_RDWR)
	time.AfterFunc(longOutageDuration, f.pauseStorageNodes(t))
	require.NoError(t, job.command.Process.Kill())
	waitForWholeFileLock(t, lock)
	require.EqualValues(t, 100000, statPath(t, f.b+"/output").Size)
}

func TestLockEndsAfterASaveOnAMountWithAnotherBootTimeOffset(t *testing.T) {
	requireRoot(t)
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
	})
	getPreviousPrefix, shiftedMount := cluster.GetCommandPrefix, cluster.ListNodes(localcluster.RoleMount)[0]
	cluster.GetCommandPrefix = func(node localcluster.Node) []string {
		if node.Name != shiftedMount.Name {
			return getPreviousPrefix(node)
		}
		return append(getPreviousPrefix(node), "unshare", "--time", "--boottime", "1000")
	}
	cluster.StartStoppedNodes()
	requireLockOutlastsSave(t, newFixture(t, cluster))
}
