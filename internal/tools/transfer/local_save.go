package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/pathname"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filecopy"
)

// checksumXattr marks a copy that is read-only because its source is. It has the CRC-32 of the source's path and
// contents, in hexadecimal.
const checksumXattr = "user.vulcan.copy_checksum"

func (v localVolume) SaveCopy(ctx context.Context, file filecopy.File, contents io.Reader) (int64, error) {
	v, release, err := v.acquireDescriptor()
	if err != nil {
		return 0, err
	}
	defer release()
	if parent, _ := path.Split(file.Path); v.directory == nil && parent != "" {
		bound, err := v.openDirectory(parent)
		if err != nil {
			return 0, err
		}
		defer bound.Unbind()
		return bound.SaveCopy(ctx, file, contents)
	}
	// The rename below would replace a device such as /dev/null.
	if existing, err := v.Stat(ctx, file.Path); err == nil && !existing.Mode().IsRegular() {
		return 0, fmt.Errorf("%q exists with the mode %s, and is not a regular file", file.Path, existing.Mode())
	} else if err == nil && file.IsArgument && isStandardStream(existing) {
		if _, err := v.Readlink(ctx, file.Path); err == nil { // The link may be /dev/stdout.
			return 0, fmt.Errorf("%q is a link to a standard stream; use 'vulcan cat'", file.Path)
		}
	}
	save := localSave{File: file, volume: v, temporaryPath: newTemporaryPath(file.Path)}
	save.temporary, err = os.OpenFile(v.getBoundPath(save.temporaryPath), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, v.restorePaths(err)
	}
	defer save.temporary.Close()
	byteCount, err := save.writeAndRename(ctx, contents)
	if err != nil {
		_ = v.Remove(ctx, save.temporaryPath) // err is the failure to report.
	}
	return byteCount, v.restorePaths(err)
}

func isStandardStream(info fs.FileInfo) bool {
	return slices.ContainsFunc([]*os.File{os.Stdin, os.Stdout, os.Stderr}, func(stream *os.File) bool {
		streamInfo, err := stream.Stat()
		return err == nil && os.SameFile(info, streamInfo)
	})
}

// localSave is one SaveCopy of a localVolume.
type localSave struct {
	filecopy.File
	volume        localVolume
	temporary     *os.File
	temporaryPath string
}

func (s localSave) isSourceReadOnly() bool {
	return s.Permissions&0o200 == 0
}

func (s localSave) writeAndRename(ctx context.Context, contents io.Reader) (int64, error) {
	v := s.volume
	existing, err := v.Lstat(ctx, s.Path)
	if err != nil || !existing.Mode().IsRegular() {
		existing = nil
	} else if err := s.checkReplaceable(ctx, existing); err != nil {
		return 0, err
	}
	checksum := s.newChecksum()
	if s.isSourceReadOnly() {
		contents = io.TeeReader(contents, checksum)
	}
	byteCount, err := filecopy.CopyStream(s.temporary, contents)
	if err != nil {
		return 0, err
	}
	permissions, err := s.prepareACL(ctx, existing)
	if err != nil {
		return 0, err
	}
	if s.isSourceReadOnly() {
		s.setRecord(checksumXattr, fmt.Appendf(nil, "%x", checksum.Sum32()))
	}
	restricted := filecopy.RestrictToAnyGroup(s.Permissions) & permissions
	if err := cmp.Or(s.temporary.Chmod(restricted), s.temporary.Sync(), s.temporary.Close(),
		keepGroup(ctx, v, s.temporaryPath, permissions&^restricted, s.GID),
		v.Chtimes(ctx, s.temporaryPath, time.Time{}, s.ModificationTime),
	); err != nil {
		return 0, err
	}
	return byteCount, v.Rename(ctx, s.temporaryPath, s.Path)
}

// setRecord ignores a failure, as on a file system without extended attributes. The next copy then treats the
// permissions of this one as the user's.
func (s localSave) setRecord(name string, value []byte) {
	_ = unix.Fsetxattr(int(s.temporary.Fd()), name, value, 0)
}

func (s localSave) newChecksum() hash.Hash32 {
	checksum := crc32.NewIEEE()
	checksum.Write([]byte(pathname.Clean("/"+s.SourcePath) + "\x00"))
	return checksum
}

// checkReplaceable respects write protection, except on the user's own earlier copy of a read-only source.
func (s localSave) checkReplaceable(ctx context.Context, existing fs.FileInfo) error {
	accessErr := unix.Faccessat(unix.AT_FDCWD, s.volume.getBoundPath(s.Path), unix.W_OK, unix.AT_EACCESS)
	if !errors.Is(accessErr, unix.EACCES) {
		return nil
	}
	created, err := s.temporary.Stat()
	if err != nil {
		return err
	}
	isOwned := existing.Sys().(*syscall.Stat_t).Uid == created.Sys().(*syscall.Stat_t).Uid
	// Some file systems store only whole seconds.
	if s.isSourceReadOnly() && isOwned &&
		(existing.ModTime().Unix() == s.ModificationTime.Unix() || s.hasMatchingChecksum(ctx)) {
		return nil
	}
	return cmp.Or[error](context.Cause(ctx), &fs.PathError{Op: "save", Path: s.Path, Err: accessErr})
}

// hasMatchingChecksum reports whether the existing file is an unmodified copy of a version of the source.
func (s localSave) hasMatchingChecksum(ctx context.Context) bool {
	expected, err := s.volume.GetXattr(ctx, s.Path, checksumXattr)
	if err != nil {
		return false
	}
	existing, err := s.volume.OpenStream(ctx, s.Path)
	if err != nil {
		return false
	}
	defer existing.Close()
	defer context.AfterFunc(ctx, func() { existing.Close() })()
	checksum := s.newChecksum()
	_, err = filecopy.CopyStream(checksum, existing)
	return err == nil && string(expected) == fmt.Sprintf("%x", checksum.Sum32())
}

// prepareACL gives the temporary file the ACL restrictions of existing, unless that is nil. It returns the part
// of the source's permissions that the copy may get.
func (s localSave) prepareACL(ctx context.Context, existing fs.FileInfo) (fs.FileMode, error) {
	permissions, defaultErr := applyDefaultACL(ctx, s.volume, s.Path, s.Permissions)
	inheritedACL, err := readACL(ctx, s.volume, s.temporaryPath, posix.AccessACLXattr)
	if err := cmp.Or(defaultErr, err); err != nil {
		return 0, err
	}
	final, allowed := posix.File{Mode: uint32(permissions), ACL: inheritedACL}, posix.File{Mode: syscall.S_IRWXG}
	if existing != nil && !s.IsReadableByAll() {
		existingACL, err := readACL(ctx, s.volume, s.Path, posix.AccessACLXattr)
		if err != nil || len(existingACL)+len(inheritedACL) == 0 {
			return permissions, err
		}
		record, _ := s.volume.GetXattr(ctx, s.Path, filecopy.MaskXattr) // Without it, the present mask is kept.
		allowed = filecopy.ApplyMaskRecord(posix.File{Mode: uint32(existing.Mode().Perm()), ACL: existingACL}, record)
		final = final.KeepACLRestrictions(allowed)
		err = unix.Fsetxattr(int(s.temporary.Fd()), posix.AccessACLXattr, final.ACL.WithMode(0o600), 0)
		if err != nil {
			return 0, fmt.Errorf("set the ACL of %q: %w", s.Path, err)
		}
	}
	if record := filecopy.EncodeMaskRecord(final, allowed.Mode); record != nil {
		s.setRecord(filecopy.MaskXattr, record)
	}
	return fs.FileMode(final.Mode), nil
}
