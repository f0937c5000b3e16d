package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestLockedRangeKeepsAnotherWritersTruncation(t *testing.T) {
	f := newFile(t)
	base := f.overwrite("0000")
	f.commit(&namespacepb.Commit{BaseVersion: base.Number, KeepSize: new(uint64(2)), Size: 2, IsLockedRange: true})
	patch := f.newPatch(base, 0, "a", true)
	patch.MinMergedSize = new(uint64(0))
	f.requireContent("a0", f.commit(patch))
	patch = f.newPatch(base, 2, "b", true)
	patch.MinMergedSize = new(uint64(0))
	f.requireContent("a0b", f.commit(patch))
}

func TestLockedDraftMergesWithLaterLockedSaves(t *testing.T) {
	f := newFile(t)
	base := f.overwrite("0000")
	draft := f.newPatch(base, 0, "a", true)
	draft.Draft = true
	publication := f.newPatch(f.commit(draft), 1, "b", true)
	publication.ExpectedVersion = &base.Number
	f.commit(f.newPatch(base, 3, "cc", true))
	require.ErrorIs(t, f.TryMutate(publication), syscall.EAGAIN)

	publication.MinMergedSize = new(uint64(2))
	response := f.Mutate(publication)
	f.requireContent("ab0cc", response.State.Version)
	require.True(t, response.IsMerged)
	require.False(t, response.DiscardsSave)
	f.requireContent("abdcc", f.commit(f.newPatch(base, 2, "d", true)))

	f.overwrite("1111")
	require.ErrorIs(t, f.TryMutate(publication), syscall.EAGAIN)
}
