package goapi

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

// The context of one writer ends at each stage of its Close, and so at times while its commit is in flight.
func TestCancelledCloseKeepsDisjointWrites(t *testing.T) {
	const roundCount = 60
	f := newFixture(t)
	writePart := func(ctx context.Context, part string, offset int64) *client.File {
		file, err := f.OpenFile(ctx, f.getPath("file"), os.O_WRONLY, 0)
		require.NoError(t, err)
		require.NoError(t, getError(file.WriteAt([]byte(part), offset)))
		return file
	}
	for round := range roundCount {
		f.writeText("file", "...")
		ctx, cancel := context.WithCancel(t.Context())
		first, second, third := writePart(t.Context(), "A", 0), writePart(ctx, "B", 1), writePart(t.Context(), "C", 2)
		start := time.Now()
		require.NoError(t, first.Close())
		time.AfterFunc(time.Since(start)*time.Duration(round)/roundCount, cancel)
		if second.Close() != nil {
			require.NoError(t, writePart(t.Context(), "B", 1).Close())
		}
		require.NoError(t, third.Close())
		f.requireText("file", "ABC")
	}
}
