package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"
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
