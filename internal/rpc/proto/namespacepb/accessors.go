package namespacepb

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// GetRoutingInode returns the inode whose shard decides the mutation, or 0 if
// the request has no operation.
func (request *MutateRequest) GetRoutingInode() ids.Inode {
	var inode uint64
	switch operation := request.GetOperation().(type) {
	case *MutateRequest_Create:
		inode = operation.Create.GetDirectory()
	case *MutateRequest_Link:
		inode = operation.Link.GetDirectory()
	case *MutateRequest_Remove:
		inode = operation.Remove.GetDirectory()
	case *MutateRequest_Rename:
		inode = operation.Rename.GetDestinationDirectory()
	case *MutateRequest_SetAttributes:
		inode = operation.SetAttributes.GetInode()
	case *MutateRequest_Commit:
		inode = operation.Commit.GetInode()
	case *MutateRequest_UpdateHold:
		inode = operation.UpdateHold.GetInode()
	case *MutateRequest_SetXattr:
		inode = operation.SetXattr.GetInode()
	case *MutateRequest_SetLock:
		inode = operation.SetLock.GetInode()
	case *MutateRequest_ChangeSeal:
		inode = operation.ChangeSeal.GetInode()
	case *MutateRequest_Cancel:
		inode = operation.Cancel.GetInode()
	}
	return ids.Inode(inode)
}

// Extends reports whether the published version with the given number, of the
// same inode, is this version or a prefix of it.
func (version *Version) Extends(number uint64) bool {
	return version.GetExtendsFrom() <= number && number <= version.GetNumber()
}

// GetEndOffset returns the file offset just past the extent.
func (extent *Extent) GetEndOffset() uint64 {
	return extent.GetOffset() + extent.GetLength()
}

// IsDirectory reports whether the entry names a directory. A nil entry does not.
func (entry *Entry) IsDirectory() bool {
	return entry.GetType() == syscall.S_IFDIR
}

// GetType returns the S_IFMT bits of the mode.
func (attributes *Attributes) GetType() uint32 {
	return attributes.GetMode() & syscall.S_IFMT
}

// IsDirectory reports whether the inode is a directory.
func (attributes *Attributes) IsDirectory() bool {
	return attributes.GetType() == syscall.S_IFDIR
}
