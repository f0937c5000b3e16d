package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filecopy"
)

// volume is one end of a copy. io/fs does not serve, because it is read-only and
// refuses names that are not UTF-8.
type volume interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	Lstat(ctx context.Context, path string) (fs.FileInfo, error)
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	Readlink(ctx context.Context, path string) (string, error)
	GetXattr(ctx context.Context, path, name string) ([]byte, error)
	OpenStream(ctx context.Context, path string) (fs.File, error)
	IsOwnedByUser(info fs.FileInfo) bool
	// BindDirectory returns a volume and a path in it that name the directory at path, even after a symbolic
	// link in path changes. In a cluster, they also follow renames.
	BindDirectory(ctx context.Context, path string) (volume, string, error)

	Mkdir(ctx context.Context, path string, permissions fs.FileMode) error
	Symlink(ctx context.Context, target, path string) error
	Unlink(ctx context.Context, path string) error
	Rename(ctx context.Context, oldPath, newPath string) error
	Chown(ctx context.Context, path string, uid, gid int) error
	Chmod(ctx context.Context, path string, mode fs.FileMode) error
	Chtimes(ctx context.Context, path string, accessTime, modificationTime time.Time) error
	// SaveCopy keeps the previous contents of file.Path, or its absence, if it fails.
	SaveCopy(ctx context.Context, file filecopy.File, contents io.Reader) (int64, error)
}

type clusterVolume struct {
	*client.Client
}

func (v clusterVolume) OpenStream(ctx context.Context, path string) (fs.File, error) {
	return v.Open(ctx, path)
}

func (v clusterVolume) IsOwnedByUser(info fs.FileInfo) bool {
	return info.Sys().(*client.Attributes).UID == v.GetUID()
}

func (v clusterVolume) BindDirectory(ctx context.Context, path string) (volume, string, error) {
	bound, err := v.Client.BindDirectory(ctx, path)
	return clusterVolume{bound}, path, err
}

type localVolume struct{}

func (v localVolume) BindDirectory(_ context.Context, path string) (volume, string, error) {
	directory, err := os.Stat(path)
	// A link such as /proc/PID/root does not lead to the path that it contains.
	resolvedPath, _ := filepath.EvalSymlinks(path)
	if resolved, _ := os.Stat(resolvedPath); os.SameFile(directory, resolved) {
		path = resolvedPath
	}
	return v, path, err
}

func (localVolume) IsOwnedByUser(info fs.FileInfo) bool {
	return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

func (localVolume) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Stat(path)
}

func (localVolume) Lstat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Lstat(path)
}

func (localVolume) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) {
	return os.ReadDir(path)
}

func (localVolume) Readlink(_ context.Context, path string) (string, error) {
	return os.Readlink(path)
}

func (localVolume) OpenStream(_ context.Context, path string) (fs.File, error) {
	return os.Open(path)
}

func (localVolume) Mkdir(_ context.Context, path string, permissions fs.FileMode) error {
	return os.Mkdir(path, permissions)
}

func (localVolume) Symlink(_ context.Context, target, path string) error {
	return os.Symlink(target, path)
}

func (localVolume) Unlink(_ context.Context, path string) error {
	if err := syscall.Unlink(path); err != nil {
		return &fs.PathError{Op: "unlink", Path: path, Err: err}
	}
	return nil
}

func (localVolume) Rename(_ context.Context, oldPath, newPath string) error {
	return os.Rename(oldPath, newPath)
}

func (localVolume) Chown(_ context.Context, path string, uid, gid int) error {
	return os.Chown(path, uid, gid)
}

func (localVolume) Chmod(_ context.Context, path string, mode fs.FileMode) error {
	return os.Chmod(path, mode)
}

func (localVolume) Chtimes(_ context.Context, path string, accessTime, modificationTime time.Time) error {
	return os.Chtimes(path, accessTime, modificationTime)
}

func (v localVolume) SaveCopy(ctx context.Context, file filecopy.File, contents io.Reader) (int64, error) {
	path := file.Path
	// The rename below would replace a device such as /dev/null.
	if existing, err := os.Stat(path); err == nil && !existing.Mode().IsRegular() {
		return 0, fmt.Errorf("%q exists with the mode %s, and is not a regular file", path, existing.Mode())
	}
	existing, err := os.Lstat(path)
	isReplacement := err == nil && existing.Mode().IsRegular()
	if isReplacement {
		if err := v.checkReplaceable(file, existing); err != nil {
			return 0, err
		}
	}
	permissions, err := applyDefaultACL(ctx, v, path, file.Permissions)
	if err != nil {
		return 0, err
	}
	temporary, err := os.OpenFile(newTemporaryPath(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	byteCount, err := filecopy.CopyStream(temporary, contents)
	if err == nil && isReplacement && !file.IsReadableByAll() {
		permissions, err = v.keepACLRestrictions(ctx, temporary, permissions, path, existing)
	}
	restricted := filecopy.RestrictToAnyGroup(file.Permissions) & permissions
	err = cmp.Or(err, temporary.Chmod(restricted), temporary.Close(),
		keepGroup(ctx, v, temporary.Name(), permissions&^restricted, file.GID),
		os.Chtimes(temporary.Name(), time.Time{}, file.ModificationTime))
	if err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		_ = os.Remove(temporary.Name()) // err is the failure to report.
	}
	return byteCount, err
}
