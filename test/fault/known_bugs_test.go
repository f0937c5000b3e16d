package fault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestLockedChunkOfThePreviousReleaseKeepsADisjointSave(t *testing.T) {
	previousExecutable := buildCommit(t, previousReleaseCommit)
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
	})
	getPreviousPrefix := cluster.GetCommandPrefix
	cluster.GetCommandPrefix = func(node localcluster.Node) []string {
		if node.Name != "mount0" {
			return getPreviousPrefix(node)
		}
		// The first argument after a prefix is the current executable.
		return append(getPreviousPrefix(node), "sh", "-c", `shift; exec "$0" "$@"`, previousExecutable)
	}
	cluster.StartStoppedNodes()
	oldPath, newPath := filepath.Join(cluster.Mounts[0], "file"), filepath.Join(cluster.Mounts[1], "file")
	require.NoError(t, os.WriteFile(oldPath, []byte("0"), 0o644))
	writeChunk := func(path, chunk string, offset int64, isLocked bool) *os.File {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		if isLocked {
			lock := &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: int64(len(chunk))}
			require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_SETLK, lock))
		}
		_, err = file.WriteAt([]byte(chunk), offset)
		require.NoError(t, err)
		return file
	}
	locked := writeChunk(oldPath, "aa", 0, true)
	require.NoError(t, writeChunk(newPath, "bb", 2, false).Close())
	require.NoError(t, locked.Close())
	content, err := os.ReadFile(newPath)
	require.NoError(t, err)
	require.Contains(t, []string{"aabb", "aa"}, string(content))
	knownbug.ExpectFailure(t, "merges-4", string(content) == "aa", "the locked chunk has replaced the other save")
}
