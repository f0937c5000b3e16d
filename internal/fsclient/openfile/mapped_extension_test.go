package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// sizeRecordingCache records the last argument of RaiseSize.
type sizeRecordingCache struct {
	PageCache
	size int64
}

func (*sizeRecordingCache) InvalidateAttributes(uint64) {}

func (c *sizeRecordingCache) RaiseSize(_ uint64, size int64) { c.size = size }

func TestRaiseSizeWaitsForAMappedExtension(t *testing.T) {
	cache := new(sizeRecordingCache)
	v := &View{file: &File{table: &Table{cache: cache}}}
	write := &mappedWrite{offset: 2, data: []byte("ab"), extendsFile: true, done: make(chan struct{})}
	v.cache.mappedWrites = append(v.cache.mappedWrites, write)
	require.NoError(t, v.raiseSize(t.Context(), write.getEnd()))
	knownbug.ExpectFailure(t, "members-4", cache.size == write.getEnd(),
		"an open raises the kernel's size before the padded page is invalidated")
}
