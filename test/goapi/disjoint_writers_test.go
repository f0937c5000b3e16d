package goapi

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestTruncateByPathKeepsDisjointWrites(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "")
	var writers []*client.File
	for index, content := range []string{"AAAA", "BBBB"} {
		require.NoError(t, f.Truncate(t.Context(), f.getPath("file"), 8))
		writers = append(writers, f.openFile(f.Client, "file", os.O_WRONLY))
		require.NoError(t, getError(writers[index].WriteAt([]byte(content), int64(4*index))))
	}
	require.NoError(t, errors.Join(writers[1].Close(), writers[0].Close()))
	f.requireText("file", "AAAABBBB")
}

// The ranges of the scattered writers, summed over their saves, exceed a million.
func TestIdleWriterMergesWithScatteredSaves(t *testing.T) {
	const recordCount, saveCount, record = 40_000, 15, "xx\x00"
	f := newFixture(t)
	f.writeText("file", "")
	header := f.openFile(f.Client, "file", os.O_WRONLY)
	writers := []*client.File{f.openFile(f.Client, "file", os.O_WRONLY), f.openFile(f.Client, "file", os.O_WRONLY)}
	require.NoError(t, getError(header.WriteAt([]byte("H"), 0)))
	for recordIndex := range recordCount {
		for index, writer := range writers {
			require.NoError(t, getError(writer.WriteAt([]byte("x"), int64(1+recordIndex*len(record)+index))))
			if recordIndex >= recordCount-saveCount {
				require.NoError(t, writer.Sync())
			}
		}
	}
	require.NoError(t, errors.Join(writers[0].Close(), writers[1].Close(), header.Close()))
	f.requireText("file", "H"+strings.TrimSuffix(strings.Repeat(record, recordCount), "\x00"))
}
