package gateway

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// stagingName is the directory with the multipart uploads of a bucket, or of a project inside it. It belongs to
// root, and has a private directory for each uid. A user therefore needs no write permission above the key, and
// one without an upload cannot spend the quota.
const stagingName = ".vulcan-s3"

const (
	stagingMode     = 0o755
	maxSymlinkCount = 40
)

// getUserDirectory returns the directory with the user's uploads in the bucket or project at top.
func (b *bucket) getUserDirectory(top string) string {
	return path.Join(top, stagingName, strconv.FormatUint(uint64(b.user.UID), 10))
}

// openStaging returns root's access to the staging directory at top. Users can rename entries of top, so it binds
// the directory before it checks the owner, and follows no symbolic link there.
func (b *bucket) openStaging(top string) (*client.Client, error) {
	root, stagingPath := b.files.WithUser(client.User{}), path.Join(top, stagingName)
	named, err := root.Lstat(b.ctx, stagingPath)
	if err != nil {
		return nil, err
	}
	if !named.IsDir() || getAttributes(named).UID != 0 {
		return nil, fmt.Errorf("%s in bucket %s is not a directory of root; remove it", stagingPath, b.name)
	}
	staging, err := root.Confine(b.ctx, stagingPath)
	if err != nil {
		return nil, err
	}
	bound, err := staging.Stat(b.ctx, ".")
	if err == nil && getAttributes(bound).Inode != getAttributes(named).Inode {
		err = syscall.ESTALE
	}
	return staging, err
}

// createUserDirectory is the only change that a request makes as root.
func (b *bucket) createUserDirectory(top string) error {
	directory := b.getUserDirectory(top)
	info, err := b.files.Lstat(b.ctx, directory)
	if err == nil && info.IsDir() && getAttributes(info).UID == b.user.UID {
		return nil
	}
	err = b.files.WithUser(client.User{}).Mkdir(b.ctx, path.Dir(directory), stagingMode)
	if err != nil && !errors.Is(err, syscall.EEXIST) {
		return err
	}
	staging, err := b.openStaging(top)
	if err != nil {
		return err
	}
	if err := b.prepareStaging(staging); err != nil {
		return fmt.Errorf("%s in bucket %s: %w", path.Dir(directory), b.name, err)
	}
	name := path.Base(directory)
	if err := staging.Mkdir(b.ctx, name, 0o700); err != nil && !errors.Is(err, syscall.EEXIST) {
		return err
	}
	if entries, err := staging.ReadDir(b.ctx, name); err != nil || len(entries) > 0 {
		return err // Another request has finished first.
	}
	return staging.Chown(b.ctx, name, int(b.user.UID), int(b.user.GID))
}

// prepareStaging removes the permissions that a new staging directory has inherited. It changes only an empty
// directory, because a user could have given another of root's directories that name.
func (b *bucket) prepareStaging(staging *client.Client) error {
	entries, err := staging.ReadDir(b.ctx, ".")
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		info, err := staging.Stat(b.ctx, ".")
		if err == nil && info.Mode().Perm() != stagingMode {
			err = fmt.Errorf("the mode is %#o, expected %#o", info.Mode().Perm(), stagingMode)
		}
		return err
	}
	for _, name := range []string{posix.AccessACLXattr, posix.DefaultACLXattr} {
		if err := staging.RemoveXattr(b.ctx, ".", name); err != nil && !errors.Is(err, syscall.ENODATA) {
			return err
		}
	}
	return staging.Chmod(b.ctx, ".", stagingMode)
}

// removeEmptyStaging removes the user's directory at top, and then the staging directory, if they are empty.
func (b *bucket) removeEmptyStaging(top string) {
	staging, err := b.openStaging(top)
	if err == nil && staging.Rmdir(b.ctx, path.Base(b.getUserDirectory(top))) == nil {
		_ = b.files.WithUser(client.User{}).Rmdir(b.ctx, path.Join(top, stagingName)) // Other users may have uploads.
	}
}

// findProjectTop returns the top of the project that has directory, or "." if that is not below the bucket's.
// Parts must count against its quota, and a rename cannot enter it.
func (b *bucket) findProjectTop(directory string) (string, error) {
	top, err := b.resolveSymlinks(directory)
	for ; err == nil && top != "."; top = path.Dir(top) {
		if _, err := b.files.GetProjectID(b.ctx, top); !errors.Is(err, client.ErrNoQuota) {
			return top, err
		}
	}
	return top, err
}

// resolveSymlinks returns the path of directory that has no symbolic link.
func (b *bucket) resolveSymlinks(directory string) (string, error) {
	resolved, linkCount := ".", 0
	for names := strings.Split(directory, "/"); len(names) > 0; {
		next := path.Join(resolved, names[0])
		names = names[1:]
		switch target, err := b.files.Readlink(b.ctx, next); {
		case errors.Is(err, syscall.EINVAL):
			resolved = next
		case err != nil:
			return "", err
		case linkCount == maxSymlinkCount:
			return "", syscall.ELOOP
		default:
			names, linkCount = append(strings.Split(target, "/"), names...), linkCount+1
		}
	}
	return resolved, nil
}
