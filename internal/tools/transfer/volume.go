package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/client"
)

// volume is one end of a copy. io/fs does not serve, because it is read-only and
// refuses names that are not UTF-8.
type volume interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	Readlink(ctx context.Context, path string) (string, error)
	GetXattr(ctx context.Context, path, name string) ([]byte, error)
	OpenStream(ctx context.Context, path string) (io.ReadCloser, error)

	Mkdir(ctx context.Context, path string, permissions fs.FileMode) error
	Symlink(ctx context.Context, target, path string) error
	Unlink(ctx context.Context, path string) error
	Chmod(ctx context.Context, path string, mode fs.FileMode) error
	Chtimes(ctx context.Context, path string, accessTime, modificationTime time.Time) error
	// SaveFile keeps the previous contents of path if it fails.
	SaveFile(ctx context.Context, path string, contents io.Reader, permissions fs.FileMode) (int64, error)
}

type clusterVolume struct {
	*client.Client
}

func (v clusterVolume) OpenStream(ctx context.Context, path string) (io.ReadCloser, error) {
	return v.Open(ctx, path)
}

func (v clusterVolume) SaveFile(
	ctx context.Context, path string, contents io.Reader, permissions fs.FileMode,
) (_ int64, err error) {
	file, err := v.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	isNew := err == nil
	if errors.Is(err, fs.ErrExist) {
		file, err = v.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions)
	}
	if err != nil {
		return 0, err
	}
	defer func() {
		if err != nil && isNew {
			v.removeEmptyFile(context.WithoutCancel(ctx), path)
		}
	}()
	defer file.Discard()
	byteCount, err := copyStream(file, contents)
	if err != nil {
		return 0, err
	}
	return byteCount, file.Close()
}

// removeEmptyFile cleans up after a failed copy, whose file a pipeline would take for a finished one.
func (v clusterVolume) removeEmptyFile(ctx context.Context, path string) {
	if info, err := v.Lstat(ctx, path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		_ = v.Remove(ctx, path) // The caller reports the failure of the copy.
	}
}

type localVolume struct{}

func (localVolume) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Stat(path)
}

func (localVolume) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) {
	return os.ReadDir(path)
}

func (localVolume) Readlink(_ context.Context, path string) (string, error) {
	return os.Readlink(path)
}

func (localVolume) OpenStream(_ context.Context, path string) (io.ReadCloser, error) {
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

func (localVolume) Chmod(_ context.Context, path string, mode fs.FileMode) error {
	return os.Chmod(path, mode)
}

func (localVolume) Chtimes(_ context.Context, path string, accessTime, modificationTime time.Time) error {
	return os.Chtimes(path, accessTime, modificationTime)
}

func (localVolume) SaveFile(
	_ context.Context, path string, contents io.Reader, permissions fs.FileMode,
) (int64, error) {
	// The rename below would replace a device such as /dev/null.
	if existing, err := os.Stat(path); err == nil && !existing.Mode().IsRegular() {
		return 0, fmt.Errorf("%q exists with the mode %s, and is not a regular file", path, existing.Mode())
	}
	temporary, err := os.CreateTemp(filepath.Dir(path), ".vulcan-get-*")
	if err != nil {
		return 0, err
	}
	byteCount, err := copyStream(temporary, contents)
	if err = cmp.Or(err, temporary.Chmod(permissions), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		_ = os.Remove(temporary.Name()) // err is the failure to report.
	}
	return byteCount, err
}
