package cachedpages

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

func makePages(first, limit int) filedata.Range {
	return filedata.Range{Start: int64(first * os.Getpagesize()), End: int64(limit * os.Getpagesize())}
}

func TestEvictionKeepsPagesThatWereReadMeanwhile(t *testing.T) {
	var tracker Tracker
	tracker.RecordRead(makePages(0, 4), 0)
	finish := tracker.BeginEviction(makePages(0, 3), false)
	require.Equal(t, filedata.RangeSet{makePages(0, 4)}, tracker.ListCached(makePages(0, 9)))
	tracker.RecordRead(makePages(1, 2), 0)
	finish(true)
	require.Equal(t, filedata.RangeSet{makePages(1, 2), makePages(3, 4)}, tracker.ListCached(makePages(0, 9)))
}

func TestWatchIsDoneOnceAllItsPagesWereMissing(t *testing.T) {
	var tracker Tracker
	watch := tracker.StartWatch(makePages(0, 2))
	isDone := func() bool {
		select {
		case <-watch.Done():
			return true
		default:
			return false
		}
	}
	tracker.RecordMissing(makePages(1, 3))
	require.False(t, isDone())
	for range 2 {
		tracker.RecordMissing(makePages(0, 1))
		require.True(t, isDone())
	}
	tracker.StopWatch(watch)
	tracker.StopWatch(tracker.StartWatch(makePages(0, 1)))
	require.Empty(t, tracker.watches)
}

func TestWriteCachesOnlyWholePages(t *testing.T) {
	var tracker Tracker
	tracker.RecordWrite(filedata.RangeSet{{Start: 1, End: makePages(0, 3).End - 1}})
	require.Equal(t, filedata.RangeSet{makePages(1, 2)}, tracker.ListCached(makePages(0, 9)))
}

func TestScatteredReadsStayCovered(t *testing.T) {
	var tracker Tracker
	for index := range 3 * maxRangeCount {
		tracker.RecordRead(makePages(2*index, 2*index+1), 0)
	}
	require.LessOrEqual(t, len(tracker.cached), maxRangeCount)
	for index := range 3 * maxRangeCount {
		require.NotEmpty(t, tracker.ListCached(makePages(2*index, 2*index+1)))
	}
}

func TestOnlyTheFirstWriteAfterAnUnlockedEvictionCanBeMissed(t *testing.T) {
	written := filedata.RangeSet{{Start: 5, End: 9}}
	for hadInodeLock, expected := range map[bool]filedata.RangeSet{true: nil, false: written} {
		var tracker Tracker
		finish := tracker.BeginEviction(makePages(0, 1), false)
		tracker.RecordRead(makePages(0, 1), 0)
		finish(hadInodeLock)
		require.Equal(t, expected, tracker.RecordWrite(written))
		tracker.RecordRead(makePages(0, 1), 0)
		require.Empty(t, tracker.RecordWrite(written))
	}
}

func TestLaterWritebackSupersedesAWrite(t *testing.T) {
	var tracker Tracker
	tracker.RecordWriteback(10, makePages(0, 1), nil)
	tracker.RecordWriteback(14, makePages(1, 2), nil)
	require.Equal(t, filedata.RangeSet{makePages(0, 1), makePages(2, 3)}, tracker.ListUnapplied(12, makePages(0, 3)))

	tracker.BeginEviction(makePages(0, 3), false)(false)
	tracker.RecordRead(makePages(1, 2), 0)
	require.Equal(t, filedata.RangeSet{makePages(0, 3)}, tracker.ListUnapplied(12, makePages(0, 3)))
}

func TestEvictedPagesStayUnreleasedUntilTheirDrain(t *testing.T) {
	var tracker Tracker
	allPages := makePages(0, 9)
	tracker.RecordRead(makePages(0, 4), 0)
	finishDrain := tracker.BeginDrain(allPages)
	tracker.BeginEviction(allPages, true)(false)
	require.Empty(t, tracker.ListCached(allPages))
	finishDrain(false)
	require.Equal(t, filedata.RangeSet{makePages(0, 4)}, tracker.ListUnreleased(allPages))

	tracker.RecordMissing(makePages(0, 1))
	require.Equal(t, filedata.RangeSet{makePages(1, 4)}, tracker.ListUnreleased(allPages))

	// A page that is read and evicted again during a drain can have a later writeback.
	finishDrain = tracker.BeginDrain(allPages)
	tracker.RecordRead(makePages(2, 3), 0)
	tracker.BeginEviction(allPages, true)(false)
	finishDrain(true)
	require.Equal(t, filedata.RangeSet{makePages(2, 3)}, tracker.ListUnreleased(allPages))
}

func TestOverwrittenBytesOutlastAnEvictionUntilTheNextRead(t *testing.T) {
	var tracker Tracker
	allPages, edited := makePages(0, 9), filedata.Range{Start: 1, End: 2}
	tracker.RecordRead(makePages(0, 1), 0)
	tracker.RecordOverwrite(filedata.RangeSet{edited, makePages(1, 2)})
	tracker.BeginEviction(allPages, true)(false)
	require.Equal(t, filedata.RangeSet{edited}, tracker.ListOverwritten(allPages))
	tracker.RecordMissing(makePages(0, 1))
	require.Empty(t, tracker.ListOverwritten(allPages))
}

func TestWritebackOfARereadPageDeliversOnlyItsStores(t *testing.T) {
	var tracker Tracker
	page := makePages(0, 1)
	tracker.BeginEviction(page, false)(false)
	tracker.RecordRead(page, 0)
	finish := tracker.BeginEviction(page, false)
	tracker.RecordWriteback(14, page, filedata.RangeSet{{Start: 8, End: 20}})
	finish(false)
	require.Equal(t, filedata.RangeSet{{Start: 5, End: 8}}, tracker.ListUnapplied(12, filedata.Range{Start: 5, End: 9}))
}

func TestWriteMissesNoPageThatItsOwnThreadHasReadLast(t *testing.T) {
	page, written := makePages(0, 1), filedata.RangeSet{{Start: 5, End: 9}}
	for _, test := range []struct {
		readers  []procfs.ThreadID
		writer   procfs.ThreadID
		expected filedata.RangeSet
	}{
		{[]procfs.ThreadID{2, 1}, 1, nil},
		{[]procfs.ThreadID{1, 2}, 1, written},
		{[]procfs.ThreadID{0}, 0, written},
	} {
		var tracker Tracker
		tracker.BeginEviction(page, false)(false)
		for _, reader := range test.readers {
			tracker.RecordRead(page, reader)
		}
		tracker.RecordRead(makePages(1, 2), test.writer)
		tracker.RecordWriter(test.writer, page)
		require.Equal(t, test.expected, tracker.RecordWrite(written), "%+v", test)
	}
}

func TestEvictionEndsAWatchUnlessThePageWasReadMeanwhile(t *testing.T) {
	for _, wasRead := range []bool{false, true} {
		var tracker Tracker
		page := makePages(0, 1)
		tracker.RecordRead(page, 0)
		finish := tracker.BeginEviction(page, false)
		if wasRead {
			tracker.RecordRead(page, 0)
		}
		watch := tracker.StartWatch(page)
		finish(false)
		select {
		case <-watch.Done():
			require.False(t, wasRead)
		default:
			require.True(t, wasRead)
		}
	}
}
