package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The two names of a takeover are on different shards if their directory is split.
func TestOnlyAnUnpublishedCopyCanBeTakenOver(t *testing.T) {
	for destinationShard := range 2 {
		cluster := namespacetest.NewCluster(t, 2, 0)
		client := cluster.NewClient()
		source, destination := client.MakeDirectory(root, "a", 0), client.MakeDirectory(root, "b", destinationShard)
		first, second := namespacepb.NewTemporaryName(), namespacepb.NewTemporaryName()
		takeOverCopy := func(from uint64, fromName string, to uint64, toName string) error {
			rename := namespacetest.NewRename(from, fromName, to, toName)
			rename.NoReplace, rename.TakesOverCopy = true, true
			return client.TryMutate(rename)
		}
		client.Mutate(&namespacepb.Create{
			Directory: source, Name: []byte(first), Mode: syscall.S_IFREG | 0o600, IsCopy: true,
		})
		require.NoError(t, takeOverCopy(source, first, destination, second))
		require.NoError(t, takeOverCopy(destination, second, source, first))

		require.NoError(t, takeOverCopy(source, first, destination, "published"))
		require.NoError(t, takeOverCopy(destination, "published", source, first))
		require.ErrorIs(t, takeOverCopy(source, first, destination, second), syscall.EPERM)
		_, err := client.Lookup(source, first)
		require.NoError(t, err)
	}
}
