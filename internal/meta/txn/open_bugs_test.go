package txn_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestStatDuringAFailingRenameHasTheOldMtime(t *testing.T) {
	f, _ := newWarmFixture(t)
	rename := f.newHintedRename(f.source, "file", f.destination)
	f.Mutate(&namespacepb.Remove{Directory: f.source, Name: []byte("file")})
	oldMtimeNs, hasOtherMtime := f.GetAttributes(f.destination).MtimeNs, false
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if isDecide(command) {
			hasOtherMtime = f.GetAttributes(f.destination).MtimeNs != oldMtimeNs
		}
		return nil
	}
	require.ErrorIs(t, f.TryMutate(rename), syscall.ENOENT)
	require.Equal(t, oldMtimeNs, f.GetAttributes(f.destination).MtimeNs)
	knownbug.ExpectFailure(t, "item-19", hasOtherMtime, "stat shows an mtime that the abort then restores")
}

func TestDirectoryThatGrewWhileSplitsWereImpossibleCanSplit(t *testing.T) {
	f := newSplitFixture(t)
	reader := f.Shards[1].NewReader()
	directory, err := reader.ReadInode(ids.Inode(f.directory))
	require.NoError(t, err)
	require.True(t, reader.CanSplit(directory))
	directory.EntryCount = 70000
	knownbug.ExpectFailure(t, "item-46", !reader.CanSplit(directory), "a directory of 70,000 entries never splits")
}
