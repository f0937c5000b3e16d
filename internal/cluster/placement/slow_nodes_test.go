package placement

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNodesIgnoreAnAbsentBitmapAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow SlowNodes
		slow.Update(NewNodeBitmap(600, 8))
		slow.Update(nil)
		require.True(t, slow.Contains(8) && slow.Contains(600))
		require.False(t, slow.Contains(9) || slow.Contains(608))
		require.Equal(t, 2, slow.GetBitmap().CountNodes())
		slow.Update(NewNodeBitmap())
		require.False(t, slow.Contains(8))

		slow.Update(NewNodeBitmap(8))
		time.Sleep(slowNodesLifetime)
		require.False(t, slow.Contains(8))
		require.Nil(t, slow.GetBitmap())
	})
}
