package procfs

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessConnectorRecordsTheCreatorOfAnOrphan(t *testing.T) {
	connector, err := openForkConnector()
	if _, statErr := os.Stat("/proc/net/connector"); statErr != nil || !isInInitialPIDNamespace(t) {
		require.Error(t, err, "this kernel or namespace has no usable connector")
		return
	}
	require.NoError(t, err)
	defer unix.Close(connector.getDescriptor())
	shell := exec.Command("sh", "-c", "true & echo $!")
	output, err := shell.Output()
	require.NoError(t, err)
	tree := forkTree{sources: []forkSource{connector}, nodes: make(map[ThreadID]*forkNode)}
	orphan := tree.findNode(parseStatusField(output, ""))
	require.NotNil(t, orphan)
	require.EqualValues(t, shell.Process.Pid, orphan.parent.process)
	require.EqualValues(t, os.Getpid(), orphan.parent.parent.process)
	require.InDelta(t, ReadTick(), orphan.instant.Tick, 1000)
}

func isInInitialPIDNamespace(t *testing.T) bool {
	var status unix.Stat_t
	require.NoError(t, unix.Stat("/proc/self/ns/pid", &status))
	return status.Ino == 0xEFFFFFFC
}
