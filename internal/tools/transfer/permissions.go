package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// getCopyPermissions returns the mode for a copy of source, which gets no ACL.
func (c *copier) getCopyPermissions(ctx context.Context, source string, info fs.FileInfo) (fs.FileMode, error) {
	acl, err := c.from.GetXattr(ctx, source, posix.AccessACLXattr)
	if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
		return 0, fmt.Errorf("read the ACL of %q: %w", source, err)
	}
	return fs.FileMode(posix.ACL(acl).RestrictMode(uint32(info.Mode().Perm()))), nil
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
