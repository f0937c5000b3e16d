package namespace

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file decides what becomes of a commit whose base is not the newest version.
// By default it replaces that version as a whole (F2).

// maxChangeTimeLead is how far Commit.ctime_ns may be ahead of the shard's clock.
const maxChangeTimeLead = time.Second

// getLockedRangeOrigin returns the version from which only locked range commits lead to record.
func getLockedRangeOrigin(record *shardpb.VersionRecord) uint64 {
	return record.GetNumber() - record.GetLockedRangeDepth()
}

// canMergeLockedRange reports whether the edits of commit apply to newest instead of
// its base. The locks of the commits in between keep their ranges apart from its own.
func canMergeLockedRange(newest *shardpb.VersionRecord, commit *namespacepb.Commit) bool {
	return commit.IsLockedRange && commit.Mode == namespacepb.CommitMode_COMMIT_MODE_REPLACE &&
		getLockedRangeOrigin(newest) <= commit.BaseVersion && commit.BaseVersion <= newest.GetNumber()
}

// getLockedRangeDepth returns the depth of the version with the given number that commit
// makes. A conditional commit publishes a draft that was merged into newest.
func getLockedRangeDepth(newest *shardpb.VersionRecord, commit *namespacepb.Commit, number uint64) uint64 {
	if canMergeLockedRange(newest, commit) || commit.IsLockedRange && commit.ExpectedVersion != nil {
		return number - getLockedRangeOrigin(newest)
	}
	return 0
}

// describeCommit returns the response to commit, without a state. Responses are stored, so
// their fields depend on the shard's format.
func (e *execution) describeCommit(
	newest *shardpb.VersionRecord, commit *namespacepb.Commit,
) *namespacepb.MutateResponse {
	if !e.isAtLeast(version.Format2) {
		return new(namespacepb.MutateResponse)
	}
	return &namespacepb.MutateResponse{
		PreviousVersion: newest.GetNumber(),
		IsMerged:        canMergeLockedRange(newest, commit),
		DiscardsSave:    discardsSave(newest, commit),
	}
}

// discardsSave reports whether commit is a partial update that has missed newest.
func discardsSave(newest *shardpb.VersionRecord, commit *namespacepb.Commit) bool {
	isRewrite := commit.KeepSize != nil && *commit.KeepSize == 0
	if commit.Mode != namespacepb.CommitMode_COMMIT_MODE_REPLACE || commit.BaseVersion >= newest.GetNumber() ||
		isRewrite || newest.GetSize() == 0 || canMergeLockedRange(newest, commit) {
		return false
	}
	var writtenBytes uint64
	for _, extent := range commit.Extents {
		writtenBytes += extent.Length
	}
	return writtenBytes < commit.Size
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
