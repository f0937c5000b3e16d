package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestLookupOfAReplacedNameDoesNotWaitForTheCommit(t *testing.T) {
	f := newFixture(t)
	f.CreateFile(f.destination, "file")
	var found, moved *namespacepb.Entry
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) (err error) {
		if isDecide(command) {
			// The commit is suspended, so a lookup that waited for it would never end.
			found, err = f.Lookup(f.destination, "file")
			require.NoError(t, err)
		}
		return nil
	}
	f.Go(func() { moved = f.Mutate(f.newRename()).Entry })
	f.Run()
	require.Equal(t, moved.Inode, found.GetInode())
}
