package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/client"
)

// SaveFile saves a new version of an existing file, which keeps its owner and its history.
func (v clusterVolume) SaveFile(ctx context.Context, file savedFile, contents io.Reader) (int64, error) {
	existing, err := v.Lstat(ctx, file.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if err != nil || file.needsNewInode(existing) {
		return v.saveNewFile(ctx, file, contents)
	}
	return v.overwriteFile(ctx, file, func(output *client.File) (int64, error) { return copyStream(output, contents) })
}

// needsNewInode reports whether a write to existing would change another path, or fail because an
// earlier copy has made it read-only.
func (f savedFile) needsNewInode(existing fs.FileInfo) bool {
	isRegular := existing.Mode().IsRegular()
	isLink := existing.Mode().Type() == fs.ModeSymlink || isRegular && existing.Sys().(*client.Attributes).LinkCount > 1
	return isLink && !f.isArgument || isRegular && (existing.Mode()|f.permissions)&0o200 == 0
}

// saveNewFile gives the file its name only when it is complete, so a failure has no final name to remove.
func (v clusterVolume) saveNewFile(ctx context.Context, file savedFile, contents io.Reader) (_ int64, err error) {
	temporaryPath, isRenamed := newTemporaryPath(file.path), false
	defer func() {
		if !isRenamed {
			_ = v.Unlink(context.WithoutCancel(ctx), temporaryPath) // A failure only leaves the temporary name.
		}
		if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr && pathErr.Path == temporaryPath {
			pathErr.Path = file.path
		}
	}()
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	temporary, err := v.OpenFile(ctx, temporaryPath, flags, restrictToAnyGroup(file.permissions))
	if err != nil {
		return 0, err
	}
	defer temporary.Discard()
	byteCount, err := copyStream(temporary, contents)
	if err == nil {
		err = temporary.Sync()
	}
	if err == nil && !file.isStream {
		err = v.finishAttributes(ctx, temporaryPath, file)
	}
	if err != nil {
		return 0, err
	}
	if err = v.RenameNoReplace(ctx, temporaryPath, file.path); errors.Is(err, fs.ErrExist) {
		if existing, err := v.Lstat(ctx, file.path); err == nil && !file.needsNewInode(existing) {
			// Another writer has created the file, and may have it open. Its save must not lose the name.
			return v.overwriteFile(ctx, file, func(output *client.File) (int64, error) {
				return output.CopyRange(temporary, 0, 0, byteCount)
			})
		}
		err = v.Rename(ctx, temporaryPath, file.path)
	}
	isRenamed = err == nil
	return byteCount, err
}

func (v clusterVolume) overwriteFile(
	ctx context.Context, file savedFile, writeContents func(*client.File) (int64, error),
) (int64, error) {
	output, err := v.OpenFile(ctx, file.path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return 0, err
	}
	defer output.Discard()
	byteCount, err := writeContents(output)
	if err != nil {
		return 0, err
	}
	if file.isStream {
		return byteCount, output.Close()
	}
	// Neither the old contents nor the new ones ever have a wider mode than their own.
	existing, err := v.Stat(ctx, file.path)
	if err != nil {
		return 0, err
	}
	permissions := file.permissions
	if !hasIntendedGroup(ctx, v, file.path, existing, file.gid) {
		permissions = restrictToAnyGroup(permissions)
	}
	err = v.Chmod(ctx, file.path, existing.Mode()&permissions)
	if errors.Is(err, syscall.EPERM) {
		// Another user's file keeps its attributes.
		if existing.Mode()&^permissions&0o044 == 0 {
			return byteCount, output.Close()
		}
		return 0, fmt.Errorf("the mode %s would give the contents more readers than the source has: %w",
			existing.Mode(), err)
	}
	if err == nil {
		err = output.Close()
	}
	if err == nil && permissions&^existing.Mode() != 0 {
		err = v.Chmod(ctx, file.path, permissions)
	}
	if err != nil {
		return 0, err
	}
	return byteCount, v.finishAttributes(ctx, file.path, file)
}

func (v clusterVolume) finishAttributes(ctx context.Context, copyPath string, file savedFile) error {
	if err := keepGroup(ctx, v, copyPath, file.permissions, file.gid); err != nil {
		return err
	}
	return v.Chtimes(ctx, copyPath, time.Time{}, file.modificationTime)
}
