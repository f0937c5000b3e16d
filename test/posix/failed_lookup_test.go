package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// TestFailedLookupKeepsMounts checks that one caller's error does not affect a job below the same directory.
func TestFailedLookupKeepsMounts(t *testing.T) {
	requireRoot(t)
	setTimeout := func(node localcluster.Node, file *config.File) {
		if node.Role == localcluster.RoleMount {
			file.Client.Timeout.Duration = 3 * time.Second
		}
	}
	runCases(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2, Configure: setTimeout}),
		testDeniedLookupKeepsMounts,
		testDeniedLookupGivesNoReference,
		testDeniedLookupHidesAnUnusedDirectory,
		testLookupInAnOutageKeepsMounts,
	)
}

// runBesideJobWithMounts calls action while a job works in project/work, which only root may reach. In its own
// mount namespace, the job has mounts on the directory output and on the file ../settings.
func runBesideJobWithMounts(t *testing.T, f fixture, action func(project string)) {
	runShell(t, f.a, `mkdir -m 700 project; mkdir -p project/work/output; touch project/settings project/work/input`)
	job := startSteppedProgram(t, f.a+"/project/work", `
CLONE_NEWNS = 0x20000
assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
subprocess.run("mount --make-rprivate / && mount -t tmpfs tmpfs output && printf mounted > output/file && "
    "mount --bind output/file ../settings", shell=True, check=True)
send_line("ready")
wait_for_resume()
send_line(os.getcwd())
send_line(open(sys.argv[1] + "/work/output/file").read())
send_line(open(sys.argv[1] + "/settings").read())`, f.a+"/project")
	job.requireLine("ready")
	action(f.a + "/project")
	job.resumeProgram()
	for _, expected := range []string{f.a + "/project/work", "mounted", "mounted"} {
		job.requireLine(expected)
	}
}

func testDeniedLookupKeepsMounts(t *testing.T, f fixture) {
	runBesideJobWithMounts(t, f, func(project string) {
		for _, path := range []string{"/work", "/work/input", "/work/absent", "/work/output", "/work/output/file"} {
			path = project + path
			for name, call := range map[string]func() error{
				"stat":   func() error { return unix.Stat(path, new(unix.Stat_t)) },
				"access": func() error { return unix.Access(path, unix.F_OK) },
				"rename": func() error { return unix.Rename(path+"/source", path+"/destination") },
				"mkdir":  func() error { return unix.Mkdir(path+"/child", 0o755) },
			} {
				require.ErrorIs(t, otherUser.run(call), unix.EACCES, "%s %s", name, path)
			}
			require.ErrorIs(t, otherUser.open(path, os.O_RDONLY), unix.EACCES, path)
		}
	})
}

// These calls would need no further request after a successful LOOKUP.
func testDeniedLookupGivesNoReference(t *testing.T, f fixture) {
	runBesideJobWithMounts(t, f, func(project string) {
		require.ErrorIs(t, otherUser.open(project+"/work", unix.O_PATH), unix.ENOMEM)
		require.ErrorIs(t, otherUser.open(project+"/settings", os.O_RDONLY), unix.ENOMEM)
		require.ErrorIs(t, otherUser.run(func() error {
			var status unix.Statx_t
			return unix.Statx(unix.AT_FDCWD, project+"/work", unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &status)
		}), unix.ENOMEM)
		require.Equal(t, "Cannot allocate memory\nsecret\n", runInMountNamespace(t, project, `
			mkdir volume; mount -t tmpfs tmpfs volume; echo secret > volume/file
			setpriv --reuid 1003 cat "$PWD/volume/file" 2>&1 | sed 's/.*: //'; cat volume/file`))
		require.ErrorIs(t, otherUser.open(project+"/volume", unix.O_PATH), unix.EACCES)
	})
}

func testDeniedLookupHidesAnUnusedDirectory(t *testing.T, f fixture) {
	runShell(t, f.a,
		`mkdir -m 700 closed; mkdir closed/child; ln -s closed/child link; ln -s closed/child/../.. parent`)
	for name, flags := range map[string]int{"/link": os.O_WRONLY, "/parent": os.O_RDONLY} {
		require.DirExists(t, f.a+"/closed/child")
		require.ErrorIs(t, otherUser.open(f.a+name, flags), unix.EACCES, name)
	}
}

func testLookupInAnOutageKeepsMounts(t *testing.T, f fixture) {
	runBesideJobWithMounts(t, f, func(project string) {
		require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
		var err error
		waitUntil(t, "the leases have expired", func() bool {
			err = unix.Stat(project+"/work/input", new(unix.Stat_t))
			return err != nil && unix.Access(f.a, unix.F_OK) != nil
		})
		require.ErrorIs(t, err, unix.EIO)
		f.StartStoppedNodes()
		waitUntil(t, "the outage ends", func() bool { return unix.Access(project+"/work/input", unix.F_OK) == nil })
	})
}
