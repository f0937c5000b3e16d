package gateway

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

const (
	ownerPermissions  = 0o600
	groupPermissions  = 0o060
	readableByAll     = 0o044
	searchableByGroup = 0o010
	searchableByAll   = 0o011
)

// restriction has the permissions of a copy's source that some users cannot read. The zero value is none.
type restriction struct {
	GID  uint32      `json:"gid"`
	Mode fs.FileMode `json:"mode"`
	// ACL is the access ACL, if the source has one.
	ACL []byte `json:"acl,omitempty"`
}

func readRestriction(source *openedFile) (restriction, error) {
	acl, err := source.GetXattr(posix.AccessACLXattr)
	if err != nil && !errors.Is(err, syscall.ENODATA) {
		return restriction{}, err
	}
	mode := source.info.Mode().Perm()
	if posix.ACL(acl).RestrictMode(uint32(mode))&readableByAll == readableByAll {
		return restriction{}, nil
	}
	return restriction{GID: getAttributes(source.info).GID, Mode: mode | ownerPermissions, ACL: acl}, nil
}

// combine returns a restriction that admits nobody whom r or other excludes.
func (r restriction) combine(other restriction) restriction {
	switch {
	case r.Mode == 0:
		return other
	case other.Mode == 0, r.GID == other.GID && r.Mode == other.Mode && string(r.ACL) == string(other.ACL):
		return r
	case r.GID == other.GID && len(r.ACL)+len(other.ACL) == 0:
		return restriction{GID: r.GID, Mode: r.Mode & other.Mode}
	default:
		return restriction{GID: r.GID, Mode: ownerPermissions}
	}
}

// applyRestriction gives an unsaved file the group and ACL of r, and removes the permissions that r lacks. A user
// who is not in that group gets a private file.
func (b *bucket) applyRestriction(file *client.File, r restriction) error {
	if r.Mode == 0 {
		return nil
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// The user controls every name in the file's directory, and these calls have only that user's permissions.
	name, mode := file.Name(), info.Mode().Perm()&r.Mode
	if err := b.files.Chmod(b.ctx, name, mode&ownerPermissions); err != nil || mode&^ownerPermissions == 0 {
		return err
	}
	if err := b.files.Chown(b.ctx, name, -1, int(r.GID)); errors.Is(err, syscall.EPERM) {
		return nil
	} else if err != nil {
		return err
	}
	if len(r.ACL) > 0 {
		return b.files.SetXattr(b.ctx, name, posix.AccessACLXattr, posix.ACL(r.ACL).WithMode(uint32(mode)))
	}
	if err := b.files.RemoveXattr(b.ctx, name, posix.AccessACLXattr); err != nil && !errors.Is(err, syscall.ENODATA) {
		return err
	}
	return b.files.Chmod(b.ctx, name, mode)
}
