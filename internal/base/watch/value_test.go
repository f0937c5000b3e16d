package watch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitUntilObservesLatestStore(t *testing.T) {
	var value Value[int]
	go func() {
		for next := 1; next <= 1000; next++ {
			value.Store(next)
		}
	}()
	actual, err := value.WaitUntil(t.Context(), func(current int) bool { return current == 1000 })
	require.NoError(t, err)
	require.Equal(t, 1000, actual)
}

func TestWaitUntilEndsWithContext(t *testing.T) {
	var value Value[int]
	value.Store(7)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	actual, err := value.WaitUntil(ctx, func(int) bool { return false })
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 7, actual)
}
