package memorybudget

import (
	"context"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkThatFillsTheMemoryLimitIsCanceled(t *testing.T) {
	const limitBytes = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	require.NoError(t, CheckHeap())
	err := RunWithinBudget(t.Context(), func(ctx context.Context) error {
		retained := make([]byte, limitBytes)
		defer runtime.KeepAlive(retained)
		runtime.GC()
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, ErrExhausted)
	require.NotErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, syscall.ENOMEM)
	require.NoError(t, CheckHeap(), "the freed memory still counts")
}
