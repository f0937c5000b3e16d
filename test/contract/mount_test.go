package contract

import (
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
)

const waitTimeout, pollInterval = 2 * time.Minute, 10 * time.Millisecond

// mountCases need processes, mappings or other features of the kernel.
var mountCases = []func(fixture){
	testLogsAreSavedPeriodically,
	testWholeVersionsBetweenProcesses,
	testChildStartedDuringAWriteSavesWholeVersions,
	testOpenAfterSaveIgnoresEarlierHolders,
	testOnlyALaterChildSeesUnsavedBytes,
	testParentReadsWhatItsChildSaved,
	testParentKeepsThePatchOfItsChild,
	testTruncationSurvivesAnAppend,
	testMappingsOfSeparateOpensAreCoherent,
	testWriteBesideAMappedStoreIsKept,
	testEveryCallSeesAnAppend,
	testReadersSeeEveryLocalAppender,
	testParentHandsOffAgainAfterItsChildSaved,
	testTruncationCutsTheSharedPages,
	testLockedReaderCachesNoZerosAfterShrinking,
	testPermissionChangesAreNotDeferred,
	testCloseOfAReaderEndsItsLocks,
	testDatabaseNameDoesNotRestrictOtherLocks,
	testBindMountKeepsWholeVersions,
	testDescriptorIsReopenedForWritingBesideAReader,
	testSaveThatWouldDropAnAppendIsInHistory,
	testMappedFillMergesAfterSavesOfBothMachines,
	testRandomMappedWritersMerge,
}

func (a actor) getPath() string { return filepath.Join(a.directory, fileName) }

func (f fixture) openPath(path string, flags int) *os.File {
	f.Helper()
	opened, err := os.OpenFile(path, flags, 0o644)
	require.NoError(f, err)
	f.Cleanup(func() { opened.Close() })
	return opened
}

func (f fixture) readAll(opened *os.File) string {
	f.Helper()
	content, err := io.ReadAll(io.NewSectionReader(opened, 0, math.MaxInt32))
	require.NoError(f, err)
	return string(content)
}

func (f fixture) writeAt(opened *os.File, offset int64, data string) {
	f.Helper()
	_, err := opened.WriteAt([]byte(data), offset)
	require.NoError(f, err)
}

func (f fixture) mapFile(opened *os.File, length, protection int) (mapping []byte, unmap func()) {
	f.Helper()
	mapping, err := unix.Mmap(int(opened.Fd()), 0, length, protection, unix.MAP_SHARED)
	require.NoError(f, err)
	return mapping, func() { require.NoError(f, unix.Munmap(mapping)) }
}

func testLogsAreSavedPeriodically(f fixture) {
	startLog := func(name string, flags int, content string) descriptor {
		return f.a.openName(name, os.O_WRONLY|os.O_CREATE|flags).writeText(content)
	}
	loadLog := func(name string) string { return f.b.openName(name, os.O_RDONLY).readAndClose() }
	binary, replaced := startLog("binary", 0, "\x00\n"), startLog("replaced", 0, "own\n")
	f.b.openName("replaced", os.O_WRONLY).writeText("another writer's").closeFile()
	redirected, appended := startLog("redirected", 0, "50%"), startLog("appended", os.O_APPEND, "one\ntw")
	require.Eventually(f, func() bool { return loadLog("redirected") == "50%" && loadLog("appended") == "one\n" },
		waitTimeout, 10*pollInterval)
	require.Empty(f, loadLog("binary"))
	require.Equal(f, "another writer's", loadLog("replaced"))

	f.b.openName("appended", os.O_WRONLY|os.O_APPEND).writeText("other\n").closeFile()
	for _, log := range []descriptor{binary, redirected, appended.writeText("o\n")} {
		log.closeFile()
	}
	require.Equal(f, "one\nother\ntwo\n", loadLog("appended"))
	replaced.requireFailedSave()
	require.Equal(f, "another writer's", loadLog("replaced"))
}

func testOnlyALaterChildSeesUnsavedBytes(f fixture) {
	f.a.saveFile("the saved version")
	writer := f.a.openFile(os.O_WRONLY | os.O_TRUNC)
	defer writer.closeFile()
	earlierChild := f.a.startProcess()
	writer.writeText("unsaved")
	require.Equal(f, "unsaved", f.a.startProcess().loadFile())
	for _, independent := range []actor{earlierChild, f.a, f.b} {
		require.Equal(f, "the saved version", independent.loadFile())
	}
}

func testParentReadsWhatItsChildSaved(f fixture) {
	temporary := f.a.openFile(os.O_RDWR | os.O_CREATE | os.O_EXCL).writeText("header,")
	f.a.startProcess().openFile(os.O_WRONLY | os.O_APPEND).writeText("body").closeFile()
	require.Equal(f, "body", temporary.readFrom(7))
	for _, output := range []string{"a longer output", "short"} {
		f.a.startProcess().saveFile(output)
		require.Equal(f, output, temporary.readFrom(0))
	}
	temporary.closeFile()
	require.Equal(f, "short", f.b.loadFile())
}

func testParentKeepsThePatchOfItsChild(f fixture) {
	parent := f.a.openFile(os.O_WRONLY | os.O_CREATE).writeText("draft,")
	f.a.startProcess().openFile(os.O_RDWR).writeAt(0, "final").closeFile()
	parent.writeText("footer").closeFile()
	require.Equal(f, "final,footer", f.b.loadFile())
}

func testTruncationSurvivesAnAppend(f fixture) {
	for _, getAppender := range []func() actor{f.a.startProcess, func() actor { return f.a }} {
		f.a.saveFile("old run\n")
		truncating := f.a.openFile(os.O_WRONLY | os.O_TRUNC)
		getAppender().openFile(os.O_WRONLY | os.O_APPEND).writeText("new\n").closeFile()
		truncating.closeFile()
		require.Equal(f, "new\n", f.b.loadFile())
	}
}

func testMappingsOfSeparateOpensAreCoherent(f fixture) {
	const workerCount, roundCount = 8, 8
	f.a.saveFile(strings.Repeat(".", workerCount*roundCount))
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() {
			for round := range roundCount {
				opened := f.openPath(f.a.getPath(), os.O_RDWR)
				mapping, unmap := f.mapFile(opened, workerCount*roundCount, unix.PROT_READ|unix.PROT_WRITE)
				mapping[round*workerCount+workerIndex] = 'x'
				require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
				unmap()
				require.NoError(f, opened.Close())
			}
		})
	}
	workers.Wait()
	require.Equal(f, strings.Repeat("x", workerCount*roundCount), f.b.loadFile())
}

func testWriteBesideAMappedStoreIsKept(f fixture) {
	const pageCount, pageBytes = 64, 4096
	for range 50 {
		opened := f.openPath(f.a.getPath(), os.O_RDWR|os.O_CREATE|os.O_TRUNC)
		require.NoError(f, opened.Truncate(pageCount*pageBytes))
		mapping, unmap := f.mapFile(opened, pageCount*pageBytes, unix.PROT_READ|unix.PROT_WRITE)
		var storer sync.WaitGroup
		storer.Go(func() {
			for page := range pageCount {
				mapping[page*pageBytes+1] = 'm'
			}
		})
		for page := range int64(pageCount) {
			f.writeAt(opened, page*pageBytes, "w")
		}
		storer.Wait()
		unmap()
		require.NoError(f, opened.Close())
		require.Equal(f, pageCount, strings.Count(f.b.loadFile(), "wm"))
	}
}

// readWithSendfile uses a call that stops at the kernel's size without asking the mount.
func (f fixture) readWithSendfile(source *os.File) string {
	destination := f.openPath(f.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
	defer destination.Close()
	_, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), new(int64), 1<<20)
	require.NoError(f, err)
	return f.readAll(destination)
}

func testEveryCallSeesAnAppend(f fixture) {
	writer := f.a.openFile(os.O_WRONLY | os.O_CREATE | os.O_APPEND)
	defer writer.closeFile()
	local, remote := f.openPath(f.a.getPath(), os.O_RDONLY), f.openPath(f.b.getPath(), os.O_RDONLY)
	expected := ""
	for _, read := range []func(*os.File) string{f.readAll, f.readWithSendfile, f.readAll, f.readWithSendfile} {
		writer.writeText("line\n")
		expected += "line\n"
		require.Equal(f, expected, read(local))
		writer.syncFile()
		require.Eventually(f, func() bool { return read(remote) == expected }, waitTimeout, pollInterval)
	}
}

func testPermissionChangesAreNotDeferred(f fixture) {
	requireMode := func(expected os.FileMode) {
		info, err := os.Stat(f.b.getPath())
		require.NoError(f, err)
		require.Equal(f, expected, info.Mode())
	}
	writer := f.openPath(f.a.getPath(), os.O_WRONLY|os.O_CREATE)
	f.writeAt(writer, 0, "unsaved")
	require.NoError(f, writer.Chmod(0o600))
	requireMode(0o600)
	require.NoError(f, os.Chmod(f.b.getPath(), 0o400))
	require.NoError(f, writer.Close())
	requireMode(0o400)
}

func testCloseOfAReaderEndsItsLocks(f fixture) {
	f.a.saveFile("content")
	reader, contender := f.openPath(f.a.getPath(), os.O_RDONLY), f.openPath(f.b.getPath(), os.O_RDWR)
	tryLock := func() error { return unix.FcntlFlock(contender.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) }
	require.NoError(f, unix.FcntlFlock(reader.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	require.ErrorIs(f, tryLock(), unix.EAGAIN)
	duplicate, err := unix.FcntlInt(reader.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(f, err)
	require.NoError(f, unix.Close(duplicate))
	require.NoError(f, tryLock())
}

func testDatabaseNameDoesNotRestrictOtherLocks(f fixture) {
	for _, name := range []string{"sample-shm", "lock.mdb"} {
		for _, machine := range []actor{f.a, f.b} {
			reader := machine.openName(name, os.O_RDONLY|os.O_CREATE).lockFile(client.LockShared)
			f.Cleanup(reader.chainCall(call{Operation: "lock", LockMode: client.LockShared}).closeFile)
		}
	}
}

func testBindMountKeepsWholeVersions(f fixture) {
	f.a.saveFile("0000")
	target := f.openPath(f.TempDir()+"/bound", os.O_CREATE).Name()
	require.NoError(f, unix.Mount(f.a.getPath(), target, "", unix.MS_BIND, ""))
	defer func() { require.NoError(f, unix.Unmount(target, unix.MNT_DETACH)) }()
	for _, writerPath := range []string{f.a.getPath(), target} {
		first := f.openPath(writerPath, os.O_WRONLY)
		f.writeAt(first, 0, "11")
		reader := f.openPath(target, os.O_RDONLY)
		require.Equal(f, "0000", f.readAll(reader))

		second := f.openPath(target, os.O_WRONLY)
		f.writeAt(second, 0, "222222")
		require.NoError(f, second.Close())
		require.Equal(f, "222222", f.b.loadFile())
		f.writeAt(first, 2, "11")
		require.NoError(f, first.Close())
		require.Equal(f, "1111", f.b.loadFile())
		require.NoError(f, reader.Close())
		f.b.saveFile("0000")
	}
}

func testDescriptorIsReopenedForWritingBesideAReader(f fixture) {
	for _, flags := range []int{unix.O_PATH, os.O_RDONLY} {
		for _, content := range []string{"new", "new, and longer"} {
			f.a.saveFile("the old one")
			reader, anchor := f.openPath(f.a.getPath(), os.O_RDONLY), f.openPath(f.a.getPath(), flags)
			require.Equal(f, "the old one", f.readAll(reader))
			require.NoError(f, os.WriteFile(fmt.Sprint("/proc/self/fd/", anchor.Fd()), []byte(content), 0))
			require.Equal(f, content, f.a.loadFile())
			require.Equal(f, "the old one", f.readAll(reader))
		}
	}
}

func testReadersSeeEveryLocalAppender(f fixture) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	first, second := f.a.openFile(flags).writeText("1"), f.a.openFile(flags)
	f.a.openFile(flags).writeText("1").closeFile()
	reader := f.a.openFile(os.O_RDONLY)
	expected := "11"
	for index, appender := range []descriptor{second, first, first, second} {
		require.Equal(f, expected, reader.readFrom(0))
		appender.writeText(fmt.Sprint(index))
		expected += fmt.Sprint(index)
	}
	second.closeFile()
	first.closeFile()
	require.Equal(f, expected, reader.readAndClose())
	require.Equal(f, expected, f.b.loadFile())
}

func testParentHandsOffAgainAfterItsChildSaved(f fixture) {
	parent := f.a.openFile(os.O_RDWR | os.O_CREATE)
	defer parent.closeFile()
	for _, input := range []string{"first input", "second input"} {
		parent.truncateTo(0).writeAt(0, input)
		tool := f.a.startProcess()
		require.Equal(f, input, tool.loadFile())
		require.Equal(f, "X"+input[1:], tool.openFile(os.O_RDWR).writeAt(0, "X").readAndClose())
	}
}

func testTruncationCutsTheSharedPages(f fixture) {
	f.a.saveFile("1111")
	first, second := f.openPath(f.a.getPath(), os.O_RDWR), f.openPath(f.a.getPath(), os.O_RDWR)
	mapping, unmap := f.mapFile(first, 4, unix.PROT_READ)
	defer unmap()
	require.Equal(f, "1111", string(mapping))
	require.NoError(f, first.Truncate(1))
	f.writeAt(second, 1<<20, "2")
	require.Equal(f, "1\x00\x00\x00", string(mapping))
}

func testLockedReaderCachesNoZerosAfterShrinking(f fixture) {
	f.a.saveFile(initialContent)
	reader := f.a.openFile(os.O_RDONLY)
	defer reader.closeFile()
	for _, content := range []string{"", initialContent} {
		f.b.saveFile(content)
		require.Equal(f, content[:min(1, len(content))], reader.lockFile(client.LockShared).readRange(0, 1))
		f.requireOneOf([]string{content}, reader.readFrom(0))
	}
}
