package operations

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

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
	time.Sleep(2 * time.Second)
	require.NoError(t, f.StartNode(restarted[0]))
	f.waitUntil("the node has registered again", func() bool { return f.countRegistrations(restarted[0]) == 2 })
	require.NoError(t, f.SignalNode(paused, syscall.SIGCONT))
	result := <-results
	require.Zero(t, result.ExitCode, result.Stdout)
}

func (f fixture) countRegistrations(node localcluster.Node) int {
	log, err := os.ReadFile(f.GetLogPath(node))
	require.NoError(f.t, err)
	return strings.Count(string(log), "storage node registered")
}
