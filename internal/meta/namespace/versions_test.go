package namespace_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const appendMode = namespacepb.CommitMode_COMMIT_MODE_APPEND

// file is the one file of a single shard. Each of its blocks is named by its
// content, padded with zeros, so that tests can read it as a string.
type file struct {
	*namespacetest.Client
	inode uint64
	shard *namespacetest.Shard
	epoch uint64
	// term and uptime are those of the control leader.
	term   uint64
	uptime time.Duration
}

func newFile(t *testing.T) *file {
	c := newClient(t, 1)
	return &file{Client: c, inode: c.CreateFile(root, "file"), shard: c.Shards[0]}
}

func makeHash(content string) []byte {
	return append([]byte(content), make([]byte, block.HashSize-len(content))...)
}

func (f *file) makeExtents(offset uint64, content string) []*namespacepb.Extent {
	return []*namespacepb.Extent{
		{
			Offset: offset, Length: uint64(len(content)), Hash: makeHash(content),
			BlockLength: uint32(len(content)), Stamp: f.epoch,
		},
	}
}

func (f *file) commit(commit *namespacepb.Commit) *namespacepb.Version {
	commit.Inode = f.inode
	return f.Mutate(commit).State.Version
}

func (f *file) overwrite(content string) *namespacepb.Version {
	return f.commit(&namespacepb.Commit{Size: uint64(len(content)), Extents: f.makeExtents(0, content)})
}

// tryRead shows holes as dots.
func (f *file) tryRead(version uint64) (string, error) {
	var content []byte
	for request := (&namespacepb.ReadExtentsRequest{Inode: f.inode, Version: version, Limit: 50}); ; {
		page, err := f.shard.NewReader().ReadExtents(request)
		if err != nil {
			return "", err
		}
		content = append(content, strings.Repeat(".", int(page.Size)-len(content))...)
		for _, extent := range page.Extents {
			copy(content[extent.Offset:extent.GetEndOffset()], extent.Hash[extent.BlockOffset:])
		}
		if request.Offset = page.EndOffset; page.EndOffset == page.Size {
			return string(content), nil
		}
	}
}

func (f *file) requireContent(expected string, version *namespacepb.Version) {
	f.T.Helper()
	actual, err := f.tryRead(version.Number)
	require.NoError(f.T, err)
	require.Equal(f.T, expected, actual)
}

// runCycle advances the epoch, fences at horizon and reclaims.
func (f *file) runCycle(horizon uint64, retention time.Duration) {
	f.epoch++
	f.shard.Apply(&shardpb.Command{
		Action: &shardpb.Command_AdvanceEpoch{
			AdvanceEpoch: &namespacepb.AdvanceEpochRequest{Epoch: f.epoch, Fence: horizon},
		},
	})
	reclaim := &shardpb.Command{
		Action: &shardpb.Command_Reclaim{Reclaim: &namespacepb.ReclaimRequest{RetentionNs: int64(retention)}},
	}
	reclaim.GetReclaim().Uptime = &namespacepb.LeaderUptime{Term: f.term, ElapsedNs: int64(f.uptime)}
	for hasMore := true; hasMore; {
		hasMore = f.shard.Apply(reclaim).Reclaim.More
	}
}

// collectGarbage runs a cycle in which no session lags and nothing is retained.
func (f *file) collectGarbage() {
	f.runCycle(f.epoch+1, 0)
}

func (f *file) tryListMarks(minimumFence uint64) ([]string, error) {
	snapshot := f.Database.NewSnapshot()
	defer snapshot.Close()
	marks := make(map[string]bool)
	err := f.shard.Machine.ScanMarks(snapshot, ids.Epoch(minimumFence), func(hash block.Hash) error {
		marks[strings.TrimRight(string(hash[:]), "\x00")] = true
		return nil
	})
	return slices.Collect(maps.Keys(marks)), err
}

func (f *file) requireMarks(expected ...string) {
	f.T.Helper()
	actual, err := f.tryListMarks(0)
	require.NoError(f.T, err)
	require.ElementsMatch(f.T, expected, actual)
}

func TestLastCommitWinsAsWholeVersion(t *testing.T) {
	f := newFile(t)
	first := f.overwrite("abcdef")
	second := f.commit(&namespacepb.Commit{BaseVersion: first.Number, Size: 6, Extents: f.makeExtents(1, "XX")})
	third := f.commit(&namespacepb.Commit{
		BaseVersion: first.Number, Size: 8, KeepSize: new(uint64(2)), Extents: f.makeExtents(3, "Y"),
	})
	f.requireContent("abcdef", first)
	f.requireContent("aXXdef", second)
	f.requireContent("ab.Y....", third)
	require.False(t, third.Extends(second.Number))
	require.EqualValues(t, 3, f.GetAttributes(f.inode).AllocatedBytes)

	f.requireContent("a", f.commit(&namespacepb.Commit{Mode: namespacepb.CommitMode_COMMIT_MODE_EDIT_NEWEST, Size: 1}))
	f.requireContent("a...", f.commit(&namespacepb.Commit{
		Mode: namespacepb.CommitMode_COMMIT_MODE_EDIT_NEWEST, Size: 4,
	}))
	f.CheckStructure()
}

func TestOnlyExtensionKeepsLineage(t *testing.T) {
	f := newFile(t)
	first := f.overwrite("ab")
	grown := f.commit(&namespacepb.Commit{BaseVersion: first.Number, Size: 3, Extents: f.makeExtents(2, "c")})
	draft := f.commit(&namespacepb.Commit{
		BaseVersion: grown.Number, Size: 4, Extents: f.makeExtents(3, "d"), Draft: true,
	})
	require.EqualValues(t, 3, f.GetAttributes(f.inode).Size)
	published := f.commit(&namespacepb.Commit{
		BaseVersion: draft.Number, Size: 5, Extents: f.makeExtents(0, "abcde"), PreservesBase: true,
	})
	require.True(t, published.Extends(first.Number))
	fromOldBase := f.commit(&namespacepb.Commit{
		BaseVersion: first.Number, Size: 9, Extents: f.makeExtents(8, "z"), PreservesBase: true,
	})
	require.False(t, fromOldBase.Extends(published.Number))
}

func TestAppendsLoseNothingAndMergeTails(t *testing.T) {
	f := newFile(t)
	appendWithMerge := func(base *namespacepb.Version, tail, added string) *namespacepb.Version {
		merged, appended := f.makeExtents(0, tail+added), f.makeExtents(0, tail+added)
		merged[0].Length = uint64(len(tail))
		appended[0].BlockOffset, appended[0].Length = uint32(len(tail)), uint64(len(added))
		return f.commit(&namespacepb.Commit{
			Mode: appendMode, BaseVersion: base.Number, Size: uint64(len(added)),
			Extents: appended, MergedExtents: merged,
		})
	}
	first := f.overwrite("a")
	second := appendWithMerge(first, "a", "b")
	require.Len(t, second.Extents, 1)
	third := appendWithMerge(first, "a", "c")
	f.requireContent("abc", third)
	require.True(t, third.Extends(first.Number))
	f.overwrite("XYZ")
	f.requireContent("XYZd", appendWithMerge(third, "abc", "d"))
}

func TestAppendedDraftFollowsTheNewestVersion(t *testing.T) {
	f := newFile(t)
	expected := ""
	for round := range 3 {
		draft, content := &namespacepb.Commit{Draft: true}, ""
		for index := range 3000 {
			line := fmt.Sprint(round, ":", index, ",")
			draft.Extents = append(draft.Extents, f.makeExtents(draft.Size, line)...)
			content += line
			draft.Size = uint64(len(content))
		}
		number := f.commit(draft).Number
		other := f.commit(&namespacepb.Commit{Mode: appendMode, Size: 5, Extents: f.makeExtents(0, "other")})
		f.requireContent(expected+"other", other)
		tooShort := &namespacepb.Commit{Inode: f.inode, Mode: appendMode, AppendedDraft: number, Size: draft.Size - 1}
		require.True(t, fserr.Is(f.TryMutate(tooShort), fserr.Invalid))
		version := f.commit(&namespacepb.Commit{
			Mode: appendMode, AppendedDraft: number, Size: draft.Size + 3, Extents: f.makeExtents(draft.Size, "end"),
		})
		expected += "other" + content + "end"
		f.collectGarbage()
		f.requireContent(expected, version)
		require.True(t, version.Extends(other.Number))
	}
	f.overwrite("short")
	f.collectGarbage()
	f.requireMarks("short")
}

func TestFenceRefusesOldStamps(t *testing.T) {
	f := newFile(t)
	first := f.overwrite("saved")
	stale := func(offset uint64, content string, holdID uint64) *namespacepb.Commit {
		extents := f.makeExtents(offset, content)
		extents[0].Stamp = 0
		return &namespacepb.Commit{
			Inode: f.inode, BaseVersion: first.Number, Size: 20, Extents: extents, HoldId: holdID,
		}
	}
	hold := &namespacepb.UpdateHold{
		Inode: f.inode, HoldId: 1, Versions: []uint64{first.Number},
		AddBlocks: []*namespacepb.StampedBlock{{Hash: makeHash("held")}},
	}
	f.Mutate(hold)
	f.collectGarbage()

	fserrtest.RequireKind(t, f.TryMutate(stale(0, "swept", 1)), fserr.Fenced)
	fserrtest.RequireKind(t, f.TryMutate(stale(0, "held", 2)), fserr.Fenced)
	fserrtest.RequireKind(t, f.NewClient().TryMutate(stale(0, "held", 1)), fserr.Fenced)
	require.NoError(t, f.TryMutate(stale(0, "held", 1)))
	require.NoError(t, f.TryMutate(stale(2, "saved", 0)))

	hold.ClearBlocks = true
	f.Mutate(hold)
	hold.AddBlocks[0].Hash = makeHash("swept")
	fserrtest.RequireKind(t, f.TryMutate(hold), fserr.Fenced)
	require.NoError(t, f.TryMutate(stale(0, "held", 1)))
}

func TestMarkListsRetiredVersionsUntilTheyAreDeleted(t *testing.T) {
	f := newFile(t)
	old := f.overwrite("old")
	f.overwrite("new")
	f.runCycle(0, 0)
	f.requireMarks("old", "new")
	f.requireContent("old", old)

	f.collectGarbage()
	f.requireMarks("new")
	fserrtest.RequireKind(t, f.TryMutate(&namespacepb.Commit{Inode: f.inode, BaseVersion: old.Number, Size: 3}),
		fserr.NotFound)
	fserrtest.RequireKind(t,
		f.TryMutate(&namespacepb.UpdateHold{Inode: f.inode, HoldId: 1, Versions: []uint64{old.Number}}), fserr.NotFound)
}

func TestMarkBeforeFenceFails(t *testing.T) {
	_, err := newFile(t).tryListMarks(1)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}

func TestHoldKeepsUnlinkedFileUntilReleaseOrSessionEnd(t *testing.T) {
	for _, isReleased := range []bool{true, false} {
		f := newFile(t)
		read := f.overwrite("read")
		f.overwrite("newest")
		f.Mutate(&namespacepb.SetXattr{Inode: f.inode, Name: []byte("user.a")})
		f.Mutate(&namespacepb.UpdateHold{
			Inode: f.inode, HoldId: 1, Versions: []uint64{read.Number},
			AddBlocks: []*namespacepb.StampedBlock{{Hash: makeHash("uploaded")}},
		})
		f.Mutate(newUnlink(root, "file"))
		f.collectGarbage()
		f.collectGarbage()
		f.requireMarks("read", "newest", "uploaded")
		f.requireContent("later", f.overwrite("later"))

		if isReleased {
			f.Mutate(&namespacepb.UpdateHold{Inode: f.inode, HoldId: 1, Release: true})
		} else {
			endSessions(f.Client, &namespacepb.EndSessionsRequest{Sessions: []uint64{uint64(f.Session)}})
		}
		f.collectGarbage()
		f.collectGarbage()
		f.requireMarks()
		_, err := f.GetInode(f.inode)
		require.ErrorIs(t, err, syscall.ESTALE)
		f.CheckStructure()
	}
}

func TestCollectionLeavesNoKeys(t *testing.T) {
	f := newFile(t)
	countKeys := func() (count int) {
		iterator, err := f.Database.NewIter(nil)
		require.NoError(t, err)
		defer iterator.Close()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			count++
		}
		return count
	}
	initialCount := countKeys()
	var expected string
	var version *namespacepb.Version
	for index := range 3000 {
		line := fmt.Sprint(index, ",")
		expected += line
		version = f.commit(&namespacepb.Commit{
			Mode: appendMode, Size: uint64(len(line)), Extents: f.makeExtents(0, line),
		})
	}
	f.collectGarbage()
	f.requireContent(expected, version)
	marks, err := f.tryListMarks(f.epoch)
	require.NoError(t, err)
	require.Len(t, marks, 3000)
	state, err := f.GetInode(f.inode)
	require.NoError(t, err)
	require.Len(t, state.Version.Extents, 4)
	require.Equal(t, state.Version.Extents[3].GetEndOffset(), state.Version.EndOffset)

	f.Mutate(newUnlink(root, "file"))
	f.CreateFile(root, "file")
	f.collectGarbage()
	require.Equal(t, initialCount, countKeys())
}

func TestHistoryLastsForTheRetentionPeriod(t *testing.T) {
	f := newFile(t)
	f.overwrite("a")
	old := f.commit(&namespacepb.Commit{Mode: appendMode, Size: 1, Extents: f.makeExtents(0, "b")})
	f.overwrite("new")
	f.Mutate(newUnlink(root, "file"))
	f.runCycle(2, time.Hour)

	versions, err := f.shard.NewReader().ListVersions(&namespacepb.ListVersionsRequest{Inode: f.inode})
	require.NoError(t, err)
	require.Len(t, versions.Versions, 1)
	require.Equal(t, old.Number, versions.Versions[0].Number)
	deleted, err := f.shard.NewReader().ListNameSpans(&namespacepb.ListNameSpansRequest{Directory: root})
	require.NoError(t, err)
	require.Equal(t, "file", string(deleted.Spans[0].Name))
	require.Equal(t, f.inode, deleted.Spans[0].Entry.Inode)
	f.requireContent("ab", old)

	f.uptime += 2 * time.Hour
	f.runCycle(2, time.Hour)
	f.requireMarks()
	deleted, err = f.shard.NewReader().ListNameSpans(&namespacepb.ListNameSpansRequest{Directory: root})
	require.NoError(t, err)
	require.Empty(t, deleted.Spans)
	f.CheckStructure()
}

func TestQuotaCountsAllShardsAndRefusesOnlyGrowth(t *testing.T) {
	f := newFile(t)
	project := f.MakeDirectory(root, "project", 0)
	f.Mutate(newChange(project, &namespacepb.AttributeChanges{Project: &project}))
	quota := &namespacepb.Quota{
		Project: project, Limit: &namespacepb.Usage{Bytes: 10, Inodes: 3},
		RemoteUsage: &namespacepb.Usage{Bytes: 4, Inodes: 1},
	}
	f.shard.Apply(&shardpb.Command{
		Action: &shardpb.Command_SetQuota{SetQuota: &namespacepb.SetQuotaRequest{Quota: quota}},
	})
	f.inode = f.CreateFile(project, "file")
	require.ErrorIs(t, f.TryMutate(newCreate(project, "other", syscall.S_IFREG)), syscall.EDQUOT)
	require.ErrorIs(t, f.TryMutate(namespacetest.NewRename(root, "file", project, "other")), syscall.EXDEV)

	f.overwrite("123456")
	require.ErrorIs(t, f.TryMutate(&namespacepb.Commit{
		Inode: f.inode, Mode: appendMode, Size: 1, Extents: f.makeExtents(0, "7"),
	}), syscall.EDQUOT)
	f.requireMarks("123456")
	f.requireContent("abcdef", f.overwrite("abcdef"))
	f.Mutate(newUnlink(project, "file"))
	usage, err := f.shard.NewReader().GetUsage(nil)
	require.NoError(t, err)
	require.True(t, usage.Quotas[0].LocalUsage.EqualVT(&namespacepb.Usage{Inodes: 1}))
}

func TestScanMarksRefusesFenceAboveHorizon(t *testing.T) {
	f := newFile(t)
	f.collectGarbage()
	f.collectGarbage()
	_, err := f.tryListMarks(f.epoch - 1)
	require.True(t, fserr.Is(err, fserr.Conflict), "%v", err)
}

func TestBlockListOmitsTheRangesOfItsBaseVersion(t *testing.T) {
	f := newFile(t)
	const size = 500
	var extents []*namespacepb.Extent
	for offset := range uint64(size) {
		extents = append(extents, f.makeExtents(offset, fmt.Sprint(offset%2))...)
	}
	base := f.commit(&namespacepb.Commit{Size: size, Extents: extents}).Number
	hole := []*namespacepb.Extent{{Offset: 9, Length: 1}}
	edits := slices.Concat(f.makeExtents(7, "x"), hole, f.makeExtents(400, "y"))
	edited := f.commit(&namespacepb.Commit{BaseVersion: base, Size: size, Extents: edits}).Number
	readExtents := func(baseVersion uint64, limit uint32) (offsets []uint64, endOffset uint64) {
		page, err := f.shard.NewReader().ReadExtents(
			&namespacepb.ReadExtentsRequest{Inode: f.inode, Version: edited, BaseVersion: baseVersion, Limit: limit})
		require.NoError(t, err)
		for _, extent := range page.Extents {
			offsets = append(offsets, extent.Offset)
		}
		return offsets, page.EndOffset
	}
	offsets, endOffset := readExtents(base, 3)
	require.Equal(t, []uint64{7, 400}, offsets)
	require.EqualValues(t, size, endOffset)
	for baseVersion, limit := range map[uint64]uint32{base: 2, edited + 1: 3} { // Too many edits, and an absent base.
		offsets, endOffset = readExtents(baseVersion, limit)
		require.Equal(t, []uint64{0, 1, 2}[:limit], offsets)
		require.EqualValues(t, limit, endOffset)
	}
}
