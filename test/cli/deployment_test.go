package cli

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// deployment follows docs/administrator/deployment.md, with one directory per machine.
type deployment struct {
	t          *testing.T
	executable string
	directory  string
}

func (d *deployment) tryCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(d.t.Context(), d.executable, arguments...)
	command.Dir, command.Env = d.directory, append(os.Environ(), config.EnvironmentVariable+"=admin/admin.toml")
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return stderr.String(), err
	}
	return string(output), nil
}

func (d *deployment) runCommand(arguments ...string) string {
	output, err := d.tryCommand(arguments...)
	require.NoError(d.t, err, "%v: %s", arguments, output)
	return output
}

func (d *deployment) reserveAddress() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(d.t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startNode runs a node, with its state and metrics moved from the machine-wide defaults.
func (d *deployment) startNode(role, configPath string) {
	configPath = filepath.Join(d.directory, configPath)
	file, err := config.Load(configPath)
	require.NoError(d.t, err)
	file.DataDirectory, file.MetricsAddress = "data", ""
	require.NoError(d.t, file.Save(configPath))
	node := exec.Command(d.executable, role, "--config", configPath)
	var log bytes.Buffer
	node.Stderr = &log
	require.NoError(d.t, node.Start())
	d.t.Cleanup(func() {
		require.NoError(d.t, node.Process.Signal(syscall.SIGTERM))
		require.NoError(d.t, node.Wait(), log.String())
		require.NotContains(d.t, log.String(), "PRIVATE KEY")
	})
}

func (d *deployment) joinMachine(role, name string) {
	require.NoError(d.t, os.WriteFile(filepath.Join(d.directory, "token"), []byte(d.runCommand("token", role)), 0o600))
	d.runCommand("join", "token", "--dir", name, "--name", name, "--address",
		d.reserveAddress(), "--metrics-address", "127.0.0.1:0")
}

// runMountHelper runs the fstab helper as mount(8) does, and captures its output. A
// mock of logger(1) writes the mount's log to the file syslog.
func (d *deployment) runMountHelper(configPath, mountPath, options string) {
	loggerDirectory := d.t.TempDir()
	script := "#!/bin/sh\nexec cat >>" + filepath.Join(d.directory, "syslog")
	require.NoError(d.t, os.WriteFile(filepath.Join(loggerDirectory, "logger"), []byte(script), 0o755))
	configPath = filepath.Join(d.directory, configPath)
	// The mount must also release the copy of the captured pipe in descriptor 9.
	const helperScript = `exec ../../packaging/mount.vulcan "$@" 9>&1`
	helper := exec.Command("sh", "-c", helperScript, "sh", configPath, mountPath, "-n", "-o", options)
	helper.Env = append(os.Environ(), "PATH="+loggerDirectory+":"+filepath.Dir(d.executable)+":"+os.Getenv("PATH"))
	helper.WaitDelay = time.Minute
	output, err := helper.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
}

// checkMountHelperOptions mounts with the helper while another process has the metrics port.
func (d *deployment) checkMountHelperOptions(configPath string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(d.t, err)
	defer listener.Close()
	file, err := config.Load(filepath.Join(d.directory, configPath))
	require.NoError(d.t, err)
	file.MetricsAddress = listener.Addr().String()
	require.NoError(d.t, file.Save(filepath.Join(d.directory, configPath)))

	mountPath := d.mountWithHelper(configPath, "ro,noexec,relatime")
	d.runMountHelper(configPath, mountPath, "ro,noexec,relatime")
	const allFlags = unix.ST_RDONLY | unix.ST_NOSUID | unix.ST_NODEV | unix.ST_NOEXEC
	requireFlags := func(expected int) {
		mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(mountPath))
		require.NoError(d.t, err)
		require.Len(d.t, mounts, 1)
		var status unix.Statfs_t
		require.NoError(d.t, unix.Statfs(mountPath, &status))
		require.Equal(d.t, expected, int(status.Flags)&allFlags)
	}
	requireFlags(allFlags)
	d.runMountHelper(configPath, mountPath, "rw,remount")
	requireFlags(unix.ST_NOSUID | unix.ST_NODEV)
	require.NoError(d.t, os.WriteFile(filepath.Join(mountPath, "remounted"), nil, 0o644))
}

// checkMountWithoutLogger captures the output of a mount that cannot find logger(1).
func (d *deployment) checkMountWithoutLogger(configPath string) {
	mountPath := d.t.TempDir()
	command := exec.Command(d.executable, "mount", "--background", "--config", configPath, mountPath)
	command.Dir, command.Env, command.WaitDelay = d.directory, []string{"PATH="}, time.Minute
	output, err := command.CombinedOutput()
	require.NoError(d.t, lifecycle.Detach(mountPath), "%s", output)
	require.NoError(d.t, err, "%s", output)
	require.Contains(d.t, string(output), "the log is discarded")
}

func (d *deployment) mountWithHelper(configPath, options string) string {
	mountPath := d.t.TempDir()
	d.runMountHelper(configPath, mountPath, options)
	d.t.Cleanup(func() {
		require.NoError(d.t, lifecycle.Detach(mountPath))
		require.ErrorIs(d.t, os.WriteFile(filepath.Join(mountPath, "local"), nil, 0o644), unix.EPERM)
		require.NoError(d.t, exec.Command("chattr", "-i", mountPath).Run())
	})
	return mountPath
}

func TestDeployFromNothing(t *testing.T) {
	d := &deployment{t: t, executable: testcluster.BuildExecutable(t), directory: t.TempDir()}
	d.runCommand("init", "--dir", "admin", d.reserveAddress(), d.reserveAddress(), d.reserveAddress())
	for _, name := range []string{"meta0", "meta1", "meta2"} {
		d.startNode("meta", filepath.Join("admin", name, "meta.toml"))
	}
	d.runCommand("node", "list")
	for _, name := range []string{"disk-a", "disk-b", "disk-c"} {
		d.joinMachine("storage", name)
		d.startNode("storage", filepath.Join(name, "storage.toml"))
	}
	d.joinMachine("meta", "meta3")
	d.startNode("meta", "meta3/meta.toml")
	require.Contains(t, d.runCommand("status", "--wait", "2m"), " 16 shards", "init plans 50 million files")

	const clientConfig = "compute1/mount.toml"
	d.joinMachine("client", "compute1")
	mountPath := d.mountWithHelper(clientConfig, "rw,_netdev")
	require.NoError(t, os.WriteFile(filepath.Join(mountPath, "file"), []byte("contents"), 0o644))
	d.joinMachine("client", "compute2")
	require.ErrorIs(t, os.WriteFile(filepath.Join(d.mountWithHelper("compute2/mount.toml", "ro"), "other"), nil, 0o644),
		syscall.EROFS)
	d.joinMachine("client", "compute3")
	d.checkMountHelperOptions("compute3/mount.toml")
	d.joinMachine("client", "compute4")
	d.checkMountWithoutLogger("compute4/mount.toml")

	d.runCommand("certificate", "renew", "--config", clientConfig)
	d.runCommand("certificate", "revoke", "compute1")
	require.Equal(t, "contents", d.runCommand("cat", "/file", "--config", clientConfig))
	for _, adminCommand := range []string{"node drain disk-a", "gc run", "top", "certificate revoke admin --yes"} {
		output, err := d.tryCommand(append(strings.Fields(adminCommand), "--config", clientConfig)...)
		require.Error(t, err, adminCommand)
		require.Contains(t, output, "needs the role", adminCommand)
	}

	d.runCommand("certificate", "revoke", "compute1", "--yes")
	d.runCommand("status", "--wait", "2m")
	output, err := d.tryCommand("cat", "/file", "--config", clientConfig)
	require.Error(t, err)
	require.Contains(t, output, "revoked")
	output, err = d.tryCommand("certificate", "revoke", "admin", "--yes")
	require.Error(t, err)
	require.Contains(t, output, "the caller's own")
	require.Equal(t, "contents", d.runCommand("cat", "/file"))
}
