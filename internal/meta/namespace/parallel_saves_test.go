package namespace_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// newMount returns the file as another session uses it.
func (f *file) newMount() *file {
	other := *f
	other.Client = f.NewClient()
	return &other
}

// newSave is newPatch for a client that describes its saves.
func (f *file) newSave(
	kind namespacepb.SaveKind, base *namespacepb.Version, offset uint64, content string,
) *namespacepb.Commit {
	commit := f.newPatch(base, offset, content, false)
	commit.Save = &namespacepb.Save{Kind: kind, BaseVersion: base.Number, BaseSize: base.Size}
	if offset == 0 && uint64(len(content)) >= base.Size {
		commit.Save.WrittenPrefixSize = commit.Size
	}
	return commit
}

func (f *file) newUpdate(base *namespacepb.Version, offset uint64, content string) *namespacepb.Commit {
	return f.newSave(namespacepb.SaveKind_SAVE_KIND_UPDATE, base, offset, content)
}

// saveSparseBase saves "00....".
func (f *file) saveSparseBase() *namespacepb.Version {
	return f.commit(&namespacepb.Commit{Size: 6, Extents: f.makeExtents(0, "00")})
}

func TestSaveAfterAMissedVersion(t *testing.T) {
	const rewrite, overwrite = namespacepb.SaveKind_SAVE_KIND_REWRITE, namespacepb.SaveKind_SAVE_KIND_OVERWRITE
	listCommits := func(f *file, base *namespacepb.Version) map[string]*namespacepb.Commit {
		commits := map[string]*namespacepb.Commit{
			"fill": f.newUpdate(base, 2, "aa"), "disjoint fill": f.newUpdate(base, 4, "bb"),
			"overlapping fill": f.newUpdate(base, 3, "cc"), "distant fill": f.newUpdate(base, 8, "dd"),
			"patch": f.newUpdate(base, 0, "p"), "locked fill": f.newUpdate(base, 4, "ll"),
			"repacking fill": f.newUpdate(base, 1, "0r"), "fill with exact size": f.newUpdate(base, 2, "ee"),
			"rewriter's fill": f.newSave(rewrite, base, 4, "ww"), "overwrite": f.newSave(overwrite, base, 0, "oooooo"),
			"longer overwrite": f.newSave(overwrite, base, 0, "ooooooo"),
			"fill of 0.5.0":    f.newPatch(base, 4, "55", false),
			"append":           {Mode: appendMode, Size: 2, Extents: f.makeExtents(0, "zz")},
			"truncation":       {Mode: namespacepb.CommitMode_COMMIT_MODE_EDIT_NEWEST, Size: 5},
			"extension":        {Mode: namespacepb.CommitMode_COMMIT_MODE_EDIT_NEWEST, Size: 7},
		}
		commits["complete update"] = f.newUpdate(base, 0, "uuuuuu")
		commits["longer rewrite"] = f.newSave(rewrite, base, 0, "wwwwwww")
		commits["locked fill"].IsLockedRange = true
		commits["repacking fill"].Save.RepackedBytes = 1
		commits["fill with exact size"].Save.HasExactSize = true
		return commits
	}
	for _, test := range []struct {
		missed, saved string
		// expected is empty if the save fails.
		expected    string
		isDiscarded bool
	}{
		{"fill", "disjoint fill", "00aabb", false},
		{"distant fill", "fill", "00aa....dd", false},
		{"append", "fill", "00aa..zz", false},
		{"extension", "fill", "00aa...", false},
		{"fill", "locked fill", "00aall", false},
		{"locked fill", "fill", "00aall", false},
		{"repacking fill", "disjoint fill", "00r.bb", false},
		{"disjoint fill", "repacking fill", "00r.bb", false},
		{"disjoint fill", "fill with exact size", "00eebb", false},
		{"fill", "overlapping fill", "", false},
		{"fill", "repacking fill", "", false},
		{"fill", "patch", "", false},
		{"patch", "fill", "", false},
		{"append", "patch", "", false},
		{"append", "fill with exact size", "", false},
		{"truncation", "fill", "", false},
		{"rewriter's fill", "fill", "", false},
		{"fill of 0.5.0", "fill", "", false},
		{"distant fill", "longer overwrite", "ooooooo", true},
		{"distant fill", "complete update", "", false},
		{"longer rewrite", "complete update", "", false},
		{"patch", "complete update", "uuuuuu", true},
		{"fill", "rewriter's fill", "00..ww", true},
		{"distant fill", "overwrite", "oooooo", true},
		{"append", "longer overwrite", "ooooooo", true},
		{"fill", "fill of 0.5.0", "00..55", true},
	} {
		t.Run(test.saved+" after "+test.missed, func(t *testing.T) {
			f := newFile(t)
			commits := listCommits(f, f.saveSparseBase())
			missed := f.newMount().commit(commits[test.missed])
			f.shard.ChangeLeader()
			if test.expected == "" {
				require.ErrorIs(t, f.TryMutate(commits[test.saved]), syscall.EBUSY)
				state, err := f.GetInode(f.inode)
				require.NoError(t, err)
				require.Equal(t, missed.Number, state.Version.Number)
				return
			}
			response := f.Mutate(commits[test.saved])
			f.requireContent(test.expected, response.State.Version)
			require.Equal(t, test.isDiscarded, response.DiscardsSave)
		})
	}
}

func TestOwnSaveDoesNotHideThatOfAnotherSession(t *testing.T) {
	f := newFile(t)
	base := f.saveSparseBase()
	f.commit(f.newUpdate(base, 0, "a"))
	require.True(t, f.Mutate(f.newUpdate(base, 0, "b")).DiscardsSave)
	appended := f.newMount().commit(&namespacepb.Commit{Mode: appendMode, Size: 1, Extents: f.makeExtents(0, "z")})
	f.commit(f.newUpdate(appended, 1, "c"))
	require.ErrorIs(t, f.TryMutate(f.newUpdate(base, 0, "d")), syscall.EBUSY)
}

func TestFillsOfManySessionsMergeWithoutHistory(t *testing.T) {
	const rankCount = 600
	f, base := newFile(t), new(namespacepb.Version)
	var newest *namespacepb.Version
	for rank := range uint64(rankCount) {
		mount := f.newMount()
		request := mount.NewRequest(mount.newUpdate(base, rank*7%rankCount, "x"))
		for range 2 { // A retry does not conflict with its first attempt.
			response, err := mount.Send(request, nil)
			require.NoError(t, err)
			newest = response.State.Version
		}
		f.collectGarbage()
	}
	f.requireContent(strings.Repeat("x", rankCount), newest)
	require.ErrorIs(t, f.TryMutate(f.newUpdate(base, rankCount/2, "y")), syscall.EBUSY)
}

func TestDraftMergesOnlyWithDisjointFills(t *testing.T) {
	for laterOffset, expected := range map[uint64]error{
		2: nil, 3: syscall.EAGAIN, 4: syscall.EBUSY, 0: syscall.EAGAIN,
	} {
		f := newFile(t)
		base := f.saveSparseBase()
		parent := f.newMount().commit(f.newUpdate(base, 5, "p"))
		first := f.newUpdate(base, 3, "d")
		first.Draft = true
		draft := f.commit(first)
		f.newMount().commit(f.newUpdate(parent, laterOffset, "l"))
		last := f.newUpdate(base, 4, "e")
		last.BaseVersion, last.ExpectedVersion, last.MinMergedSize = draft.Number, &parent.Number, new(uint64(5))
		if expected == nil {
			f.requireContent("00ldep", f.commit(last))
		} else {
			require.ErrorIs(t, f.TryMutate(last), expected, "laterOffset %d", laterOffset)
		}
	}
}

func TestRepackedBytesMaySpanTheCommitsOfASave(t *testing.T) {
	for lastContent, expected := range map[string]string{"0r": "00r..p", "0rrrr": ""} {
		f := newFile(t)
		base := f.saveSparseBase()
		parent := f.newMount().commit(f.newUpdate(base, 5, "p"))
		first, last := f.newUpdate(base, 0, "0"), f.newUpdate(base, 1, lastContent)
		first.Draft, first.Save.RepackedBytes, last.Save.RepackedBytes = true, 2, 2
		last.BaseVersion, last.ExpectedVersion = f.commit(first).Number, &parent.Number
		if expected == "" {
			require.ErrorIs(t, f.TryMutate(last), syscall.EBUSY)
		} else {
			f.requireContent(expected, f.commit(last))
		}
	}
}

func TestFormat7LetsACompleteUpdateReplaceALongerVersion(t *testing.T) {
	c := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format7).NewClient()
	f := &file{Client: c, inode: c.CreateFile(root, "file"), shard: c.Shards[0]}
	base := f.saveSparseBase()
	f.newMount().commit(f.newUpdate(base, 1, "aaaaaaa"))
	f.requireContent("uuuuuu", f.commit(f.newUpdate(base, 0, "uuuuuu")))
}

func TestFormat4IgnoresTheDescriptionOfASave(t *testing.T) {
	c := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format4).NewClient()
	f := &file{Client: c, inode: c.CreateFile(root, "file"), shard: c.Shards[0]}
	base := f.saveSparseBase()
	f.newMount().commit(f.newUpdate(base, 2, "a"))
	f.requireContent("00.b..", f.commit(f.newUpdate(base, 3, "b")))
}
