package blockstore

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

// mountImage mounts a new ext4 file system of 128 MiB from a file. It needs root.
func mountImage(t *testing.T) (imagePath, mountPath string) {
	imagePath, mountPath = filepath.Join(t.TempDir(), "image"), t.TempDir()
	for _, command := range [][]string{
		{"mkfs.ext4", "-q", "-b", "4096", "-m", "0", imagePath, "128M"}, {"mount", "-o", "loop", imagePath, mountPath},
	} {
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPath, unix.MNT_DETACH)) })
	return imagePath, mountPath
}

// damageImage inverts a bit of target on the device, which leaves the cached pages of its segment intact.
func damageImage(t *testing.T, imagePath string, target storagetest.Block) {
	image, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	offset := bytes.Index(image, target.Data[:32])
	require.Positive(t, offset)
	file, err := os.OpenFile(imagePath, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{image[offset] ^ 1}, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamageBelowThePageCacheIsFound(t *testing.T) {
	imagePath, mountPath := mountImage(t)
	store := openStore(t, Options{Directory: mountPath})
	blocks := storagetest.MakeBlocks(2, 1000)
	store.putBlocks(1, blocks...)
	for _, damaged := range blocks {
		damageImage(t, imagePath, damaged)
	}
	t.Run("Verify", func(t *testing.T) {
		_, err := store.Verify(blocks[0].Hash)
		fserrtest.RequireKind(t, err, fserr.Corrupt)
	})
	t.Run("Put", func(t *testing.T) {
		_, err := store.Put(blocks[1].Hash, blocks[1].Data, 1, KeepCached)
		require.NoError(t, err)
		image, err := os.ReadFile(imagePath)
		require.NoError(t, err)
		require.True(t, bytes.Contains(image, blocks[1].Data), "the device has no intact copy")
	})
}

func TestStoreFreesSpaceAndRestartsOnADiskThatAnotherProgramFilled(t *testing.T) {
	_, mountPath := mountImage(t)
	fillDisk := func() {
		filler, err := os.CreateTemp(mountPath, "filler")
		require.NoError(t, err)
		defer filler.Close()
		var size int64
		for step := int64(64 << 20); step >= pageSize; step /= 2 {
			for unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
				size += step
			}
		}
		require.ErrorIs(t, unix.Fallocate(int(filler.Fd()), 0, size, pageSize), unix.ENOSPC)
	}
	store := openStore(t, Options{Directory: mountPath})
	blocks := storagetest.MakeBlocks(16, block.MaxSize)
	store.putBlocks(1, blocks...)
	fillDisk()
	store.deleteBlocks(blocks[1:]...)
	store.compactFully()
	_, freeBytes, err := measureDisk(store.options)
	require.NoError(t, err)
	require.Greater(t, freeBytes, int64(12*block.MaxSize))
	store.reopen(fillDisk)
	store.requireBlocks(1, blocks[0])
}

func TestDeletedSegmentCountsAsNoCopy(t *testing.T) {
	store := openStore(t, Options{Directory: t.TempDir()})
	blocks := storagetest.MakeBlocks(3, 1000)
	store.putBlocks(1, blocks[:2]...)
	require.NoError(t, os.Remove(store.files.getPath(1)))

	_, err := store.Put(blocks[2].Hash, blocks[2].Data, 1, KeepCached)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
	_, err = store.Verify(blocks[0].Hash)
	fserrtest.RequireKind(t, err, fserr.Corrupt)
	require.NoError(t, store.markMissingSegments())
	info, err := store.Lookup(blocks[1].Hash)
	require.NoError(t, err)
	require.True(t, info.Corrupt)

	store.putBlocks(1, blocks...)
	store.reopen(func() {})
	store.requireBlocks(1, blocks...)
}
