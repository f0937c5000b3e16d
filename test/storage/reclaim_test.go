package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

// removeEveryThirdFile also collects the garbage.
func (f *fixture) removeEveryThirdFile() {
	var kept []storagetest.Block
	for index, file := range f.files {
		if index%3 == 0 {
			require.NoError(f.t, f.client.Remove(f.t.Context(), getFilePath(file)))
		} else {
			kept = append(kept, file)
		}
	}
	f.files = kept
	f.RequireCommand("gc", "run", "--retention", "0s")
}

func TestCollectedSpaceIsBackOnTheDiskWhenGCReturns(t *testing.T) {
	f := startFixture(t, 4, nil)
	f.addFiles(120)
	f.waitForThreeCopies(f.nodes...)
	f.removeEveryThirdFile()
	var liveBytes int
	for _, file := range f.files {
		liveBytes += len(file.Data)
	}
	require.InEpsilon(t, 3*liveBytes, f.sumDiskBytes(), 0.1)
	f.waitForThreeCopies(f.nodes...)
}

func TestFullClusterGivesENOSPCUntilFilesAreDeleted(t *testing.T) {
	f := startFixture(t, 3, func(file *config.File) { file.Storage.Capacity.Bytes = 32 << 20 })
	var refused storagetest.Block
	for refused.Data == nil {
		file := storagetest.MakeBlock(len(f.files), 1<<20)
		if err := f.client.WriteFile(t.Context(), getFilePath(file), file.Data, 0o644); err == nil {
			f.files = append(f.files, file)
		} else {
			require.ErrorIs(t, err, syscall.ENOSPC)
			refused = file
		}
	}
	f.requireFiles()
	f.removeEveryThirdFile()
	require.NoError(t, f.client.WriteFile(t.Context(), getFilePath(refused), refused.Data, 0o644))
	f.files = append(f.files, refused)
	f.waitForThreeCopies(f.nodes...)
}
