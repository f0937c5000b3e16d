package posix

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// repetitionCount is how often a case repeats a call that a loaded machine can make miss its fast path.
const repetitionCount = 20

// TestRoundTrips checks the metadata calls that the mount avoids even without leases.
func TestRoundTrips(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure:  func(_ localcluster.Node, file *config.File) { file.Meta.LeaseDuration = new(config.Duration) },
	})
	runCases(t, cluster,
		testRedundantChownIsPartOfTheSave,
		testRedundantChmodOfANewFileNeedsNoMutation,
		testChmodUndoesChangeOfOtherMount,
		testFstatAfterOpenMakesOneCall,
		testFstatSeesRenameAndUnlinkAtOnce,
		testAbsentXattrsNeedOnlyTheLookup,
		testEarlyReadsAreNeverStale,
		testPollingLoopSeesEachChange,
		testStatThroughBindMountIsNeverStale,
		testOpenAfterRefusedOpenIsNeverStale,
		testMountOnFileSurvivesRenameAndExclusiveCreate,
		testChmodStartsTheUploadOfNewFile,
		testCreateDoesNotReadItsName,
		testCreateOfUnreadNameHasPOSIXResult,
		testOpenReadsReplacedNameOnce,
		testRepeatedOpenSeesEachReplacement,
		testRenameDoesNotReadTheNameThatItReplaces,
		testRenameOntoUnreadNameHasPOSIXResult,
	)
}

// countMetadataCalls returns how many reads or mutations the first mount makes during run.
func (f fixture) countMetadataCalls(t *testing.T, kind string, run func()) int {
	metric := `vulcan_client_metadata_call_seconds_count{kind="` + kind + `"}`
	initialCount := f.readMetric(t, 0, metric)
	run()
	return f.readMetric(t, 0, metric) - initialCount
}

func testRedundantChownIsPartOfTheSave(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	file := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, file, "content")
	before := statFile(t, file)
	require.Zero(t, f.countMetadataCalls(t, "mutation", func() {
		require.NoError(t, file.Chown(int(before.Uid), int(before.Gid)))
		require.NoError(t, unix.Fchmod(int(file.Fd()), before.Mode))
	}))
	after := statFile(t, file)
	require.Greater(t, after.Ctim.Nano(), before.Ctim.Nano())
	require.NoError(t, file.Close())
	require.Equal(t, after.Ctim, statPath(t, b).Ctim)
}

func testRedundantChmodOfANewFileNeedsNoMutation(t *testing.T, f fixture) {
	for name, content := range map[string]string{"written": "content", "empty": ""} {
		a, b := f.getPaths(name)
		file := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		before := statFile(t, file)
		require.Equal(t, 1, f.countMetadataCalls(t, "mutation", func() {
			require.NoError(t, unix.Fchmod(int(file.Fd()), before.Mode))
			after := statFile(t, file)
			require.Greater(t, after.Ctim.Nano(), before.Ctim.Nano(), name)
			writeString(t, file, content)
			require.NoError(t, file.Close())
			saved := statPath(t, b)
			require.GreaterOrEqual(t, saved.Ctim.Nano(), after.Ctim.Nano(), name)
		}), name)
	}
}

func testChmodUndoesChangeOfOtherMount(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	file := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, file, "content")
	mode := statFile(t, file).Mode
	require.NoError(t, os.Chmod(b, 0o777))
	require.NoError(t, unix.Fchmod(int(file.Fd()), mode))
	require.Equal(t, mode, statPath(t, b).Mode)
}

// The bound has a margin, because a count can include the mount's background calls.
func testFstatAfterOpenMakesOneCall(t *testing.T, f fixture) {
	writerCallCount, readerCallCount := 0, 0
	for index := range repetitionCount {
		a, _ := f.getPaths(strconv.Itoa(index))
		writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
		writerCallCount += f.countMetadataCalls(t, "read", func() { statFile(t, writer) })
		writeString(t, writer, "content")
		require.NoError(t, writer.Close())
		reader := openFile(t, a, os.O_RDONLY)
		require.Equal(t, "content", readWholeFile(t, reader))
		readerCallCount += f.countMetadataCalls(t, "read", func() { statFile(t, reader) })
		require.NoError(t, reader.Close()) // The mount polls a file that has a reader.
	}
	require.Less(t, writerCallCount, 2*repetitionCount)
	require.Less(t, readerCallCount, 2*repetitionCount)
}

func testFstatSeesRenameAndUnlinkAtOnce(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "content")
	reader := openFile(t, a, os.O_RDONLY)
	before := statFile(t, reader)
	require.NoError(t, unix.Rename(a, a+".moved"))
	require.NotEqual(t, before.Ctim, statFile(t, reader).Ctim)
	require.NoError(t, unix.Unlink(a+".moved"))
	require.Zero(t, statFile(t, reader).Nlink)
}

func testRenameDoesNotReadTheNameThatItReplaces(t *testing.T, f fixture) {
	countReads := func(flags uint) (count int) {
		for index := range repetitionCount {
			source, _ := f.getPaths(fmt.Sprint(flags, "-", index))
			saveFile(t, source, "")
			count += f.countMetadataCalls(t, "read", func() {
				require.NoError(t, unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, source+".moved", flags))
			})
		}
		return count
	}
	require.Less(t, countReads(0), countReads(unix.RENAME_NOREPLACE))
}

func testRenameOntoUnreadNameHasPOSIXResult(t *testing.T, f fixture) {
	runShell(t, f.b, `printf new >source; printf old >file; mkdir directory; ln source link`)
	source, _ := f.getPaths("source")
	replaced := openFile(t, f.a+"/file", os.O_RDONLY)
	require.ErrorIs(t, unix.Rename(source, f.a+"/directory"), unix.EISDIR)
	require.ErrorIs(t, unix.Rename(source, f.a+"/"+strings.Repeat("x", 256)), unix.ENAMETOOLONG)
	require.NoError(t, unix.Rename(source, f.a+"/link"))
	require.NoError(t, unix.Rename(source, f.a+"/file"))
	require.Zero(t, statFile(t, replaced).Nlink)
	require.Equal(t, "old", readWholeFile(t, replaced))
	require.Equal(t, "directory\nfile\nlink\nnew", runShell(t, f.a, `ls; cat file`))
}

func replaceFile(t *testing.T, path, content string) {
	saveFile(t, path+".new", content)
	require.NoError(t, unix.Rename(path+".new", path))
}

func testOpenReadsReplacedNameOnce(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "")
	statReadCount, openReadCount := 0, 0
	for range repetitionCount {
		replaceFile(t, b, "")
		statReadCount += f.countMetadataCalls(t, "read", func() { statPath(t, a) })
		replaceFile(t, b, "")
		openReadCount += f.countMetadataCalls(t, "read", func() {
			require.NoError(t, openFile(t, a, os.O_RDONLY).Close())
		})
	}
	require.Less(t, openReadCount, statReadCount)
}

// The opens have the same registers and the same path, and the kernel refuses some without an OPEN.
func testRepeatedOpenSeesEachReplacement(t *testing.T, f fixture) {
	requirePrograms(t, "python3")
	const program = `
import os, shutil, sys
def read_file(path):
    try:
        with open(path) as file: return file.read()
    except OSError as error: return type(error).__name__
other = sys.argv[1] + "/name"
for path in b"name", b"name/name":
    with open(other, "w") as file: file.write("outer")
    print(read_file(path))
    os.unlink(other); os.mkdir(other)
    with open(other + "/name", "w") as file: file.write("inner")
    print(read_file(path))
    shutil.rmtree(other)`
	output := runShell(t, f.a, `python3 -c "$1" "$2"`, program, f.b)
	require.Equal(t, "outer\nIsADirectoryError\nNotADirectoryError\ninner\n", output)
}

func testChmodStartsTheUploadOfNewFile(t *testing.T, f fixture) {
	const metric = "vulcan_client_block_put_bytes_total"
	a, b := f.getPaths("file")
	file, content := openFile(t, a, os.O_WRONLY|os.O_CREATE), makeRandomContent(kibibyte)
	writeString(t, file, content)
	initialBytes := f.readMetric(t, 0, metric)
	require.NoError(t, file.Chmod(0o751))
	waitUntil(t, "the block is stored", func() bool { return f.readMetric(t, 0, metric) > initialBytes })
	writeString(t, file, "tail")
	require.NoError(t, file.Close())
	requireSameBytes(t, content+"tail", loadFile(t, b))
}

func testCreateDoesNotReadItsName(t *testing.T, f fixture) {
	countReads := func(flags int) (count int) {
		for index := range repetitionCount {
			var file *os.File
			count += f.countMetadataCalls(t, "read", func() {
				file = openFile(t, fmt.Sprint(f.a, "/", flags, "-", index), os.O_WRONLY|os.O_CREATE|flags)
			})
			require.NoError(t, file.Close()) // The mount polls a file that has an appender.
		}
		return count
	}
	appenderReadCount := countReads(os.O_APPEND)
	require.Less(t, countReads(os.O_EXCL), appenderReadCount)
	require.Less(t, countReads(os.O_TRUNC), appenderReadCount)
}

func testCreateOfUnreadNameHasPOSIXResult(t *testing.T, f fixture) {
	runShell(t, f.b, `printf previous >file; mkdir directory inner; ln -s target link; ln -s inner alias`)
	createCount := 0
	writeAfterCreate := func(name string, flags int) error {
		createCount++
		saveFile(t, fmt.Sprint(f.a, "/", createCount), "")
		file, err := os.OpenFile(f.a+"/"+name, os.O_WRONLY|os.O_CREATE|flags, 0o644)
		if err != nil {
			return err
		}
		writeString(t, file, name)
		return file.Close()
	}
	require.ErrorIs(t, writeAfterCreate("file", os.O_EXCL), unix.EEXIST)
	require.ErrorIs(t, writeAfterCreate("link", os.O_EXCL), unix.EEXIST)
	require.ErrorIs(t, writeAfterCreate("directory", os.O_TRUNC), unix.EISDIR)
	require.ErrorIs(t, writeAfterCreate("file/file", os.O_EXCL), unix.ENOTDIR)
	for name, expectedPath := range map[string]string{"file": "file", "link": "target", "alias/inner": "inner/inner"} {
		require.NoError(t, writeAfterCreate(name, os.O_TRUNC))
		require.Equal(t, name, loadFile(t, f.b+"/"+expectedPath))
	}
}

func testEarlyReadsAreNeverStale(t *testing.T, f fixture) {
	const metric = "vulcan_mount_early_reads_total"
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.getPaths("file")
	initialCount := f.readMetric(t, 0, metric)
	for index := range repetitionCount {
		content := strings.Repeat("x", index)
		replaceFile(t, a+".other", "")
		require.ErrorIs(t, unix.Stat(a, new(unix.Stat_t)), unix.ENOENT)
		replaceFile(t, b, content)
		require.EqualValues(t, index, statPath(t, a).Size)
		replaceFile(t, b, content+"y")
		require.Equal(t, content+"y", loadFile(t, a))
		require.NoError(t, unix.Unlink(b))
	}
	require.Greater(t, f.readMetric(t, 0, metric), initialCount)
}

func testAbsentXattrsNeedOnlyTheLookup(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "content")
	descriptor := int(openFile(t, a, os.O_RDONLY).Fd())
	lookupCallCount := f.countMetadataCalls(t, "read", func() { statPath(t, a) })
	require.Less(t, f.countMetadataCalls(t, "read", func() {
		for range repetitionCount {
			_, err := unix.Getxattr(a, "user.key", nil)
			require.ErrorIs(t, err, unix.ENODATA)
			length, err := unix.Listxattr(a, nil)
			require.NoError(t, err)
			require.Zero(t, length)
		}
	}), 2*repetitionCount*(lookupCallCount+1))
	require.NoError(t, unix.Setxattr(b, "user.key", []byte("value"), 0))
	length, err := unix.Fgetxattr(descriptor, "user.key", nil)
	require.NoError(t, err)
	require.Equal(t, len("value"), length)
}
