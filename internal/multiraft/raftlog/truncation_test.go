package raftlog

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
)

// requireTruncationsRefused cuts the first segment at every multiple of 256 bytes.
func (log *testLog) requireTruncationsRefused() {
	path := GetSegmentPath(log.files, "/", 0)
	file, err := log.files.Open(path)
	require.NoError(log.t, err)
	contents, err := io.ReadAll(file)
	require.NoError(log.t, err)
	for sizeBytes := len(contents) - 256; sizeBytes >= 0; sizeBytes -= 256 {
		file, err = log.files.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(log.t, err)
		_, err = file.WriteAt(contents[:sizeBytes], 0)
		require.NoError(log.t, err)
		_, _, err = Open(log.files, "/", testSegmentBytes)
		fserrtest.RequireKind(log.t, err, fserr.Corrupt)
	}
}

func TestTruncationOfAGrownSegmentIsCorruption(t *testing.T) {
	log := openTestLog(t)
	for index, endOffset := uint64(1), int64(0); endOffset < 3*testSegmentBytes; index++ {
		endOffset = log.appendRecord(makeRecord(1, index, index), false)
	}
	log.requireTruncationsRefused()
}

func TestSegmentWithoutSizeFieldOpensUnlessTruncated(t *testing.T) {
	log := openTestLog(t)
	log.appendRecord(makeRecord(1, 1, 1), false)
	log.overwrite(0, sizeFieldOffset, make([]byte, len(encodeSizeField(0)))...)
	require.Equal(t, map[uint64]uint64{1: 1}, log.recoverTerms())
	log.requireTruncationsRefused()
}
