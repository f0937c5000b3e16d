package operations

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestFsckAsksARestartedNodeAgain(t *testing.T) {
	f := fixture{testcluster.Start(t, testcluster.Options{StorageCount: 3}), t}
	writeFiles(t, f.Connect(t), "/data", 10)
	restarted, paused := f.getNode("storage0"), f.getNode("storage1")[0]
	require.NoError(t, f.KillNodes(restarted))
	require.NoError(t, f.SignalNode(paused, syscall.SIGSTOP)) // This keeps the first round from ending.
	results := make(chan testcluster.Result)
	go func() { results <- f.RunCommand("fsck") }()
	f.waitUntilConnected("fsck", paused)
	require.NoError(t, f.StartNode(restarted[0]))
	f.waitUntil("the node has registered again", func() bool { return f.countRegistrations(restarted[0]) == 2 })
	require.NoError(t, f.SignalNode(paused, syscall.SIGCONT))
	result := <-results
	require.Zero(t, result.ExitCode, result.Stdout)
}

// waitUntilConnected waits until a process that runs the vulcan subcommand has a connection to node.
func (f fixture) waitUntilConnected(subcommand string, node localcluster.Node) {
	processID := regexp.MustCompile(`pid=(\d+)`)
	f.waitUntil(subcommand+" has connected to "+node.Name, func() bool {
		sockets, err := exec.Command("ss", "--tcp", "--numeric", "--processes", "dst", node.Address).Output()
		require.NoError(f.t, err)
		return slices.ContainsFunc(processID.FindAllStringSubmatch(string(sockets), -1), func(match []string) bool {
			arguments, _ := os.ReadFile("/proc/" + match[1] + "/cmdline") // The process may have exited.
			return strings.Contains(string(arguments), "\x00"+subcommand+"\x00")
		})
	})
}

func (f fixture) countRegistrations(node localcluster.Node) int {
	log, err := os.ReadFile(f.GetLogPath(node))
	require.NoError(f.t, err)
	return strings.Count(string(log), "storage node registered")
}
