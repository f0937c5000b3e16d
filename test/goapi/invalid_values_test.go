package goapi

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInvalidValuesAreRefused(t *testing.T) {
	f := newFixture(t)
	ctx, file := t.Context(), f.getPath("file")
	f.writeText("file", "")
	before := f.statPath("file").Sys()
	assert.ErrorIs(t, f.SetXattr(ctx, file, "user.a\x00b", nil), syscall.EINVAL)
	assert.ErrorIs(t, f.Symlink(ctx, "a\x00b", f.getPath("link")), syscall.EINVAL)
	assert.ErrorIs(t, f.Chown(ctx, file, math.MaxUint32, -1), syscall.EINVAL)
	assert.ErrorIs(t, f.Chown(ctx, file, -1, math.MaxUint32+1), syscall.EINVAL)
	require.Equal(t, before, f.statPath("file").Sys())

	require.NoError(t, f.Truncate(ctx, file, 1<<50))
	require.ErrorIs(t, getError(f.ReadFile(ctx, file)), syscall.EFBIG)
}

func TestChtimesClampsTimes(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "")
	for year, expected := range map[int]int{1500: 1677, 2200: 2200, 2500: 2262} {
		instant := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		require.NoError(t, f.Chtimes(t.Context(), f.getPath("file"), instant, instant))
		require.Equal(t, expected, f.statPath("file").ModTime().UTC().Year())
	}
}
