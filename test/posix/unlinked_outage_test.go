package posix

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// Each open of an unlinked file records a hold. With many files, one is in flight when the outage begins.
func TestKillEndsAProcessWithAnUnlinkedFileDuringAnOutage(t *testing.T) {
	const fileCount = 12
	f := newFixture(t, startCluster(t))
	var holders, openers []*steppedProgram
	for index := range fileCount {
		name := strconv.Itoa(index)
		saveFile(t, f.a+"/"+name, "data")
		holders = append(holders, startSteppedProgram(t, f.a, `
os.open(sys.argv[1], os.O_RDONLY)
send_line("opened")
wait_for_resume()`, name))
		holders[index].requireLine("opened")
		openers = append(openers, startSteppedProgram(t, f.a, `
link = "/proc/self/fd/%d" % os.open(sys.argv[1], os.O_RDONLY)
os.unlink(sys.argv[1])
def reopen_file():
    os.close(os.open(link, os.O_WRONLY if int(sys.argv[1]) % 2 else os.O_RDONLY))
wait_for_resume()
reopen_file()
send_line("reopened")
while True:
    reopen_file()`, name))
	}
	for _, opener := range openers {
		opener.resumeProgram()
		opener.requireLine("reopened")
	}
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		require.NoError(t, f.SignalNode(node, unix.SIGSTOP))
		defer func() { require.NoError(t, f.SignalNode(node, unix.SIGCONT)) }()
	}
	time.Sleep(lease.DefaultDuration) // Until then a lease may answer the opens.
	for _, opener := range openers {
		waitUntilBlockedInMount(t, opener.command.Process.Pid)
	}
	for _, programs := range [][]*steppedProgram{holders, openers} {
		for _, program := range programs {
			require.NoError(t, program.command.Process.Kill())
		}
		for _, program := range programs {
			require.Eventually(t, program.hasExited, waitTimeout/2, pollInterval, "a killed process has not exited")
		}
	}
}
