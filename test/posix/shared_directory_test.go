package posix

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestSharedDirectories(t *testing.T) {
	runCases(t, startCluster(t),
		testSharedOpensSeeEachOthersChanges,
		testSharedMarkHoldsForAnExistingTree,
		testSharedMarkAboveAnOpenDirectory,
		testSharedFileHasOneWritingMount,
		testSharedFileKeepsWholeVersionsOnOtherMounts,
		testSharedFileGrowsOnOtherMounts,
		testSharedFileGrowsBesideSeeks,
		testSharedRewriteIsNotSavedByALateRelease,
		testSharedFileMovesOnlyLockingReaders,
		testSharedFileStaysSharedWhileOpen,
		testSharedMarkIncludesAnEarlierReadWriteOpen,
		testSharedCommand,
		testPostgresServerStartsInASharedDirectory,
	)
}

// markShared makes the directory of f a shared directory.
func (f fixture) markShared(t *testing.T) {
	require.NoError(t, unix.Setxattr(f.b, namespacepb.SharedDirectoryXattr, nil, 0))
}

// seesUnsavedOverwrite reports whether a reader of path sees an overwrite through otherPath before its save.
func seesUnsavedOverwrite(t *testing.T, path, otherPath string) bool {
	saveFile(t, path, "old")
	reader, writer := openFile(t, path, os.O_RDONLY), openFile(t, otherPath, os.O_WRONLY)
	defer reader.Close()
	defer writer.Close()
	writeString(t, writer, "new")
	return readWholeFile(t, reader) == "new"
}

func testSharedOpensSeeEachOthersChanges(t *testing.T, f fixture) {
	f.markShared(t)
	b := f.b + "/file"
	saveFile(t, b, "....")
	program := startSteppedProgram(t, f.a, `
import mmap
reader, first, second, writer, appender = [os.open("file", flags) for flags in
    [os.O_RDONLY, os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND]]
view, first_memory, second_memory = mmap.mmap(reader, 4, prot=mmap.PROT_READ), mmap.mmap(first, 4), mmap.mmap(second, 4)
second_memory[1:2], first_memory[0:1] = b"B", b"A"
os.pwrite(writer, b"C", 2)
os.write(appender, b"E")
send_line([view[:], first_memory[:], os.pread(reader, 9, 0)])
os.truncate("file", 2)
os.write(appender, b"F")
send_line(os.pread(reader, 9, 0))
os.open("file", os.O_WRONLY | os.O_TRUNC)
os.write(appender, b"G")
send_line(os.pread(reader, 9, 0))`)
	for _, line := range []string{"[b'ABC.', b'ABC.', b'ABC.E']", "b'ABF'", "b'G'"} {
		program.requireLine(line)
	}
	program.waitForExit()
	require.Equal(t, "G", loadFile(t, b))
}

func testSharedMarkHoldsForAnExistingTree(t *testing.T, f fixture) {
	path := f.a + "/parent/child/file"
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.False(t, seesUnsavedOverwrite(t, path, path))
	f.markShared(t)
	require.True(t, seesUnsavedOverwrite(t, path, path))
	require.NoError(t, unix.Removexattr(f.b, namespacepb.SharedDirectoryXattr))
	require.False(t, seesUnsavedOverwrite(t, path+"2", path+"2"))
}

func testSharedMarkAboveAnOpenDirectory(t *testing.T, f fixture) {
	require.NoError(t, os.Mkdir(f.a+"/child", 0o755))
	directory := openFile(t, f.a+"/child", os.O_RDONLY)
	f.markShared(t)
	openFile(t, f.b+"/child/file", os.O_WRONLY|os.O_CREATE)
	waitUntil(t, "an open relative to the directory finds the mark", func() bool {
		descriptor, err := unix.Openat(int(directory.Fd()), "file", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err == nil {
			unix.Close(descriptor)
		}
		return errors.Is(err, unix.EBUSY)
	})
}

func testSharedFileHasOneWritingMount(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("claimed-file")
	link := newFixture(t, f.Cluster).b + "/link"
	saveFile(t, a, "old")
	require.NoError(t, os.Link(b, link))
	first, second := openFile(t, a, os.O_WRONLY), openFile(t, a, os.O_RDWR)
	require.NoError(t, first.Close())
	require.ErrorIs(t, os.WriteFile(b, nil, 0o644), unix.EBUSY)
	require.ErrorIs(t, os.Truncate(b, 1), unix.EBUSY)
	require.Error(t, os.WriteFile(link, []byte("link"), 0o644))
	require.Regexp(t, "claimed-file.*another mount uses it", loadFile(t, f.GetLogPath(f.getMountNode(1))))
	require.Equal(t, "old", loadFile(t, b))
	writeString(t, second, "new")
	require.NoError(t, second.Close())
	appendToFile(t, b, "er")
	require.Equal(t, "newer", loadFile(t, a))
}

func testSharedFileKeepsWholeVersionsOnOtherMounts(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("file")
	saveFile(t, a, "first")
	early, writer := openFile(t, b, os.O_RDONLY), openFile(t, a, os.O_WRONLY)
	writeString(t, writer, "second")
	require.Equal(t, "first", loadFile(t, b))
	require.NoError(t, writer.Close())
	require.Equal(t, "second", loadFile(t, b))
	saveFile(t, b, "third")
	require.Equal(t, "first", readWholeFile(t, early))
}

func testSharedFileGrowsOnOtherMounts(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("log")
	content := "head"
	saveFile(t, a, content)
	reader := openFile(t, b, os.O_RDONLY)
	for _, length := range []int{1, 5000, 3187, 1} {
		requireSameBytes(t, content, readWholeFile(t, reader))
		appendToFile(t, a, strings.Repeat("x", length))
		content += strings.Repeat("x", length)
	}
	requireSameBytes(t, content, readWholeFile(t, reader))
}

// A mapped last page needs a write under the kernel's lock of the inode, which each SEEK_END holds too.
func testSharedFileGrowsBesideSeeks(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("log")
	content := "head"
	saveFile(t, a, content)
	reader, seeker := openFile(t, b, os.O_RDONLY), openFile(t, b, os.O_RDONLY)
	mapping := mapFile(t, reader, os.Getpagesize(), unix.PROT_READ)
	var isFinished atomic.Bool
	var callers errgroup.Group
	for _, call := range []func() error{
		func() error { _, err := seeker.Seek(0, io.SeekEnd); return err },
		func() error { _, err := reader.Stat(); return err },
		func() error { _, err := os.Stat(b); return err },
		func() error { _, err := unix.Pread(int(reader.Fd()), make([]byte, 100), 0); return err },
	} {
		callers.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				err = call()
			}
			return err
		})
	}
	defer func() {
		isFinished.Store(true)
		require.NoError(t, callers.Wait())
	}()
	for range repetitionCount {
		require.Equal(t, content, string(mapping[:len(content)]))
		appendToFile(t, a, "line")
		content += "line"
		require.Equal(t, content, readWholeFile(t, reader))
	}
}

// The mapping delays the RELEASE of the first open until the second has truncated the file.
func testSharedRewriteIsNotSavedByALateRelease(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("file")
	first := openFile(t, a, os.O_RDWR|os.O_CREATE)
	writeString(t, first, "first")
	mapping := mapFile(t, first, len("first"), unix.PROT_READ)
	require.NoError(t, first.Close())
	second := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, unix.Munmap(mapping))
	for range repetitionCount { // No call shows when the mount has served the RELEASE.
		require.Equal(t, "first", loadFile(t, b))
	}
	writeString(t, second, "second")
	require.NoError(t, second.Close())
	require.Equal(t, "second", loadFile(t, b))
}

func TestSharedFileGrowsOnAReadOnlyMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	require.NoError(t, unix.Mount("", f.Mounts[0], "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	f.markShared(t)
	a, b := f.getPaths("log")
	content := "head"
	saveFile(t, b, content)
	reader := openFile(t, a, os.O_RDONLY)
	for range 3 {
		appendToFile(t, b, "line")
		content += "line"
		require.Equal(t, content, readWholeFile(t, reader))
		require.Equal(t, content, loadFile(t, a))
	}
}

func testSharedFileMovesOnlyLockingReaders(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	locking, plain := openFile(t, b, os.O_RDONLY), openFile(t, b, os.O_RDONLY)
	saveFile(t, a, "newer")
	require.ErrorIs(t, tryFlock(locking, unix.LOCK_SH), unix.ESTALE)
	require.Equal(t, "old", readWholeFile(t, plain))
	require.NoError(t, plain.Close())
	require.NoError(t, tryFlock(locking, unix.LOCK_SH))
	require.Equal(t, "newer", readWholeFile(t, locking))
}

func testSharedFileStaysSharedWhileOpen(t *testing.T, f fixture) {
	f.markShared(t)
	outside := newFixture(t, f.Cluster).a + "/file"
	creator := openFile(t, f.a+"/file", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, os.Link(f.a+"/file", outside+".link"))
	require.NoError(t, os.Rename(f.a+"/file", outside))
	require.True(t, seesUnsavedOverwrite(t, outside, outside+".link"))
	require.NoError(t, creator.Close())
	waitUntil(t, "the file has whole versions", func() bool { return !seesUnsavedOverwrite(t, outside, outside) })
}

func testSharedMarkIncludesAnEarlierReadWriteOpen(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "old")
	early := openFile(t, f.a+"/file", os.O_RDWR)
	writeString(t, early, "new")
	f.markShared(t)
	require.Equal(t, "new", loadFile(t, f.a+"/file"))
}

func testSharedCommand(t *testing.T, f fixture) {
	requireRoot(t)
	child := f.a + "/child"
	require.NoError(t, os.Mkdir(child, 0o755))
	require.NoError(t, os.Chmod(f.a, 0o777))
	require.Contains(t, f.RequireCommand("shared", "show", child), "is not shared")
	require.Equal(t, "Operation not permitted\n", runShell(t, f.a, `python3 -c "$1"`, `
import os
os.setuid(1234)
try:
    os.setxattr(".", "user.vulcan.shared", b"")
except OSError as error:
    print(error.strerror)`))
	f.RequireCommand("shared", "set", f.b)
	require.Equal(t, child+" is shared by the mark of "+f.a+"\n", f.RequireCommand("shared", "show", child))
	require.True(t, seesUnsavedOverwrite(t, child+"/file", child+"/file"))
	require.ErrorIs(t, unix.Setxattr(child+"/file", namespacepb.SharedDirectoryXattr, nil, 0), unix.ENOTDIR)
	require.Contains(t, f.RequireCommand("shared", "remove", f.a), "is not shared")
}

// startSharedWriter returns a program that has overwritten "old" in a shared file, and saves it when it is resumed.
func startSharedWriter(t *testing.T, f fixture) *steppedProgram {
	f.markShared(t)
	saveFile(t, f.b+"/file", "old")
	writer := startSteppedProgram(t, "/", `
descriptor = os.open(sys.argv[1], os.O_RDWR)
os.write(descriptor, b"AAA")
send_line("written")
wait_for_resume()
try:
    os.close(descriptor)
    send_line("saved")
except OSError:
    send_line("failed")`, f.a+"/file")
	writer.requireLine("written")
	return writer
}

func TestSharedFileOfAFailedMount(t *testing.T) {
	takeOverFile := func(t *testing.T, f fixture) {
		waitUntil(t, "the other mount can write", func() bool {
			return os.WriteFile(f.b+"/file", []byte("B"), 0) == nil
		})
	}
	for name, injectFault := range map[string]func(*testing.T, fixture){
		"Pause": func(t *testing.T, f fixture) { runWhilePaused(t, f, 0, func() { takeOverFile(t, f) }) },
		"Kill":  func(t *testing.T, f fixture) { startSuccessor(t, f, unix.SIGKILL); takeOverFile(t, f) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startClusterWithShortSessions(t)
			writer := startSharedWriter(t, f)
			injectFault(t, f)
			require.Equal(t, "B", loadFile(t, f.a+"/file"))
			writer.resumeProgram()
			writer.requireLine("failed")
			writer.waitForExit()
			require.Equal(t, "B", loadFile(t, f.b+"/file"))
			waitUntil(t, "the first mount can write", func() bool { return os.WriteFile(f.a+"/file", nil, 0) == nil })
		})
	}
}

func TestSharedFileOfAStoppingMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	writer := startSharedWriter(t, f)
	startSuccessor(t, f, unix.SIGTERM)
	require.Error(t, os.WriteFile(f.a+"/file", nil, 0))
	writer.resumeProgram()
	writer.requireLine("saved")
	appendToFile(t, f.a+"/file", "B")
	require.Equal(t, "AAAB", loadFile(t, f.b+"/file"))
}

func testPostgresServerStartsInASharedDirectory(t *testing.T, f fixture) {
	f.markShared(t)
	testPostgresServerIsKnownByItsPIDFile(t, f)
}

func TestSharedMarkAboveTheRootOfAMount(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	f.markShared(t)
	require.NoError(t, os.Mkdir(f.b+"/child", 0o755))
	node := f.getMountNode(0)
	require.NoError(t, f.Down([]localcluster.Node{node}))
	file, err := config.Load(f.GetConfigPath(node))
	require.NoError(t, err)
	file.Mount.Subdirectory = "/" + filepath.Base(f.a) + "/child"
	require.NoError(t, file.Save(f.GetConfigPath(node)))
	f.StartStoppedNodes()
	require.True(t, seesUnsavedOverwrite(t, f.Mounts[0]+"/file", f.Mounts[0]+"/file"))
}
