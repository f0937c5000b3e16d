package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A killed process may exit once the deadline of its last commit has passed. Its mount then stores the changes as an
// unpublished version, which only history has.

// checkCommitDeadline enforces Commit.deadline_ns.
func (e *execution) checkCommitDeadline(commit *namespacepb.Commit) error {
	if commit.DeadlineNs != 0 && e.now > commit.DeadlineNs && e.isAtLeast(version.Format5) {
		return fserr.FromErrno(syscall.ETIMEDOUT)
	}
	return nil
}

// isHistoryOnly reports whether commit stores an unpublished version.
func (e *execution) isHistoryOnly(commit *namespacepb.Commit) bool {
	return commit.Draft && commit.IsHistoryOnly && e.isAtLeast(version.Format5)
}

func (e *execution) storeUnpublishedVersion(
	inode *shardpb.InodeRecord, record *shardpb.VersionRecord, edit versionEdit,
) error {
	record.IsUnpublished, record.IsReplacedAfterUpgrade = true, true
	record.MtimeNs, record.ReplacedNs = e.now, e.getHistoryTime()
	e.addHistoryItem(inode, &shardpb.RetiredItem{Version: record.Number}, edit.summary.AddedBytes)
	return e.writeRetiredVersion(inode, record)
}
