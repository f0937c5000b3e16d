package clone

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// DescribeCopyPermissions returns the changes that give the new inode destination the permissions of
// source. If the user cannot keep the group, its rights do not pass to another one.
func DescribeCopyPermissions(
	c *treeclient.Client, sourceNode treeclient.Node, destination metaclient.State,
) *namespacepb.AttributeChanges {
	source := sourceNode.State
	file, defaultACL := GetCopyPermissions(sourceNode), posix.ACL(source.Attributes.DefaultAcl)
	changes := new(namespacepb.AttributeChanges)
	if c.Caller.Uid == 0 {
		changes.Uid = new(file.UID)
	} else if !source.IsDirectory() {
		file.Mode &^= syscall.S_ISUID | syscall.S_ISGID
	}
	if c.Caller.Uid == 0 || c.Caller.Gid == file.GID || slices.Contains(c.Caller.Groups, file.GID) {
		changes.Gid = new(file.GID)
	} else if destination.Attributes.Gid != file.GID {
		defaultACL = defaultACL.NameOwningGroup(file.GID)
		file = file.ReplaceGroup(destination.Attributes.Gid)
	}
	if !treeclient.IsSymlink(source) {
		changes.Mode = new(file.Mode & posix.PermissionBits)
		// An empty value removes the ACL that the copy inherited from its directory.
		changes.AccessAcl = &namespacepb.ACLChange{Value: file.ACL}
		changes.DefaultAcl = &namespacepb.ACLChange{Value: defaultACL}
	}
	return changes
}

// GetCopyPermissions returns the permissions of n without its WithheldMode.
func GetCopyPermissions(n treeclient.Node) posix.File {
	file := n.State.Attributes.ToFile()
	file.Mode &^= n.WithheldMode
	return file
}

// DescribeModeAndACL returns the changes that set the mode and the access ACL of file.
func DescribeModeAndACL(file posix.File) *namespacepb.AttributeChanges {
	return &namespacepb.AttributeChanges{
		Mode: new(file.Mode & posix.PermissionBits), AccessAcl: &namespacepb.ACLChange{Value: file.ACL},
	}
}

// RestrictReaders takes read access to the existing file destination from those who could not read source.
func RestrictReaders(ctx context.Context, c *treeclient.Client, source posix.File, destination metaclient.State) error {
	present := destination.Attributes.ToFile()
	restricted := present.RestrictReaders(source)
	changes := new(namespacepb.AttributeChanges)
	if restricted.Mode != present.Mode {
		if len(source.ACL) == 0 {
			// Without the named entries, the owning group can keep its rights.
			plain := posix.File{Mode: present.ACL.RestrictMode(present.Mode), UID: present.UID, GID: present.GID}
			restricted = plain.RestrictReaders(source)
		}
		restricted.Mode = posix.RemoveSetID(restricted.Mode)
		changes = DescribeModeAndACL(restricted)
	}
	if restricted.UID != present.UID && present.UID != c.Caller.Uid {
		changes.Uid = &restricted.UID
	}
	if changes.Mode == nil && changes.Uid == nil {
		return nil
	}
	_, err := c.Meta.SetAttributes(ctx, c.Caller, destination.GetInode(), changes)
	if errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("%w: the file has another owner, and readers who could not read the revision; "+
			"restore it to another path", syscall.EPERM)
	}
	return err
}
