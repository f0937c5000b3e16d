package txn_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func isStagedPrepare(command *shardpb.Command) bool {
	return command.GetPrepare().GetMode() == shardpb.PrepareRequest_MODE_STAGE
}

func isDecide(command *shardpb.Command) bool { return command.GetDecide() != nil }

// sendWithoutCommands sends request once, and returns the selected commands
// instead of logging them.
func (f *fixture) sendWithoutCommands(
	request *namespacepb.MutateRequest, selectors ...func(*shardpb.Command) bool,
) (held []*shardpb.Command, err error) {
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		for _, isSelected := range selectors {
			if isSelected(command) {
				held = append(held, command.CloneVT())
				return fserr.New(fserr.Unavailable, "the leader has failed")
			}
		}
		return nil
	}
	_, err = f.SendOnce(request, new(uint32(0))) // A new directory goes to shard 0.
	f.BeforePropose = nil
	require.Len(f.T, held, len(selectors))
	return held, err
}

func TestStagedRenameThatReturnedIsCommittedByRecovery(t *testing.T) {
	f := newFixture(t)
	request := f.NewRequest(f.newRename())
	_, err := f.sendWithoutCommands(request, isDecide)
	require.NoError(t, err)
	for _, shard := range f.Shards {
		shard.ChangeLeader()
	}
	response, err := f.Send(request, nil)
	require.NoError(t, err)
	require.True(t, f.GetAttributes(f.source).EqualVT(response.SourceDirectory))
	f.requireFileIn(f.destination)
	f.CheckStructure()
}

func TestStagedPrepareThatFollowsRecoveryIsRefused(t *testing.T) {
	f := newFixture(t)
	request := f.NewRequest(f.newRename())
	held, err := f.sendWithoutCommands(request, isStagedPrepare, isDecide)
	require.Error(t, err)
	f.requireFileIn(f.source)
	require.True(t, f.Shards[0].Apply(held[0]).Prepare.MustYield)
	f.CheckStructure()

	_, err = f.Send(request, nil)
	require.NoError(t, err, "the retry of an aborted rename executes it")
	f.requireFileIn(f.destination)
}

func TestStagedNameBlocksRemovalOfItsDirectory(t *testing.T) {
	f := newFixture(t)
	_, err := f.sendWithoutCommands(f.NewRequest(f.newRename()), isDecide)
	require.NoError(t, err)
	require.ErrorIs(t, f.TryMutate(&namespacepb.Remove{
		Directory: root, Name: []byte("destination"), IsDirectory: true,
	}), syscall.ENOTEMPTY)
	f.CheckStructure()
}

func TestStagedRenameReportsTheReplacedFileAsUnlinked(t *testing.T) {
	f := newFixture(t)
	replaced := f.CreateFile(f.destination, "file")
	response := f.Mutate(f.newRename())
	require.Equal(t, replaced, response.ReplacedAttributes.Inode)
	require.Zero(t, response.ReplacedAttributes.LinkCount)
	f.requireFileIn(f.destination)
	f.CheckStructure()
}

func TestStickyBitThatFollowsThePredictionIsObeyed(t *testing.T) {
	f := newFixture(t)
	administrator := f.NewClient()
	f.Caller = &namespacepb.Caller{Uid: 1000, Gid: 1000, CheckPermissions: true}
	f.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		f.BeforePropose = nil
		administrator.Mutate(&namespacepb.SetAttributes{
			Inode: f.source, Changes: &namespacepb.AttributeChanges{Mode: new(uint32(0o1777))},
		})
		return nil
	}
	require.ErrorIs(t, f.TryMutate(f.newRename()), syscall.EPERM)
	f.requireFileIn(f.source)
	f.CheckStructure()
}

func TestRefusedSourceKeepsTimestampsOfDestination(t *testing.T) {
	f := newFixture(t)
	before := f.GetAttributes(f.destination)
	rename := namespacetest.NewRename(f.source, "absent", f.destination, "file")
	rename.SourceHint = &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG}
	require.ErrorIs(t, f.TryMutate(rename), syscall.ENOENT)
	require.True(t, before.EqualVT(f.GetAttributes(f.destination)))
}

func TestStagedRenameTakesOneEntryPerShardBeforeItReturns(t *testing.T) {
	f := newFixture(t)
	sourceIndex, destinationIndex := f.Shards[0].Index, f.Shards[2].Index
	_, err := f.sendWithoutCommands(f.NewRequest(f.newRename()), isDecide)
	require.NoError(t, err)
	require.Equal(t, []uint64{sourceIndex + 1, destinationIndex + 1}, []uint64{f.Shards[0].Index, f.Shards[2].Index})
}

func TestStagingThatFollowsLoggedAbortIsRefused(t *testing.T) {
	f := newFixture(t)
	staging := f.interruptCommit(f.newRename())
	f.requireFileIn(f.source)
	require.True(t, f.Shards[2].Apply(staging).MustRestart)
	f.CheckStructure()
}

func TestCancelDoesNotHideAStagedRename(t *testing.T) {
	f := newFixture(t)
	request := f.NewRequest(f.newRename())
	_, err := f.sendWithoutCommands(request, isDecide)
	require.NoError(t, err)
	cancel := namespacetest.WrapOperation(&namespacepb.Cancel{Inode: f.destination})
	cancel.Id = request.Id
	response, err := f.Send(cancel, nil)
	require.NoError(t, err)
	require.Equal(t, f.file, response.Entry.Inode)
	f.requireFileIn(f.destination)
}

func TestListingDoesNotWaitForTheCommitOfAStagedMutation(t *testing.T) {
	f := newFixture(t)
	f.listDuringStaging(t, f.newRename(), 1)
	f.listDuringStaging(t, f.newUnlink(), 0)
}

// listDuringStaging starts one listing of destination before the staged operation takes effect, and one after.
func (f *fixture) listDuringStaging(t *testing.T, operation any, expectedEntryCount int) {
	listingCount := 0
	listDestination := func() {
		listing, err := f.ReadDirectory(&namespacepb.ReadDirectoryRequest{Directory: f.destination})
		require.NoError(t, err)
		require.Len(t, listing.Entries, expectedEntryCount)
		listingCount++
	}
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		switch {
		case isStagedPrepare(command):
			for len(f.Shards[2].Machine.ListIntents()) == 0 {
				f.Yield()
			}
			f.Go(listDestination)
			f.yieldRepeatedly(500)
		case isDecide(command):
			// The commit is suspended, so a read that waited for it would never end.
			for listDestination(); listingCount < 2; {
				f.Yield()
			}
		}
		return nil
	}
	f.Go(func() { f.Mutate(operation) })
	f.Run()
	require.Equal(t, 2, listingCount)
}

func TestDeletedEntriesIncludeTheTargetOfAStagedRename(t *testing.T) {
	f := newFixture(t)
	replaced := f.CreateFile(f.destination, "file")
	_, err := f.sendWithoutCommands(f.NewRequest(f.newRename()), isDecide)
	require.NoError(t, err)
	listed, err := namespacetest.Read(f.Cluster, f.destination, namespace.Reader.ListNameSpans,
		&namespacepb.ListNameSpansRequest{Directory: f.destination})
	require.NoError(t, err)
	deleted := slices.DeleteFunc(listed.Spans, func(span *namespacepb.NameSpan) bool { return span.EndNs == 0 })
	require.Len(t, deleted, 1)
	require.Equal(t, replaced, deleted[0].Entry.Inode)
}

// newUnlink spans two shards after newRename.
func (f *fixture) newUnlink() *namespacepb.Remove {
	return &namespacepb.Remove{Directory: f.destination, Name: []byte("file")}
}

func TestStagedUnlinkThatReturnedIsCommittedByRecovery(t *testing.T) {
	f := newFixture(t)
	f.Mutate(f.newRename())
	request := f.NewRequest(f.newUnlink())
	_, err := f.sendWithoutCommands(request, isDecide)
	require.NoError(t, err)
	for _, shard := range f.Shards {
		shard.ChangeLeader()
	}
	attributes := f.GetAttributes(f.file)
	require.Zero(t, attributes.LinkCount)
	response, err := f.Send(request, nil)
	require.NoError(t, err)
	require.True(t, attributes.EqualVT(response.State.Attributes))
	_, err = f.Lookup(f.destination, "file")
	require.ErrorIs(t, err, syscall.ENOENT)
	f.CheckStructure()
}

func TestEntryThatFollowsThePredictionPreventsRmdir(t *testing.T) {
	f := newFixture(t)
	creator, linkCount := f.NewClient(), f.GetAttributes(root).LinkCount
	f.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		f.BeforePropose = nil
		creator.CreateFile(f.destination, "late")
		return nil
	}
	require.ErrorIs(t, f.TryMutate(&namespacepb.Remove{
		Directory: root, Name: []byte("destination"), IsDirectory: true,
	}), syscall.ENOTEMPTY)
	require.Equal(t, linkCount, f.GetAttributes(root).LinkCount)
	f.CheckStructure()
}
