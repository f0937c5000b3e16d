package blockstore

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestUnreadableSectorOfTheIndexCausesARebuild(t *testing.T) {
	var hasBadSector atomic.Bool
	store := openStore(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpRemoveAll {
			hasBadSector.Store(false)
		}
		isFirstBlock := call.Kind == errorfs.OpFileReadAt && call.Offset == 0 && strings.HasSuffix(call.Path, ".sst")
		if isFirstBlock && hasBadSector.Load() {
			return syscall.EIO
		}
		return nil
	}))})
	blocks := storagetest.MakeBlocks(1000, 100)
	slices.SortFunc(blocks, func(a, b storagetest.Block) int { return slices.Compare(a.Hash[:], b.Hash[:]) })
	store.putBlocks(1, blocks...)
	store.reopen(func() {})
	hasBadSector.Store(true)
	_, err := store.Lookup(blocks[0].Hash)
	require.ErrorIs(t, err, syscall.EIO)
	require.Eventually(t, func() bool {
		_, err := store.Lookup(blocks[0].Hash)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	store.requireBlocks(1, blocks...)
}
