package namespace_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const decade = 10 * 365 * 24 * time.Hour

func (f *file) tryReadPast(timeNs int64, isBeforeUpgrade bool) (string, error) {
	request := &namespacepb.GetPastInodeRequest{Inode: f.inode, TimeNs: timeNs, IsBeforeUpgrade: isBeforeUpgrade}
	past, err := f.shard.NewReader().GetPastInode(request)
	if err != nil {
		return "", err
	}
	content, err := f.tryRead(past.State.Version.Number)
	return content[:past.State.Attributes.Size], err
}

func (f *file) requirePastContent(expected string, timeNs int64, isBeforeUpgrade bool) {
	f.T.Helper()
	actual, err := f.tryReadPast(timeNs, isBeforeUpgrade)
	require.NoError(f.T, err)
	require.Equal(f.T, expected, actual)
}

func (f *file) listHistories() []*namespacepb.ProjectHistory {
	response, err := f.shard.NewReader().ListProjectHistories(nil)
	require.NoError(f.T, err)
	return response.Histories
}

func TestRetentionCountsOnlyUptimeOfControlLeaders(t *testing.T) {
	f := newFile(t)
	f.overwrite("old")
	f.overwrite("new")
	for _, step := range []struct {
		term   uint64
		uptime time.Duration
	}{{5, time.Hour}, {5, 100 * time.Minute}, {5, 0}, {2, 9 * time.Hour}, {2, 9*time.Hour + 19*time.Minute}} {
		f.term, f.uptime = step.term, step.uptime
		f.AdvanceClock(decade)
		f.runCycle(f.epoch+1, time.Hour)
		f.runCycle(f.epoch+1, time.Hour)
		f.requireMarks("new", "old")
	}
	f.uptime += time.Minute
	f.runCycle(f.epoch+1, time.Hour)
	f.requireMarks("new")
	require.Empty(t, f.listHistories())
}

func TestFormat1HistoryFromFutureIsReadableAndExpires(t *testing.T) {
	c := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format1).NewClient()
	f := &file{Client: c, inode: c.CreateFile(root, "file"), shard: c.Shards[0], epoch: 1}
	f.AdvanceClock(decade)
	f.overwrite("first")
	firstNs := f.Now()
	f.overwrite("second")
	f.AdvanceClock(-decade)
	f.RaiseFormat()
	secondNs := f.Now()
	f.overwrite("third")
	f.runCycle(f.epoch+1, time.Hour)
	f.requirePastContent("first", firstNs, true)
	f.requirePastContent("second", secondNs, false)
	require.EqualValues(t, len("first")+len("second"), f.listHistories()[0].Bytes)

	f.uptime += time.Hour
	f.runCycle(f.epoch+1, time.Hour)
	f.requireMarks("third")
}

func TestTrimDiscardsOldestItemsOfOneProject(t *testing.T) {
	f := newFile(t)
	f.epoch = 1
	f.overwrite("other")
	f.overwrite("live")
	project := f.MakeDirectory(root, "project", 0)
	f.Mutate(newChange(project, &namespacepb.AttributeChanges{Project: &project}))
	f.inode = f.CreateFile(project, "file")
	f.overwrite("aaaa")
	discardedNs := f.Now()
	f.overwrite("bb")
	retainedNs := f.Now()
	base := f.commit(&namespacepb.Commit{Mode: appendMode, Size: 2, Extents: f.makeExtents(0, "cc")})
	f.commit(&namespacepb.Commit{BaseVersion: base.Number, Size: 4, Extents: f.makeExtents(0, "d")})
	f.runCycle(f.epoch+1, time.Hour)
	require.EqualValues(t, 4+1, f.listHistories()[1].Bytes, "a partial update counts only the bytes that it replaced")

	request := &namespacepb.ReclaimRequest{Trim: &namespacepb.HistoryTrim{Project: project, MaxBytes: 3}}
	for range 2 {
		history := f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}}).Reclaim.History
		require.EqualValues(t, 4, history.DiscardedBytes)
		require.Greater(t, history.CompleteSinceNs, discardedNs)
	}
	f.requireMarks("bb", "cc", "d", "live", "other")
	f.requirePastContent("bb", retainedNs, false)
	_, err := f.tryReadPast(discardedNs, false)
	require.ErrorIs(t, err, syscall.ESTALE)
}

func TestTrimByItemCountDiscardsHistoryWithoutBytes(t *testing.T) {
	f := newFile(t)
	f.Mutate(namespacetest.NewRename(root, "file", root, "second"))
	f.Mutate(namespacetest.NewRename(root, "second", root, "third"))
	f.runCycle(2, time.Hour)
	require.EqualValues(t, 2, f.listHistories()[0].ItemCount)

	request := &namespacepb.ReclaimRequest{Trim: &namespacepb.HistoryTrim{MaxItemCount: new(int64(1))}}
	for range 2 {
		history := f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}}).Reclaim.History
		require.EqualValues(t, 1, history.ItemCount)
		require.EqualValues(t, 1, history.DiscardedItemCount)
	}
	response, err := f.shard.NewReader().ListNameSpans(&namespacepb.ListNameSpansRequest{Directory: root})
	require.NoError(t, err)
	var names []string
	for _, span := range response.Spans {
		names = append(names, string(span.Name))
	}
	require.Equal(t, []string{"third", "second"}, names)
}

func TestCheckHistoryFindsMissingRecord(t *testing.T) {
	f := newFile(t)
	f.Mutate(namespacetest.NewRename(root, "file", root, "renamed"))
	f.runCycle(2, time.Hour)
	for expectedCount := range 2 {
		response, err := f.shard.NewReader().CheckHistory(&namespacepb.CheckHistoryRequest{})
		require.NoError(t, err)
		require.Len(t, response.Problems, expectedCount)
		start, end := append(statestore.GetKeyPrefix(1), 'd'), append(statestore.GetKeyPrefix(1), 'e')
		require.NoError(t, f.Database.DeleteRange(start, end, pebble.NoSync))
	}
}
