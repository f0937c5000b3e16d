package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// newPatch returns a commit that overwrites a part of base.
func (f *file) newPatch(base *namespacepb.Version, offset uint64, content string, isLocked bool) *namespacepb.Commit {
	return &namespacepb.Commit{
		Inode: f.inode, BaseVersion: base.Number, Size: max(base.Size, offset+uint64(len(content))),
		Extents: f.makeExtents(offset, content), IsLockedRange: isLocked,
	}
}

func TestLockedRangesMergeOnlyOverLockedRanges(t *testing.T) {
	f := newFile(t)
	base := f.overwrite("0000")
	f.commit(f.newPatch(base, 4, "aa", true))
	f.requireContent("b000aa", f.commit(f.newPatch(base, 0, "b", true)))
	truncation := &namespacepb.Commit{BaseVersion: base.Number, KeepSize: new(uint64(2)), Size: 2, IsLockedRange: true}
	f.requireContent("b0", f.commit(truncation))

	f.overwrite("1111")
	response := f.Mutate(f.newPatch(base, 1, "c", true))
	f.requireContent("0c00", response.State.Version)
	require.False(t, response.IsMerged)
	require.True(t, response.DiscardsSave)
}

func TestOnlyAStalePartialUpdateDiscardsASave(t *testing.T) {
	f := newFile(t)
	base := f.overwrite("0000")
	require.False(t, f.Mutate(f.newPatch(base, 0, "a", false)).DiscardsSave)
	require.True(t, f.Mutate(f.newPatch(base, 1, "b", false)).DiscardsSave)
	require.False(t, f.Mutate(f.newPatch(base, 0, "cccc", false)).DiscardsSave)

	history, err := f.shard.NewReader().ListVersions(&namespacepb.ListVersionsRequest{Inode: f.inode})
	require.NoError(t, err)
	var flags []bool
	for _, retained := range history.Versions {
		flags = append(flags, retained.IsDiscarded)
	}
	require.Equal(t, []bool{false, true, false}, flags)
}

func TestConditionalCommitNeedsTheExpectedVersion(t *testing.T) {
	f := newFile(t)
	base := f.overwrite("00")
	commit := f.newPatch(base, 2, "a", false)
	commit.ExpectedVersion = &base.Number
	f.requireContent("00a", f.commit(commit))
	require.ErrorIs(t, f.TryMutate(commit), syscall.EAGAIN)
}

func TestRequestedChangeTimeNeverGoesBackward(t *testing.T) {
	f := newFile(t)
	previous := f.Mutate(&namespacepb.Commit{Inode: f.inode}).State.Attributes.CtimeNs
	for _, step := range []struct{ requested, expected int64 }{{previous + 5, previous + 5}, {1, previous + 6}} {
		response := f.Mutate(&namespacepb.Commit{Inode: f.inode, CtimeNs: step.requested})
		require.Equal(t, step.expected, response.State.Attributes.CtimeNs)
	}
}
