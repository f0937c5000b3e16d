package contract

import (
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

const fileName = "file"

// fixture is an empty directory, as two machines see it.
type fixture struct {
	*testing.T
	cluster    *testcluster.Cluster
	observer   *client.Client
	usesMounts bool
	// directory is the path in the namespace.
	directory string
	a, b      actor
}

func TestContract(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	commonCases := []func(fixture){
		testOverlappingWritersSaveWholeVersions,
		testDisjointWritersMerge,
		testRewritersThatSyncDoNotMerge,
		testTruncationConflictsOnlyWithEarlierWrites,
		testRewritersLastTruncationCutsEarlierWrites,
		testLockedRangesMergeAcrossMachines,
		testLockedRangesMergeAfterTruncation,
		testManyLockedRangesMerge,
		testLockedRangeDoesNotMergeIntoARewrite,
		testLockMovesAReader,
		testAppendersLoseNothing,
		testSaveKeepsReportedTimes,
		testLateSaveIsNewerThanItsReaders,
		testWholeVersionsWithinOneProcess,
	}
	commonCases = append(commonCases, parallelWriterCases...)
	observer := cluster.Connect(t)
	suites := map[string][]func(fixture){"Mount": slices.Concat(mountCases, commonCases), "API": commonCases}
	for name, cases := range suites {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, run := range cases {
				_, caseName, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(run).Pointer()).Name(), "contract.test")
				fixture{T: t, cluster: cluster, observer: observer, usesMounts: name == "Mount"}.runCase(caseName, run)
			}
		})
	}
}

// runCase runs a parallel subtest in a new directory.
func (f fixture) runCase(name string, run func(fixture)) {
	f.Run(name, func(t *testing.T) {
		t.Parallel()
		run(f.newSubtestFixture(t))
	})
}

// newSubtestFixture returns a new directory for t.
func (f fixture) newSubtestFixture(t *testing.T) fixture {
	path, err := os.MkdirTemp(f.cluster.Mounts[0], "case")
	require.NoError(t, err)
	f.T, f.directory = t, "/"+filepath.Base(path)
	f.a, f.b = f.newActor(0), f.newActor(1)
	return f
}

func (f fixture) newActor(machineIndex int) actor {
	if f.usesMounts {
		directory := f.cluster.Mounts[machineIndex] + f.directory
		return actor{f.T, newExecutor(openInMount(directory)), directory, machineIndex}
	}
	connected := f.cluster.Connect(f)
	return actor{t: f.T, machineIndex: machineIndex, execute: newExecutor(func(name string, flags int) (file, error) {
		return connected.OpenFile(f.Context(), f.directory+"/"+name, flags, 0o644)
	})}
}

func testOverlappingWritersSaveWholeVersions(f fixture) {
	f.a.saveFile("....")
	first := f.a.openFile(os.O_RDWR).writeAt(0, "11")
	f.a.openFile(os.O_RDWR).writeAt(1, "22").closeFile()
	require.Equal(f, ".22.", f.b.loadFile())
	require.Equal(f, "11..", first.readAndClose())
	require.Equal(f, "11..", f.b.loadFile())
}

func testRewritersLastTruncationCutsEarlierWrites(f fixture) {
	f.a.saveFile("......")
	rewriter := f.a.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "11")
	updater := f.a.openFile(os.O_WRONLY).writeAt(4, "2")
	rewriter.truncateTo(2)
	updater.closeFile()
	rewriter.closeFile()
	require.Equal(f, "11", f.b.loadFile())
}

func testDisjointWritersMerge(f fixture) {
	f.a.saveFile("...")
	var writers []descriptor
	for index, flags := range []int{os.O_RDWR, os.O_WRONLY, os.O_RDWR, os.O_WRONLY} {
		writers = append(writers, f.a.openFile(flags).writeAt(int64(index), "0123"[index:][:1]))
	}
	for _, writer := range slices.Backward(writers) {
		writer.syncFile()
	}
	for index, writer := range writers {
		writer.writeAt(int64(4+index), "4567"[index:][:1]).closeFile()
	}
	require.Equal(f, "01234567", f.b.loadFile())
}

func testRewritersThatSyncDoNotMerge(f fixture) {
	f.a.saveFile("..")
	first, second := f.a.openFile(os.O_RDWR).writeAt(0, "1"), f.a.openFile(os.O_RDWR).writeAt(1, "2")
	first.syncFile().writeAt(1, "1")
	second.syncFile().writeAt(0, "2").closeFile()
	first.closeFile()
	require.Equal(f, "11", f.b.loadFile())
}

func testTruncationConflictsOnlyWithEarlierWrites(f fixture) {
	f.a.saveFile("old bytes")
	truncating := f.a.openFile(os.O_WRONLY|os.O_TRUNC).writeAt(0, "1")
	f.a.openFile(os.O_WRONLY).writeAt(2, "2").closeFile()
	truncating.closeFile()
	require.Equal(f, "1\x002", f.b.loadFile())

	earlier := f.a.openFile(os.O_WRONLY).writeAt(2, "3")
	truncating = f.a.openFile(os.O_WRONLY|os.O_TRUNC).writeAt(0, "4")
	earlier.closeFile()
	truncating.closeFile()
	require.Equal(f, "4", f.b.loadFile())
}

func testLockedRangesMergeAcrossMachines(f fixture) {
	f.a.saveFile("....")
	first := f.a.openFile(os.O_RDWR).lockRange(0, 2).writeAt(0, "11")
	f.b.openFile(os.O_RDWR).lockRange(2, 4).writeAt(2, "2222").closeFile()
	require.Equal(f, "112222", first.lockRange(2, 4).readFrom(0), "a second lock shows the other writer's bytes")
	first.writeAt(5, "1").unlockAll()
	require.Equal(f, "112221", f.b.loadFile())
	first.closeFile()
}

func testLockedRangesMergeAfterTruncation(f fixture) {
	f.a.saveFile("an earlier run")
	first, second := f.a.openFile(os.O_RDWR|os.O_TRUNC), f.b.openFile(os.O_RDWR|os.O_TRUNC)
	first.lockRange(0, 1).truncateTo(4).writeAt(0, "1")
	second.lockRange(1, 1).writeAt(1, "2").unlockAll()
	first.unlockAll()
	require.Equal(f, "12\x00\x00", f.b.loadFile())

	first.lockRange(2, 0).truncateTo(2)
	second.lockRange(0, 1).writeAt(0, "3").closeFile()
	first.closeFile()
	require.Equal(f, "32", f.b.loadFile())
}

// The changes exceed one commit, so they are built as a draft.
func testManyLockedRangesMerge(f fixture) {
	const rangeCount = namespacepb.MaxCommitExtents + 10
	f.a.saveFile(strings.Repeat("..", rangeCount))
	first := f.a.openFile(os.O_RDWR).lockRange(0, 2*rangeCount)
	for index := range int64(rangeCount) {
		first.writeAt(2*index, "1")
	}
	second := f.b.openFile(os.O_RDWR).lockRange(2*rangeCount, 0).writeAt(2*rangeCount, "2").syncFile()
	second.writeAt(2*rangeCount+1, "3")
	first.closeFile()
	second.closeFile()
	require.Equal(f, strings.Repeat("1.", rangeCount)+"23", f.b.loadFile())
}

func testLockedRangeDoesNotMergeIntoARewrite(f fixture) {
	f.a.saveFile("....")
	first := f.a.openFile(os.O_RDWR).lockRange(0, 1).writeAt(0, "1")
	f.b.saveFile("rewritten")
	first.requireFailedSave()
	require.Equal(f, "rewritten", f.b.loadFile())
}

func testLockMovesAReader(f fixture) {
	for _, reading := range []actor{f.a, f.b} {
		for _, content := range []string{"new", "new, and longer"} {
			f.a.saveFile("the old one")
			writer := f.a.openFile(os.O_RDWR).lockFile(client.LockExclusive)
			locking, unlocked := reading.openFile(os.O_RDONLY), reading.openFile(os.O_RDONLY)
			require.Equal(f, "the old one", locking.readFrom(0))
			writer.truncateTo(0).writeAt(0, content).closeFile()
			require.Equal(f, content, locking.lockFile(client.LockShared).readAndClose())
			require.Equal(f, "the old one", unlocked.readAndClose())
		}
	}
}

func testAppendersLoseNothing(f fixture) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	first, second := f.a.openFile(flags).writeText("3"), f.a.openFile(flags).writeText("2")
	f.b.openFile(flags).writeText("1").closeFile()
	second.closeFile()
	first.closeFile()
	expected := "123"
	if f.usesMounts {
		expected = "132" // The appends of one mount keep the order of their calls.
	}
	require.Equal(f, expected, f.b.loadFile())
}

// Samba refuses a durable reconnect if the times differ from those before its close.
func testSaveKeepsReportedTimes(f fixture) {
	for _, observerFlags := range []int{os.O_WRONLY, os.O_RDONLY} {
		writer := f.a.openFile(os.O_RDWR|os.O_CREATE).writeAt(0, "content")
		reported := writer.statFile()
		writer.closeFile()
		// A read-only open lasts until its RELEASE, which may follow the next write and then rightly moves its mtime.
		observer := f.b.openFile(observerFlags)
		require.Equal(f, reported, observer.statFile())
		observer.closeFile()
	}
}

func testLateSaveIsNewerThanItsReaders(f fixture) {
	f.a.saveFile("old")
	writer := f.a.openFile(os.O_RDWR).writeAt(0, "new")
	output := f.b.openName("output", os.O_WRONLY|os.O_CREATE).writeAt(0, f.b.loadFile()).syncFile()
	defer output.closeFile()
	writer.closeFile()
	input := f.b.openFile(os.O_RDONLY)
	defer input.closeFile()
	require.Greater(f, input.statFile().ModifyTime, output.statFile().ModifyTime)
}
