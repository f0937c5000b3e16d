package posix

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startOpeningJob starts a job that evaluates setup, and then one line of steps at each resume.
func startOpeningJob(t *testing.T, f fixture, setup string, steps ...string) *steppedProgram {
	job := startSteppedProgram(t, f.a, `
from os import *
root = sys.argv[1]
exec(sys.argv[2])
send_line("ready")
for step in sys.argv[3:]:
    wait_for_resume()
    try:
        send_line(eval(step))
    except OSError as error:
        send_line(error.strerror)`, append([]string{f.a, setup}, steps...)...)
	job.requireLine("ready")
	return job
}

func TestJobThatSpansARestartGetsNoStaleVersion(t *testing.T) {
	requireRoot(t)
	const stale = "Stale file handle"
	f := newFixture(t, startCluster(t))
	var steps, expected []string
	for _, step := range [][2]string{
		{`open(root + "/input", O_RDONLY)`, stale},
		{`open(root + "/input", O_WRONLY | O_APPEND)`, stale},
		{`stat(root + "/input")`, stale},
		{`truncate(root + "/input", 1)`, stale},
		{`subprocess.run(["cat", root + "/input"]).returncode`, "1"},
		{`write(open(root + "/log", O_WRONLY | O_APPEND), b"line")`, "4"},
		{`close(open(root + "/lock", O_RDWR))`, "None"},
		// Its working directory is still in the stopping mount.
		{`write(open("early", O_WRONLY | O_CREAT), b"A"), open(root + "/early", O_RDONLY)`, stale},
		{`write(open(root + "/late", O_WRONLY | O_CREAT), b"A"), open("late", O_RDONLY)`, stale},
		{`close(output) or read(open(root + "/input", O_RDONLY), 10).decode()`, "AAAA"},
	} {
		steps, expected = append(steps, step[0]), append(expected, step[1])
	}
	job := startOpeningJob(t, f, `
output = open("input", O_RDWR | O_CREAT | O_EXCL)
write(output, b"AAAA")
open("log", O_WRONLY | O_APPEND | O_CREAT)
fcntl.flock(open("lock", O_RDWR | O_CREAT), fcntl.LOCK_SH)`, steps...)
	startSuccessor(t, f, unix.SIGTERM)
	require.Empty(t, loadFile(t, f.a+"/input"), "another job reads the saved version")
	for index, step := range steps {
		assert.Equal(t, expected[index], runJobStep(job), step)
	}
}

func TestWritersAcrossARestartOfTheirMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	startWriter := func(name, content string) *steppedProgram {
		saveFile(t, f.a+name, "........")
		setup := fmt.Sprintf(`output = open(root + %q, O_WRONLY); write(output, b%q)`, name, content)
		return startOpeningJob(t, f, setup, "close(output)")
	}
	first, sole := startWriter("/parts", "AAAA"), startWriter("/sole", "AAAA")
	early, rewriter := startWriter("/early", "AAAA"), startWriter("/whole", "AAAAAAAA")
	simultaneous, overlapping := startWriter("/simultaneous", "CCCC"), startWriter("/overlap", "AAAAA")
	startSuccessor(t, f, unix.SIGTERM)
	openSecondWriter := func(name, content string) *os.File {
		second := openFile(t, f.a+name, os.O_WRONLY)
		writeStringAt(t, second, content, 4)
		return second
	}
	for _, name := range []string{"/parts", "/whole", "/overlap"} {
		require.NoError(t, openSecondWriter(name, "BBBB").Close())
	}
	require.Equal(t, "Input/output error", runJobStep(overlapping))
	require.Equal(t, "None", runJobStep(first))
	require.Equal(t, "None", runJobStep(sole))
	require.Equal(t, "None", runJobStep(rewriter))
	for name, expected := range map[string]string{
		"/parts": "AAAABBBB", "/overlap": "....BBBB", "/sole": "AAAA....", "/whole": "AAAAAAAA",
	} {
		require.Equal(t, expected, loadFile(t, f.b+name))
	}

	late := openSecondWriter("/early", "BBBB")
	require.Equal(t, "None", runJobStep(early))
	require.NoError(t, late.Close())
	require.Equal(t, "AAAABBBB", loadFile(t, f.b+"/early"))

	other := openSecondWriter("/simultaneous", "DDDD")
	time.AfterFunc(blockedCallDuration, f.pauseStorageNodes(t))
	simultaneous.resumeProgram()
	require.NoError(t, other.Close())
	simultaneous.requireLine("None")
	require.Equal(t, "CCCCDDDD", loadFile(t, f.b+"/simultaneous"))
}
