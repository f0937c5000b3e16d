package posix

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// TestSealedTree covers N7.
func TestSealedTree(t *testing.T) {
	runCases(t, testcluster.Start(t, testcluster.Options{MountCount: 2}),
		testSealRefusesEveryChange,
		testSealAndUnsealChangeNoAttribute,
		testKernelCachesASealedTree,
		testSealedTreeIsLoadedWithoutItsShard,
		testCachedSealedEntryChecksTheNextUser,
		testSealRefusesOpenWritersAndOutsideLinks,
		testPathWalkSeesAnUnsealOfAPausedMount,
		testPathWalksFollowRepeatedSeals,
		testProcessInsideAnUnsealedTree,
		testUnsealedTreeEnforcesNewModes,
		testDescriptorsAfterAnUnseal,
		testBoundFileOpensAfterAnUnseal,
		testRefusalAfterAnUnsealAdmitsNoOtherCall,
		testDescriptorCallIsRefusedOnceAfterAnUnseal,
		testSealedDescriptorSeesAnImmediateAppend,
		testUnsealDetachesNoMount,
		testSealedTreeSurvivesGarbageCollection,
		testSealedFileCanBeLocked,
		testSealedRootCanMove,
		testQuotaCoversASealedTree,
	)
}

// runSealCommand runs a command on a local path, without credentials.
func (f fixture) runSealCommand(command, path string) (string, error) {
	process := exec.Command(f.Executable, command, path)
	process.Env = []string{}
	output, err := process.CombinedOutput()
	return string(output), err
}

func (f fixture) requireSealCommand(t *testing.T, command, path string) {
	t.Helper()
	output, err := f.runSealCommand(command, path)
	require.NoError(t, err, output)
}

// createSealedTree returns the paths of the tree in both mounts.
func (f fixture) createSealedTree(t *testing.T) (a, b string) {
	a, b = f.getPaths("tree")
	runShell(t, f.a, `mkdir -p tree/lib/deep tree/empty; echo old > tree/lib/deep/module; echo top > tree/file
		ln tree/file tree/lib/link; ln -s deep/module tree/lib/symlink; mkfifo tree/fifo; echo x > outside`)
	f.requireSealCommand(t, "seal", a)
	return a, b
}

func testSealRefusesEveryChange(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	for _, tree := range []string{a, b} {
		file, directory, outside := tree+"/file", tree+"/empty", tree+"/../outside"
		openForWriting := func(path string, flags int) error {
			_, err := unix.Open(path, flags, 0o644)
			return err
		}
		for name, err := range map[string]error{
			"open": openForWriting(file, unix.O_WRONLY), "append": openForWriting(file, unix.O_RDWR|unix.O_APPEND),
			"create": openForWriting(tree+"/new", unix.O_CREAT), "truncate": unix.Truncate(file, 0),
			"mkdir": unix.Mkdir(directory+"/new", 0o755), "symlink": unix.Symlink("x", tree+"/new"),
			"unlink": unix.Unlink(file), "rmdir": unix.Rmdir(directory), "chmod": unix.Chmod(file, 0o600),
			"chmod root": unix.Chmod(tree, 0o700), "utimes": unix.Utimes(directory, nil),
			"setxattr": unix.Setxattr(file, "user.x", nil, 0), "rename": unix.Rename(file, tree+"/other"),
			"move out": unix.Rename(file, outside), "move in": unix.Rename(outside, tree+"/new"),
			"link out": unix.Link(file, tree+"/../link"),
			"link in":  unix.Link(outside, tree+"/new"), "access": unix.Access(file, unix.W_OK),
			"access directory": unix.Access(directory, unix.W_OK),
		} {
			assert.ErrorIs(t, err, unix.EPERM, name)
		}
		require.Equal(t, "top\n", loadFile(t, file))
	}
}

func testSealAndUnsealChangeNoAttribute(t *testing.T, f fixture) {
	a, b := f.getPaths("tree")
	runShell(t, f.a, `mkdir -p tree/large; cd tree; echo x > file; ln file link; ln -s file symlink; chown 7:8 file
		setfattr -n user.x -v y file; truncate -s 1G sparse; seq 1500 | (cd large; xargs -P 8 -n 200 touch)`)
	const script = `find . -printf '%p %i %n %U %G %m %s %T@ %C@ %l\n' | sort; getfattr -d file; cat link`
	expected := runShell(t, a, script)
	for _, command := range []string{"seal", "unseal"} {
		f.requireSealCommand(t, command, b)
		require.Equal(t, expected, runShell(t, a, script), command)
		require.Equal(t, expected, runShell(t, b, script), command)
	}
	require.NoError(t, os.RemoveAll(a))
}

func testKernelCachesASealedTree(t *testing.T, f fixture) {
	const walkCount = 50
	_, b := f.createSealedTree(t)
	root := int(openFile(t, b, unix.O_PATH).Fd())
	walkTree := func() {
		var status unix.Stat_t
		require.NoError(t, unix.Fstatat(root, "lib/symlink", &status, 0))
		require.EqualValues(t, 4, status.Size)
		require.NoError(t, unix.Fstatat(root, "lib/deep", &status, 0))
		require.ErrorIs(t, unix.Fstatat(root, "lib/deep/absent", &status, 0), unix.ENOENT)
	}
	walkTree()
	requestCount := f.countRequests(t, 1, "lookup") + f.countRequests(t, 1, "getattr")
	for range walkCount {
		walkTree()
	}
	require.Equal(t, requestCount, f.countRequests(t, 1, "lookup")+f.countRequests(t, 1, "getattr"))
}

func testSealedTreeIsLoadedWithoutItsShard(t *testing.T, f fixture) {
	const metric = `vulcan_client_metadata_call_seconds_count{kind="read"}`
	a, b := f.getPaths("tree")
	runShell(t, f.a, `mkdir -p tree/{1..100}; for name in tree/*; do echo "$name" > "$name/module"; done`)
	f.requireSealCommand(t, "seal", a)
	callCount := f.readMetric(t, 1, metric)
	require.Equal(t, "100\n", runShell(t, b, `ls -lR > /dev/null; cat */module | sort -u | wc -l`))
	require.Less(t, f.readMetric(t, 1, metric)-callCount, 25)
}

func testCachedSealedEntryChecksTheNextUser(t *testing.T, f fixture) {
	requireRoot(t)
	a, b := f.getPaths("tree")
	runShell(t, f.a, `mkdir -p tree/{open,private,denied}/deep; touch tree/{open,private,denied}/deep/file tree/secret
		chmod 700 tree/private tree/secret; setfacl -m "u:$1:---" tree/denied`, fmt.Sprint(otherUser.id))
	f.requireSealCommand(t, "seal", a)
	runShell(t, b, `cat */deep/file secret; ! test -e private/absent`)
	require.NoError(t, otherUser.open(b+"/open/deep/file", os.O_RDONLY))
	for _, name := range []string{"private/deep/file", "private/absent", "private/.", "denied/deep/file"} {
		require.ErrorIs(t, otherUser.open(b+"/"+name, unix.O_PATH), unix.EACCES, name)
	}
	for _, name := range []string{"secret", "private"} {
		require.ErrorIs(t, otherUser.open(b+"/"+name, os.O_RDONLY), unix.EACCES, name)
	}
}

func testSealRefusesOpenWritersAndOutsideLinks(t *testing.T, f fixture) {
	a, b := f.getPaths("tree")
	requireRefusal := func(command, path, message string) {
		output, err := f.runSealCommand(command, path)
		require.Error(t, err)
		require.Contains(t, output, message)
	}
	runShell(t, f.a, `mkdir -p tree/run/deep; echo x > tree/run/file`)
	writer := openFile(t, b+"/run/log", os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, "unsaved")
	requireRefusal("seal", a, "/tree/run/log: it is open for writing")
	require.NoError(t, writer.Close())
	require.NoError(t, os.Link(a+"/run/file", f.a+"/link"))
	waitUntil(t, "the writer is released", func() bool {
		output, _ := f.runSealCommand("seal", a)
		return strings.Contains(output, "/tree/run/file: it has a hard link outside")
	})
	require.NoError(t, os.Remove(f.a+"/link"))
	requireRefusal("unseal", a, "not sealed")
	f.requireSealCommand(t, "seal", a+"/run")
	require.Equal(t, "unsaved", loadFile(t, a+"/run/log"))
	requireRefusal("seal", a+"/run", "already sealed")
	requireRefusal("seal", a, "/tree/run: it is sealed by itself")
	requireRefusal("unseal", a+"/run/deep", "part of the sealed tree")
	saveFile(t, b+"/new", "the refusals have frozen nothing")
}

func testPathWalkSeesAnUnsealOfAPausedMount(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	require.Equal(t, "old\n", loadFile(t, b+"/lib/symlink"))
	require.NoFileExists(t, b+"/lib/new")
	require.FileExists(t, b+"/file")
	runWhilePaused(t, f, 1, func() {
		f.requireSealCommand(t, "unseal", a)
		runShell(t, a, `echo longer > lib/deep/module; touch lib/new; rm file`)
	})
	require.NoFileExists(t, b+"/file")
	require.FileExists(t, b+"/lib/new")
	require.Equal(t, "longer\n", loadFile(t, b+"/lib/symlink"))

	f.requireSealCommand(t, "seal", a)
	require.Equal(t, "longer\n", loadFile(t, b+"/lib/symlink"))
	runWhilePaused(t, f, 1, func() {
		f.requireSealCommand(t, "unseal", a)
		require.NoError(t, os.RemoveAll(a))
	})
	_, err := unix.Open(b+"/lib/deep/module", unix.O_PATH, 0)
	require.ErrorIs(t, err, unix.ENOENT)
}

func testPathWalksFollowRepeatedSeals(t *testing.T, f fixture) {
	const roundCount = 25
	a, b := f.createSealedTree(t)
	var finishedRound atomic.Int64
	var readers sync.WaitGroup
	defer readers.Wait()
	defer finishedRound.Store(roundCount)
	for _, tree := range []string{a, b, b, b} {
		readers.Go(func() {
			for round := int64(0); round < roundCount && !t.Failed(); round = finishedRound.Load() {
				_ = unix.Access(fmt.Sprint(tree, "/lib/", round+1), unix.F_OK) // This caches the absent name.
				if contents, err := os.ReadFile(tree + "/lib/deep/module"); assert.NoError(t, err) && round > 0 {
					assert.GreaterOrEqual(t, int64(len(contents)), 4+round)
					assert.FileExists(t, fmt.Sprint(tree, "/lib/", round))
				}
			}
		})
	}
	for round := int64(1); round < roundCount; round++ {
		f.requireSealCommand(t, "unseal", a)
		saveFile(t, a+"/lib/deep/module", strings.Repeat("x", int(4+round)))
		saveFile(t, fmt.Sprint(a, "/lib/", round), "")
		finishedRound.Store(round)
		f.requireSealCommand(t, "seal", a)
	}
}

func testProcessInsideAnUnsealedTree(t *testing.T, f fixture) {
	a, b := f.getPaths("tree")
	runShell(t, f.a, `mkdir -p tree/lib; echo old > tree/lib/module`)
	const script = `unset VULCAN_CONFIG; "$1" seal ..; test "$(env pwd -P)" = "$PWD"; exec 3< module; "$1" unseal ..
		echo new > "$2/lib/module"; cat <&3; ! cat other 2>&1; ! ls 2>&1; cd "$PWD"; cat module`
	output := runShell(t, b+"/lib", script, f.Executable, a)
	require.Regexp(t, `(?s)\nold\ncat: other: Stale file handle\nls: .*Stale file handle\nnew\n$`, output)
}

func testUnsealedTreeEnforcesNewModes(t *testing.T, f fixture) {
	requireRoot(t)
	a, b := f.getPaths("tree")
	calls := map[string]func(path string) error{
		"read":     func(path string) error { _, err := os.ReadFile(path); return err },
		"resealed": func(path string) error { _, err := os.ReadFile(path); return err },
		"write":    func(path string) error { return os.WriteFile(path, nil, 0) },
		"truncate": func(path string) error { return unix.Truncate(path, 0) },
		"unlink":   unix.Unlink,
		"rename":   func(path string) error { return unix.Rename(path, b+"/moved") },
		"link":     func(path string) error { return unix.Link(path, b+"/linked") },
		"setxattr": func(path string) error { return unix.Setxattr(path, "user.x", nil, 0) },
	}
	for name := range calls { // Each call can end the cache of its own path.
		runShell(t, f.a, `umask 0; mkdir -p tree/$1/deep; echo old > tree/$1/deep/file`, name)
	}
	f.requireSealCommand(t, "seal", a)
	root := getDescriptorLink(openFile(t, b, unix.O_PATH))
	runShell(t, b, `cat */deep/file`)
	for name := range calls { // A later walk through the root frees only unused entries.
		defer openFile(t, b+"/"+name+"/deep/file", unix.O_PATH).Close()
	}
	f.requireSealCommand(t, "unseal", a)
	runShell(t, a, `chmod 700 *`)
	runShell(t, b, `cat */deep/file; chmod 666 */deep/file`)
	requireRefusal := func(name string) {
		err := otherUser.run(func() error { return calls[name](root + "/" + name + "/deep/file") })
		assert.ErrorIs(t, err, unix.ESTALE, name)
	}
	for name := range calls {
		if name != "resealed" {
			requireRefusal(name)
		}
	}
	f.requireSealCommand(t, "seal", a)
	require.Equal(t, strings.Repeat("old\n", len(calls)), runShell(t, b, `cat */deep/file`))
	requireRefusal("resealed")
}

func testDescriptorsAfterAnUnseal(t *testing.T, f fixture) {
	a, b := f.getPaths("tree")
	runShell(t, f.a, `mkdir tree; echo old > tree/early; echo old > tree/log`)
	early := openFile(t, b+"/early", os.O_RDONLY)
	f.requireSealCommand(t, "seal", a)
	require.Equal(t, "old\n", loadFile(t, b+"/early"))
	log := openFile(t, b+"/log", os.O_RDONLY)
	statFile(t, log)
	f.requireSealCommand(t, "unseal", a)
	require.NoError(t, early.Chmod(0o600))
	require.Equal(t, "old\n", loadFile(t, getDescriptorLink(early)))

	runShell(t, a, `echo new >> log`)
	waitUntil(t, "the descriptor has the append", func() bool { return readWholeFile(t, log) == "old\nnew\n" })
	runShell(t, a, `echo last >> log`)
	require.EqualValues(t, 13, statFile(t, log).Size)
	require.Equal(t, "old\nnew\nlast\n", readWholeFile(t, log))
}

func testSealedDescriptorSeesAnImmediateAppend(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	isSizeStale := false
	for round := 0; round < 20 && !isSizeStale; round++ { // The mount's periodic check can precede the append.
		file := openFile(t, b+"/file", os.O_RDONLY)
		sealedSize := statFile(t, file).Size
		f.requireSealCommand(t, "unseal", a)
		runShell(t, a, `echo new >> file`)
		isSizeStale = statFile(t, file).Size == sealedSize
		require.NoError(t, file.Close())
		waitUntil(t, "the tree is sealed again", func() bool {
			_, err := f.runSealCommand("seal", a)
			return err == nil
		})
	}
	knownbug.ExpectFailure(t, "kernels-9", isSizeStale, "fstat misses an append directly after an unseal")
}

func testBoundFileOpensAfterAnUnseal(t *testing.T, f fixture) {
	requireRoot(t)
	a, b := f.getPaths("tree")
	runShell(t, f.a, `mkdir tree; echo old > tree/bound; echo old > tree/reopened`)
	f.requireSealCommand(t, "seal", a)
	runShell(t, b, `cat bound reopened`) // The kernel caches both entries.
	boundPath := t.TempDir() + "/file"
	require.NoError(t, os.WriteFile(boundPath, nil, 0o644))
	require.NoError(t, unix.Mount(b+"/bound", boundPath, "", unix.MS_BIND, ""))
	defer func() { assert.NoError(t, unix.Unmount(boundPath, unix.MNT_DETACH)) }()
	paths := []string{boundPath, getDescriptorLink(openFile(t, b+"/reopened", unix.O_PATH))}
	requireContents := func(expected string) {
		for _, path := range paths {
			require.NoError(t, unix.Access(path, unix.R_OK))
			require.Equal(t, expected, loadFile(t, path))
		}
	}
	requireContents("old\n")
	f.requireSealCommand(t, "unseal", a)
	requireContents("old\n")
	runShell(t, a, `echo longer > bound; echo longer > reopened`)
	requireContents("longer\n")
}

func testRefusalAfterAnUnsealAdmitsNoOtherCall(t *testing.T, f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.getPaths("tree")
	refusedCalls := map[string]func(directory, file int) error{
		"fchmod":    func(_, file int) error { return unix.Fchmod(file, 0o600) },
		"fsetxattr": func(_, file int) error { return unix.Fsetxattr(file, "user.x", nil, 0) },
		// The repetition of this call ends at a LOOKUP.
		"other-name": func(directory, _ int) error { return unix.Fchmodat(directory, "link", 0o600, 0) },
	}
	nextCalls := map[string]func(directory int) error{
		"chmod": func(directory int) error { return unix.Fchmodat(directory, "file", 0o600, 0) },
		"open": func(directory int) error {
			file, err := unix.Openat(directory, "file", unix.O_RDONLY, 0)
			if err == nil {
				unix.Close(file)
			}
			return err
		},
	}
	runShell(t, f.a, `for name in {fchmod,fsetxattr,other-name}-{chmod,open}; do
		mkdir -p tree/$name; echo old > tree/$name/file; ln tree/$name/file tree/$name/link; done`)
	f.requireSealCommand(t, "seal", a)
	runShell(t, b, `cat */file */link`)
	var checks []func()
	for refusedName, refusedCall := range refusedCalls {
		for nextName, nextCall := range nextCalls {
			path := b + "/" + refusedName + "-" + nextName
			directory, file := openFile(t, path, unix.O_PATH), openFile(t, path+"/file", os.O_RDONLY)
			defer openFile(t, path+"/link", unix.O_PATH).Close()
			checks = append(checks, func() {
				assert.ErrorIs(t, refusedCall(int(directory.Fd()), int(file.Fd())), unix.ESTALE, path)
				assert.ErrorIs(t, nextCall(int(directory.Fd())), unix.ESTALE, path)
			})
		}
	}
	f.requireSealCommand(t, "unseal", a)
	for _, check := range checks {
		check()
	}
}

// The mounts cannot inspect their callers, so a refused call on a descriptor looks like one by path.
func TestUninspectedRefusalAfterAnUnsealAdmitsNoOtherChange(t *testing.T) {
	f := newFixture(t, startUninspectedCluster(t))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.getPaths("tree")
	changes := map[string]func(path string) error{
		"truncate": func(path string) error { return unix.Truncate(path, 0) },
		"chmod":    func(path string) error { return unix.Chmod(path, 0o666) },
		"chown":    func(path string) error { return unix.Chown(path, 1, 1) },
		"utimes":   func(path string) error { return unix.Utimes(path, nil) },
	}
	runShell(t, f.a, `mkdir tree; cd tree; echo old | tee truncate chmod chown utimes same-mode repeated bound`)
	f.requireSealCommand(t, "seal", a)
	directory, bound, files := openFile(t, b, unix.O_PATH), bindMountFile(t, b+"/bound"), make(map[string]*os.File)
	for _, name := range []string{"truncate", "chmod", "chown", "utimes", "same-mode", "repeated"} {
		files[name] = openFile(t, b+"/"+name, os.O_RDONLY)
	}
	f.requireSealCommand(t, "unseal", a)
	// A refused call by path drops its cached name, so each has its own file.
	getCachedPath := func(name string) string { return fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), name) }
	setMode := func(name string) error { return unix.Fchmod(int(files[name].Fd()), 0o600) }
	for name, change := range changes {
		assert.NoError(t, change(bound), "the kernel's repetition of %s", name)
		require.ErrorIs(t, setMode(name), unix.ESTALE, name)
		assert.ErrorIs(t, change(getCachedPath(name)), unix.ESTALE, name)
	}
	require.ErrorIs(t, setMode("repeated"), unix.ESTALE)
	require.NoError(t, setMode("repeated"))

	require.ErrorIs(t, setMode("same-mode"), unix.ESTALE)
	expectOutcome(t, "last-2", "ESTALE", "success", formatError(unix.Chmod(getCachedPath("same-mode"), 0o600)))
}

func testDescriptorCallIsRefusedOnceAfterAnUnseal(t *testing.T, f fixture) {
	a, b := f.getPaths("tree")
	calls := map[string]func(file, attempt int) error{
		"fchmod":    func(file, attempt int) error { return unix.Fchmod(file, 0o600+uint32(attempt)) },
		"fchown":    func(file, attempt int) error { return unix.Fchown(file, -1, []int{-1, os.Getgid()}[attempt%2]) },
		"fsetxattr": func(file, attempt int) error { return unix.Fsetxattr(file, "user.x", make([]byte, attempt), 0) },
		"futimens": func(file, _ int) error {
			if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(file), 0, 0, 0, 0, 0); errno != 0 {
				return errno
			}
			return nil
		},
	}
	runShell(t, f.a, `mkdir tree; cd tree; touch fchmod fchown fsetxattr futimens`)
	f.requireSealCommand(t, "seal", a)
	files := make(map[string]*os.File)
	for name := range calls {
		files[name] = openFile(t, b+"/"+name, os.O_RDONLY)
	}
	f.requireSealCommand(t, "unseal", a)
	for name, call := range calls {
		assert.ErrorIs(t, call(int(files[name].Fd()), 0), unix.ESTALE, name)
		for attempt := 1; attempt < 4; attempt++ {
			assert.NoError(t, call(int(files[name].Fd()), attempt), "%s, attempt %d", name, attempt)
		}
	}
}

func testUnsealDetachesNoMount(t *testing.T, f fixture) {
	requireRoot(t)
	a, b := f.createSealedTree(t)
	require.NoError(t, unix.Mount("tmpfs", b+"/empty", "tmpfs", 0, ""))
	scratch := openFile(t, b+"/empty", unix.O_PATH)
	f.requireSealCommand(t, "unseal", a)
	require.ErrorIs(t, os.WriteFile(b+"/empty/output", nil, 0o644), unix.ENOMEM)
	require.NoError(t, unix.Unmount(fmt.Sprint("/proc/self/fd/", scratch.Fd()), unix.MNT_DETACH))
	saveFile(t, b+"/empty/output", "")
}

func testSealedTreeSurvivesGarbageCollection(t *testing.T, f fixture) {
	const metric = `vulcan_client_metadata_call_seconds_count{kind="mutation"}`
	_, b := f.createSealedTree(t)
	for round := range 2 { // The second open has no LOOKUP, which would renew the epoch.
		for range 2 {
			f.RequireCommand("gc", "run", "--retention", "0s")
		}
		mutationCount := f.readMetric(t, 1, metric)
		require.Equal(t, "old\n", loadFile(t, b+"/lib/deep/module"), round)
		require.Equal(t, mutationCount, f.readMetric(t, 1, metric))
	}
	f.RequireCommand("fsck")
}

func testSealedFileCanBeLocked(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	first, second := openFile(t, a+"/file", os.O_RDONLY), openFile(t, b+"/lib/link", os.O_RDONLY)
	require.NoError(t, unix.Flock(int(first.Fd()), unix.LOCK_EX))
	require.ErrorIs(t, unix.Flock(int(second.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
	require.Equal(t, "top\n", readWholeFile(t, first))
}

func testSealedRootCanMove(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	require.FileExists(t, b+"/file")
	runShell(t, f.a, `mkdir released; mv tree released/tool; mkdir tree`)
	require.NoFileExists(t, b+"/file")
	require.NoFileExists(t, a+"/file")
	require.Equal(t, "top\n", loadFile(t, f.b+"/released/tool/file"))
	require.ErrorIs(t, os.Remove(f.b+"/released/tool/file"), unix.EPERM)
	f.requireSealCommand(t, "unseal", f.b+"/released/tool")
	require.NoError(t, os.Remove(f.b+"/released/tool/file"))
	require.NoFileExists(t, f.a+"/released/tool/file")
}

func testQuotaCoversASealedTree(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	expected, project := statPath(t, b+"/file"), strings.TrimPrefix(f.a, f.Mounts[0])
	f.RequireCommand("quota", "set", project, "--bytes", "1GiB")
	f.requireSealCommand(t, "unseal", a)
	require.Equal(t, expected, statPath(t, b+"/file"))
	require.NoError(t, os.Rename(a+"/file", f.a+"/moved"))
}
