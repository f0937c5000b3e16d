// Package gateway tests the distribution's Samba, with the packaged share settings, on a mount with a scoped
// certificate. Each smbd listens on a free loopback port and keeps its state in a temporary directory.
package gateway

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hirochachacha/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	// userName is an unprivileged account that every distribution has.
	userName, password         = "daemon", "secret"
	projectPath                = "/runs/novaseq1"
	startTimeout, pollInterval = time.Minute, 20 * time.Millisecond
)

const configurationFormat = `[global]
server role = standalone server
interfaces = 127.0.0.1
bind interfaces only = yes
smb ports = %[2]d
disable netbios = yes
multicast dns register = no
load printers = no
disable spoolss = yes
private dir = %[1]s
lock directory = %[1]s
state directory = %[1]s
cache directory = %[1]s
pid directory = %[1]s
ncalrpc dir = %[1]s/ncalrpc
log file = %[1]s/smbd.log
%[5]s

[runs]
path = %[3]s
%[4]s
`

// startCluster follows docs/administrator/gateway.md.
// It returns the project's path on the gateway's mount and on another mount.
func startCluster(t testing.TB) (cluster *testcluster.Cluster, gatewayPath, readerPath string) {
	cluster = testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2})
	gatewayPath, readerPath = cluster.Mounts[0]+projectPath, cluster.Mounts[1]+projectPath
	require.NoError(t, os.MkdirAll(readerPath, 0o755))
	require.NoError(t, os.Chmod(readerPath, 0o777))
	cluster.RequireCommand("quota", "set", projectPath, "--bytes", "0")

	directory, token := t.TempDir(), cluster.RequireCommand("token", "client", "--project", projectPath)
	require.NoError(t, os.WriteFile(directory+"/token", []byte(token), 0o600))
	cluster.RequireCommand("join", directory+"/token", "--dir", directory, "--name", "gateway1")
	mounts := cluster.ListNodes(localcluster.RoleMount)[:1]
	require.NoError(t, cluster.Down(mounts))
	file, err := config.Load(cluster.GetConfigPath(mounts[0]))
	require.NoError(t, err)
	file.CredentialsFile, file.Mount.Gateway = directory+"/mount.pem", true
	require.NoError(t, file.Save(cluster.GetConfigPath(mounts[0])))
	cluster.StartStoppedNodes()
	return cluster, gatewayPath, readerPath
}

// getPackagedSettings returns the line of smb.conf that includes the packaged share settings.
func getPackagedSettings(t testing.TB) string { return formatInclude(t, "smb-share.conf") }

func formatInclude(t testing.TB, name string) string {
	path, err := filepath.Abs("../../packaging/samba/" + name)
	require.NoError(t, err)
	require.FileExists(t, path) // Samba ignores a missing include.
	return "include = " + path
}

type sambaServer struct {
	configurationPath string
	sharePath         string
	address           *net.TCPAddr
	process           *exec.Cmd
}

// startSamba exports sharePath as the share "runs" until the test ends.
func startSamba(t testing.TB, sharePath, shareSettings string) *sambaServer {
	// The path of t.TempDir can exceed the length limit of smbd's Unix sockets.
	directory, err := os.MkdirTemp("", "vulcan-samba-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server := &sambaServer{
		configurationPath: directory + "/smb.conf", address: listener.Addr().(*net.TCPAddr), sharePath: sharePath,
	}
	t.Cleanup(func() {
		server.killProcesses(t)
		if log, err := os.ReadFile(directory + "/smbd.log"); err == nil && t.Failed() {
			t.Logf("smbd.log:\n%s", log)
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	configuration := fmt.Appendf(nil, configurationFormat, directory, server.address.Port, sharePath, shareSettings,
		formatInclude(t, "smb-global.conf"))
	require.NoError(t, os.WriteFile(server.configurationPath, configuration, 0o644))
	addUser := exec.CommandContext(t.Context(), "smbpasswd", "-c", server.configurationPath, "-s", "-a", userName)
	addUser.Stdin = strings.NewReader(strings.Repeat(password+"\n", 2))
	output, err := addUser.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, listener.Close())
	server.startProcess(t)
	return server
}

func (s *sambaServer) startProcess(t testing.TB) {
	process := exec.Command("smbd", "--foreground", "--no-process-group", "--configfile", s.configurationPath,
		"--log-basename", filepath.Dir(s.configurationPath))
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	require.NoError(t, process.Start())
	s.process = process
}

// killProcesses sends SIGKILL to smbd and to its child for each connection.
func (s *sambaServer) killProcesses(t testing.TB) {
	if s.process != nil {
		require.NoError(t, syscall.Kill(-s.process.Process.Pid, syscall.SIGKILL))
		require.ErrorContains(t, s.process.Wait(), "killed")
		s.process = nil
	}
}

// connectShare opens a new connection, which a new smbd process serves.
func (s *sambaServer) connectShare(t testing.TB) *smb2.Share {
	var connection net.Conn
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		var err error
		connection, err = net.DialTCP("tcp", nil, s.address)
		require.NoError(attempt, err)
	}, startTimeout, pollInterval)
	t.Cleanup(func() { connection.Close() })
	dialer := smb2.Dialer{Initiator: &smb2.NTLMInitiator{User: userName, Password: password}}
	session, err := dialer.Dial(connection)
	require.NoError(t, err)
	share, err := session.Mount(`\\127.0.0.1\runs`)
	require.NoError(t, err)
	return share
}
