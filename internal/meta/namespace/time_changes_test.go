package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestOperationsWithoutEffectChangeNoTimes(t *testing.T) {
	for seed := range uint64(20) {
		c := namespacetest.NewCluster(t, 3, seed).NewClient()
		source, destination := c.MakeDirectory(root, "source", 1), c.MakeDirectory(root, "destination", 2)
		inodes := []uint64{source, destination, c.CreateFile(source, "a"), c.CreateFile(source, "b")}
		inodes = append(inodes, c.MakeDirectory(source, "directory", 0))
		entry, err := c.Lookup(source, "a")
		require.NoError(t, err)
		c.Mutate(&namespacepb.Link{Directory: destination, Name: []byte("link"), Entry: entry})
		readTimes := func() (times []int64) {
			c.Recover()
			for _, inode := range inodes {
				times = append(times, c.GetAttributes(inode).MtimeNs, c.GetAttributes(inode).CtimeNs)
			}
			return times
		}
		expected := readTimes()
		c.Mutate(namespacetest.NewRename(source, "a", destination, "link"))
		require.Equal(t, expected, readTimes(), "a rename between two links of one file")

		c.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
			if command.GetMutation() != nil {
				return fserr.New(fserr.Unavailable, "injected failure of the decider")
			}
			return nil
		}
		for _, operation := range []any{
			namespacetest.NewRename(source, "a", destination, "a"),
			namespacetest.NewRename(source, "b", destination, "b"),
			namespacetest.NewRename(source, "directory", destination, "directory"),
			&namespacepb.Link{Directory: destination, Name: []byte("second"), Entry: entry},
		} {
			caller := c.NewClient()
			c.Go(func() {
				_, err := caller.SendOnce(caller.NewRequest(operation), nil)
				require.Error(t, err)
			})
		}
		c.Run()
		c.Shards[1].ChangeLeader()
		require.Equal(t, expected, readTimes(), "seed %d", seed)
	}
}
