package txn_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// newHintedRename returns a rename that keeps the name, with the hints of a client that has leases.
func (f *fixture) newHintedRename(source uint64, name string, destination uint64) *namespacepb.Rename {
	rename := namespacetest.NewRename(source, name, destination, name)
	entry, err := f.Lookup(source, name)
	require.NoError(f.T, err)
	rename.SourceHint, rename.SourceDirectoryHint = entry, f.GetAttributes(source)
	if entry.IsDirectory() {
		rename.MovedDirectoryHint = f.GetAttributes(entry.Inode)
	}
	return rename
}

func newMkdir(parent uint64, name string) *namespacepb.Create {
	return &namespacepb.Create{Directory: parent, Name: []byte(name), Mode: syscall.S_IFDIR | 0o777}
}

// newWarmFixture also has destination/empty and source/leaf on shard 0, so shard 2 has called shard 0.
func newWarmFixture(t *testing.T) (f *fixture, empty uint64) {
	f = newFixture(t)
	empty = f.MakeDirectory(f.destination, "empty", 0)
	f.CreateFile(f.MakeDirectory(f.source, "leaf", 0), "output")
	f.Recover()
	return f, empty
}

func TestHintedMutationMakesOneCallAndSurvivesItsCoordinator(t *testing.T) {
	for name, newOperation := range map[string]func(f *fixture, empty uint64) any{
		"rename file": func(f *fixture, _ uint64) any { return f.newHintedRename(f.source, "file", f.destination) },
		"rename leaf": func(f *fixture, _ uint64) any { return f.newHintedRename(f.source, "leaf", f.destination) },
		"mkdir":       func(f *fixture, _ uint64) any { return newMkdir(f.destination, "new") },
		"rmdir": func(f *fixture, empty uint64) any {
			return &namespacepb.Remove{
				Directory: f.destination, Name: []byte("empty"), IsDirectory: true, EmptyDirectoryHint: empty,
			}
		},
		"link": func(f *fixture, _ uint64) any {
			return &namespacepb.Link{
				Directory: f.destination, Name: []byte("link"), AttributesHint: f.GetAttributes(f.file),
				Entry: &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG},
			}
		},
		"unlink": func(f *fixture, _ uint64) any {
			f.Mutate(f.newRename())
			return f.newUnlink()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, empty := newWarmFixture(t)
			request := f.NewRequest(newOperation(f, empty))
			callCount := f.PrepareCallCount
			_, err := f.sendWithoutCommands(request, isDecide)
			require.NoError(t, err)
			require.Equal(t, callCount+1, f.PrepareCallCount)

			for _, shard := range f.Shards {
				shard.ChangeLeader()
			}
			response, err := f.Send(request, nil)
			require.NoError(t, err)
			if request.GetRename() == nil || response.Entry.IsDirectory() {
				require.True(t, f.GetAttributes(response.Entry.Inode).EqualVT(response.State.Attributes))
			}
			f.CheckStructure()
		})
	}
}

func TestStaleHintDoesNotBypassTheStickyBit(t *testing.T) {
	f, _ := newWarmFixture(t)
	rename := f.newHintedRename(f.source, "file", f.destination)
	sticky := &namespacepb.AttributeChanges{Mode: new(uint32(0o1777))}
	f.Mutate(&namespacepb.SetAttributes{Inode: f.source, Changes: sticky})
	f.Caller = &namespacepb.Caller{Uid: 1000, Gid: 1000, CheckPermissions: true}
	require.ErrorIs(t, f.TryMutate(rename), syscall.EPERM)
	f.requireFileIn(f.source)
	f.CheckStructure()
}

func TestRefusalThatTheHintsShowKeepsTimestamps(t *testing.T) {
	f, empty := newWarmFixture(t)
	f.CreateFile(empty, "file")
	readOnly := &namespacepb.AttributeChanges{Mode: new(uint32(0o555))}
	f.Mutate(&namespacepb.SetAttributes{Inode: f.source, Changes: readOnly})
	before := f.GetAttributes(f.destination)
	f.Caller = &namespacepb.Caller{Uid: 1000, Gid: 1000, CheckPermissions: true}
	require.ErrorIs(t, f.TryMutate(f.newHintedRename(f.source, "file", f.destination)), syscall.EACCES)
	rmdir := &namespacepb.Remove{Directory: f.destination, Name: []byte("empty"), IsDirectory: true}
	require.ErrorIs(t, f.TryMutate(rmdir), syscall.ENOTEMPTY)
	require.True(t, before.EqualVT(f.GetAttributes(f.destination)))
}

func TestRefusalAfterAStaleHintKeepsTheMtime(t *testing.T) {
	f, empty := newWarmFixture(t)
	operations := map[any]error{
		f.newHintedRename(f.source, "file", f.destination): syscall.ENOENT,
		&namespacepb.Remove{
			Directory: f.destination, Name: []byte("empty"), IsDirectory: true, EmptyDirectoryHint: empty,
		}: syscall.ENOTEMPTY,
		&namespacepb.Link{
			Directory: f.destination, Name: []byte("link"), AttributesHint: f.GetAttributes(f.file),
			Entry: &namespacepb.Entry{Inode: f.file, Type: syscall.S_IFREG},
		}: syscall.ENOENT,
	}
	f.CreateFile(empty, "file")
	f.Mutate(&namespacepb.Remove{Directory: f.source, Name: []byte("file")})
	expectedMtimeNs := f.GetAttributes(f.destination).MtimeNs
	for operation, expectedErr := range operations {
		require.ErrorIs(t, f.TryMutate(operation), expectedErr)
		require.Equal(t, expectedMtimeNs, f.GetAttributes(f.destination).MtimeNs, "%T", operation)
	}
	f.CheckStructure()
}

func TestOverlappingAbortsRestoreOnlyTheirOwnMtimes(t *testing.T) {
	for _, hasLaterChange := range []bool{false, true} {
		for firstIndex := range 2 {
			f, _ := newWarmFixture(t)
			expectedMtimeNs := f.GetAttributes(f.destination).MtimeNs
			var requests []*namespacepb.MutateRequest
			for _, name := range []string{"a", "b"} {
				f.CreateFile(f.source, name)
				requests = append(requests, f.NewClient().NewRequest(f.newHintedRename(f.source, name, f.destination)))
				f.Mutate(&namespacepb.Remove{Directory: f.source, Name: []byte(name)})
			}
			var aborts []*shardpb.Command
			for _, request := range requests {
				held, err := f.sendWithoutCommands(request, isDecide)
				require.Error(t, err)
				aborts = append(aborts, held...)
			}
			if hasLaterChange {
				f.CreateFile(f.destination, "later")
				expectedMtimeNs = f.GetAttributes(f.destination).MtimeNs
			}
			f.Shards[2].Apply(aborts[firstIndex])
			f.Shards[2].ChangeLeader()
			f.Shards[2].Apply(aborts[1-firstIndex])
			require.Equal(t, expectedMtimeNs, f.GetAttributes(f.destination).MtimeNs)
		}
	}
}

func TestReservedInodeIsCreatedOnce(t *testing.T) {
	f, _ := newWarmFixture(t)
	var prepare *shardpb.Command
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if isStagedPrepare(command) {
			prepare = command.CloneVT()
		}
		return nil
	}
	f.CreateFile(f.MakeDirectory(f.destination, "new", 0), "file")
	f.Recover()
	require.True(t, f.Shards[0].Apply(prepare).Prepare.MustYield)
	f.CheckStructure()
}

func TestStaleLeafHintFormsNoCycle(t *testing.T) {
	f, _ := newWarmFixture(t)
	rename := f.newHintedRename(f.source, "leaf", 0)
	rename.DestinationDirectory = f.MakeDirectory(rename.SourceHint.Inode, "child", 2)
	require.ErrorIs(t, f.TryMutate(rename), syscall.EINVAL)
	f.CheckStructure()
}

// The destination moves under the source as a leaf, between the other move's walk and its commit.
func TestLeafMoveAfterAWalkFormsNoCycle(t *testing.T) {
	f := newFixture(t)
	child, other := f.MakeDirectory(f.source, "child", 0), f.NewClient()
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if command.GetMutation() != nil {
			f.BeforePropose = nil
			other.Mutate(namespacetest.NewRename(root, "destination", child, "destination"))
		}
		return nil
	}
	require.ErrorIs(t, f.TryMutate(namespacetest.NewRename(root, "source", f.destination, "source")), syscall.EINVAL)
	f.CheckStructure()
}

// Otherwise the destination could move into the new subdirectory, also as a leaf.
func TestMovingLeafGainsNoSubdirectory(t *testing.T) {
	f, _ := newWarmFixture(t)
	rename := f.newHintedRename(f.source, "leaf", f.destination)
	_, err := f.sendWithoutCommands(f.NewRequest(rename), isDecide)
	require.NoError(t, err)
	mkdir := &shardpb.Mutation{Request: f.NewClient().NewRequest(newMkdir(rename.SourceHint.Inode, "child"))}
	require.NotNil(t, f.Shards[0].Apply(&shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mkdir}}).Blocker)
	f.CheckStructure()
}

// newThreeShardFixture also has destination/file, whose inode is on shard 1.
func newThreeShardFixture(t *testing.T) (f *fixture, replaced uint64) {
	f = newFixture(t)
	replaced = f.CreateFile(root, "file")
	f.Mutate(namespacetest.NewRename(root, "file", f.destination, "file"))
	f.Recover()
	return f, replaced
}

func TestStagedRenameOverThreeShardsSurvivesItsCoordinator(t *testing.T) {
	f, replaced := newThreeShardFixture(t)
	request := f.NewRequest(f.newRename())
	_, err := f.sendWithoutCommands(request, isDecide)
	require.NoError(t, err)
	for _, shard := range f.Shards {
		shard.ChangeLeader()
	}
	require.Zero(t, f.GetAttributes(replaced).LinkCount)
	response, err := f.Send(request, nil)
	require.NoError(t, err)
	require.True(t, f.GetAttributes(replaced).EqualVT(response.ReplacedAttributes))
	f.requireFileIn(f.destination)
	f.CheckStructure()
}

func TestRecoveryAbortsUnlessEveryParticipantHasIntents(t *testing.T) {
	f, replaced := newThreeShardFixture(t)
	removesLink := func(command *shardpb.Command) bool {
		return isStagedPrepare(command) && command.GetPrepare().Steps[0].GetRemoveLink() != 0
	}
	held, err := f.sendWithoutCommands(f.NewRequest(f.newRename()), removesLink, isDecide)
	require.Error(t, err)
	entry, err := f.Lookup(f.destination, "file")
	require.NoError(t, err)
	require.Equal(t, replaced, entry.Inode)
	require.True(t, f.Shards[1].Apply(held[0]).Prepare.MustYield)
	f.CheckStructure()
}

func TestConcurrentRenamesOntoOneNameDoNotAbort(t *testing.T) {
	f, _ := newThreeShardFixture(t)
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		f.CreateFile(f.source, name)
		f.Go(func() { f.NewClient().Mutate(namespacetest.NewRename(f.source, name, f.destination, "file")) })
	}
	sequentialCount := 0
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if command.GetPrepare() != nil && !isStagedPrepare(command) {
			sequentialCount++
		}
		return nil
	}
	f.Run()
	require.Zero(t, sequentialCount)
	f.CheckStructure()
}
