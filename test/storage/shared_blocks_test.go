package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// File.CopyRange stamps no block of a version that was just opened (G6), and the stamps here are below the horizon.
func TestUnsavedCopySurvivesTheCollectionOfItsSource(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{MetaCount: 1}), t.Context()
	files, contents := cluster.Connect(t), make([]byte, 9<<20)
	collectGarbage := func() { cluster.RequireCommand("gc", "run", "--retention", "0s") }
	rand.Read(contents)
	require.NoError(t, files.WriteFile(ctx, "/source", contents, 0o644))
	collectGarbage()

	destination, err := files.Create(ctx, "/copy")
	require.NoError(t, err)
	source, err := files.Open(ctx, "/source")
	require.NoError(t, err)
	_, err = destination.CopyRange(source, 0, 0, int64(len(contents)))
	require.NoError(t, errors.Join(err, source.Close(), files.Unlink(ctx, "/source")))
	collectGarbage()
	require.NoError(t, destination.Close())
	collectGarbage()

	copied, err := cluster.Connect(t).ReadFile(ctx, "/copy")
	require.NoError(t, err)
	require.True(t, bytes.Equal(contents, copied))
}
