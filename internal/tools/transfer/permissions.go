package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filecopy"
)

// getCopyPermissions returns the mode for a copy of source, which gets no ACL.
func (c *copier) getCopyPermissions(ctx context.Context, source string, info fs.FileInfo) (fs.FileMode, error) {
	acl, err := readACL(ctx, c.from, source, posix.AccessACLXattr)
	if err != nil {
		return 0, err
	}
	permissions := fs.FileMode(acl.RestrictMode(uint32(info.Mode().Perm())))
	if info.IsDir() {
		permissions |= info.Mode() & fs.ModeSticky
	}
	return permissions, nil
}

// readACL returns nil if the extended attribute name is absent.
func readACL(ctx context.Context, from volume, filePath, name string) (posix.ACL, error) {
	acl, err := from.GetXattr(ctx, filePath, name)
	if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
		return nil, fmt.Errorf("read the ACL of %q: %w", filePath, err)
	}
	return acl, nil
}

// applyDefaultACL returns the part of permissions that a new file at copyPath gets. chmod ignores a default ACL.
func applyDefaultACL(ctx context.Context, to volume, copyPath string, permissions fs.FileMode) (fs.FileMode, error) {
	directory, _ := path.Split(strings.TrimRight(copyPath, "/"))
	acl, err := readACL(ctx, to, directory+".", posix.DefaultACLXattr)
	file := posix.Credentials{}.DescribeNewFile(posix.File{}, acl, uint32(permissions.Perm()), 0)
	return permissions&^fs.ModePerm | fs.FileMode(file.Mode), err
}

func getGroup(info fs.FileInfo) uint32 {
	if attributes, isInCluster := info.Sys().(*client.Attributes); isInCluster {
		return attributes.GID
	}
	return info.Sys().(*syscall.Stat_t).Gid
}

// hasIntendedGroup reports whether the copy at copyPath has its source's group gid, or that of a
// setgid directory.
func hasIntendedGroup(ctx context.Context, to volume, copyPath string, info fs.FileInfo, gid uint32) bool {
	if getGroup(info) == gid {
		return true
	}
	directory, _ := path.Split(strings.TrimRight(copyPath, "/"))
	parent, err := to.Stat(ctx, directory+".")
	return err == nil && parent.Mode()&fs.ModeSetgid != 0 && getGroup(parent) == getGroup(info)
}

// keepGroup gives a copy its source's group gid and the permissions withheld, if the user can set that group.
func keepGroup(ctx context.Context, to volume, copyPath string, withheld fs.FileMode, gid uint32) error {
	if withheld == 0 {
		return nil
	}
	info, err := to.Stat(ctx, copyPath)
	if err == nil && !hasIntendedGroup(ctx, to, copyPath, info, gid) {
		err = to.Chown(ctx, copyPath, -1, int(gid))
		// EINVAL is for a group that the user namespace does not map.
		if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return to.Chmod(ctx, copyPath, info.Mode()|withheld)
}

// checkReplaceable respects write protection, except on the user's own earlier copy of a read-only source.
func (v localVolume) checkReplaceable(file filecopy.File, existing fs.FileInfo) error {
	// Some file systems store only whole seconds.
	if file.Permissions&0o200 == 0 && v.IsOwnedByUser(existing) &&
		existing.ModTime().Unix() == file.ModificationTime.Unix() {
		return nil
	}
	if err := unix.Faccessat(unix.AT_FDCWD, file.Path, unix.W_OK, unix.AT_EACCESS); errors.Is(err, unix.EACCES) {
		return &fs.PathError{Op: "save", Path: file.Path, Err: err}
	}
	return nil
}

// keepACLRestrictions sets the ACL of temporary, which will replace the file existing at existingPath. It returns
// the part of permissions that temporary may get.
func (v localVolume) keepACLRestrictions(
	ctx context.Context, temporary *os.File, permissions fs.FileMode, existingPath string, existing fs.FileInfo,
) (fs.FileMode, error) {
	existingACL, existingErr := readACL(ctx, v, existingPath, posix.AccessACLXattr)
	inheritedACL, err := readACL(ctx, v, temporary.Name(), posix.AccessACLXattr)
	if err = cmp.Or(existingErr, err); err != nil || len(existingACL)+len(inheritedACL) == 0 {
		return permissions, err
	}
	final := posix.File{Mode: uint32(permissions), ACL: inheritedACL}.
		KeepACLRestrictions(posix.File{Mode: uint32(existing.Mode().Perm()), ACL: existingACL})
	if err := unix.Fsetxattr(int(temporary.Fd()), posix.AccessACLXattr, final.ACL.WithMode(0o600), 0); err != nil {
		return 0, fmt.Errorf("set the ACL of %q: %w", existingPath, err)
	}
	return fs.FileMode(final.Mode), nil
}

func (localVolume) GetXattr(_ context.Context, path, name string) ([]byte, error) {
	length, err := unix.Getxattr(path, name, nil)
	if err != nil || length == 0 {
		return nil, err
	}
	value := make([]byte, length)
	length, err = unix.Getxattr(path, name, value)
	return value[:max(length, 0)], err
}
