package blockstore

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestStoreOpensOnAFullDiskWithoutAReserveFile(t *testing.T) {
	_, mountPath := mountImage(t)
	store, blocks := openStore(t, Options{Directory: mountPath}), storagetest.MakeBlocks(1000, 1000)
	store.putBlocks(1, blocks...)
	require.NoError(t, store.ProbeDisk())
	filler, err := os.CreateTemp(mountPath, "filler")
	require.NoError(t, err)
	defer filler.Close()
	store.reopen(func() {
		require.NoError(t, os.Remove(store.getReservePath()))
		allocateFreeSpace(t, filler)
	})
	store.requireBlocks(1, blocks...)

	store.deleteBlocks(blocks[1:]...)
	timer := time.AfterFunc(3*time.Second, func() { _ = filler.Truncate(0) })
	require.NoError(t, store.index.checkpoint(t.Context()))
	knownbug.ExpectFailure(t, "full-disk-upgrade", !timer.Stop(), "a deletion needs free space")
}

func allocateFreeSpace(t *testing.T, filler *os.File) {
	require.NoError(t, unix.Syncfs(int(filler.Fd()))) // Freed blocks become available at the next commit.
	for size, step := int64(0), int64(64<<20); step >= pageSize; step /= 2 {
		for unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
			size += step
		}
	}
}

func TestStoreOpensAfterAnotherProgramHasTakenTheReleasedSpace(t *testing.T) {
	_, mountPath := mountImage(t)
	store, blocks := openStore(t, Options{Directory: mountPath}), storagetest.MakeBlocks(10, 1000)
	store.putBlocks(1, blocks...)
	filler, err := os.CreateTemp(mountPath, "filler")
	require.NoError(t, err)
	defer filler.Close()
	store.reopen(func() {
		allocateFreeSpace(t, filler)
		store.handleFullDisk() // An open is killed after this call.
		store.releaseExpendableFiles()
		allocateFreeSpace(t, filler)
	})
	store.requireBlocks(1, blocks...)
	store.deleteBlocks(blocks...)
	require.NoError(t, store.index.checkpoint(t.Context()))
}

func TestOpenWithoutAnyFreePageNamesTheRemedy(t *testing.T) {
	_, mountPath := mountImage(t)
	store, blocks := openStore(t, Options{Directory: mountPath}), storagetest.MakeBlocks(10, 1000)
	store.putBlocks(1, blocks...)
	filler, err := os.CreateTemp(mountPath, "filler")
	require.NoError(t, err)
	defer filler.Close()
	store.reopen(func() {
		// Interrupted opens have released these files, and another program takes their space.
		require.NoError(t, os.Remove(store.getReservePath()))
		allocateFreeSpace(t, filler)
		store.releaseExpendableFiles()
		allocateFreeSpace(t, filler)
		_, err := Open(Options{Directory: mountPath})
		require.ErrorIs(t, err, unix.ENOSPC)
		require.ErrorContains(t, err, "enlarge the disk")
		require.NoError(t, filler.Truncate(0))
		require.NoError(t, unix.Syncfs(int(filler.Fd())))
	})
	store.requireBlocks(1, blocks...)
}
