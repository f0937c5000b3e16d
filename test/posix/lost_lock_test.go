package posix

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startJob runs script until it calls wait_for_resume. The result resumes it and returns its further output.
func startJob(t *testing.T, directory, script string) (resume func() string) {
	const prelude = "wait_for_resume() { echo; read -r; }; export -f wait_for_resume; "
	command := exec.CommandContext(t.Context(), "bash", "-c", prelude+script)
	command.Dir = directory
	input, err := command.StdinPipe()
	require.NoError(t, err)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	require.NoError(t, err)
	return func() string {
		require.NoError(t, input.Close())
		text, err := io.ReadAll(output)
		require.NoError(t, err)
		require.NoError(t, command.Wait())
		return string(text)
	}
}

// makeOrphanScript returns a job that locks name.lock and starts, through launcher, a process without a
// parent and without the lock's descriptor. That process overwrites name after the resume.
func makeOrphanScript(name, launcher string) string {
	return fmt.Sprintf(`exec 9>%[1]s.lock 8<&0; flock 9
		(%[2]s bash -c 'wait_for_resume; cp stale %[1]s || echo refused' <&8 9>&- &) | cat`, name, launcher)
}

func TestF6FormerLockHolderChangesNothingUntilItClosesTheLock(t *testing.T) {
	requireRoot(t)
	checkFormerLockHolders(t, startClusterWithShortSessions(t), require.NoError)
}

// checkFormerLockHolders passes the result of an unrelated save in a new Unix session to checkNewSession.
func checkFormerLockHolders(t *testing.T, f fixture, checkNewSession require.ErrorAssertionFunc) {
	requirePrograms(t, "bash", "flock", "perl")
	const refused = "refused\n"
	jobs := []struct{ name, script, expectedOutput, expectedContent string }{
		{"child", `flock child.lock bash -c 'wait_for_resume; cp stale child || echo refused'`, refused, "newer"},
		{"shell", `exec 9>shell.lock; flock 9; wait_for_resume; echo stale >shell || echo refused`, refused, "newer"},
		{"rename", `cp stale saved; flock rename.lock bash -c 'wait_for_resume; mv saved rename || echo refused'`,
			refused, "newer"},
		{"unsaved", `flock unsaved.lock perl -e 'open F, "+<unsaved"; syswrite F, "stale"; syswrite STDOUT, "\n";
			<STDIN>; close F or print "refused\n"'`, refused, "newer"},
		{"orphan", makeOrphanScript("orphan", ""), refused, "newer"},
		{"daemon", makeOrphanScript("daemon", "setsid"), refused, "newer"},
		{"exited", `exec 9>exited.lock 8<&0; flock 9; { wait_for_resume <&8; cp stale exited || echo refused; } &`,
			refused, "newer"},
		{"closed", `exec 9>closed.lock; flock 9; wait_for_resume; exec 9>&-; printf later >closed`, "", "later"},
		{"unlocked", `exec 9<stale; flock 9; flock -u 9; wait_for_resume; printf later >unlocked`, "", "later"},
		{"unrelated", `wait_for_resume; printf later >unrelated`, "", "later"},
	}
	saveFile(t, f.b+"/stale", "stale")
	var resumeJob []func() string
	for _, job := range jobs {
		saveFile(t, f.b+"/"+job.name, "first")
		resumeJob = append(resumeJob, startJob(t, f.a, job.script))
	}
	runWhilePaused(t, f, 0, func() {
		for _, job := range jobs {
			lock := openFile(t, f.b+"/"+job.name+".lock", os.O_RDWR|os.O_CREATE)
			require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
			saveFile(t, f.b+"/"+job.name, "newer")
		}
	})
	saveInNewSession := func() error { return exec.Command("setsid", "--wait", "touch", f.a+"/session").Run() }
	checkNewSession(t, saveInNewSession())
	runShell(t, f.a, "timeout 60 cp stale younger")
	for index, job := range jobs {
		require.Equal(t, job.expectedOutput, resumeJob[index](), job.name)
		require.Equal(t, job.expectedContent, loadFile(t, f.b+"/"+job.name), job.name)
	}
	waitUntil(t, "the log names the former holder", func() bool {
		return regexp.MustCompile(`processes \[[1-9][\d ]*\] lost their lock`).
			MatchString(loadFile(t, f.GetLogPath(f.getMountNode(0))))
	})
	waitUntil(t, "a new Unix session can save", func() bool { return saveInNewSession() == nil })
}
