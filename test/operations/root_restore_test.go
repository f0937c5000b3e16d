package operations

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
)

func TestInterruptedRestoreToRootResumes(t *testing.T) {
	f := startMirrorFixture(t)
	ctx := t.Context()
	for _, directory := range []string{"/a", "/b", "/c"} {
		writeFiles(t, f.files, directory, 2)
	}
	digest := f.createSnapshot("/", "first")
	f.requireMirror("push", "/", "TARGET")
	for _, directory := range []string{"/a", "/b", "/c"} {
		require.NoError(t, f.files.RemoveAll(ctx, directory))
	}

	// A name that appears during the copy stops the publication after /a.
	command := f.Connect(t)
	obstructed := command.WithCopyProgress(func(client.CopyResult) {
		if err := f.files.Mkdir(ctx, "/b", 0o755); !errors.Is(err, os.ErrExist) {
			assert.NoError(t, err)
		}
	})
	opened := f.openTarget()
	root, err := mirror.FindNewestRoot(ctx, opened, mirror.Selector{})
	require.NoError(t, err)
	_, err = mirror.RestoreRoot(ctx, opened, root, obstructed, "/", nil)
	require.ErrorContains(t, err, "the root directory is incomplete")
	require.NoError(t, errors.Join(command.Close(), f.files.Rmdir(ctx, "/b")))
	names := f.listNames(f.files, "/")
	require.Len(t, names, 2)
	require.False(t, namespacepb.IsTemporaryName([]byte(names[0])), "the cleanup would empty %s", names[0])

	require.Contains(t, f.requireMirror("restore", "TARGET", "/"), "6 files")
	require.Equal(t, digest, f.computeDigest("/"))
}
