package posix

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each thread increments its own record, and waits only for the other mount's process.
func TestUnlockKeepsTheRangeOfAnotherThread(t *testing.T) {
	f := newFixture(t, startCluster(t))
	saveFile(t, f.a+"/records", strings.Repeat("0000", 2))
	const script = `
import threading
descriptor = os.open("records", os.O_RDWR)
def increment_record(offset):
    for index in range(150):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 4, offset)
        os.pwrite(descriptor, b"%04d" % (int(os.pread(descriptor, 4, offset)) + 1), offset)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 4, offset)
        send_line("incremented")
        time.sleep(index % 5 / 1000)
threads = [threading.Thread(target=increment_record, args=[offset]) for offset in (0, 4)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
send_line("finished")`
	first, second := startSteppedProgram(t, f.a, script), startSteppedProgram(t, f.b, script)
	for _, program := range []*steppedProgram{first, second} {
		for range 2 * 150 { // Each line has its own timeout, because a slow machine can exceed it for all together.
			program.requireLine("incremented")
		}
		program.requireLine("finished")
	}
	require.Equal(t, strings.Repeat("0300", 2), loadFile(t, f.b+"/records"))
}
