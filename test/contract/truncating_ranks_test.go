package contract

import (
	"math/rand/v2"
	"os"
	"strings"

	"github.com/stretchr/testify/require"
)

// These cases check concurrent writers that call ftruncate before they write. One that empties a file is a rewriter.

// openTruncatingRanks replaces the file by oldSize bytes, and returns ranks that have each truncated it to size.
func (f fixture) openTruncatingRanks(rankCount, oldSize int, size int64) []descriptor {
	f.a.saveFile(strings.Repeat("0", oldSize))
	ranks := f.openRanks(rankCount)
	for _, rank := range ranks {
		rank.truncateTo(size)
	}
	return ranks
}

// Two machines truncate one version and write disjoint cells in any order. Each save must publish only its writer's.
func testRandomSparseTruncatorsSaveWholeVersions(f fixture) {
	f.runRandomRounds(func(f fixture, random *rand.Rand, initial string) {
		writers := f.openTruncatingRanks(2, len(initial)+1, 0)
		contents, isDirty := make([][]byte, len(writers)), []bool{true, true}
		expected := f.loadSavedFile()
		checkSave := func(index int) {
			if isDirty[index] {
				expected, isDirty[index] = string(contents[index]), false
			}
			require.Equal(f, expected, f.loadSavedFile())
		}
		for index, writer := range writers {
			if random.IntN(2) == 0 {
				writer.truncateTo(cellCount)
				contents[index] = make([]byte, cellCount)
			}
		}
		for _, cell := range random.Perm(cellCount)[random.IntN(3):] {
			index := random.IntN(len(writers))
			contents[index] = append(contents[index], make([]byte, max(cell+1-len(contents[index]), 0))...)
			contents[index][cell], isDirty[index] = byte('a'+index), true
			writers[index].writeAt(int64(cell), string(contents[index][cell]))
			if syncedIndex := random.IntN(4 * len(writers)); syncedIndex < len(writers) {
				writers[syncedIndex].syncFile()
				checkSave(syncedIndex)
			}
		}
		for _, index := range random.Perm(len(writers)) {
			writers[index].closeFile()
			checkSave(index)
		}
	})
}

func testTruncatorWinsOverAnySave(f fixture) {
	truncateAndWrite := func(offset int64, data string) func() {
		return func() { f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(offset, data).closeFile() }
	}
	for _, saveOther := range []func(){
		func() { f.b.openFile(os.O_WRONLY).writeAt(3, "b").closeFile() },
		func() { f.b.saveFile("b") },
		truncateAndWrite(0, "\x00\x00b"), truncateAndWrite(1, "bbb"), truncateAndWrite(2, "bb"),
		truncateAndWrite(3, "b"),
	} {
		for offset, expected := range []string{"aa", "\x00aa"} {
			f.a.saveFile("0000")
			truncator := f.a.openFile(os.O_WRONLY).truncateTo(0).writeAt(int64(offset), "aa")
			saveOther()
			truncator.closeFile()
			require.Equal(f, expected, f.loadSavedFile())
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
}

// The second writer is no rewriter, so its first save fails, with or without a write.
func testTruncatorOfAnEmptiedFileMixesNoVersions(f fixture) {
	for _, written := range []string{"", "a"} {
		f.a.saveFile("0000")
		first := f.b.openFile(os.O_WRONLY).truncateTo(0).syncFile().writeAt(0, "bb")
		second := f.a.openFile(os.O_WRONLY).truncateTo(0)
		first.closeFile()
		second.writeAt(0, written).requireFailedSave()
		require.Equal(f, "bb", f.loadSavedFile())
	}
}

func testTruncatorOfANewFileMixesNoVersions(f fixture) {
	creator := f.a.openFile(os.O_WRONLY | os.O_CREATE).truncateTo(0)
	f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bb").closeFile()
	creator.syncFile().writeAt(0, "a").requireFailedSave()
	require.Equal(f, "bb", f.loadSavedFile())
}

func testTruncatorOfANewFileUpdatesBytesThatItHasRead(f fixture) {
	updater := f.a.openFile(os.O_RDWR | os.O_CREATE).truncateTo(0)
	f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bb").closeFile()
	require.Equal(f, "bb", updater.syncFile().readFrom(0))
	updater.writeAt(0, "a").closeFile()
	require.Equal(f, "ab", f.loadSavedFile())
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
	rewriter.syncFile()
	require.Equal(f, "\x00\x00", f.loadSavedFile())
	rewriter.writeAt(0, "aa").closeFile()
	require.Equal(f, "aa", f.loadSavedFile())
}

func testPresizedRewriterWinsAtItsSecondSync(f fixture) {
	f.a.saveFile("0000")
	rewriter := f.a.openFile(os.O_WRONLY).truncateTo(0).truncateTo(3).writeAt(0, "a").syncFile()
	f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bbbb").closeFile()
	rewriter.writeAt(1, "a").syncFile().writeAt(2, "a").closeFile()
	require.Equal(f, "aaa", f.loadSavedFile())
}

func testRewriterThatSetsItsSizeFirstWins(f fixture) {
	f.a.saveFile("0000")
	rewriter := f.a.openFile(os.O_WRONLY).truncateTo(0).truncateTo(2).writeAt(0, "a")
	f.b.openFile(os.O_WRONLY).truncateTo(0).writeAt(0, "bbb").closeFile()
	rewriter.syncFile().writeAt(1, "a").closeFile()
	require.Equal(f, "aa", f.loadSavedFile())
}
