package posix

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestShortenedLog covers a log without O_APPEND that another open truncates.
func TestShortenedLog(t *testing.T) {
	runCases(t, startCluster(t), testShortenedLogMatchesALocalDisk, testLogAfterAnotherMountsTruncation)
}

func testLogAfterAnotherMountsTruncation(t *testing.T, f fixture) {
	for _, size := range []int{0, 2} {
		a, b := f.getPaths(fmt.Sprint("log-", size))
		job := openFile(t, a, os.O_WRONLY|os.O_CREATE)
		writeString(t, job, "one;")
		require.NoError(t, job.Sync())
		require.NoError(t, os.Truncate(b, int64(size)))
		writeString(t, job, "two;")
		knownbug.ExpectFailure(t, "shortened-log", errors.Is(job.Close(), syscall.EIO), "the log cannot be saved")
		require.Equal(t, "one;"[:size], loadFile(t, b))
	}
}

func testShortenedLogMatchesALocalDisk(t *testing.T, f fixture) {
	// Each step is a write (w) or an fsync (s) of the job, a truncation by path (p) or by descriptor (d),
	// or an extension (e).
	for _, steps := range []string{
		"wspw", "wsdw", "wpw", "wdw", "wswp", "wswd", "wswpwpw", "wdwdwsdww", "wspwswdw", "wepw", "ewdw", "weswpw",
	} {
		a, b := f.getPaths(steps)
		local := t.TempDir() + "/log"
		for _, path := range []string{a, local} {
			job, size := openFile(t, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC), int64(0)
			for _, step := range steps {
				switch step {
				case 'w':
					writeString(t, job, "line;")
					size += int64(len("line;"))
				case 's':
					require.NoError(t, job.Sync(), steps)
				case 'p':
					require.NoError(t, os.Truncate(path, size/2), steps)
				case 'e':
					require.NoError(t, os.Truncate(path, size+100), steps)
				case 'd':
					truncator := openFile(t, path, os.O_WRONLY)
					require.NoError(t, truncator.Truncate(size/2), steps)
					require.NoError(t, truncator.Close(), steps)
				}
			}
			require.NoError(t, job.Close(), steps)
		}
		require.Equal(t, loadFile(t, local), loadFile(t, b), steps)
	}
}
