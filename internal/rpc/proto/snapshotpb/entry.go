package snapshotpb

import "github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"

// ToAttributes returns the fields of the entry that permissions depend on.
func (e *Entry) ToAttributes() *namespacepb.Attributes {
	return &namespacepb.Attributes{
		Mode: e.Mode, Uid: e.Uid, Gid: e.Gid, AccessAcl: e.AccessAcl, DefaultAcl: e.DefaultAcl,
	}
}

// CheckReadable returns EACCES unless the stored permissions let caller read the file, or list and search the
// directory. It accepts nil.
func (e *Entry) CheckReadable(caller *namespacepb.Caller) error {
	switch {
	case e.IsDirectory():
		return caller.CheckAccess(e.ToAttributes(), namespacepb.AccessRead|namespacepb.AccessExecute)
	case e.IsRegularFile():
		return caller.CheckAccess(e.ToAttributes(), namespacepb.AccessRead)
	}
	return nil
}
