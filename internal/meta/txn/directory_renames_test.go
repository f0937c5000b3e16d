package txn_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestBurstOfDirectoryRenamesLeavesFewIntentsOnTheirSource(t *testing.T) {
	const renameCount, maxIntentCount = 400, 300
	f := newFixture(t)
	for index := range renameCount {
		f.MakeDirectory(f.source, fmt.Sprint(index), 1)
	}
	f.Recover()
	f.DropsDecisions = true
	intentCount := 0
	f.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		source, err := f.Shards[0].NewReader().ReadInode(ids.Inode(f.source))
		intentCount = max(intentCount, len(source.GetUnlinkIntents()))
		return err
	}
	for index := range renameCount {
		name := fmt.Sprint(index)
		f.Go(func() { f.NewClient().Mutate(namespacetest.NewRename(f.source, name, f.destination, name)) })
	}
	f.Run()
	require.LessOrEqual(t, intentCount, maxIntentCount)
	require.EqualValues(t, 2, f.GetAttributes(f.source).LinkCount)
	require.EqualValues(t, 2+renameCount, f.GetAttributes(f.destination).LinkCount)
	f.CheckStructure()
}

func TestRenameOntoNonemptyDirectoryKeepsTheMtimes(t *testing.T) {
	for targetShard := range 3 {
		f := newFixture(t)
		f.MakeDirectory(f.source, "moved", 0)
		f.CreateFile(f.MakeDirectory(f.destination, "target", targetShard), "file")
		listMtimes := func() []int64 {
			return []int64{f.GetAttributes(f.source).MtimeNs, f.GetAttributes(f.destination).MtimeNs}
		}
		oldMtimes := listMtimes()
		f.AdvanceClock(time.Second)
		err := f.TryMutate(namespacetest.NewRename(f.source, "moved", f.destination, "target"))
		require.ErrorIs(t, err, syscall.ENOTEMPTY)
		require.Equal(t, oldMtimes, listMtimes(), "target on shard %d", targetShard)
	}
}
