package posix

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestAppendOffsetAfterAResize(t *testing.T) {
	runCases(t, startCluster(t), testAppendOffsetCountsFromTheOldSize)
}

func testAppendOffsetCountsFromTheOldSize(t *testing.T, f fixture) {
	for mountIndex, name := range []string{"same mount", "other mount"} {
		a, b := f.getPaths(name)
		saveFile(t, a, "old;old;")
		appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		resizer := openFile(t, []string{a, b}[mountIndex], os.O_WRONLY)
		require.NoError(t, resizer.Truncate(4))
		require.NoError(t, resizer.Close())
		writeString(t, appender, "new;")
		offset := seekFile(t, appender, io.SeekCurrent)
		require.NoError(t, appender.Close())
		require.Equal(t, "old;new;", loadFile(t, b))
		require.Contains(t, []int{8, 12}, offset)
		knownbug.ExpectFailure(t, "append-offset-after-resize", offset == 12, name+": the offset is 12 instead of 8")
	}
}
