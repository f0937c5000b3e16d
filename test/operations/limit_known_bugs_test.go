package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
	}
	waitUntilLimited(t, cluster, "user 2001")
	return cluster
}

func TestCapOnCallsDoesNotPreventAReload(t *testing.T) {
	cluster := startCappedBacklog(t, `mkdir a/new && rmdir a/new`)
	defer cluster.RequireCommand("limit", "remove", "--user", "2001")
	result := cluster.RunCommand("mount", "--replace", "--background", cluster.Mounts[0])
	knownbug.ExpectFailure(t, "history-7", result.ExitCode != 0 && strings.Contains(result.Stderr, "outage"),
		"the reload fails, and blames an outage")
}

func TestCapOnCallsDelaysNoRenameOfAnotherUser(t *testing.T) {
	cluster := startCappedBacklog(t, `mv a/link b/link && mv b/link a/link`)
	defer cluster.RequireCommand("limit", "remove", "--user", "2001")
	source, destination := cluster.Mounts[0]+"/own", cluster.Mounts[0]+"/target/own"
	require.NoError(t, os.Mkdir(source, 0o755))
	require.NoError(t, os.Mkdir(filepath.Dir(destination), 0o755))
	// The symptom is a lower bound of a duration, which a slow machine only exceeds.
	isDelayed := false
	for deadline := time.Now().Add(time.Minute); !isDelayed && time.Now().Before(deadline); {
		renamed := make(chan error, 1)
		go func() { renamed <- os.Rename(source, destination) }()
		select {
		case err := <-renamed:
			require.NoError(t, err)
			source, destination = destination, source
		case <-time.After(3 * time.Second):
			isDelayed = true
			cluster.RequireCommand("limit", "set", "--user", "2001", "--calls", "100000")
			require.NoError(t, <-renamed)
		}
	}
	knownbug.ExpectFailure(t, "tenants-9", isDelayed, "a rename of root waits for the cap of another user")
}
