package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// The records end at varying offsets of a block, and overwrite those of earlier uses of both segments.
func TestOnlyADamagedLastRecordIsAnInvalidTail(t *testing.T) {
	const segmentBytes = 4 * blockBytes
	files := vfs.NewMem()
	hasInvalidTail := func() bool {
		log, state, err := Open(files, "/", segmentBytes)
		require.NoError(t, err)
		require.NoError(t, log.Close())
		return state.HasInvalidTail
	}
	var usedBytes int64
	for index := range 1500 {
		log, _, err := Open(files, "/", segmentBytes)
		require.NoError(t, err)
		record := &multiraftpb.LogRecord{Identity: &multiraftpb.Identity{CreationIds: make([]uint64, index%97)}}
		usedBytes, err = log.Append(record, usedBytes >= segmentBytes)
		require.NoError(t, err)
		require.NoError(t, log.Close())
		require.False(t, hasInvalidTail(), "intact record %d", index)

		file, err := files.OpenReadWrite(GetSegmentPath(files, "/", log.currentIndex), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		offset, original := usedBytes-1-int64(index%(frameHeaderBytes+record.SizeVT())), []byte{0}
		_, err = file.ReadAt(original, offset)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{original[0] ^ 1}, offset)
		require.NoError(t, err)
		require.True(t, hasInvalidTail(), "damaged record %d", index)
		require.True(t, hasInvalidTail(), "damaged record %d, at the second start", index)
		_, err = file.WriteAt(original, offset)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
