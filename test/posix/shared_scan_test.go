package posix

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sharedScan is a group of opens of one cold file, which take turns to read its next range.
type sharedScan struct {
	files   []*os.File
	content string
	offset  int
}

func (s *sharedScan) readUpTo(t *testing.T, end int) {
	buffer := make([]byte, mebibyte/8)
	for ; s.offset < end; s.offset += len(buffer) {
		_, err := s.files[s.offset/len(buffer)%len(s.files)].ReadAt(buffer, int64(s.offset))
		require.NoError(t, err)
		requireSameBytes(t, s.content[s.offset:][:len(buffer)], string(buffer))
	}
}

func TestPagesLoadedAheadOfASharedScanShowItsVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	content := strings.Repeat(makeRandomContent(4*mebibyte), 17)
	countBatches := func() int { return f.readMetric(t, 1, "vulcan_mount_page_batches_total") }
	for _, script := range []string{"true", "echo changed > reference", "rm reference"} {
		a, b := f.getPaths("reference")
		saveFile(t, a, content)
		scan, batchCount := &sharedScan{content: content}, countBatches()
		for range 5 {
			scan.files = append(scan.files, openFile(t, b, os.O_RDONLY))
		}
		scan.readUpTo(t, 8*mebibyte)
		waitUntil(t, "a batch is loaded", func() bool { return countBatches() > batchCount })

		runShell(t, f.a, script)
		batchCount = countBatches()
		scan.readUpTo(t, len(content))
		waitUntil(t, "a batch is loaded after "+script, func() bool { return countBatches() > batchCount })
		for _, file := range scan.files {
			_, err := file.ReadAt(make([]byte, 1), int64(len(content)))
			require.ErrorIs(t, err, io.EOF)
			require.NoError(t, file.Close())
		}
		const describeFile = "test ! -e reference || cksum reference"
		require.Equal(t, runShell(t, f.a, describeFile), runShell(t, f.b, describeFile))
		runShell(t, f.a, "rm -f reference")
	}
}
