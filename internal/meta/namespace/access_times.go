package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ListDueAccesses returns those of accesses that are worth a log entry.
func (r Reader) ListDueAccesses(accesses []*namespacepb.InodeAccess) (due []*namespacepb.InodeAccess, _ error) {
	for _, access := range accesses {
		inode, err := r.ReadInode(ids.Inode(access.GetInode()))
		if ignoreReclaimed(err) != nil {
			return nil, err
		}
		if isAccessDue(access, inode.GetAttributes()) {
			due = append(due, access)
		}
	}
	return due, nil
}

func isAccessDue(access *namespacepb.InodeAccess, attributes *namespacepb.Attributes) bool {
	return access.Supersedes(attributes) && attributes.Seal == nil &&
		namespacepb.IsAccessTimeDue(attributes.AtimeNs, attributes.CtimeNs, access.TimeNs)
}

// recordAccesses advances atimes, and nothing else.
func (e *execution) recordAccesses(accesses []*namespacepb.InodeAccess) error {
	for _, access := range accesses {
		inode, err := e.getInode(ids.Inode(access.GetInode()))
		if ignoreReclaimed(err) != nil {
			return err
		}
		if isAccessDue(access, inode.GetAttributes()) {
			inode.Attributes.AtimeNs = access.TimeNs
			e.markDirty(inode)
			e.result.Accesses = append(e.result.Accesses, access)
		}
	}
	return nil
}
