package model

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// Row 3 of docs/user/guarantees.md merges two saves only if no other client has saved between them.
func TestSaveOfAnotherClientPreventsAMerge(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{StorageCount: 3})
	local, remote := cluster.Connect(t), cluster.Connect(t)
	require.NoError(t, local.WriteFile(t.Context(), "/file", []byte("..."), 0o644))
	openAndWrite := func(data string, offset int64) *client.File {
		file, err := local.OpenFile(t.Context(), "/file", os.O_RDWR, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte(data), offset)
		require.NoError(t, err)
		return file
	}
	first, second := openAndWrite("A", 0), openAndWrite("B", 2)
	require.NoError(t, first.Close())
	require.NoError(t, remote.WriteFile(t.Context(), "/file", []byte("XXX"), 0o644))
	require.ErrorIs(t, second.Close(), syscall.EIO)
	actual, err := remote.ReadFile(t.Context(), "/file")
	require.NoError(t, err)
	require.Equal(t, "XXX", string(actual))

	for range 30 {
		require.NoError(t, local.WriteFile(t.Context(), "/file", []byte("..."), 0o644))
		first, second = openAndWrite("A", 0), openAndWrite("B", 2)
		require.NoError(t, first.Close())
		concurrent, err := remote.OpenFile(t.Context(), "/file", os.O_WRONLY|os.O_TRUNC, 0)
		require.NoError(t, err)
		_, err = concurrent.Write([]byte("XXX"))
		require.NoError(t, err)
		closeResult := make(chan error, 1)
		go func() { closeResult <- concurrent.Close() }()
		if err := second.Close(); err != nil {
			require.ErrorIs(t, err, syscall.EIO)
		}
		require.NoError(t, <-closeResult)
		actual, err = remote.ReadFile(t.Context(), "/file")
		require.NoError(t, err)
		require.Equal(t, "XXX", string(actual))
	}
}
