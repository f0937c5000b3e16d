package contract

import (
	"os"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// These cases check the saves that overwrite data, and still merge with those of another machine.

func testDisjointUpdatesMergeAcrossMachines(f fixture) {
	overwriteFile := func(d descriptor) { d.writeAt(0, "oooo") }
	for _, test := range []struct {
		stale, confirmed func(descriptor)
		confirmedFlags   int
		expected         string
	}{
		{patchStart, patchEnd, 0, "0p0q"},
		{patchStart, fillEnd, 0, "0p00ff"}, {fillEnd, patchStart, 0, "0p00ff"},
		{patchStart, shortenFile, 0, "0p0"}, {shortenFile, patchStart, 0, "0p0"},
		{patchStart, extendFile, 0, "0p00\x00"}, {extendFile, patchStart, 0, "0p00\x00"},
		{patchStart, appendText, os.O_APPEND, "0p00z"},
		{overwriteFile, fillEnd, 0, "ooooff"}, {fillEnd, overwriteFile, 0, "ooooff"},
	} {
		f.a.saveFile("0000")
		stale, confirmed := f.a.openFile(os.O_RDWR), f.b.openFile(os.O_WRONLY|test.confirmedFlags)
		test.stale(stale)
		test.confirmed(confirmed)
		confirmed.closeFile()
		require.Equal(f, test.expected, stale.syncFile().readAndClose())
		require.Equal(f, test.expected, f.b.loadFile())
	}
}

// Some of these saves also repack bytes that other ranks are overwriting.
func testManySyncingRanksOverwriteOneFile(f fixture) {
	const rankCount, strideCount = 100, 3
	f.a.saveFile(strings.Repeat("0", rankCount*strideCount))
	f.fillStrides(rankCount, strideCount, func(writer descriptor) { writer.syncFile() })
}

func testUpdatesWithManyExtentsMerge(f fixture) {
	const rankCount, strideCount = 2, namespacepb.MaxCommitExtents + 10
	f.a.saveFile(strings.Repeat("0", rankCount*strideCount))
	f.fillStrides(rankCount, strideCount, func(descriptor) {})
}

// Ranges count from the open. The first writer would otherwise complete a rewrite that has a byte of the second.
func testOverwrittenSaveOfAWriterPreventsItsMerge(f fixture) {
	f.a.saveFile("000")
	first := f.a.openFile(os.O_WRONLY).writeAt(0, "a").syncFile()
	f.b.openFile(os.O_WRONLY).writeAt(0, "b").closeFile()
	first.writeAt(1, "a").requireFailedSave()
	require.Equal(f, "b00", f.a.loadFile())
}

func testHeaderUpdateKeepsRepeatedFills(f fixture) {
	coordinator := f.a.openFile(os.O_RDWR|os.O_CREATE|os.O_EXCL).writeAt(0, "?").syncFile()
	for _, chunk := range []string{"w", "ww"} {
		f.b.openFile(os.O_WRONLY).writeAt(1, chunk).closeFile()
	}
	coordinator.writeAt(0, "H").closeFile()
	require.Equal(f, "Hww", f.b.loadFile())
}

func testFillOfAWholeHoleIsNoRewrite(f fixture) {
	f.a.saveSparseFile("\x00\x00")
	first := f.a.openFile(os.O_WRONLY).writeAt(0, "aa")
	f.b.openFile(os.O_WRONLY).writeAt(2, "bb").closeFile()
	first.closeFile()
	require.Equal(f, "aabb", f.b.loadFile())

	f.a.saveSparseFile("\x00\x00")
	first = f.a.openFile(os.O_WRONLY).writeAt(0, "aa")
	f.b.openFile(os.O_WRONLY).writeAt(1, "bb").closeFile()
	first.requireFailedSave()
	require.Equal(f, "\x00bb", f.a.loadFile())
}

// Each second writer leaves the bytes that the first one changes as they were.
func testWritersOfTheWholeFileNeverMerge(f fixture) {
	f.a.saveFile("00")
	first := f.a.openFile(os.O_RDWR).writeAt(0, "aa")
	f.b.openFile(os.O_RDWR).writeAt(0, "00b").closeFile()
	first.closeFile()
	require.Equal(f, "aa", f.b.loadFile())

	f.a.saveSparseFile("\x00")
	first = f.a.openFile(os.O_WRONLY).writeAt(0, "a")
	f.b.openFile(os.O_WRONLY|os.O_TRUNC).writeAt(0, "\x00b").closeFile()
	first.requireFailedSave()
	require.Equal(f, "\x00b", f.a.loadFile())

	// These write only their differences, and then set the size.
	f.a.saveFile("000")
	first = f.a.openFile(os.O_RDWR).writeAt(0, "a").truncateTo(3)
	f.b.openFile(os.O_RDWR).writeAt(2, "b").truncateTo(3).closeFile()
	first.requireFailedSave()
	require.Equal(f, "00b", f.a.loadFile())
}

func testWriterOfAWholeHoleWinsAfterItsSync(f fixture) {
	f.a.saveSparseFile("\x00\x00")
	first := f.a.openFile(os.O_WRONLY).writeAt(0, "a").syncFile()
	f.b.openFile(os.O_WRONLY).writeAt(0, "bb").closeFile()
	first.writeAt(1, "a").closeFile()
	require.Equal(f, "aa", f.b.loadFile())
}

func testLockedOverwriteOfAShortFileMerges(f fixture) {
	f.a.saveFile("0")
	first := f.a.openFile(os.O_RDWR).lockRange(0, 2).writeAt(0, "aa")
	f.b.openFile(os.O_WRONLY).writeAt(2, "bb").closeFile()
	first.closeFile()
	require.Equal(f, "aabb", f.b.loadFile())

	// The saved chunk makes its writer a rewriter.
	f.a.saveFile("0")
	first = f.a.openFile(os.O_RDWR).lockRange(0, 2).writeAt(0, "a").syncFile()
	f.b.openFile(os.O_WRONLY).writeAt(2, "bb").closeFile()
	first.writeAt(1, "a").closeFile()
	require.Equal(f, "aabb", f.b.loadFile())

	f.a.saveFile("0")
	first = f.a.openFile(os.O_RDWR).lockRange(0, 2).writeAt(0, "aa")
	f.b.openFile(os.O_RDWR).lockRange(2, 2).writeAt(2, "bb").closeFile()
	first.closeFile()
	require.Equal(f, "aabb", f.b.loadFile())

	// An overwriter that is not disjoint still wins as a whole.
	f.a.saveFile("0")
	first = f.a.openFile(os.O_RDWR).lockRange(0, 2).writeAt(0, "aa")
	f.b.openFile(os.O_WRONLY).writeAt(1, "bb").closeFile()
	first.closeFile()
	require.Equal(f, "aa", f.b.loadFile())
}
