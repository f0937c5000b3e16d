package posix

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The commit of another writer's appends cannot be abandoned, so it must not keep the truncating process alive.
func TestKillEndsTruncationThatWaitsForAnotherWritersSave(t *testing.T) {
	f := newFixture(t, startCluster(t))
	saveFile(t, f.a+"/log", "")
	startSteppedProgram(t, f.a, `
send_line(os.write(os.open("log", os.O_WRONLY | os.O_APPEND), b"record"))
signal.pause()`).requireLine("6")
	truncator := startSteppedProgram(t, f.a, `
if os.fork() == 0:
    log = os.open("log", os.O_WRONLY)
    send_line(os.getpid())
    wait_for_resume()
    os.ftruncate(log, 0)
    os._exit(0)
send_line(os.wait()[1])`)
	var processID int
	_, err := fmt.Sscan(truncator.readLine(), &processID)
	require.NoError(t, err)
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		require.NoError(t, f.SignalNode(node, unix.SIGSTOP))
		t.Cleanup(func() { assert.NoError(t, f.SignalNode(node, unix.SIGCONT)) })
	}
	truncator.resumeProgram()
	truncator.requireNoLine()
	require.NoError(t, unix.Kill(processID, unix.SIGKILL))
	truncator.requireLine(fmt.Sprint(int(unix.SIGKILL)))
}
