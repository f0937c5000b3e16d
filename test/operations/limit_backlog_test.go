package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// startCappedBacklog returns a cluster on whose mount 64 jobs of a user with one call per second wait for that cap.
// Each job repeats script in a directory of its own, which has the subdirectories a and b.
func startCappedBacklog(t *testing.T, script string) *testcluster.Cluster {
	if os.Geteuid() != 0 {
		t.Skip("a job of another user needs root")
	}
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	cluster.RequireCommand("limit", "set", "--user", "2001", "--calls", "1")
	for index := range 64 {
		path := filepath.Join(cluster.Mounts[0], fmt.Sprint(index))
		for _, name := range []string{"a", "b"} {
			require.NoError(t, os.MkdirAll(filepath.Join(path, name), 0o755))
			require.NoError(t, os.Chown(filepath.Join(path, name), 2001, 2001))
		}
		require.NoError(t, os.Symlink("target", path+"/a/link"))
		directory, err := os.Open(path)
		require.NoError(t, err)
		job := exec.Command("sh", "-c", `cd /proc/self/fd/3/ && while `+script+`; do sleep 0.1; done`)
		job.ExtraFiles = []*os.File{directory}
		job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2001, Gid: 2001}, Setpgid: true}
		require.NoError(t, job.Start())
		t.Cleanup(func() { _, _ = syscall.Kill(-job.Process.Pid, syscall.SIGKILL), job.Wait() })
		require.NoError(t, directory.Close())
		if index == 0 { // The other jobs start once the mount enforces the cap.
			waitUntilLimited(t, cluster, "user 2001")
		}
	}
	return cluster
}

// isDelayedByBacklog repeats call for up to duration, and reports whether one has lasted for timeout.
// It removes the cap. A call can take a lock ahead of the waiters, so one call proves nothing.
func isDelayedByBacklog(
	t *testing.T, cluster *testcluster.Cluster, duration, timeout time.Duration, call func() error,
) (isDelayed bool) {
	result := make(chan error, 1)
	for deadline := time.Now().Add(duration); !isDelayed && time.Now().Before(deadline); {
		go func() { result <- call() }()
		select {
		case err := <-result:
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		case <-time.After(timeout):
			isDelayed = true
		}
	}
	cluster.RequireCommand("limit", "remove", "--user", "2001")
	if isDelayed {
		require.NoError(t, <-result)
	}
	return isDelayed
}

// The backlog of startCappedBacklog lasts for at least 64 s, which is far above backlogTimeout.
const backlogTestDuration, backlogTimeout = 10 * time.Second, 20 * time.Second

func TestCapOnCallsDoesNotPreventAReload(t *testing.T) {
	cluster := startCappedBacklog(t, `mkdir a/new && rmdir a/new`)
	defer cluster.RequireCommand("limit", "remove", "--user", "2001")
	cluster.RequireCommand("mount", "--replace", "--background", cluster.Mounts[0])
}

func TestCapOnCallsDelaysNoRenameOfAnotherUser(t *testing.T) {
	cluster := startCappedBacklog(t, `mv a/link b/link && mv b/link a/link`)
	source, destination := cluster.Mounts[0]+"/own", cluster.Mounts[0]+"/target/own"
	require.NoError(t, os.Mkdir(source, 0o755))
	require.NoError(t, os.Mkdir(filepath.Dir(destination), 0o755))
	require.False(t, isDelayedByBacklog(t, cluster, backlogTestDuration, backlogTimeout, func() error {
		source, destination = destination, source
		return os.Rename(destination, source)
	}))
}

func makeSharedSubdirectory(cluster *testcluster.Cluster) error {
	_, err := os.MkdirTemp(cluster.Mounts[0]+"/0/a", "own")
	return err
}

func TestCapOnCallsDelaysNoOtherUserOfADirectory(t *testing.T) {
	cluster := startCappedBacklog(t, `mkdir ../0/a/$$ && rmdir ../0/a/$$`)
	require.False(t, isDelayedByBacklog(t, cluster, backlogTestDuration, backlogTimeout,
		func() error { return makeSharedSubdirectory(cluster) }))
}

// A path of one component has no request before the kernel locks the directory.
func TestCapOnCallsDelaysNoOtherUserOfAWorkingDirectory(t *testing.T) {
	cluster := startCappedBacklog(t, `(cd -P ../0/a && mkdir $$ && rmdir $$)`)
	// The symptom is a lower bound of a duration, which a slow machine only exceeds.
	isDelayed := isDelayedByBacklog(t, cluster, 2*time.Minute, blockedDuration,
		func() error { return makeSharedSubdirectory(cluster) })
	knownbug.ExpectFailure(t, "capped-directory", isDelayed, "a mkdir of root waits for the cap of another user")
}
