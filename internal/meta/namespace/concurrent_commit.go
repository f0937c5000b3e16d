package namespace

import (
	"slices"
	"syscall"

	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/blocklist"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file decides what becomes of a commit whose base is not the newest version.
// Unless it merges, or parallel_saves.go refuses it, it replaces that version as a whole (F2).

// maxChangeTimeLead is how far Commit.ctime_ns may be ahead of the shard's clock.
const maxChangeTimeLead = time.Second

// getLockedRangeOrigin returns the version from which only locked range commits lead to record.
func getLockedRangeOrigin(record *shardpb.VersionRecord) uint64 {
	return record.GetNumber() - record.GetLockedRangeDepth()
}

// canMergeLockedRange reports whether the edits of commit apply to newest instead of
// its base. The locks of the commits in between keep their ranges apart from its own.
func canMergeLockedRange(newest *shardpb.VersionRecord, commit *namespacepb.Commit) bool {
	return commit.Mode == namespacepb.CommitMode_COMMIT_MODE_REPLACE &&
		hasMissedOnlyLockedRanges(newest, commit, commit.BaseVersion)
}

// hasMissedOnlyLockedRanges reports whether commit and all commits after the version parent have locked ranges.
func hasMissedOnlyLockedRanges(newest *shardpb.VersionRecord, commit *namespacepb.Commit, parent uint64) bool {
	return commit.IsLockedRange && getLockedRangeOrigin(newest) <= parent && parent <= newest.GetNumber()
}

// getAppendOrigin returns the version from which only appends lead to record.
func getAppendOrigin(record *shardpb.VersionRecord) uint64 {
	return record.GetNumber() - record.GetAppendDepth()
}

// getAppendDepth returns append_depth for the version with the given number that commit makes.
func (e *execution) getAppendDepth(newest *shardpb.VersionRecord, commit *namespacepb.Commit, number uint64) uint64 {
	if commit.Mode != namespacepb.CommitMode_COMMIT_MODE_APPEND || !e.isAtLeast(version.Format4) {
		return 0
	}
	return number - getAppendOrigin(newest)
}

// hasMissedRewrite reports whether Commit.known_version refuses commit.
func (e *execution) hasMissedRewrite(newest *shardpb.VersionRecord, commit *namespacepb.Commit) bool {
	switch {
	case commit.KnownVersion == nil || !e.isAtLeast(version.Format4):
		return false
	case commit.Mode == namespacepb.CommitMode_COMMIT_MODE_APPEND:
		return getAppendOrigin(newest) > *commit.KnownVersion
	default:
		return newest.GetNumber() > *commit.KnownVersion && !canMergeLockedRange(newest, commit)
	}
}

// getMergedSize returns the size after commit, which has not truncated the file, is merged into newest.
func (e *execution) getMergedSize(newest *shardpb.VersionRecord, commit *namespacepb.Commit) uint64 {
	size := commit.Size
	if commit.MinMergedSize != nil && e.isAtLeast(version.Format3) {
		size = min(size, *commit.MinMergedSize)
		if count := len(commit.Extents); count > 0 {
			size = max(size, commit.Extents[count-1].GetEndOffset())
		}
	}
	return max(size, newest.GetSize())
}

// maxLaterEdits bounds the work of one draft merge.
const maxLaterEdits = 4 * namespacepb.MaxCommitExtents

// canMergeDraft reports whether commit publishes a merged draft that can take in the commits that it has missed.
func (e *execution) canMergeDraft(newest *shardpb.VersionRecord, commit *namespacepb.Commit) bool {
	parent := commit.GetExpectedVersion()
	return commit.Mode == namespacepb.CommitMode_COMMIT_MODE_REPLACE && commit.ExpectedVersion != nil &&
		commit.MinMergedSize != nil && e.isAtLeast(version.Format3) &&
		parent < min(newest.GetNumber(), commit.BaseVersion) &&
		(hasMissedOnlyLockedRanges(newest, commit, parent) || e.canMergeFill(newest, commit, parent))
}

// resolveDraftMerge is resolveEdit if canMergeDraft. It fails with EAGAIN if the client must build a new draft.
func (e *execution) resolveDraftMerge(inode *shardpb.InodeRecord, commit *namespacepb.Commit) (versionEdit, error) {
	newest := inode.Newest
	draft, err := e.readVersion(inode, commit.BaseVersion)
	if err != nil {
		return versionEdit{}, err
	}
	parent, err := e.readVersion(inode, *commit.ExpectedVersion)
	if err != nil {
		return versionEdit{}, err
	}
	pages := e.newPageReader(getNumber(inode))
	laterEdits, isComplete, err := blocklist.ListDifferences(pages, parent.GetRoot(), newest.Root, maxLaterEdits)
	mustOnlyFill := !hasMissedOnlyLockedRanges(newest, commit, parent.GetNumber())
	if err == nil && mustOnlyFill {
		err = checkLaterFills(pages, parent, draft, laterEdits)
	}
	if err != nil {
		return versionEdit{}, err
	}
	size := commit.Size
	if newest.Size != parent.GetSize() {
		size = e.getMergedSize(newest, commit)
	}
	isTruncated := func(edit *namespacepb.Extent) bool { return len(edit.Hash) > 0 && edit.GetEndOffset() > size }
	if !isComplete || slices.ContainsFunc(laterEdits, isTruncated) {
		return versionEdit{}, fserr.FromErrno(syscall.EAGAIN)
	}
	return versionEdit{
		base: draft, keepSize: min(draft.Size, size), size: size, extents: commit.Extents, laterEdits: laterEdits,
		isDraftMerge: true, isMerged: true, mustOnlyFill: mustOnlyFill,
	}, nil
}

// getLockedRangeDepth returns the depth of the version with the given number that commit
// makes. A conditional commit publishes a draft that was merged into newest.
func getLockedRangeDepth(
	newest *shardpb.VersionRecord, commit *namespacepb.Commit, edit versionEdit, number uint64,
) uint64 {
	if commit.IsLockedRange && (edit.isMerged || commit.ExpectedVersion != nil) {
		return number - getLockedRangeOrigin(newest)
	}
	return 0
}

// describeCommit returns the response to commit, without a state. Responses are stored, so
// their fields depend on the shard's format.
func (e *execution) describeCommit(
	newest *shardpb.VersionRecord, commit *namespacepb.Commit, edit versionEdit,
) *namespacepb.MutateResponse {
	if !e.isAtLeast(version.Format2) {
		return new(namespacepb.MutateResponse)
	}
	return &namespacepb.MutateResponse{
		PreviousVersion: newest.GetNumber(),
		IsMerged:        edit.isMerged,
		DiscardsSave:    e.discardsSave(newest, commit, edit),
	}
}

// chooseChangeTime returns the ctime after a commit that asks for requested, which may be 0.
func chooseChangeTime(previous, shardTime, requested int64) int64 {
	if requested == 0 || requested > shardTime+int64(maxChangeTimeLead) || previous > shardTime {
		return shardTime
	}
	return max(requested, previous+1)
}

// recordPendingSave runs after a call for lock, and makes the attributes show whether a save lock is held.
func (e *execution) recordPendingSave(inode *shardpb.InodeRecord, lock *namespacepb.Lock) {
	if lock.IsSaveLock() {
		isHeld := func(class namespacepb.LockClass) bool {
			return e.machine.FindLockConflict(getNumber(inode), namespacepb.NewLockProbe(class)) != nil
		}
		inode.Attributes.HasPendingSave = isHeld(namespacepb.LockClass_LOCK_CLASS_SAVE) ||
			isHeld(namespacepb.LockClass_LOCK_CLASS_MAPPING)
		e.markDirty(inode)
	}
}

// recordExclusiveLock tells later readers of the inode that a lock may move them to a newer version.
func (e *execution) recordExclusiveLock(inode *shardpb.InodeRecord, lock *namespacepb.Lock) {
	isExclusive := lock.Type == namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	if isExclusive && !inode.Attributes.WasLockedExclusively && e.isAtLeast(version.Format2) {
		inode.Attributes.WasLockedExclusively = true
		e.markDirty(inode)
	}
}
