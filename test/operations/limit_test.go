package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func isLimited(t *testing.T, cluster *testcluster.Cluster, name string) bool {
	var activity client.Activity
	output := cluster.RequireCommand("top", "--json", "--duration", "300ms")
	require.NoError(t, json.Unmarshal([]byte(output), &activity))
	hasName := func(load client.Load) bool { return strings.HasPrefix(load.Name, name) }
	return slices.ContainsFunc(activity.Limited, hasName)
}

func waitUntilLimited(t *testing.T, cluster *testcluster.Cluster, name string) {
	for deadline := time.Now().Add(time.Minute); !isLimited(t, cluster, name); {
		require.True(t, time.Now().Before(deadline), "top does not list %s as limited", name)
	}
}

func TestCapOfAUserHoldsOnAllMountsUntilItsRemoval(t *testing.T) {
	const callsPerSecond = 10
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	uid := fmt.Sprint(os.Geteuid())
	cluster.RequireCommand("limit", "set", "--user", uid, "--weight", "3")
	require.Contains(t, cluster.RequireCommand("limit", "set", "--user", uid, "--calls", fmt.Sprint(callsPerSecond)),
		"weight 3, calls/s 10, bytes/s unlimited")
	var (
		createdCount atomic.Int64
		isStopped    atomic.Bool
		jobs         sync.WaitGroup
	)
	defer jobs.Wait()
	defer isStopped.Store(true)
	for index, mount := range cluster.Mounts {
		jobs.Go(func() {
			for !isStopped.Load() {
				name := fmt.Sprintf("%d-%d", index, createdCount.Add(1))
				if !assert.NoError(t, os.Symlink("target", filepath.Join(mount, name))) {
					return
				}
			}
		})
	}
	waitUntilLimited(t, cluster, "user "+uid)
	require.Regexp(t, `user `+uid+`.* 3 +\d+ of 10 +unlimited`, cluster.RequireCommand("limit", "list"))
	for _, node := range cluster.Nodes {
		if node.Role == localcluster.RoleMount {
			require.Eventually(t, func() bool {
				return strings.Contains(testcluster.ScrapeMetrics(t, node),
					`limit_wait_seconds_total{cap="calls",user="`+uid)
			}, time.Minute, 10*time.Millisecond)
		}
	}
	// Until its next report, a mount can keep the whole cap. A slow machine only lowers the count.
	startTime, startCount := time.Now(), createdCount.Load()
	time.Sleep(5 * time.Second)
	require.Less(t, float64(createdCount.Load()-startCount), callsPerSecond*(time.Since(startTime).Seconds()+2))

	cluster.RequireCommand("limit", "remove", "--user", uid)
	require.NotContains(t, cluster.RequireCommand("limit", "list"), "user")
	startTime, startCount = time.Now(), createdCount.Load()
	require.Eventually(t, func() bool {
		return float64(createdCount.Load()-startCount) > 2*callsPerSecond*(time.Since(startTime).Seconds()+2)
	}, time.Minute, 10*time.Millisecond)
}

func TestByteCapDelaysOnlyItsUserAndFailsNoCall(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a job of another user needs root")
	}
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	require.NoError(t, os.Chmod(cluster.Mounts[0], 0o777))
	for _, transfer := range []struct {
		mount     string
		arguments []string
	}{
		{cluster.Mounts[0], []string{"if=/dev/urandom", "of=large"}},
		{cluster.Mounts[1], []string{"if=large", "of=/dev/null"}},
	} {
		cluster.RequireCommand("limit", "set", "--user", "2001", "--bytes", "256KiB")
		directory, err := os.Open(transfer.mount)
		require.NoError(t, err)
		defer directory.Close()
		job := exec.Command("sh", append([]string{"-c", `cd /proc/self/fd/3/ && until [ -e stop ]; do
			dd bs=64K count=1024 status=none "$@" || exit; done`, "sh"}, transfer.arguments...)...)
		job.ExtraFiles, job.Stderr = []*os.File{directory}, os.Stderr
		job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2001, Gid: 2001}}
		require.NoError(t, job.Start())
		waitUntilLimited(t, cluster, "user 2001")
		require.NoError(t, os.WriteFile(filepath.Join(transfer.mount, "stop"), make([]byte, 64<<20), 0o644))
		require.True(t, isLimited(t, cluster, "user 2001"), "the job has ended before the write of another user")
		cluster.RequireCommand("limit", "remove", "--user", "2001")
		require.NoError(t, job.Wait())
		require.NoError(t, os.Remove(filepath.Join(transfer.mount, "stop")))
	}
}

func TestLimitRefusesBadInput(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 1})
	for arguments, expected := range map[string]string{
		"set --weight 2":                     "one of --user and --client",
		"set --user 7":                       "expected --weight, --calls or --bytes",
		"set --user no-such-user --weight 2": "neither a uid nor a login name",
		"set --user 7 --weight -1":           "weight is -1",
		"set --user 7 --bytes 1":             "expected at least 65536",
		"set --client misspelled --weight 2": "no certificate with the name",
		"remove --client mount0":             "client mount0 has no limit",
	} {
		result := cluster.RunCommand(append([]string{"limit"}, strings.Fields(arguments)...)...)
		require.NotZero(t, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, expected)
	}
	require.Contains(t, cluster.RequireCommand("limit", "set", "--client", "mount0", "--weight", "10"), "weight 10")
}

func TestByteCapDelaysNoOtherReaderOfTheSameFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a job of another user needs root")
	}
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Mounts[0], "reference"), make([]byte, 64<<20), 0o644))
	cluster.RequireCommand("limit", "set", "--user", "2001", "--bytes", "256KiB")
	directory, err := os.Open(cluster.Mounts[1])
	require.NoError(t, err)
	defer directory.Close()
	job := exec.Command("cat", "/proc/self/fd/3/reference")
	job.ExtraFiles = []*os.File{directory}
	job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2001, Gid: 2001}}
	require.NoError(t, job.Start())
	defer func() { _, _ = job.Process.Kill(), job.Wait() }() // It may have finished.
	waitUntilLimited(t, cluster, "user 2001")
	// md5sum is the slower reader, so cat starts each read-ahead. At its cap that would take 256 s.
	require.NoError(t, exec.Command("timeout", "40", "md5sum", filepath.Join(cluster.Mounts[1], "reference")).Run())
}

func TestByteCapDelaysNoOtherAppenderOfTheSameFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a job of another user needs root")
	}
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 1})
	path := filepath.Join(cluster.Mounts[0], "log")
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	require.NoError(t, err)
	defer log.Close()
	cluster.RequireCommand("limit", "set", "--user", "2001", "--bytes", "64KiB")
	job := exec.Command("dd", "if=/dev/zero", "bs=1000000", "status=none") // Each call waits for over 15 s.
	job.Stdout, job.SysProcAttr = log, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2001, Gid: 2001}}
	require.NoError(t, job.Start())
	defer func() { _, _ = job.Process.Kill(), job.Wait() }()
	waitUntilLimited(t, cluster, "user 2001")
	require.NoError(t, exec.Command("timeout", "10", "sh", "-c", `echo line >> "$1"`, "sh", path).Run())
}
