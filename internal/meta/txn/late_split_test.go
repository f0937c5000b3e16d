package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestDirectoryThatGrewWhileSplitsWereImpossibleCanSplit(t *testing.T) {
	f := newSplitFixture(t)
	reader := f.Shards[1].NewReader()
	directory, err := reader.ReadInode(ids.Inode(f.directory))
	require.NoError(t, err)
	require.True(t, reader.CanSplit(directory))
	directory.EntryCount = 70000
	knownbug.ExpectFailure(t, "item-46", !reader.CanSplit(directory), "a directory of 70,000 entries never splits")
}
