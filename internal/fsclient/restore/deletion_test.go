package restore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// makeRemoval takes milliseconds.
func makeRemoval(process uint32, linked, listed, removed int64) removal {
	const unit = int64(time.Millisecond)
	return removal{
		start: namespacepb.Instant{TimeNs: linked * unit}, end: namespacepb.Instant{TimeNs: removed * unit},
		process: processID{number: process}, listedNs: listed * unit,
	}
}

func TestCountDeletionRemovals(t *testing.T) {
	last := makeRemoval(1, 10, 100_000, 120_000)
	for name, test := range map[string]struct {
		earlier       []removal
		expectedCount int
	}{
		"stalled deletion":         {[]removal{makeRemoval(1, 10, 100_000, 100_001)}, 2},
		"one process per file":     {[]removal{makeRemoval(2, 10, 100_000, 119_990)}, 2},
		"another process, earlier": {[]removal{makeRemoval(2, 10, 100_000, 110_000)}, 1},
		"unlisted journal":         {[]removal{makeRemoval(1, 119_000, 0, 119_999)}, 1},
		"another process before the listing": {
			[]removal{makeRemoval(1, 10, 100_000, 100_001), makeRemoval(2, 10, 99_000, 99_999)}, 2,
		},
		"repeated listing": {
			[]removal{makeRemoval(1, 10, 100_000, 100_001), makeRemoval(1, 10, 99_000, 99_999)}, 3,
		},
		"creation between two listings": {
			[]removal{makeRemoval(1, 99_900, 100_000, 100_001), makeRemoval(1, 10, 99_000, 99_800)}, 2,
		},
		"reclaimed part": {[]removal{{end: last.end.GetPrevious(), isReclaimed: true}}, 2},
	} {
		require.Equal(t, test.expectedCount, countDeletionRemovals(slices.Insert(test.earlier, 0, last)), name)
	}
}
