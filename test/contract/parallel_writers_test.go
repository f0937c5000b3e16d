package contract

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// These cases check "Writers on several machines" in docs/user/guarantees.md.

var parallelWriterCases = []func(fixture){
	testFillsMergeAcrossMachines,
	testManySyncingRanksFillOneFile,
	testFillsWithManyExtentsMerge,
	testPartialUpdateNeverUndoesAnotherMachine,
	testDisjointUpdatesMergeAcrossMachines,
	testManySyncingRanksOverwriteOneFile,
	testUpdatesWithManyExtentsMerge,
	testOverwrittenSaveOfAWriterPreventsItsMerge,
	testHeaderUpdateKeepsRepeatedFills,
	testFillOfAWholeHoleIsNoRewrite,
	testWritersOfTheWholeFileNeverMerge,
	testRandomSparseTruncatorsSaveWholeVersions,
	testTruncatorWinsOverAnySave,
	testTruncationRemovesEarlierSaves,
	testRanksThatSetTheSizeFirstMerge,
	testRewriterThatSyncsBeforeItsWritesMixesNoVersions,
	testRewriterThatSetsItsSizeFirstWins,
	testPresizedRewriterWinsOverAnUpdate,
	testPresizedRewriterWinsAtItsSecondSync,
	testTruncatorOfAnEmptiedFileMixesNoVersions,
	testTruncatorOfANewFileMixesNoVersions,
	testTruncatorOfANewFileUpdatesBytesThatItHasRead,
	testLockedOverwriteOfANewFileFollowsItsTruncation,
	testRandomSequentialTruncatorsSaveWholeVersions,
	testWriterOfAWholeHoleWinsAfterItsSync,
	testLockedOverwriteOfAShortFileMerges,
	testFailedSaveIsInHistory,
	testFailedSaveWithManyExtentsIsInHistory,
	testRandomWritersLoseNoSave,
	testRandomDisjointWritersMerge,
	testUpdateThatChangesNoByteUndoesNothing,
	testLaterWriteOfTheOldBytesFails,
	testSyncOfAnUnchangedHeaderMixesNoVersions,
	testOverwriterIsNeverRefused,
	testRewriterDiscardsASave,
	testRewritersOfAnyFileSaveWholeVersions,
}

// requireFailedSave closes d, whose save must give EIO.
func (d descriptor) requireFailedSave() {
	result := d.actor.execute(call{Operation: "close", FileID: d.id})
	require.Contains(d.actor.t, result.Error, syscall.EIO.Error())
}

// saveSparseFile saves content with holes in place of its NUL bytes.
func (a actor) saveSparseFile(content string) {
	opened, offset := a.openFile(os.O_WRONLY|os.O_CREATE|os.O_TRUNC), 0
	for data := range strings.SplitSeq(content, "\x00") {
		if data != "" {
			opened.writeAt(int64(offset), data)
		}
		offset += len(data) + 1
	}
	opened.truncateTo(int64(len(content))).closeFile()
}

func testFillsMergeAcrossMachines(f fixture) {
	for initial, expected := range map[string]string{"": "\x00aabb", "0": "0aabb", "0\x00\x00\x00\x00": "0aabb"} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			f.a.saveSparseFile(initial)
			writers := []descriptor{
				f.a.openFile(os.O_WRONLY|os.O_CREATE).writeAt(1, "aa"),
				f.b.openFile(os.O_RDWR).writeAt(3, "bb").truncateTo(5),
			}
			for _, index := range order {
				writers[index].syncFile().closeFile()
			}
			require.Equal(f, expected, f.a.loadFile())
			require.Equal(f, expected, f.b.loadFile())
		}
	}
}

// fillStrides makes rankCount writers on both machines fill alternate bytes of a new file.
func (f fixture) fillStrides(rankCount, strideCount int, finishStride func(descriptor)) {
	f.writeStrides(f.openRanks(rankCount), strideCount, finishStride)
}

// openRanks opens the file on both machines in turn.
func (f fixture) openRanks(rankCount int) (ranks []descriptor) {
	for rank := range rankCount {
		ranks = append(ranks, []actor{f.a, f.b}[rank%2].openFile(os.O_WRONLY|os.O_CREATE))
	}
	return ranks
}

// writeStrides makes ranks write alternate bytes and close concurrently, and checks the file.
func (f fixture) writeStrides(ranks []descriptor, strideCount int, finishStride func(descriptor)) {
	rankCount := len(ranks)
	getLetter := func(rank int) string { return string(rune('a' + rank%26)) }
	var stride strings.Builder
	for rank := range rankCount {
		stride.WriteString(getLetter(rank))
	}
	var group sync.WaitGroup
	for rank, writer := range ranks {
		group.Go(func() {
			for index := range strideCount {
				finishStride(writer.writeAt(int64(index*rankCount+rank), getLetter(rank)))
			}
		})
	}
	group.Wait()
	for _, writer := range ranks {
		group.Go(writer.closeFile)
	}
	group.Wait()
	f.requireOneOf([]string{strings.Repeat(stride.String(), strideCount)}, f.b.loadFile())
}

// Some of these saves also repack the small extents of other ranks.
func testManySyncingRanksFillOneFile(f fixture) {
	f.fillStrides(200, 3, func(writer descriptor) { writer.syncFile() })
}

func testFillsWithManyExtentsMerge(f fixture) {
	f.fillStrides(3, namespacepb.MaxCommitExtents+10, func(descriptor) {})
}

// These change the file "0000".
func patchStart(d descriptor)  { d.writeAt(1, "p") }
func patchEnd(d descriptor)    { d.writeAt(3, "q") }
func fillEnd(d descriptor)     { d.writeAt(4, "ff") }
func shortenFile(d descriptor) { d.truncateTo(3) }
func extendFile(d descriptor)  { d.truncateTo(5) }
func appendText(d descriptor)  { d.writeText("z") }

func testPartialUpdateNeverUndoesAnotherMachine(f fixture) {
	for _, test := range []struct {
		stale, confirmed func(descriptor)
		confirmedFlags   int
	}{
		{patchStart, patchStart, 0}, {patchEnd, shortenFile, 0}, {shortenFile, patchEnd, 0},
		{fillEnd, fillEnd, 0}, {fillEnd, shortenFile, 0}, {fillEnd, appendText, os.O_APPEND},
		{shortenFile, fillEnd, 0}, {shortenFile, appendText, os.O_APPEND},
		{shortenFile, extendFile, 0}, {extendFile, shortenFile, 0},
		{patchStart, appendText, os.O_TRUNC}, {fillEnd, appendText, os.O_TRUNC},
		{fillEnd, func(descriptor) {}, os.O_TRUNC},
		{patchStart, func(d descriptor) { d.writeText("z00z") }, os.O_TRUNC},
	} {
		f.a.saveFile("0000")
		stale := f.a.openFile(os.O_RDWR)
		test.stale(stale)
		confirmed := f.b.openFile(os.O_WRONLY | test.confirmedFlags)
		test.confirmed(confirmed)
		confirmed.closeFile()
		expected := f.b.loadFile()
		stale.requireFailedSave()
		require.Equal(f, expected, f.a.loadFile())
	}
}

func testUpdateThatChangesNoByteUndoesNothing(f fixture) {
	for _, confirmed := range []string{"", "1", "111111"} {
		f.a.saveFile("0000")
		stale := f.a.openFile(os.O_RDWR).writeAt(2, "0")
		f.b.saveFile(confirmed)
		stale.closeFile()
		require.Equal(f, confirmed, f.a.loadFile())
	}
}

func testLaterWriteOfTheOldBytesFails(f fixture) {
	f.a.saveFile("job: idle")
	stale := f.a.openFile(os.O_RDWR).writeAt(0, "job")
	f.b.saveFile("job: busy")
	stale.writeAt(5, "idle").requireFailedSave()
	require.Equal(f, "job: busy", f.a.loadFile())
}

func testSyncOfAnUnchangedHeaderMixesNoVersions(f fixture) {
	syncHeader := func() descriptor {
		f.a.saveFile("h000")
		writer := f.a.openFile(os.O_RDWR).writeAt(0, "h")
		f.b.saveFile("bbbbbb")
		writer.syncFile()
		require.Equal(f, "bbbbbb", f.b.loadFile())
		return writer
	}
	syncHeader().writeAt(1, "aaa").closeFile()
	require.Equal(f, "haaa", f.b.loadFile())
	syncHeader().writeAt(1, "a").requireFailedSave()
	require.Equal(f, "bbbbbb", f.b.loadFile())
}

func testOverwriterIsNeverRefused(f fixture) {
	f.a.saveFile("0")
	overwriter := f.a.openFile(os.O_WRONLY).writeAt(0, "aa")
	f.b.openFile(os.O_WRONLY).writeAt(1, "bbb").closeFile()
	overwriter.syncFile()
	require.Equal(f, "aa", f.b.loadFile())
	overwriter.writeAt(3, "a").syncFile().writeAt(4, "a")
	f.b.saveFile("bbbbbb")
	overwriter.closeFile()
	require.Equal(f, "aa\x00aa", f.b.loadFile())
}

func testRewriterDiscardsASave(f fixture) {
	f.a.saveFile("....")
	first := f.a.openFile(os.O_RDWR).writeAt(0, "1111")
	f.b.openFile(os.O_RDWR).writeAt(3, "2").closeFile()
	first.closeFile()
	require.Equal(f, "1111", f.b.loadFile())

	revisions, err := f.cluster.Connect(f).History(f.Context(), f.directory+"/"+fileName)
	require.NoError(f, err)
	index := slices.IndexFunc(revisions, func(revision client.Revision) bool { return revision.IsDiscarded })
	require.Equal(f, len(revisions)-2, index)
	if f.usesMounts {
		metrics := testcluster.ScrapeMetrics(f, f.cluster.ListNodes(localcluster.RoleMount)[0])
		require.Regexp(f, `(?m)^vulcan_client_discarded_saves_total [1-9]`, metrics)
	}
}

// This extends the matrix of whole_versions_test.go to empty and sparse files, and to an fsync after each write.
// Sparse rewriters write alternate chunks, which would merge if they were not rewriters.
func testRewritersOfAnyFileSaveWholeVersions(f fixture) {
	hole := strings.Repeat("\x00", chunkBytes)
	for name, initial := range map[string]string{
		"Empty": "", "Hole": strings.Repeat(hole, chunkCount),
		"Sparse": hole + initialContent[:chunkBytes] + hole + hole,
		"Dense":  initialContent,
	} {
		for _, isSparse := range []bool{false, true} {
			for _, syncs := range []bool{false, true} {
				f.runCase(fmt.Sprintf("%s/isSparse=%t/syncs=%t", name, isSparse, syncs), func(f fixture) {
					random := rand.New(rand.NewPCG(1, 0))
					for _, styles := range listStylePairs() {
						if styles[0].accessMode == os.O_WRONLY && styles[1].accessMode == os.O_RDWR {
							f.runRewriters(random, rewriteCell{initial, styles, isSparse, syncs})
						}
					}
				})
			}
		}
	}
}

type rewriteCell struct {
	initial         string
	styles          [2]writeStyle
	isSparse, syncs bool
}

// runRewriters interleaves two writers on two machines. A rewriter's save must publish exactly its own bytes. Any other
// save must fail and change nothing, or keep each chunk of the newest version that it has not written itself.
func (f fixture) runRewriters(random *rand.Rand, cell rewriteCell) {
	f.a.saveSparseFile(cell.initial)
	plans := [][]func(){f.planCellWriter(cell, 0, f.a), f.planCellWriter(cell, 1, f.b)}
	for len(plans) > 0 {
		index := random.IntN(len(plans))
		plans[index][0]()
		if plans[index] = plans[index][1:]; len(plans[index]) == 0 {
			plans = slices.Delete(plans, index, index+1)
		}
	}
}

// cellWriter is one of the two writers of a rewriteCell.
type cellWriter struct {
	fixture
	cell   rewriteCell
	opened descriptor
	chunk  string
	// offsets has the writes so far, of which the first savedCount are saved.
	offsets    []int
	savedCount int
	// baseSize is the size of the version that the writer edits. wasNonempty is set if the first had data, and
	// hadSize also if it was a hole.
	baseSize                                      int
	wasNonempty, hadSize, hasTruncated, hasFailed bool
}

func (f fixture) planCellWriter(cell rewriteCell, index int, machine actor) (steps []func()) {
	style := cell.styles[index]
	w := &cellWriter{fixture: f, cell: cell, chunk: strings.Repeat("AB"[index:][:1], chunkBytes)}
	flags := style.accessMode
	if w.hasTruncated = style.truncation == "O_TRUNC"; w.hasTruncated {
		flags |= os.O_TRUNC
	}
	steps = append(steps, func() { w.opened = machine.openFile(flags) })
	recordBase := sync.OnceFunc(func() {
		base := f.loadSavedFile()
		w.baseSize, w.wasNonempty, w.hadSize = len(base), strings.Trim(base, "\x00") != "", base != ""
	})
	if style.truncation == "ftruncate" {
		steps = append(steps, func() {
			recordBase()
			w.opened.truncateTo(0)
			w.hasTruncated = w.baseSize > 0
		})
	}
	chunkIndexes := []int{0, 1, 2, 3}
	if cell.isSparse {
		chunkIndexes = []int{index, index + 2}
	}
	if style.isBackward {
		slices.Reverse(chunkIndexes)
	}
	for _, chunkIndex := range chunkIndexes {
		steps = append(steps, func() {
			if recordBase(); !w.hasFailed {
				w.opened.writeAt(int64(chunkIndex*chunkBytes), w.chunk)
				w.offsets = append(w.offsets, chunkIndex*chunkBytes)
			}
		})
		if cell.syncs {
			steps = append(steps, func() { w.checkSave("sync") })
		}
	}
	return append(steps, func() { w.checkSave("close") })
}

func (w *cellWriter) addChunks(content string, offsets []int) string {
	for _, offset := range offsets {
		content += strings.Repeat("\x00", max(offset+chunkBytes-len(content), 0))
		content = content[:offset] + w.chunk + content[offset+chunkBytes:]
	}
	return content
}

func (w *cellWriter) checkSave(operation string) {
	expected, own := w.loadSavedFile(), w.addChunks("", w.offsets)
	hasWritten := func(size int) bool { return len(own) >= size && !strings.Contains(own[:size], "\x00") }
	isRewriter := w.hasTruncated || w.wasNonempty && hasWritten(w.baseSize) ||
		w.hadSize && hasWritten(max(w.baseSize, len(expected)))
	failure := w.opened.actor.execute(call{Operation: operation, FileID: w.opened.id}).Error
	switch {
	case failure != "":
		require.False(w, isRewriter, "%v: %s", w.cell.styles, failure)
		require.Contains(w, failure, syscall.EIO.Error())
	case w.savedCount == len(w.offsets):
	case isRewriter:
		expected = own
	default:
		expected = w.addChunks(expected, w.offsets[w.savedCount:])
	}
	w.requireOneOf([]string{expected}, w.loadSavedFile(), operation, w.cell.styles, w.offsets)
	w.savedCount, w.baseSize, w.hasFailed = len(w.offsets), len(expected), failure != ""
	w.wasNonempty, w.hadSize = w.wasNonempty && !w.hasFailed, w.hadSize && !w.hasFailed
}

// loadSavedFile reads the newest version through a third client, which sees no unsaved bytes.
func (f fixture) loadSavedFile() string {
	content, err := f.observer.ReadFile(f.Context(), f.directory+"/"+fileName)
	require.NoError(f, err)
	return string(content)
}
