package txn_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestRenameStartsBeforeItsPredecessorIsDecided(t *testing.T) {
	f := newFixture(t)
	second := f.CreateFile(f.source, "second")
	var stagedCount, decideCount int
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		require.True(t, command.GetPrepare() == nil || isStagedPrepare(command), "a rename became sequential")
		if command.GetMutation().GetStaging() != nil {
			stagedCount++
		}
		if isDecide(command) {
			decideCount++
			// The second rename's intent overtakes this entry, and is blocked in the log.
			for range 1000 {
				f.Yield()
			}
			require.GreaterOrEqual(t, stagedCount, 2)
		}
		return nil
	}
	f.Go(func() {
		f.Mutate(f.newRename())
		response := f.Mutate(namespacetest.NewRename(f.source, "second", f.destination, "file"))
		require.Equal(t, f.file, response.Replaced.GetInode())
	})
	f.Run()
	require.Equal(t, 2, decideCount)
	found, err := f.Lookup(f.destination, "file")
	require.NoError(t, err)
	require.Equal(t, second, found.Inode)
	f.CheckStructure()
}

func TestReadIgnoresOnlyTheRemovalOfALastLink(t *testing.T) {
	for _, hasSecondLink := range []bool{false, true} {
		f := newFixture(t)
		f.Mutate(f.newRename())
		if hasSecondLink {
			f.Mutate(&namespacepb.Link{
				Directory: f.source, Name: []byte("link"),
				Entry: &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG},
			})
		}
		removal := &namespacepb.Remove{Directory: f.destination, Name: []byte("file")}
		_, err := f.sendWithoutCommands(f.NewRequest(removal), isDecide)
		require.NoError(t, err)
		reader := f.Shards[0].NewReader()
		_, err = reader.GetInode(ids.Inode(f.file))
		require.True(t, namespace.IsIntentError(err))
		state, err := reader.IgnoreLastUnlink(true).GetInode(ids.Inode(f.file))
		if require.Equal(t, hasSecondLink, namespace.IsIntentError(err)); !hasSecondLink {
			require.EqualValues(t, 1, state.Attributes.LinkCount)
		}
	}
}
