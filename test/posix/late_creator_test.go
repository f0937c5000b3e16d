package posix

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// The test makes the two steps of the Go API's OpenFile itself, so that another writer saves between them.
func TestSaveBetweenACreateAndItsOpen(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{MountCount: 1})
	client, err := fsclient.New(ctx, fsclient.NewOptions(cluster.NewAdminEndpoint(t)))
	require.NoError(t, err)
	defer client.Close()
	table := openfile.NewTable(client, nil, nil)
	for _, c := range []struct {
		name     string
		flags    int
		expected string
	}{
		{"truncating", os.O_WRONLY | os.O_TRUNC, "AAAA"},
		{"disjoint", os.O_WRONLY, "AAAABBBB"},
	} {
		created, err := client.Meta.Create(ctx, &namespacepb.Caller{}, &namespacepb.Create{
			Directory: uint64(ids.RootInode), Name: []byte(c.name), Mode: syscall.S_IFREG | 0o644,
		})
		require.NoError(t, err)
		saveText := func(isCreator bool, text string, offset int64) {
			request := openfile.OpenRequest{Flags: c.flags, IsCreator: isCreator}
			h, err := table.OpenState(ctx, created.ToState(), request)
			require.NoError(t, err)
			require.NoError(t, h.WriteAt(ctx, openfile.Actor{}, []byte(text), offset))
			require.NoError(t, h.Close(ctx))
		}
		if c.flags&os.O_TRUNC != 0 {
			defer table.AcquireFile(created.ToState()).Release() // The table remembers the other save.
		}
		saveText(false, "BBBB", 4)
		saveText(true, "AAAA", 0)
		assert.Equal(t, c.expected, loadFile(t, filepath.Join(cluster.Mounts[0], c.name)), c.name)
	}
}
