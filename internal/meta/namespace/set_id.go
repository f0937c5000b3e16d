package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// removeSetIDAfterWrite keeps the content of an unprivileged caller from running
// with the privileges of the file's owner or group.
func (e *execution) removeSetIDAfterWrite(attributes *namespacepb.Attributes) {
	if e.isAtLeast(version.Format2) {
		attributes.Mode = e.caller.ToCredentials().GetModeAfterWrite(attributes.ToFile())
	} else if !e.caller.IsPrivileged() {
		attributes.ClearSetID()
	}
}

// recordSetIDTime runs after changes were applied to inode.
func (e *execution) recordSetIDTime(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) {
	if changes.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) != 0 && inode.Attributes.GetType() == syscall.S_IFREG &&
		e.isAtLeast(version.Format5) {
		inode.SetIdNs = e.now
	}
}

// keepsLaterSetID reports whether the set-id bits of inode were set after the writes of commit. Two clocks decide
// that, so it also requires that the writer could set those bits itself.
func (e *execution) keepsLaterSetID(inode *shardpb.InodeRecord, commit *namespacepb.Commit) bool {
	writer, file := e.caller.ToCredentials(), inode.Attributes.ToFile()
	return commit.LastWriteNs > 0 && commit.LastWriteNs < inode.SetIdNs && writer.UID == file.UID &&
		(file.Mode&syscall.S_ISGID == 0 || writer.MaySetGID(file))
}
