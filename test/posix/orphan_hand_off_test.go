package posix

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestHandOffToOrphans checks which processes without a living parent see a writer's unsaved bytes.
func TestHandOffToOrphans(t *testing.T) {
	runCases(t, startCluster(t),
		testBackgroundToolExtendsUnsavedBytes, testUnrelatedOrphanReadsSavedVersion, testLaterOrphanOfAnOrphan)
}

// startOrphanProgram runs setup, and then leaves an orphan that runs a shell script at the next resume.
func startOrphanProgram(t *testing.T, f fixture, setup, script string) *steppedProgram {
	program := startSteppedProgram(t, f.a, setup+`
os.system("exec 8<&0; (read -r line <&8; %s) &" % sys.argv[1])
send_line("started")
signal.pause()`, script)
	program.requireLine("started")
	return program
}

const writeHeader = `os.write(os.open("table", os.O_WRONLY | os.O_TRUNC), b"header\n")`

func testBackgroundToolExtendsUnsavedBytes(t *testing.T, f fixture) {
	saveFile(t, f.a+"/table", "old\n")
	writer := startOrphanProgram(t, f, writeHeader, "cat table; echo row >>table; echo appended")
	writer.resumeProgram()
	writer.requireLine("header")
	writer.requireLine("appended")
	writer.killProcess()
	require.Equal(t, "header\nrow\n", loadFile(t, f.b+"/table"))
}

// The orphan has the writer's process group, and starts between its last write and its child.
func testUnrelatedOrphanReadsSavedVersion(t *testing.T, f fixture) {
	saveFile(t, f.a+"/table", "old\n")
	startSteppedProgram(t, f.a, `
written, started, forked = os.pipe(), os.pipe(), os.pipe()
if os.fork() == 0:
    `+writeHeader+`
    os.write(written[1], b"\n")
    os.read(started[0], 1)
    os.system("true")
    os.write(forked[1], b"\n")
    signal.pause()
os.read(written[0], 1)
subprocess.run("exec 8<&0; (read -r line <&8; cat table) &", shell=True, stdin=forked[0])
os.write(started[1], b"\n")
signal.pause()`).requireLine("old")
}

func testLaterOrphanOfAnOrphan(t *testing.T, f fixture) {
	saveFile(t, f.a+"/table", "old\n")
	writer := startOrphanProgram(t, f, writeHeader, "sleep 0.1; ( (read -r line <&8; cat table) & ); echo detached")
	writer.resumeProgram()
	writer.requireLine("detached")
	writer.resumeProgram()
	line := writer.readLine()
	require.Contains(t, []string{"header", "old"}, line)
	knownbug.ExpectIntermittentFailure(t, "realuse-5", line == "old", "a descendant read the saved version")
}
