package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestBytesSavedAfterAnUnlinkCountAsHistoryAndAreTrimmed(t *testing.T) {
	f := newFile(t)
	f.epoch = 1
	f.Mutate(newUnlink(root, "file"))
	for _, content := range []string{"tiny", "scratch", "s", "written"} {
		f.overwrite(content)
	}
	f.runCycle(f.epoch+1, time.Hour)
	f.requireMarks("written")
	require.EqualValues(t, len("written"), f.listHistories()[0].Bytes)

	request := &namespacepb.ReclaimRequest{Trim: &namespacepb.HistoryTrim{}}
	history := f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}}).Reclaim.History
	require.Zero(t, history.Bytes)
	f.requireMarks()
	f.CheckStructure()
}

func TestHistoryOfAFileThatGrewAfterItsUnlinkPassesTheCheck(t *testing.T) {
	f := newFile(t)
	f.epoch = 1
	f.overwrite("named")
	namedNs := f.Now()
	f.Mutate(newUnlink(root, "file"))
	f.commit(&namespacepb.Commit{Mode: appendMode, Size: 2, Extents: f.makeExtents(0, "++")})
	f.overwrite("without a name")
	f.overwrite("still without a name")
	f.runCycle(f.epoch+1, time.Hour)
	f.requirePastContent("named", namedNs, false)
	checked, err := f.shard.NewReader().CheckHistory(&namespacepb.CheckHistoryRequest{})
	require.NoError(t, err)
	require.Empty(t, checked.Problems)
}

// commitThroughDrafts writes each of parts in its own commit, from offset 0 on.
func (f *file) commitThroughDrafts(baseVersion, size uint64, parts ...string) (response *namespacepb.MutateResponse) {
	var offset uint64
	for index, part := range parts {
		response = f.Mutate(&namespacepb.Commit{
			Inode: f.inode, BaseVersion: baseVersion, Size: size, Extents: f.makeExtents(offset, part),
			Draft: index < len(parts)-1,
		})
		baseVersion, offset = response.State.Version.Number, offset+uint64(len(part))
	}
	return response
}

func TestRewriteThroughDraftsCountsTheWholeReplacedVersion(t *testing.T) {
	f := newFile(t)
	f.epoch = 1
	f.overwrite("1234567")
	f.commitThroughDrafts(0, 7, "abc", "def", "g")
	f.runCycle(f.epoch+1, time.Hour)
	require.EqualValues(t, 7, f.listHistories()[0].Bytes)
}

func TestOnlyAPartialUpdateThroughDraftsMarksTheSaveThatItDiscards(t *testing.T) {
	f := newFile(t)
	f.epoch = 1
	base := f.overwrite("1234").Number
	require.False(t, f.commitThroughDrafts(base, 4, "a", "b").DiscardsSave)
	require.True(t, f.commitThroughDrafts(base, 4, "c", "d", "e").DiscardsSave)
	require.False(t, f.commitThroughDrafts(base, 4, "f", "g", "hi").DiscardsSave)
}

func TestReclaimReportsTheBytesOfExpiredHistory(t *testing.T) {
	f := newFile(t)
	f.epoch = 1
	f.overwrite("replaced")
	f.overwrite("live")
	f.runCycle(f.epoch+1, time.Hour)
	reclaim := &shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: new(namespacepb.ReclaimRequest)}}
	require.EqualValues(t, len("replaced"), f.shard.Apply(reclaim).Reclaim.FreedBytes)
	require.Zero(t, f.shard.Apply(reclaim).Reclaim.FreedBytes)
}
