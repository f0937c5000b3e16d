package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestPageReadIncludesRunningCachedWrites(t *testing.T) {
	h, pages := &Handle{view: new(View)}, []byte("....")
	finishFirst, finishSecond := h.BeginCachedWrite([]byte("ab"), 9), h.BeginCachedWrite([]byte("cde"), 13)
	applyWrites := h.CaptureCachedWrites(make([]byte, 5), 10)
	finishFirst(nil)
	finishSecond(nil)
	require.Equal(t, "b..c", string(applyWrites(pages)))
	require.Equal(t, "....", string(h.CaptureCachedWrites(make([]byte, 5), 10)(pages)))
}

func TestShortPageReadIncludesARunningExtension(t *testing.T) {
	h := &Handle{view: new(View)}
	defer h.BeginCachedWrite([]byte("ab"), 2)(nil)
	pages := string(h.CaptureCachedWrites(make([]byte, 8), 0)([]byte("..")))
	require.Contains(t, []string{"..ab", ".."}, pages)
	knownbug.ExpectFailure(t, "members-3", pages == "..", "the page lacks the write that extends the file")
}
