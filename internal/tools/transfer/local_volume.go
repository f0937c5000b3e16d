package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// localVolume is the local file system. The zero value is not bound to a directory.
type localVolume struct {
	directory *os.File
	// prefix is the user's path of directory, without a trailing slash. descriptorPath replaces it in system calls,
	// because getxattr takes no directory descriptor before Linux 6.13.
	prefix, descriptorPath string
	// ancestor and identity replace directory and descriptorPath while the descriptor is closed.
	ancestor *localVolume
	identity fs.FileInfo
}

// BindDirectory closes the descriptor once half of the process's limit is in use, as in a very deep tree.
func (v localVolume) BindDirectory(_ context.Context, path string) (volume, error) {
	parent, release, err := v.acquireDescriptor()
	if err != nil {
		return nil, err
	}
	defer release()
	bound, err := parent.openDirectory(path)
	var limit unix.Rlimit
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || uint64(bound.directory.Fd()) < limit.Cur/2 {
		return bound, err
	}
	defer bound.Unbind()
	identity, err := bound.directory.Stat()
	return localVolume{prefix: bound.prefix, ancestor: cmp.Or(v.ancestor, &v), identity: identity}, err
}

// acquireDescriptor returns v, with its descriptor reopened until release if BindDirectory has closed it.
func (v localVolume) acquireDescriptor() (_ localVolume, release func(), _ error) {
	if v.ancestor == nil {
		return v, func() {}, nil
	}
	bound, err := v.ancestor.openDirectory(v.prefix + "/")
	if err != nil {
		return v, nil, err
	}
	if info, err := bound.directory.Stat(); err != nil || !os.SameFile(info, v.identity) {
		bound.Unbind()
		return v, nil, cmp.Or(err, fmt.Errorf("the directory %q was replaced during the copy", v.prefix))
	}
	return bound, bound.Unbind, nil
}

// queryBoundPath calls query with the result of getBoundPath.
func queryBoundPath[T any](v localVolume, path string, query func(string) (T, error)) (result T, _ error) {
	v, release, err := v.acquireDescriptor()
	if err != nil {
		return result, err
	}
	defer release()
	result, err = query(v.getBoundPath(path))
	return result, v.restorePaths(err)
}

// changeBoundPath is queryBoundPath without a result.
func (v localVolume) changeBoundPath(path string, change func(string) error) error {
	_, err := queryBoundPath(v, path, func(path string) (any, error) { return nil, change(path) })
	return err
}

func (v localVolume) openDirectory(path string) (localVolume, error) {
	directory, err := os.OpenFile(v.getBoundPath(path), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return localVolume{}, v.restorePaths(err)
	}
	bound := localVolume{directory: directory, prefix: strings.TrimRight(path, "/")}
	bound.descriptorPath = fmt.Sprint("/proc/self/fd/", directory.Fd())
	if _, err := os.Lstat(bound.descriptorPath); err != nil {
		bound.Unbind()
		return localVolume{}, fmt.Errorf("open %q: a copy needs /proc: %w", path, err)
	}
	return bound, nil
}

func (v localVolume) Unbind() {
	_ = v.directory.Close() // An O_PATH descriptor has nothing to flush.
}

func (v localVolume) getBoundPath(path string) string {
	if v.directory == nil {
		return path
	}
	return v.descriptorPath + cmp.Or(strings.TrimPrefix(path, v.prefix), "/")
}

// restorePaths undoes getBoundPath in err.
func (v localVolume) restorePaths(err error) error {
	var paths []*string
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr {
		paths = []*string{&pathErr.Path}
	} else if linkErr, isLinkErr := errors.AsType[*os.LinkError](err); isLinkErr {
		paths = []*string{&linkErr.Old, &linkErr.New}
	}
	for _, path := range paths {
		if rest, isBound := strings.CutPrefix(*path, v.descriptorPath+"/"); isBound {
			*path = v.prefix + "/" + rest
		}
	}
	return err
}

func (v localVolume) ResolveEntry(ctx context.Context, path string, _ fs.DirEntry) (volume, fs.FileInfo, error) {
	info, err := v.Lstat(ctx, path)
	return v, info, err
}

func (localVolume) IsOwnedByUser(info fs.FileInfo) bool {
	return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// localFile has the user's path in its read errors.
type localFile struct {
	fs.File
	volume localVolume
}

func (f localFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	return byteCount, f.volume.restorePaths(err)
}

func (v localVolume) OpenStream(_ context.Context, path string) (fs.File, error) {
	v, release, err := v.acquireDescriptor()
	if err != nil {
		return nil, err
	}
	defer release()
	file, err := os.Open(v.getBoundPath(path))
	return localFile{file, v}, v.restorePaths(err)
}

func (v localVolume) GetXattr(_ context.Context, path, name string) ([]byte, error) {
	return queryBoundPath(v, path, func(path string) ([]byte, error) { return readLocalXattr(path, name) })
}

func readLocalXattr(path, name string) ([]byte, error) {
	length, err := unix.Getxattr(path, name, nil)
	if err != nil || length == 0 {
		return nil, err
	}
	value := make([]byte, length)
	length, err = unix.Getxattr(path, name, value)
	return value[:max(length, 0)], err
}

func (v localVolume) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return queryBoundPath(v, path, os.Stat)
}

func (v localVolume) Lstat(_ context.Context, path string) (fs.FileInfo, error) {
	return queryBoundPath(v, path, os.Lstat)
}

func (v localVolume) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) {
	return queryBoundPath(v, path, os.ReadDir)
}

func (v localVolume) Readlink(_ context.Context, path string) (string, error) {
	return queryBoundPath(v, path, os.Readlink)
}

func (v localVolume) Mkdir(_ context.Context, path string, permissions fs.FileMode) error {
	return v.changeBoundPath(path, func(path string) error { return os.Mkdir(path, permissions) })
}

func (v localVolume) Symlink(_ context.Context, target, path string) error {
	return v.changeBoundPath(path, func(path string) error { return os.Symlink(target, path) })
}

func (v localVolume) Remove(_ context.Context, path string) error {
	return v.changeBoundPath(path, os.Remove)
}

func (v localVolume) Rename(_ context.Context, oldPath, newPath string) error {
	v, release, err := v.acquireDescriptor()
	if err != nil {
		return err
	}
	defer release()
	return v.restorePaths(os.Rename(v.getBoundPath(oldPath), v.getBoundPath(newPath)))
}

func (v localVolume) Chown(_ context.Context, path string, uid, gid int) error {
	return v.changeBoundPath(path, func(path string) error { return os.Chown(path, uid, gid) })
}

func (v localVolume) Chmod(_ context.Context, path string, mode fs.FileMode) error {
	return v.changeBoundPath(path, func(path string) error { return os.Chmod(path, mode) })
}

func (v localVolume) Chtimes(_ context.Context, path string, accessTime, modificationTime time.Time) error {
	return v.changeBoundPath(path, func(path string) error { return os.Chtimes(path, accessTime, modificationTime) })
}
