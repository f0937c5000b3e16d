package posix

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestAppendOffsetAfterAResize(t *testing.T) {
	runCases(t, startCluster(t), testAppendOffsetCountsFromASavedResize, testAppendOffsetCountsFromTheOldSize)
}

func testAppendOffsetCountsFromASavedResize(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;old;")
	appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
	for _, isByPath := range []bool{false, true} {
		for _, size := range []int{4, 20, 0} {
			if isByPath {
				require.NoError(t, os.Truncate(a, int64(size)))
			} else {
				resizer := openFile(t, a, os.O_WRONLY)
				require.NoError(t, resizer.Truncate(int64(size)))
				require.NoError(t, resizer.Close())
			}
			writeString(t, appender, "new;")
			require.Equal(t, size+4, seekFile(t, appender, io.SeekCurrent), "by path: %t", isByPath)
		}
	}
	require.NoError(t, appender.Close())
	require.Equal(t, "new;", loadFile(t, b))
}

func testAppendOffsetCountsFromTheOldSize(t *testing.T, f fixture) {
	for mountIndex, name := range []string{"unsaved", "other mount"} {
		a, b := f.getPaths(name)
		saveFile(t, a, "old;old;")
		appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		resizer := openFile(t, []string{a, b}[mountIndex], os.O_WRONLY)
		require.NoError(t, resizer.Truncate(4))
		if name != "unsaved" {
			require.NoError(t, resizer.Close())
		}
		writeString(t, appender, "new;")
		offset := seekFile(t, appender, io.SeekCurrent)
		require.NoError(t, appender.Close())
		require.Equal(t, "old;new;", loadFile(t, b))
		require.Contains(t, []int{8, 12}, offset)
		knownbug.ExpectFailure(t, "append-offset-after-resize", offset == 12, name+": the offset is 12 instead of 8")
	}
}
