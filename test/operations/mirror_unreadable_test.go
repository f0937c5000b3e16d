package operations

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

// unreadableBlockTarget fails the reads of one block as a target does after its retries.
type unreadableBlockTarget struct {
	mirror.Target
	hash block.Hash
}

func (u unreadableBlockTarget) GetBlock(ctx context.Context, hash block.Hash) ([]byte, error) {
	if hash == u.hash {
		return nil, errors.Join(target.ErrDamaged, target.ErrUnreadable)
	}
	return u.Target.GetBlock(ctx, hash)
}

func TestUnreadableMirrorBlockNeverCostsMostOfARestore(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	small, large := []byte("small"), []byte("more bytes than the other files")
	require.NoError(t, f.files.MkdirAll(ctx, "/data", 0o755))
	for name, contents := range map[string][]byte{"small": small, "large": large, "other": []byte("other")} {
		require.NoError(t, f.files.WriteFile(ctx, "/data/"+name, contents, 0o644))
	}
	require.NoError(t, f.files.Truncate(ctx, "/data/other", 1<<20)) // A hole is not restored data.
	f.createSnapshot("/data", "monday")
	f.requireMirror("push", "/data", "TARGET")
	opened := f.openTarget()
	root, err := mirror.FindNewestRoot(ctx, opened, mirror.Selector{})
	require.NoError(t, err)

	for _, hash := range []block.Hash{block.Hash(root.Snapshot.Root.Contents.Hash), block.Sum(large)} {
		faulty := unreadableBlockTarget{opened, hash}
		verified, err := mirror.VerifySnapshots(ctx, faulty, mirror.Selector{}, nil)
		require.NoError(t, err)
		require.True(t, verified.HasUnreadableObjects)
		_, _, err = mirror.RestoreIntactEntries(ctx, faulty, root, f.files, "/copy", nil)
		require.ErrorContains(t, err, "expected at least half")
		_, err = f.files.Stat(ctx, "/copy")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	faulty := unreadableBlockTarget{opened, block.Sum(small)}
	result, damaged, err := mirror.RestoreIntactEntries(ctx, faulty, root, f.files, "/copy", nil)
	require.NoError(t, err)
	require.Len(t, damaged, 1)
	require.EqualValues(t, 2, result.FileCount)

	// Proven damage has no such limit.
	require.NoError(t, opened.DeleteBlock(ctx, block.Sum(large)))
	_, damaged, err = mirror.RestoreIntactEntries(ctx, opened, root, f.files, "/remainder", nil)
	require.NoError(t, err)
	require.Len(t, damaged, 1)
}
