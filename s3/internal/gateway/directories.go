package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"syscall"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// implicitXattr marks a directory that the gateway removes with its last entry, unless it is an object. It has the
// result of hashSettings, so neither a copy nor a directory whose settings have changed is marked. It is not part of
// the record, which a concurrent put may be writing.
const implicitXattr = "user.s3.implicit"

// maxAttemptCount bounds the repetitions of a step whose directory is removed concurrently.
const maxAttemptCount = 50

// retryWhileRemoved needs no delay, because each failure means that another request has progressed.
func retryWhileRemoved(attempt func() error) (err error) {
	for range maxAttemptCount {
		if err = attempt(); !isRemoved(err) {
			break
		}
	}
	return err
}

// applyUmask returns the mode for a new entry of directory. As in POSIX, a default ACL replaces the umask.
func (b *bucket) applyUmask(directory string, mode fs.FileMode) (fs.FileMode, error) {
	_, err := b.files.GetXattr(b.ctx, directory+"/", posix.DefaultACLXattr)
	if errors.Is(err, syscall.ENODATA) {
		return mode &^ b.user.GetUmask(), nil
	}
	return mode, err
}

// createTemporary creates a file in the nearest existing directory above key, and returns that too. The file thus
// has the group, ACL and project that it would inherit at key, and an interrupted request creates no directory.
func (b *bucket) createTemporary(key objectKey) (file *client.TemporaryFile, directory string, err error) {
	for directory = key.getParent(); ; directory = path.Dir(directory) {
		var mode fs.FileMode
		if mode, err = b.applyUmask(directory, 0o666); err == nil {
			file, err = b.files.CreateTemporary(b.ctx, directory, mode)
		}
		if !isRemoved(err) || directory == "." {
			return file, directory, err
		}
	}
}

// publishAt calls rename, whose destination is key, and creates the directories that it lacks.
func (b *bucket) publishAt(key objectKey, rename func() error) error {
	return retryWhileRemoved(func() error {
		if err := rename(); !isRemoved(err) {
			return err
		}
		if err := b.createDirectories(key.getParent()); err != nil {
			return err
		}
		return rename()
	})
}

// createDirectories is MkdirAll that marks each new directory as implicit.
func (b *bucket) createDirectories(directory string) error {
	_, err := b.files.Stat(b.ctx, directory+"/")
	if !isRemoved(err) || directory == "." {
		return err
	}
	if err := b.createDirectories(path.Dir(directory)); err != nil {
		return err
	}
	mode, err := b.applyUmask(path.Dir(directory), 0o777)
	if err == nil {
		err = b.files.Mkdir(b.ctx, directory, mode)
	}
	if errors.Is(err, syscall.EEXIST) {
		if _, err := b.files.Readlink(b.ctx, directory); err == nil {
			return syscall.ENOTDIR // The link's target does not exist.
		}
		return nil
	}
	if err != nil {
		return err
	}
	return b.markImplicit(directory)
}

// hashSettings covers the inode number, the owner, the permissions and the extended attributes of others.
func (b *bucket) hashSettings(directory string, info fs.FileInfo) ([]byte, error) {
	attributes, digest := getAttributes(info), sha256.New()
	fmt.Fprintln(digest, attributes.Inode, attributes.UID, attributes.GID, uint32(info.Mode()))
	names, err := b.files.ListXattrs(b.ctx, directory+"/")
	for _, name := range names {
		if name != implicitXattr && name != recordXattr {
			value, valueErr := b.files.GetXattr(b.ctx, directory+"/", name)
			fmt.Fprintf(digest, "%q %q\n", name, value)
			err = cmp.Or(err, valueErr)
		}
	}
	return fmt.Appendf(nil, "%x", digest.Sum(nil)[:16]), err
}

// checkRemovable reports whether the directory is marked, and has nothing that a later put would not create again.
func (b *bucket) checkRemovable(directory string, opened *openedFile) (bool, error) {
	mark, err := opened.GetXattr(implicitXattr)
	if opened.ETag != "" || err != nil {
		return false, err
	}
	if expected, err := b.hashSettings(directory, opened.info); err != nil || !bytes.Equal(mark, expected) {
		return false, err
	}
	if _, err := b.files.GetProjectID(b.ctx, directory); !errors.Is(err, client.ErrNoQuota) {
		return false, err
	}
	hasSnapshots, err := b.files.HasSnapshots(b.ctx, directory)
	return err == nil && !hasSnapshots, err
}

func (b *bucket) markImplicit(directory string) error {
	info, err := b.files.Stat(b.ctx, directory+"/")
	if err != nil {
		return err
	}
	mark, err := b.hashSettings(directory, info)
	if err != nil {
		return err
	}
	return b.files.SetXattr(b.ctx, directory+"/", implicitXattr, mark)
}

// writeDirectoryRecord fails with ENOENT if the directory is removed before it has the record.
func (b *bucket) writeDirectoryRecord(directory string, r record) error {
	opened, err := b.openFile(directory + "/")
	if err != nil {
		return err
	}
	defer opened.Discard()
	if _, err := writeRecord(opened.File, r); err != nil {
		return err
	}
	current, err := b.files.Stat(b.ctx, directory)
	if err == nil && getAttributes(current).Inode != getAttributes(opened.info).Inode {
		return syscall.ENOENT
	}
	return err
}

// putDirectory makes the directory at key an object.
func (b *bucket) putDirectory(key objectKey, r record) error {
	return retryWhileRemoved(func() error {
		if err := b.createDirectories(key.getPath()); err != nil {
			return err
		}
		return b.writeDirectoryRecord(key.getPath(), r)
	})
}

// removeEmptyParents removes the implicit directories above key that are empty. A failure only leaves one.
func (b *bucket) removeEmptyParents(key objectKey) {
	for directory := key.getParent(); directory != "." && b.removeImplicitDirectory(directory); {
		directory = path.Dir(directory)
	}
}

// removeImplicitDirectory reports whether directory is absent afterwards.
func (b *bucket) removeImplicitDirectory(directory string) bool {
	opened, err := b.openFile(directory + "/")
	if err != nil {
		return isRemoved(err)
	}
	defer opened.Discard()
	if isRemovable, err := b.checkRemovable(directory, opened); !isRemovable {
		return isRemoved(err)
	}
	if err := b.files.Rmdir(b.ctx, directory); err != nil {
		return isRemoved(err)
	}
	// A put may have made the directory an object just before its removal.
	if latest, _, err := readRecord(opened.File); err == nil && latest.ETag != "" {
		_ = b.putDirectory(objectKey(directory+"/"), latest)
		return false
	}
	return true
}
