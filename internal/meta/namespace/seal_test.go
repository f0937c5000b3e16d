package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestN7AbortOfAnEarlierTransactionChangesNoFrozenFile(t *testing.T) {
	for _, isLink := range []bool{false, true} {
		c := namespacetest.NewCluster(t, 3, 1).NewClient()
		source, destination := c.MakeDirectory(root, "source", 1), c.MakeDirectory(root, "destination", 2)
		file := c.CreateFile(source, "file")
		entry, err := c.Lookup(source, "file")
		require.NoError(t, err)
		var operation any = namespacetest.NewRename(source, "file", destination, "file")
		if isLink {
			operation = &namespacepb.Link{Directory: destination, Name: []byte("link"), Entry: entry}
		}
		c.Recover()
		c.DropsDecisions = true
		c.BeforePropose = func(shard *namespacetest.Shard, _ *shardpb.Command) error {
			if shard == c.Shards[2] {
				return fserr.New(fserr.Unavailable, "injected failure of the decider")
			}
			return nil
		}
		_, err = c.SendOnce(c.NewRequest(operation), nil)
		require.Error(t, err)
		require.NotEmpty(t, c.Shards[1].Machine.ListIntents())
		c.BeforePropose = nil
		c.Shards[2].ChangeLeader()

		frozen := c.Mutate(&namespacepb.ChangeSeal{Inode: file, Mark: &namespacepb.SealMark{Root: source, Id: 1}})
		c.Recover()
		require.True(t, frozen.State.Attributes.EqualVT(c.GetAttributes(file)), "isLink=%t", isLink)
	}
}
