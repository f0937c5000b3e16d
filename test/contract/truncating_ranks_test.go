package contract

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// These cases check parallel writers that each call ftruncate before any of them writes, as MPI_File_set_size does.

// openTruncatingRanks replaces the file by oldSize bytes, and returns ranks that have each truncated it to size.
func (f fixture) openTruncatingRanks(rankCount, oldSize int, size int64) []descriptor {
	f.a.saveFile(strings.Repeat("0", oldSize))
	ranks := f.openRanks(rankCount)
	for _, rank := range ranks {
		rank.truncateTo(size)
	}
	return ranks
}

// Some ranks write nothing, and some cells stay holes. All ranks set the final size first or last, or none does.
func testRandomTruncatingRanksMerge(f fixture) {
	f.runRandomRounds(func(f fixture, random *rand.Rand, initial string) {
		ranks := f.openTruncatingRanks(2+random.IntN(maxOpenCount), len(initial)+1, 0)
		sizingOrder, expected := []string{"never", "first", "last"}[random.IntN(3)], make([]byte, cellCount)
		setSize := func(order string) {
			for index := 0; index < len(ranks) && order == sizingOrder; index++ {
				ranks[index].truncateTo(cellCount)
			}
		}
		setSize("first")
		for _, cell := range random.Perm(cellCount)[random.IntN(3):] {
			expected[cell] = byte('a' + cell)
			ranks[random.IntN(len(ranks))].writeAt(int64(cell), string(expected[cell]))
			if random.IntN(4) == 0 {
				ranks[random.IntN(len(ranks))].syncFile()
			}
		}
		setSize("last")
		for len(ranks) > 0 {
			index := random.IntN(len(ranks))
			ranks[index].closeFile()
			ranks = slices.Delete(ranks, index, index+1)
		}
		if sizingOrder == "never" {
			expected = []byte(strings.TrimRight(string(expected), "\x00"))
		}
		require.Equal(f, string(expected), f.loadSavedFile(), sizingOrder)
	})
}

func testManyTruncatingRanksMerge(f fixture) {
	for _, finishStride := range []func(descriptor){func(descriptor) {}, func(d descriptor) { d.syncFile() }} {
		f.writeStrides(f.openTruncatingRanks(40, 1000, 0), 3, finishStride)
	}
}

func testTruncatingRanksWithManyExtentsMerge(f fixture) {
	f.writeStrides(f.openTruncatingRanks(2, 1000, 0), namespacepb.MaxCommitExtents+10, func(descriptor) {})
}

func testTruncatorWinsOnlyAsARewriter(f fixture) {
	truncateAndWrite := func(offset int64, data string) func() {
		return func() { f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(offset, data).closeFile() }
	}
	updateFile := func() { f.b.openFile(os.O_WRONLY).writeAt(3, "b").closeFile() }
	for _, test := range []struct {
		offset    int64
		saveOther func()
		// expected is empty if the save must fail.
		expected string
	}{
		{0, updateFile, "aa"},
		{0, truncateAndWrite(1, "bbb"), "aa"},
		{0, truncateAndWrite(0, "\x00\x00b"), "aa"},
		{1, func() { f.b.saveFile("b") }, "\x00aa"},
		{1, truncateAndWrite(2, "b"), "\x00aa"},
		{1, truncateAndWrite(2, "bb"), ""},
		{1, updateFile, ""},
	} {
		f.a.saveFile("0000")
		truncator := f.a.openFile(os.O_WRONLY).truncateTo(0).writeAt(test.offset, "aa")
		test.saveOther()
		if previous := f.loadSavedFile(); test.expected == "" {
			truncator.requireFailedSave()
			require.Equal(f, previous, f.loadSavedFile())
			revisions := f.listUnpublishedRevisions()
			require.Equal(f, "\x00aa", f.loadRevision(revisions[len(revisions)-1]))
		} else {
			truncator.closeFile()
			require.Equal(f, test.expected, f.loadSavedFile())
		}
	}
}

// The first save fixes the writer's version before the other machine saves.
func testTruncationRemovesEarlierSaves(f fixture) {
	for _, initial := range []string{"", "0"} {
		for _, written := range []string{"", "a"} {
			f.a.saveFile(initial)
			truncator := f.a.openFile(os.O_RDWR).truncateTo(int64(len(initial))).syncFile()
			f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(1, "b").closeFile()
			truncator.truncateTo(0).writeAt(0, written).closeFile()
			require.Equal(f, written, f.loadSavedFile(), "initial content %q", initial)
		}
	}
}

func testRanksThatSetTheSizeFirstMerge(f fixture) {
	const rankCount, strideCount = 6, 2
	for _, oldSize := range []int{rankCount * strideCount, 2 * rankCount * strideCount} {
		for _, finishStride := range []func(descriptor){func(descriptor) {}, func(d descriptor) { d.syncFile() }} {
			ranks := f.openTruncatingRanks(rankCount+1, oldSize, rankCount*strideCount)
			f.writeStrides(ranks[:rankCount], strideCount, finishStride)
			expected := f.loadSavedFile()
			ranks[rankCount].closeFile()
			require.Equal(f, expected, f.loadSavedFile())
		}
	}
}

func testRewriterThatSyncsBeforeItsWritesMixesNoVersions(f fixture) {
	startRewriter := func() descriptor {
		f.a.saveFile("0000")
		rewriter := f.a.openFile(os.O_RDWR).truncateTo(0)
		f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bb").closeFile()
		return rewriter.syncFile()
	}
	for _, data := range []string{"a", "aaa"} {
		startRewriter().writeAt(0, data).closeFile()
		require.Equal(f, data, f.loadSavedFile())
	}
	startRewriter().lockRange(0, 1).writeAt(0, "a").closeFile()
	require.Equal(f, "a", f.loadSavedFile())

	updater := startRewriter()
	require.Equal(f, "bb", updater.readFrom(0))
	updater.writeAt(0, "a").closeFile()
	require.Equal(f, "ab", f.loadSavedFile())
}

func testTruncatorOfAnEmptiedFileMixesNoVersions(f fixture) {
	f.a.saveFile("0000")
	first := f.b.openFile(os.O_WRONLY).truncateTo(0).syncFile().writeAt(0, "bb")
	second := f.a.openFile(os.O_WRONLY).truncateTo(0)
	first.closeFile()
	second.syncFile().writeAt(0, "a").requireFailedSave()
	require.Equal(f, "bb", f.loadSavedFile())
}

func testTruncatorOfANewFileMixesNoVersions(f fixture) {
	creator := f.a.openFile(os.O_WRONLY | os.O_CREATE).truncateTo(0)
	f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bb").closeFile()
	creator.syncFile().writeAt(0, "a").requireFailedSave()
	require.Equal(f, "bb", f.loadSavedFile())
}

func testLockedOverwriteOfANewFileFollowsItsTruncation(f fixture) {
	creator := f.a.openFile(os.O_WRONLY | os.O_CREATE).truncateTo(0)
	f.b.openFile(os.O_WRONLY).truncateTo(0).lockRange(0, 0).writeAt(0, "bb").closeFile()
	creator.lockRange(0, 0).writeAt(0, "aa").closeFile()
	require.Equal(f, "aa", f.loadSavedFile())
}

// Two machines truncate one version and write it in order. No call may fail, and the last save of a write must win.
func testRandomSequentialTruncatorsSaveWholeVersions(f fixture) {
	f.runRandomRounds(func(f fixture, random *rand.Rand, initial string) {
		var plans [2][]func()
		var expected string
		for index, writer := range f.openTruncatingRanks(len(plans), len(initial)+1, 0) {
			contents, isDirty := strings.Repeat(string(rune('a'+index)), 1+random.IntN(4)), false
			addSave := func(save func()) {
				plans[index] = append(plans[index], func() {
					if save(); isDirty {
						expected, isDirty = contents, false
					}
				})
			}
			addRandomSync := func() {
				if random.IntN(2) == 0 {
					addSave(func() { writer.syncFile() })
				}
			}
			if random.IntN(3) == 0 { // A lock saves the truncation too.
				plans[index] = append(plans[index], func() { writer.lockRange(int64(index), 1) })
			}
			addRandomSync()
			if random.IntN(3) == 0 {
				plans[index] = append(plans[index], func() { writer.truncateTo(int64(len(contents))) })
				addRandomSync()
			}
			for offset := range contents {
				plans[index] = append(plans[index], func() {
					writer.writeAt(int64(offset), contents[:1])
					isDirty = true
				})
				addRandomSync()
			}
			addSave(writer.closeFile)
		}
		for len(plans[0])+len(plans[1]) > 0 {
			if plan := &plans[random.IntN(len(plans))]; len(*plan) > 0 {
				(*plan)[0]()
				*plan = (*plan)[1:]
			}
		}
		require.Equal(f, expected, f.loadSavedFile())
	})
}

func testPresizedRewriterWinsOverAnUpdate(f fixture) {
	f.a.saveFile("0000")
	rewriter := f.a.openFile(os.O_WRONLY).truncateTo(0).truncateTo(2)
	f.b.openFile(os.O_WRONLY).writeAt(0, "b").closeFile()
	failure := f.a.execute(call{Operation: "close", FileID: rewriter.id}).Error
	expected := map[bool]string{true: "\x00\x00", false: "b000"}[failure == ""]
	require.Equal(f, expected, f.loadSavedFile())
	knownbug.ExpectFailure(f, "last3-1", failure != "", "the rewriter's save fails")
}

func testRewriterThatSetsItsSizeFirstWins(f fixture) {
	f.a.saveFile("0000")
	rewriter := f.a.openFile(os.O_WRONLY).truncateTo(0).truncateTo(2).writeAt(0, "a")
	f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bbb").closeFile()
	rewriter.syncFile().writeAt(1, "a").closeFile()
	require.Equal(f, "aa", f.loadSavedFile())
}
