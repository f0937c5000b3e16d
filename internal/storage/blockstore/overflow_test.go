package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

func TestOnlyABusyAppenderOfAFastDiskOverflows(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	primary := store.appenders[largeDirectAppender]
	primary.isFast.Store(true)
	require.Same(t, primary, store.balanceAppenders(largeDirectAppender))

	primary.pendingBytes.Store(block.MaxSize)
	primary.isFast.Store(false)
	require.Same(t, primary, store.balanceAppenders(largeDirectAppender))

	primary.isFast.Store(true)
	data := make([]byte, block.MaxSize)
	_, err := store.Put(block.Sum(data), data, 1, BypassCache)
	require.NoError(t, err)
	require.Nil(t, primary.writer)
	store.reopen(func() {})
	_, err = store.Verify(block.Sum(data))
	require.NoError(t, err)
}
