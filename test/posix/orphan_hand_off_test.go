package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestHandOffToOrphans checks which processes without a living parent see a writer's unsaved bytes.
func TestHandOffToOrphans(t *testing.T) {
	runCases(t, startCluster(t),
		testBackgroundToolExtendsUnsavedBytes, testUnrelatedOrphanReadsSavedVersion, testUnrelatedSessionIsNoRecipient,
		testOrphanFromBeforeTheLastWriteReadsSavedVersion, testShellExitsDuringTheOpenOfItsTool,
		testReusedIDOfAnOpenerGivesNoHandOff, testAdoptedOrphanOfAnEarlierChildReadsSavedVersion)
}

const writeHeader = `os.write(table := os.open("table", os.O_WRONLY | os.O_TRUNC), b"header\n")`

func testBackgroundToolExtendsUnsavedBytes(t *testing.T, f fixture) {
	requireRoot(t)
	require.Equal(t, "header", runBackgroundTool(t, f, "[table]"))
	require.Equal(t, "header", runBackgroundTool(t, f, "[]"))
}

func testOrphanFromBeforeTheLastWriteReadsSavedVersion(t *testing.T, f fixture) {
	saveFile(t, f.a+"/table", "old\n")
	startSteppedProgram(t, f.a, writeHeader+`
shell = subprocess.Popen("exec 8<&0; (read -r line <&8; cat table; true) &", shell=True, stdin=subprocess.PIPE)
shell.wait()
os.write(table, b"half of a row")
shell.stdin.close()
signal.pause()`).requireLine("old")
}

// runBackgroundTool returns the line that an orphan reads. inheritedDescriptors is a Python list.
func runBackgroundTool(t *testing.T, f fixture, inheritedDescriptors string) string {
	saveFile(t, f.a+"/table", "old\n")
	writer := startSteppedProgram(t, f.a, writeHeader+`
script = "exec 8<&0; (read -r line <&8; cat table; echo row >>table; echo appended) &"
shell = subprocess.Popen(script, shell=True, stdin=subprocess.PIPE, pass_fds=`+inheritedDescriptors+`)
shell.wait()
shell.stdin.close()
wait_for_resume()
try:
    os.close(table)
    send_line("closed")
except OSError as error:
    send_line(error.strerror)`)
	line := writer.readLine()
	writer.requireLine("appended")
	expectedResult, expectedContent := "closed", "header\nrow\n"
	if line == "old" { // Without a hand-off, the save of the rewrite would remove the append.
		expectedResult, expectedContent = "Input/output error", "old\nrow\n"
	}
	require.Equal(t, expectedResult, runJobStep(writer))
	writer.waitForExit()
	require.Equal(t, expectedContent, loadFile(t, f.b+"/table"))
	return line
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

// The job does not descend from the writer, but becomes an orphan while a child of the writer runs.
func testUnrelatedSessionIsNoRecipient(t *testing.T, f fixture) {
	requirePrograms(t, "setsid")
	saveFile(t, f.a+"/table", "old\n")
	writer := startSteppedProgram(t, f.a, writeHeader+`
os.system("echo started; read -r line")
send_line("exited")
wait_for_resume()`)
	writer.requireLine("started")
	job := startSteppedProgram(t, f.a, `
subprocess.run(["setsid", "--fork", "sh", "-c", "read -r line; cat table; echo earlier >table; echo saved"])
send_line("started")
signal.pause()`)
	job.requireLine("started")
	writer.resumeProgram()
	writer.requireLine("exited")
	job.resumeProgram()
	line := job.readLine()
	job.requireLine("saved")
	writer.resumeProgram()
	writer.waitForExit()
	require.Equal(t, []string{"old", "header\n"}, []string{line, loadFile(t, f.b+"/table")})
}

func testShellExitsDuringTheOpenOfItsTool(t *testing.T, f fixture) {
	requireRoot(t)
	saveFile(t, f.a+"/table", "old\n")
	require.Equal(t, "header\n", runShell(t, f.a, `python3 -c "$1"`, "import os, subprocess\n"+writeHeader+`
lines = set()
for _ in range(300):
    # The tool's first line ends the shell, which is reaped during the tool's further opens.
    shell = subprocess.Popen("cat" + " table" * 5 + " & read -r line", shell=True, text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    lines.add(shell.stdout.readline())
    shell.stdin.close()
    shell.wait()
    lines.update(shell.stdout)
print(*lines, end="")`))
}

func testReusedIDOfAnOpenerGivesNoHandOff(t *testing.T, f fixture) {
	requireRoot(t)
	saveFile(t, f.a+"/table", "old\n")
	program := startSteppedProgram(t, f.a, `
written, reaped = os.pipe(), os.pipe()
opener = ctypes.c_int(os.fork())
if opener.value == 0:
    table = os.open("table", os.O_RDWR)
    if os.fork() == 0:
        os.read(reaped[0], 1)
        os.write(table, b"new\n")
        os.write(written[1], b"\n")
        signal.pause()
    os._exit(0)
os.wait()
os.write(reaped[1], b"\n")
os.read(written[0], 1)
time.sleep(0.05)  # Start times have a resolution of 10 ms.
SYS_CLONE3 = 435
arguments = (ctypes.c_uint64 * 10)(0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(opener), 1)
child = ctypes.PyDLL(None).syscall(SYS_CLONE3, arguments, ctypes.c_size_t(ctypes.sizeof(arguments)))
if child == 0:
    os.execlp("sh", "sh", "-c", "cat table; (sleep 0.1; cat table) &")
assert child == opener.value, child
signal.pause()`)
	program.requireLine("old")
	program.requireLine("old")
}

// The writer is PID 1 of its namespace, so it becomes the parent of the orphan.
func testAdoptedOrphanOfAnEarlierChildReadsSavedVersion(t *testing.T, f fixture) {
	requireRoot(t)
	saveFile(t, f.a+"/table", "old\n")
	require.Equal(t, "old\n", runShell(t, f.a, `unshare --pid --kill-child python3 -c "$1"`, `
import os, subprocess, time
shell = subprocess.Popen("exec 8<&0; read -r line; (read -r line <&8; exec cat table) &",
    shell=True, stdin=subprocess.PIPE, bufsize=0)
time.sleep(0.05)  # Start times have a resolution of 10 ms.
`+writeHeader+`
time.sleep(0.05)
shell.stdin.write(b"\n")
shell.wait()
shell.stdin.close()
os.wait()`))
}
