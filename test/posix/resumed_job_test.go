package posix

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// longOutageDuration is about that of a change of leader.
const longOutageDuration = 7 * time.Second

func pauseMetadataNodes(t *testing.T, f fixture) (resumeMetadata func()) {
	nodes := f.ListNodes(localcluster.RoleMeta)
	resumeMetadata = sync.OnceFunc(func() {
		for _, node := range nodes {
			assert.NoError(t, f.SignalNode(node, syscall.SIGCONT))
		}
	})
	t.Cleanup(resumeMetadata)
	for _, node := range nodes {
		require.NoError(t, f.SignalNode(node, syscall.SIGSTOP))
	}
	return resumeMetadata
}

var outageKinds = map[string]func(*testing.T, fixture) (resume func()){
	"Storage":  func(t *testing.T, f fixture) func() { return f.pauseStorageNodes(t) },
	"Metadata": pauseMetadataNodes,
}

// killedJob has unsaved changes to the file "file", whose saved content is "saved;".
type killedJob struct {
	*steppedProgram
	fixture
	name string
	// unsavedContent is the content of the file with those changes.
	unsavedContent string
}

func startKilledJob(t *testing.T, cluster *testcluster.Cluster, name, program, unsavedContent string) killedJob {
	f := newFixture(t, cluster)
	saveFile(t, f.a+"/file", "saved;")
	job := startSteppedProgram(t, f.a, program+"\nsend_line('written')\nwait_for_resume()\nos.fsync(output)")
	job.requireLine("written")
	return killedJob{job, f, name, unsavedContent}
}

const appendUnsavedBytes = `output = os.open("file", os.O_WRONLY | os.O_APPEND); os.write(output, b"killed;")`

func startJobsOfEachKind(t *testing.T, cluster *testcluster.Cluster) (jobs []killedJob) {
	for _, kind := range [][3]string{
		{"append in fsync", appendUnsavedBytes, "saved;killed;"},
		{"append", appendUnsavedBytes, "saved;killed;"},
		{"rewrite", `os.write(os.open("file", os.O_WRONLY | os.O_TRUNC), b"new")`, "new"},
		{"extension", `os.pwrite(os.open("file", os.O_RDWR), b"more", 6)`, "saved;more"},
		{"lock", `output = os.open("file", os.O_RDWR); fcntl.lockf(output, 2); os.write(output, b"L")`, "Laved;"},
		{"mapping", `mapping = mmap.mmap(os.open("file", os.O_RDWR), 0); mapping[:1] = b"M"`, "Maved;"},
		{"several files", `
for name in ["1", "2", "3", "file", "4", "5", "6"]:
    os.write(os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT), name.encode())`, "saved;file"},
	} {
		jobs = append(jobs, startKilledJob(t, cluster, kind[0], kind[1], kind[2]))
	}
	return jobs
}

// killJobs kills the first of jobs in an fsync, and the others outside of any call.
func killJobs(t *testing.T, jobs []killedJob) {
	jobs[0].resumeProgram()
	waitForSystemCall(t, fmt.Sprint("/proc/", jobs[0].command.Process.Pid), unix.SYS_FSYNC)
	for _, job := range jobs {
		require.NoError(t, job.command.Process.Kill())
	}
}

// loadUnpublishedRevision waits for such a revision of "file", and returns its content.
func loadUnpublishedRevision(t *testing.T, f fixture) string {
	runCommand := func(arguments string) string { return runShell(t, f.b, `"$1" `+arguments, f.Executable) }
	var revisions []client.Revision
	waitUntil(t, "history has the unpublished revision", func() bool {
		require.NoError(t, json.Unmarshal([]byte(runCommand("history --json "+f.b+"/file")), &revisions))
		revisions = slices.DeleteFunc(revisions, func(revision client.Revision) bool {
			return revision.Status != client.RevisionUnpublished
		})
		return len(revisions) > 0
	})
	require.Len(t, revisions, 1)
	runCommand(fmt.Sprintf("restore --revision %s --to %s/restored %[2]s/file", revisions[0].ID, f.b))
	return loadFile(t, f.b+"/restored")
}

func TestKilledJobExitsAfterItsCommit(t *testing.T) {
	cluster := startCluster(t)
	for name, beginOutage := range outageKinds {
		t.Run(name, func(t *testing.T) {
			jobs := startJobsOfEachKind(t, cluster)
			resume := beginOutage(t, jobs[0].fixture)
			killJobs(t, jobs)
			time.Sleep(longOutageDuration)
			for _, job := range jobs {
				assert.False(t, job.hasExited(), job.name)
			}
			resume()
			for _, job := range jobs {
				waitUntil(t, "the job has exited", job.hasExited)
				assert.Equal(t, job.unsavedContent, loadFile(t, job.b+"/file"), job.name)
			}
		})
	}
}

func TestKilledJobThatMissesItsDeadlineIsSavedToHistory(t *testing.T) {
	cluster := startCluster(t)
	for name, beginOutage := range outageKinds {
		t.Run(name, func(t *testing.T) {
			jobs := startJobsOfEachKind(t, cluster)
			resume := beginOutage(t, jobs[0].fixture)
			killJobs(t, jobs)
			for _, job := range jobs {
				waitUntil(t, "the job has exited", job.hasExited)
				if name == "Storage" {
					assert.EqualValues(t, len("saved;"), statPath(t, job.a+"/file").Size, job.name)
					assert.EqualValues(t, len("saved;"), statPath(t, job.b+"/file").Size, job.name)
				}
			}
			resume()
			requireChangesAreOnlyInHistory(t, jobs)
		})
	}
}

func requireChangesAreOnlyInHistory(t *testing.T, jobs []killedJob) {
	for _, job := range jobs {
		appendToFile(t, job.b+"/file", "resumed")
		assert.Equal(t, job.unsavedContent, loadUnpublishedRevision(t, job.fixture), job.name)
		assert.Equal(t, "saved;resumed", loadFile(t, job.a+"/file"), job.name)
	}
}

func TestKilledJobIsSavedToHistoryAfterItsSessionHasExpired(t *testing.T) {
	f := startClusterWithShortSessions(t)
	jobs := startJobsOfEachKind(t, f.Cluster)
	startSteppedProgram(t, f.a, `
fcntl.flock(os.open("lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)
send_line("locked")
signal.pause()`).requireLine("locked")
	resumeStorage := f.pauseStorageNodes(t)
	killJobs(t, jobs)
	for _, job := range jobs {
		waitUntil(t, "the job has exited", job.hasExited)
	}
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, syscall.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), syscall.LOCK_EX))
	})
	resumeStorage()
	requireChangesAreOnlyInHistory(t, jobs)
}

func TestLivingProcessesBesideAKilledJobThatMissesItsDeadline(t *testing.T) {
	cluster := startCluster(t)
	startAppendingJob := func() killedJob { return startKilledJob(t, cluster, "", appendUnsavedBytes, "") }
	beforeFstat, beforeLocalResume := startAppendingJob(), startAppendingJob()
	earlier := openFile(t, beforeFstat.b+"/file", os.O_RDONLY)

	shared := newFixture(t, cluster)
	var appenders []*steppedProgram
	for _, record := range []string{"living;", "killed;"} {
		appenders = append(appenders, startSteppedProgram(t, shared.a, `
output = os.open("file", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for index in range(3):
    send_line(index)
    wait_for_resume()
    os.write(output, b"%d %s" % (index, sys.argv[1].encode()))
os.close(output)
send_line("closed")`, record))
		appenders[len(appenders)-1].requireLine("0")
	}
	follower := openFile(t, shared.a+"/file", os.O_RDONLY)
	for _, appender := range slices.Concat(appenders, appenders) {
		runJobStep(appender)
	}
	require.NotZero(t, statFile(t, follower).Size)

	inherited := newFixture(t, cluster)
	parent := startSteppedProgram(t, inherited.a, `
output = os.open("file", os.O_WRONLY | os.O_CREAT)
os.write(output, b"parent;")
child = os.fork()
if child == 0:
    send_line(os.write(output, b"child;"))
    signal.pause()
wait_for_resume()
os.kill(child, signal.SIGKILL)
send_line(os.wait()[1])
wait_for_resume()
os.write(output, b"end")
os.close(output)
send_line("closed")`)
	parent.requireLine("6")

	resumeStorage := shared.pauseStorageNodes(t)
	parent.resumeProgram()
	killJobs(t, []killedJob{beforeFstat, beforeLocalResume})
	appenders[1].killProcess()
	parent.requireLine("9")
	waitUntil(t, "the first job has exited", beforeFstat.hasExited)
	waitUntil(t, "the second job has exited", beforeLocalResume.hasExited)
	require.EqualValues(t, len("saved;"), statFile(t, earlier).Size)
	resumed := openFile(t, beforeLocalResume.a+"/file", os.O_WRONLY|os.O_APPEND)
	require.EqualValues(t, len("saved;"), statFile(t, resumed).Size)
	resumeStorage()

	writeString(t, resumed, "resumed")
	require.NoError(t, resumed.Close())
	require.Equal(t, "saved;killed;", loadUnpublishedRevision(t, beforeLocalResume.fixture))
	require.Equal(t, "saved;resumed", loadFile(t, beforeLocalResume.b+"/file"))
	require.Equal(t, "saved;killed;", loadUnpublishedRevision(t, beforeFstat.fixture))
	require.Equal(t, "saved;", loadFile(t, beforeFstat.b+"/file"))
	require.Equal(t, "closed", runJobStep(appenders[0]))
	require.Equal(t, "0 living;1 living;2 living;", loadFile(t, shared.b+"/file"))
	require.Contains(t, loadUnpublishedRevision(t, shared), "1 killed;")
	followed, err := io.ReadAll(follower)
	require.ErrorIs(t, err, unix.EIO, "its size includes discarded appends, and it read %q", followed)
	require.Equal(t, "closed", runJobStep(parent))
	require.Equal(t, "parent;child;end", loadFile(t, inherited.b+"/file"))
}
