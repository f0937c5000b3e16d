package posix

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// TestKernelIdentity covers what depends on the kernel's own dentries and inodes.
func TestKernelIdentity(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testMountOnAFileSurvivesOpensAndSaves,
		testMountOnAFileSurvivesOpensFromAnotherNamespace,
		testMountOnAFileAfterASaveFromAnotherNamespace,
		testUncoveredPathOfAMountPointKeepsWholeVersions,
		testCoverInADirectoryThatIsBoundOntoItselfSurvivesASave,
		testWorkingDirectoryBelowAHiddenMountSeesASave,
		testOverlayOpensAFileWithOPath,
		testOverlayOpensASymbolicLinkWithOPath,
		testRepeatedLinksKeepTheDescriptorPath,
		testLinkAfterUnlinkOfARemoteLinkKeepsTheDescriptorPath,
		testLinksBesideUnlinksOfOtherNamesSucceed,
		testLinksBesideUnlinksAndStatsSucceed,
		testRenamesOntoAContestedDirectorySucceed,
		testOverlayCopiesUpAFileThatItHasRead,
		testOverlayCopiesUpAFileAtItsFirstLookup,
		testOverlayCopiesUpAFileThroughAnIndirectPath,
		testRenamedFIFOKeepsItsPeers,
		testListingOfHardLinksKeepsTheProgramPath,
		testLinkAfterUnlinkOfTheOnlyKnownName,
		testRemovalThatLosesARaceSparesTheMovedDirectory,
		testDescriptorPathOfAWriterAfterStat,
		testWatchOnAFileSeesWrites,
		testDotComponentsNeedSearchPermission,
	)
}

// runInMountNamespace is runShell in a new mount namespace.
func runInMountNamespace(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	return runShell(t, directory, `unshare --mount bash -euc "$@"`, append([]string{script, "bash"}, arguments...)...)
}

func testMountOnAFileSurvivesOpensAndSaves(t *testing.T, f fixture) {
	output := runInMountNamespace(t, f.a, `
		echo default > image; echo custom > job; mount --bind job image
		python3 -c 'import os; os.open("image", os.O_PATH)'; cat image
		echo computed > image; cat job "$1/image"
		echo updated > "$1/image"; cat image`, f.b)
	require.Equal(t, "custom\ncomputed\ndefault\ncomputed\n", output)
	require.Equal(t, "updated\n", loadFile(t, f.a+"/image"))
}

func testMountOnAFileSurvivesOpensFromAnotherNamespace(t *testing.T, f fixture) {
	require.Equal(t, "custom", readCoveredFileInContainer(t, f, func(path string) {
		openFile(t, path, unix.O_PATH)
		require.Equal(t, "default", loadFile(t, path))
	}))
}

func testMountOnAFileAfterASaveFromAnotherNamespace(t *testing.T, f fixture) {
	require.Equal(t, "custom", readCoveredFileInContainer(t, f, func(path string) {
		require.ErrorIs(t, os.WriteFile(path, []byte("refused"), 0o644), unix.ENOMEM)
		require.Equal(t, "default", loadFile(t, path))
		openFile(t, path, unix.O_RDONLY)
		saveFile(t, f.b+"/image", "rewritten")
		_, err := os.ReadFile(path)
		require.ErrorIs(t, err, unix.ENOMEM)
	}))
	require.Equal(t, "rewritten", loadFile(t, f.a+"/image"))
}

// readCoveredFileInContainer mounts a file on another in a new mount namespace, calls useOutside with the
// covered path, and returns what that namespace then reads there.
func readCoveredFileInContainer(t *testing.T, f fixture, useOutside func(path string)) string {
	saveFile(t, f.a+"/image", "default")
	saveFile(t, f.a+"/job", "custom")
	// The process that mounts has exited before the opens.
	container := exec.CommandContext(t.Context(), "unshare", "--mount", "bash", "-euc",
		`mount --bind "$0/job" "$0/image"; echo; read -r || cat "$0/image"`, f.a)
	input, inputErr := container.StdinPipe()
	pipe, outputErr := container.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, container.Start()))
	output := bufio.NewReader(pipe)
	_, err := output.ReadString('\n')
	require.NoError(t, err)
	useOutside(f.a + "/image")
	require.NoError(t, input.Close())
	content, err := io.ReadAll(output)
	require.NoError(t, errors.Join(err, container.Wait()))
	return string(content)
}

func testOverlayCopiesUpAFileThatItHasRead(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "lower\n")
	output := runInMountNamespace(t, t.TempDir(), `
		mount -t tmpfs tmpfs .; cd "$PWD"; mkdir upper work merged
		mount -t overlay overlay -o "lowerdir=$1,upperdir=upper,workdir=work" merged
		cat merged/file; echo upper >> merged/file; cat merged/file`, f.a)
	require.Equal(t, "lower\nlower\nupper\n", output)
}

func testOverlayCopiesUpAFileAtItsFirstLookup(t *testing.T, f fixture) {
	saveFile(t, f.b+"/file", "lower\n")
	output := runInMountNamespace(t, t.TempDir(), `
		mount -t tmpfs tmpfs .; cd "$PWD"; mkdir upper work merged
		mount -t overlay overlay -o "lowerdir=$1,upperdir=upper,workdir=work" merged
		echo upper >> merged/file; cat merged/file 2>&1 || true`, f.a)
	require.Equal(t, "lower\nupper\n", output)
}

func testOverlayCopiesUpAFileThroughAnIndirectPath(t *testing.T, f fixture) {
	for name, setup := range map[string]string{
		"symbolic link":             `mount_overlay "$1" merged; ln -s merged/data link; path=link`,
		"relative lowerdir":         `(cd "$1/.."; mount_overlay "${1##*/}" "$root/merged"); path=merged/data`,
		"bind-mounted lowerdir":     `mount --bind "$1" bound; mount_overlay "$root/bound" merged; path=merged/data`,
		"lowerdir as mount point":   `mount_overlay "$1" "$1"; path=$1/data`,
		"bind-mounted subdirectory": `mount_overlay "$1" merged; mount --bind merged/data bound; path=bound`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, f.Cluster)
			require.NoError(t, os.Mkdir(f.b+"/data", 0o755))
			saveFile(t, f.b+"/data/file", "lower\n")
			output := runInMountNamespace(t, t.TempDir(), `
				root=$PWD; mount -t tmpfs tmpfs .; cd "$root"; mkdir upper work merged bound
				mount_overlay() {
					mount -t overlay overlay -o "lowerdir=$1,upperdir=$root/upper,workdir=$root/work" "$2"
				}
				`+setup+`
				echo upper >> "$path/file"; cat "$path/file" 2>&1 | sed 's/.*: //'`, f.a)
			require.Equal(t, "lower\nupper\n", output)
			require.Equal(t, "lower\n", loadFile(t, f.b+"/data/file"))
		})
	}
}

func testUncoveredPathOfAMountPointKeepsWholeVersions(t *testing.T, f fixture) {
	output := runInMountNamespace(t, t.TempDir(), `
		echo first > "$2/data"; mkdir sandbox; touch cover
		mount --bind "$1" sandbox; mount --bind cover sandbox/data
		exec 3< "$1/data"; echo second > "$2/data"
		cat "$1/data" 2>&1 | grep -q 'Cannot allocate memory'; umount "$PWD/sandbox/data"
		stat -c %s "$1/data"; cat "$1/data" - <&3`, f.a, f.b)
	require.Equal(t, "7\nsecond\nfirst\n", output)
}

func testCoverInADirectoryThatIsBoundOntoItselfSurvivesASave(t *testing.T, f fixture) {
	output := runInMountNamespace(t, t.TempDir(), `
		echo first > "$2/config"; echo cover > cover; mount --bind "$1" "$1"; mount --bind cover "$1/config"
		echo second > "$2/config"; cat "$1/config" "$1/config"`, f.a, f.b)
	require.Equal(t, "cover\ncover\n", output)
}

func testWorkingDirectoryBelowAHiddenMountSeesASave(t *testing.T, f fixture) {
	output := runInMountNamespace(t, t.TempDir(), `
		echo first > "$2/config"; touch cover; cd "$1"; mount --bind "$1" "$1"; mount --bind "$OLDPWD/cover" "$1/config"
		exec 3< config; echo second > "$2/config"; cat "$1/config"
		cat config 2>&1 | grep -q 'Cannot allocate memory'; umount "$1/config"
		stat -c %s config; cat config - <&3`, f.a, f.b)
	require.Equal(t, "7\nsecond\nfirst\n", output)
}

func testOverlayOpensAFileWithOPath(t *testing.T, f fixture) {
	saveFile(t, f.b+"/unread", "unread\n")
	saveFile(t, f.a+"/file", "lower\n")
	output := runInMountNamespace(t, t.TempDir(), `
		mkdir empty merged; mount -t overlay overlay -o "lowerdir=$1:empty" merged; cat merged/file > /dev/null
		python3 -c 'import os; os.open("merged/file", os.O_PATH); os.open("merged/unread", os.O_PATH)'
		cat merged/file merged/unread`, f.a)
	require.Equal(t, "lower\nunread\n", output)
}

func testOverlayOpensASymbolicLinkWithOPath(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "lower\n")
	output := runInMountNamespace(t, t.TempDir(), `
		mkdir empty merged; mount -t overlay overlay -o "lowerdir=$1:empty" merged; cat merged/file > /dev/null
		ln -s merged/file link; python3 -c 'import os; os.open("link", os.O_PATH)' 2>&1 | tail -n 1`, f.a)
	require.Empty(t, output)
}

func testRepeatedLinksKeepTheDescriptorPath(t *testing.T, f fixture) {
	require.Equal(t, f.a+"/input\n", runShell(t, f.a, `
		echo saved > "$1/input"; exec 3< input; ln input staged; unlink staged; ln input staged
		readlink /proc/self/fd/3`, f.b))
}

func testLinkAfterUnlinkOfARemoteLinkKeepsTheDescriptorPath(t *testing.T, f fixture) {
	require.Equal(t, f.a+"/input", runShell(t, f.a, `
		echo saved > "$1/input"; exec 3< input; ln "$1/input" "$1/staged"; unlink staged; ln input staged
		readlink -n /proc/self/fd/3`, f.b))
}

func testLinksBesideUnlinksOfOtherNamesSucceed(t *testing.T, f fixture) {
	require.Zero(t, f.countFailedLinks(t, func() {}))
}

func testLinksBesideUnlinksAndStatsSucceed(t *testing.T, f fixture) {
	require.Zero(t, f.countFailedLinks(t, func() { assert.FileExists(t, f.a+"/file") }))
}

// countFailedLinks returns how often ENOENT ends a link, while three threads link a file and unlink their own names.
func (f fixture) countFailedLinks(t *testing.T, afterUnlink func()) int64 {
	saveFile(t, f.a+"/file", "saved")
	var linkers sync.WaitGroup
	var failureCount atomic.Int64
	for index := range 3 {
		linkers.Go(func() {
			path := fmt.Sprint(f.a, "/link", index)
			for range 100 {
				if err := os.Link(f.a+"/file", path); errors.Is(err, unix.ENOENT) {
					failureCount.Add(1)
				} else {
					assert.NoError(t, errors.Join(err, unix.Unlink(path)))
				}
				afterUnlink()
				time.Sleep(rand.N(2 * time.Millisecond))
			}
		})
	}
	linkers.Wait()
	return failureCount.Load()
}

func testRenamesOntoAContestedDirectorySucceed(t *testing.T, f fixture) {
	var renamers sync.WaitGroup
	for index, directory := range []string{f.a, f.b} {
		renamers.Go(func() {
			source := fmt.Sprint(directory, "/source", index)
			for range 200 {
				if !assert.NoError(t, errors.Join(os.Mkdir(source, 0o755), unix.Rename(source, directory+"/target"))) {
					return
				}
			}
		})
	}
	renamers.Wait()
}

func testRenamedFIFOKeepsItsPeers(t *testing.T, f fixture) {
	require.Equal(t, "sent\n", runShell(t, f.a, `
		mkfifo pipe.new; [ -p pipe.new ]; mv pipe.new pipe; exec 3<> pipe
		echo sent | dd of=pipe oflag=nonblock; head -n 1 <&3`))
}

func testListingOfHardLinksKeepsTheProgramPath(t *testing.T, f fixture) {
	require.Equal(t, f.a+"/tool\n", runShell(t, f.a, `
		cp /bin/bash tool; ln tool tool-1.0
		./tool -c 'ls -l tool-1.0 tool > /dev/null; readlink /proc/$$/exe; true'`))
}

func testLinkAfterUnlinkOfTheOnlyKnownName(t *testing.T, f fixture) {
	for index, removal := range []string{"unlink first", "touch new; mv new first"} {
		runShell(t, f.a, `
			mkdir "$2"; cd "$2"; echo saved > first; exec 3< first; /usr/bin/test -f first
			ln "$1/$2/first" "$1/$2/second"; `+removal+`; ln second third`, f.b, fmt.Sprint(index))
	}
}

func testRemovalThatLosesARaceSparesTheMovedDirectory(t *testing.T, f fixture) {
	for round := range 60 {
		a, b := f.getPaths(fmt.Sprint(round))
		require.NoError(t, errors.Join(
			os.MkdirAll(a+"/current/entry", 0o755), os.Mkdir(a+"/empty", 0o755), os.Mkdir(a+"/source", 0o755)))
		moved := openFile(t, a+"/current", os.O_RDONLY)
		var isExchanged atomic.Bool
		var exchanger sync.WaitGroup
		exchanger.Go(func() {
			defer isExchanged.Store(true)
			assert.NoError(t,
				unix.Renameat2(unix.AT_FDCWD, b+"/empty", unix.AT_FDCWD, b+"/current", unix.RENAME_EXCHANGE))
		})
		remove := func() error { return unix.Rmdir(a + "/current") }
		if round%2 == 1 {
			remove = func() error { return unix.Rename(a+"/source", a+"/current") }
		}
		var err error = unix.ENOTEMPTY
		for isLastAttempt := false; errors.Is(err, unix.ENOTEMPTY) && !isLastAttempt; err = remove() {
			isLastAttempt = isExchanged.Load()
		}
		exchanger.Wait()
		require.NoError(t, err)
		names, err := moved.Readdirnames(0)
		require.NoError(t, err, "round %d", round)
		require.Equal(t, []string{"entry"}, names, "round %d", round)
	}
}

func testDescriptorPathOfAWriterAfterStat(t *testing.T, f fixture) {
	path := f.a + "/output"
	writer := openFile(t, path, os.O_WRONLY|os.O_CREATE)
	statPath(t, path)
	target, err := os.Readlink(fmt.Sprint("/proc/self/fd/", writer.Fd()))
	require.NoError(t, err)
	require.Contains(t, []string{path, path + " (deleted)"}, target)
	knownbug.ExpectFailure(t, "realuse-6", target != path, "the path of a writer's descriptor ends in (deleted)")
}

func testWatchOnAFileSeesWrites(t *testing.T, f fixture) {
	path := f.a + "/log"
	saveFile(t, f.b+"/log", "first")
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, path, unix.IN_MODIFY|unix.IN_CLOSE_WRITE)
	require.NoError(t, err)
	readEventMask := func() uint32 {
		event := make([]byte, unix.SizeofInotifyEvent)
		if _, err := unix.Read(events, event); err != nil {
			require.ErrorIs(t, err, unix.EAGAIN)
		}
		return binary.NativeEndian.Uint32(event[4:])
	}
	for _, content := range []string{"second", "third"} {
		writer := openFile(t, path, os.O_WRONLY|os.O_TRUNC)
		writeString(t, writer, content)
		mask := readEventMask()
		require.Zero(t, mask&^unix.IN_MODIFY)
		knownbug.ExpectFailure(t, "realuse-8", mask == 0, "a watch on a file gets no IN_MODIFY before the close")
		require.NoError(t, writer.Close())
		waitUntil(t, "the watch reports the close", func() bool {
			mask |= readEventMask()
			return mask&unix.IN_CLOSE_WRITE != 0
		})
		require.EqualValues(t, unix.IN_MODIFY|unix.IN_CLOSE_WRITE, mask)
		require.Equal(t, content, loadFile(t, path))
	}
}

func testDotComponentsNeedSearchPermission(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir -m 700 closed; mkdir -p open/closed; ln -s closed/.. link")
	for _, path := range []string{"/closed/..", "/closed/.", "/closed/../open"} {
		require.ErrorIs(t, otherUser.open(f.a+path, unix.O_PATH), unix.EACCES, path)
		require.ErrorIs(t, otherUser.open(f.a+path, unix.O_RDONLY), unix.EACCES, path)
		readStatfs := func() error { return unix.Statfs(f.a+path, new(unix.Statfs_t)) }
		require.ErrorIs(t, otherUser.run(readStatfs), unix.EACCES, path)
		require.DirExists(t, f.a+path)
	}
	for _, path := range []string{"/closed", "/closed/", "/open/closed/../../closed"} {
		require.NoError(t, otherUser.open(f.a+path, unix.O_PATH), path)
	}
	err := otherUser.open(f.a+"/link", unix.O_PATH)
	if err != nil {
		require.ErrorIs(t, err, unix.EACCES)
	}
	knownbug.ExpectFailure(t, "realuse-9", err == nil, ".. in a link resolves without search permission")
}

func TestStatAfterAPauseOfTheMountSeesAFinishedChmod(t *testing.T) {
	const fileCount = 16
	f := newFixture(t, testcluster.Start(t, testcluster.Options{MountCount: 2}))
	directory := int(openFile(t, f.a, os.O_RDONLY).Fd())
	getMode := func(index int) uint32 {
		var status unix.Stat_t
		assert.NoError(t, unix.Fstatat(directory, fmt.Sprint(index), &status, 0))
		return status.Mode & 0o777
	}
	var isFinished atomic.Bool
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer isFinished.Store(true)
	for index := range fileCount {
		saveFile(t, fmt.Sprint(f.a, "/", index), "x")
		pollers.Go(func() {
			for !isFinished.Load() {
				getMode(index)
			}
		})
	}
	for mode := uint32(0o700); mode < 0o714 && !t.Failed(); mode++ {
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, f.SignalNode(f.getMountNode(0), unix.SIGSTOP))
		time.Sleep(1200 * time.Millisecond)
		var checks sync.WaitGroup
		for index := range fileCount {
			assert.NoError(t, unix.Chmod(fmt.Sprint(f.b, "/", index), mode))
			checks.Go(func() { assert.Equal(t, mode, getMode(index)) })
		}
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, f.SignalNode(f.getMountNode(0), unix.SIGCONT))
		checks.Wait()
	}
}
