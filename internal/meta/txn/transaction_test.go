package txn_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const root = namespacetest.Root

// fixture has the directories source on shard 0 and destination on shard 2, and
// source/file. The root is on shard 1.
type fixture struct {
	*namespacetest.Client
	source, destination, file uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Client: namespacetest.NewCluster(t, 3, 1).NewClient()}
	f.source, f.destination = f.MakeDirectory(root, "source", 0), f.MakeDirectory(root, "destination", 2)
	f.file = f.CreateFile(f.source, "file")
	f.Recover()
	return f
}

func (f *fixture) newRename() *namespacepb.Rename {
	return namespacetest.NewRename(f.source, "file", f.destination, "file")
}

// newSequentialRename returns a rename that is not staged, because its hint is wrong.
func (f *fixture) newSequentialRename() *namespacepb.Rename {
	rename := f.newRename()
	rename.SourceHint = &namespacepb.Entry{Inode: f.file + 1, Type: syscall.S_IFREG}
	return rename
}

// interruptSequentialCommit is interruptCommit for newSequentialRename.
func (f *fixture) interruptSequentialCommit() *shardpb.Command {
	commit := f.interruptCommit(f.newSequentialRename())
	require.Nil(f.T, commit.GetMutation().Staging)
	return commit
}

// requireFileIn checks that exactly one of the two directories has the file.
func (f *fixture) requireFileIn(expected uint64) {
	for _, directory := range []uint64{f.source, f.destination} {
		if entry, err := f.Lookup(directory, "file"); directory == expected {
			require.Equal(f.T, f.file, entry.GetInode())
		} else {
			require.ErrorIs(f.T, err, syscall.ENOENT)
		}
	}
}

// interruptCommit prepares an operation, and returns the commit that its
// coordinator proposed with an unknown outcome.
func (f *fixture) interruptCommit(operation any) (commit *shardpb.Command) {
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if command.GetMutation().GetTransaction() == nil {
			return nil
		}
		commit = command.CloneVT()
		return fserr.New(fserr.Unavailable, "the leader has failed")
	}
	_, err := f.SendOnce(f.NewRequest(operation), nil)
	require.Error(f.T, err)
	f.BeforePropose = nil
	return commit
}

func TestReaderThatMeetsCommittedIntentSeesTheRename(t *testing.T) {
	f := newFixture(t)
	f.DropsDecisions = true
	f.Mutate(f.newRename())
	require.Len(t, f.Shards[0].Machine.ListIntents(), 1)
	listing, err := namespacetest.Read(f.Cluster, f.source, namespace.Reader.ReadDirectory,
		&namespacepb.ReadDirectoryRequest{Directory: f.source})
	require.NoError(t, err)
	require.Empty(t, listing.Entries)
	f.requireFileIn(f.destination)
	f.CheckStructure()
}

func TestCommitThatFollowsLoggedAbortIsRefused(t *testing.T) {
	f := newFixture(t)
	commit := f.interruptSequentialCommit()
	f.requireFileIn(f.source)
	require.True(t, f.Shards[2].Apply(commit).MustRestart)
	f.requireFileIn(f.source)
	f.CheckStructure()
}

func TestRecoveryFinishesCommitOfDeadCoordinator(t *testing.T) {
	f := newFixture(t)
	require.NotNil(t, f.Shards[2].Apply(f.interruptSequentialCommit()).Decision)
	for _, shard := range f.Shards {
		shard.ChangeLeader()
	}
	f.CheckStructure()
	f.requireFileIn(f.destination)
}

func TestParticipantGetsEachDecisionOnce(t *testing.T) {
	for _, dropsDecisions := range []bool{false, true} {
		f := newFixture(t)
		f.Recover()
		f.DropsDecisions, f.ResolveCallCount = dropsDecisions, 0
		f.Mutate(f.newRename())
		f.Recover()
		require.Equal(t, 1, f.ResolveCallCount, "dropsDecisions is %v", dropsDecisions)
	}
}

func TestRetryOfCommittedRenameGetsStoredResult(t *testing.T) {
	f := newFixture(t)
	request := f.NewRequest(f.newRename())
	first, err := f.Send(request, nil)
	require.NoError(t, err)
	f.Recover()
	f.Shards[2].ChangeLeader()
	second, err := f.Send(request, nil)
	require.NoError(t, err)
	require.True(t, first.EqualVT(second))
}

func TestLateDuplicatePrepareChangesLinkCountOnce(t *testing.T) {
	f := newFixture(t)
	var prepare *shardpb.Command
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if command.GetPrepare() != nil {
			prepare = command
		}
		return nil
	}
	f.Mutate(&namespacepb.Link{
		Directory: f.destination, Name: []byte("link"), Entry: &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG},
	})
	f.Run()
	require.NotZero(t, f.Shards[0].Apply(prepare).Prepare.Index)
	f.CheckStructure()
	require.EqualValues(t, 2, f.GetAttributes(f.file).LinkCount)
}

func TestStatAfterRemoteUnlinkSeesLowerLinkCount(t *testing.T) {
	f := newFixture(t)
	f.Mutate(f.newRename())
	f.DropsDecisions = true
	response := f.Mutate(&namespacepb.Remove{Directory: f.destination, Name: []byte("file")})
	require.Zero(t, response.State.Attributes.LinkCount)
	require.Zero(t, f.GetAttributes(f.file).LinkCount)
}

func TestListingOmitsStateThatTransactionIsChanging(t *testing.T) {
	f := newFixture(t)
	link := &namespacepb.Link{
		Directory: f.destination, Name: []byte("file"), Entry: &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG},
	}
	f.interruptCommit(link)
	listing, err := f.Shards[0].NewReader().ReadDirectory(&namespacepb.ReadDirectoryRequest{
		Directory: f.source, WithStates: true,
	})
	require.NoError(t, err)
	require.Nil(t, listing.Entries[0].State)
	require.EqualValues(t, 1, f.GetAttributes(f.file).LinkCount)
}

func TestLastUnlinkWaitsForPendingLink(t *testing.T) {
	f := newFixture(t)
	commit := f.interruptCommit(&namespacepb.Link{
		Directory: f.destination, Name: []byte("file"), Entry: &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG},
	})
	require.Zero(t, f.Mutate(&namespacepb.Remove{Directory: f.source, Name: []byte("file")}).State.Attributes.LinkCount)
	require.True(t, f.Shards[2].Apply(commit).MustRestart)
	f.CheckStructure()
}

func TestRemoveIntentBlocksCreate(t *testing.T) {
	f := newFixture(t)
	commit := f.interruptCommit(&namespacepb.Remove{Directory: root, Name: []byte("destination"), IsDirectory: true})
	create := f.NewRequest(&namespacepb.Create{Directory: f.destination, Name: []byte("late"), Mode: syscall.S_IFREG})
	require.NotNil(t, f.Shards[2].Apply(&shardpb.Command{
		Action: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{Request: create}},
	}).Blocker)
	require.NoError(t, f.Shards[1].Apply(commit).Err)
	_, err := f.Send(create, nil)
	require.ErrorIs(t, err, syscall.ENOENT)
	f.CheckStructure()
}

func TestRefusedRenameKeepsTimestamps(t *testing.T) {
	f := newFixture(t)
	f.CreateFile(f.destination, "file")
	directory, file := f.GetAttributes(f.source), f.GetAttributes(f.file)
	rename := f.newRename()
	rename.NoReplace = true
	require.ErrorIs(t, f.TryMutate(rename), syscall.EEXIST)
	f.Recover()
	require.True(t, directory.EqualVT(f.GetAttributes(f.source)))
	require.True(t, file.EqualVT(f.GetAttributes(f.file)))
}

func TestSequentialRenameTakesOneEntryPerShardBeforeItReturns(t *testing.T) {
	f := newFixture(t)
	sourceIndex, destinationIndex := f.Shards[0].Index, f.Shards[2].Index
	f.Mutate(f.newSequentialRename())
	require.Equal(t, []uint64{sourceIndex + 1, destinationIndex + 1}, []uint64{f.Shards[0].Index, f.Shards[2].Index})
}

func TestMoveUnderItselfGivesEINVAL(t *testing.T) {
	f := newFixture(t)
	descendant := f.MakeDirectory(f.MakeDirectory(f.source, "child", 1), "grandchild", 2)
	require.ErrorIs(t, f.TryMutate(namespacetest.NewRename(root, "source", descendant, "x")), syscall.EINVAL)
	require.ErrorIs(t, f.TryMutate(namespacetest.NewRename(root, "source", f.source, "x")), syscall.EINVAL)
	f.CheckStructure()
}

// Directory i moves under a child of directory i+1, so all moves together close a cycle.
func TestConcurrentMovesCloseNoCycle(t *testing.T) {
	for seed := range uint64(100) {
		cluster := namespacetest.NewCluster(t, 3, seed)
		client := cluster.NewClient()
		children := make([]uint64, 2+seed%3)
		for index := range children {
			directory := client.MakeDirectory(root, fmt.Sprint(index), cluster.Random.IntN(3))
			children[index] = client.MakeDirectory(directory, "child", cluster.Random.IntN(3))
		}
		refusedCount := 0
		for index := range children {
			cluster.Go(func() {
				err := cluster.NewClient().TryMutate(namespacetest.NewRename(root, fmt.Sprint(index),
					children[(index+1)%len(children)], "moved"))
				if errors.Is(err, syscall.EINVAL) {
					refusedCount++
				} else {
					require.NoError(t, err)
				}
			})
		}
		cluster.CheckStructure()
		require.Equal(t, 1, refusedCount, "seed %d", seed)
	}
}

// The walk reads child's parent before child leaves it, and parent's after parent
// has moved under source. It thus meets source, which never was an ancestor of child.
func TestWalkOverChangedPointersDoesNotGiveEINVAL(t *testing.T) {
	f := newFixture(t)
	subdirectory := f.MakeDirectory(f.source, "subdirectory", 0) // The move of a leaf would need no walk.
	parent := f.MakeDirectory(root, "parent", 1)
	child := f.MakeDirectory(parent, "child", 2)
	commit := f.interruptCommit(namespacetest.NewRename(root, "parent", subdirectory, "parent"))
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if command.GetAbort() != nil {
			f.BeforePropose = nil
			f.NewClient().Mutate(namespacetest.NewRename(parent, "child", root, "child"))
			require.NotNil(t, f.Shards[0].Apply(commit).Decision)
		}
		return nil
	}
	f.Mutate(namespacetest.NewRename(root, "source", child, "source"))
	require.Nil(t, f.BeforePropose)
	f.CheckStructure()
}

// The directory is never both full and at the name that is removed.
func TestDirectoryThatIsFullOnlyUnderAnotherNameIsRemoved(t *testing.T) {
	f := newFixture(t)
	other := f.NewClient()
	directory := f.MakeDirectory(f.source, "directory", 2)
	f.Recover()
	renameBack := func(*namespacetest.Shard, *shardpb.Command) error {
		f.BeforePropose = nil
		other.Mutate(&namespacepb.Remove{Directory: directory, Name: []byte("file")})
		other.Mutate(namespacetest.NewRename(f.source, "away", f.source, "directory"))
		return nil
	}
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		require.NotNil(t, command.GetPrepare())
		f.BeforePropose = nil
		other.Mutate(namespacetest.NewRename(f.source, "directory", f.source, "away"))
		other.CreateFile(directory, "file")
		f.BeforePropose = renameBack
		return nil
	}
	f.Mutate(&namespacepb.Remove{Directory: f.source, Name: []byte("directory"), IsDirectory: true})
	f.CheckStructure()
}

func TestCancelledMutationNeverTakesEffect(t *testing.T) {
	f := newFixture(t)
	commit := f.interruptSequentialCommit()
	cancel := namespacetest.WrapOperation(&namespacepb.Cancel{Inode: f.destination})
	cancel.Id = commit.GetMutation().Request.Id
	_, err := f.Send(cancel, nil)
	require.ErrorIs(t, err, syscall.ECANCELED)
	require.ErrorIs(t, f.Shards[2].Apply(commit).Err, syscall.ECANCELED)
	f.requireFileIn(f.source)
	f.CheckStructure()
}
