// Package fence refuses the calls of processes that have lost a lock, or that are writing the file through another
// process of their mount.
package fence

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Handle is an open file description. It must be comparable.
type Handle interface {
	GetInode() ids.Inode
	// GetFlags returns the flags of open(2).
	GetFlags() int
	// IsFlushed reports whether any of its descriptors was closed.
	IsFlushed() bool
	// HasRecordedDescendant reports whether one of threads descends from ancestor, although /proc may not show that.
	HasRecordedDescendant(ancestor procfs.Ancestor, threads []procfs.ThreadID) bool
}

// Owner identifies the owner of locks on one file.
type Owner struct {
	Class namespacepb.LockClass
	ID    uint64
}

// Grant is a lock that a shard has granted.
type Grant struct {
	Owner Owner
	// StoredOwnerID is the id under which the shard stores the lock.
	StoredOwnerID uint64
	Session       ids.SessionID
	// Thread made the lock call, and Opener the open.
	Thread, Opener procfs.ThreadID
	// IsDescriptionLock reports whether the lock belongs to the handle instead of the process.
	IsDescriptionLock func() bool
}
