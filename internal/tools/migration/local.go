package migration

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const namesPerPage = 1024

// localDirectory is a directory of this machine.
type localDirectory struct {
	file *os.File
	// root is the directory that the user has named, and relativePath leads from there to this one.
	root         *os.File
	relativePath string
}

func openLocalDirectory(directoryPath string) (localDirectory, error) {
	file, err := os.OpenFile(directoryPath, unix.O_PATH|unix.O_DIRECTORY, 0)
	return localDirectory{file: file, root: file, relativePath: "."}, err
}

func (d localDirectory) Close() error       { return d.file.Close() }
func (d localDirectory) getDescriptor() int { return int(d.file.Fd()) }

// getPath serves the calls on extended attributes, which take no directory descriptor.
func (d localDirectory) getPath(name string) string {
	return "/proc/self/fd/" + strconv.Itoa(d.getDescriptor()) + "/" + name
}

// openWithoutAccessTime uses O_NOATIME, which only the owner and root may.
func (d localDirectory) openWithoutAccessTime(existing entry, flags int) (*os.File, error) {
	if user := uint32(os.Geteuid()); user == 0 || user == existing.uid {
		flags |= unix.O_NOATIME
	}
	descriptor, err := unix.Openat(d.getDescriptor(), existing.name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EPERM) && flags&unix.O_NOATIME != 0 { // A server may squash root.
		flags &^= unix.O_NOATIME
		descriptor, err = unix.Openat(d.getDescriptor(), existing.name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	return os.NewFile(uintptr(descriptor), existing.name), nil
}

func (d localDirectory) listEntries(ctx context.Context, visit func(string, func() (entry, error))) error {
	self, err := d.lookUpEntry(ctx, ".")
	if err != nil {
		return err
	}
	listing, err := d.openWithoutAccessTime(self, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer listing.Close()
	for ctx.Err() == nil {
		names, err := listing.Readdirnames(namesPerPage)
		for _, name := range names {
			visit(name, func() (entry, error) { return d.lookUpEntry(ctx, name) })
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func convertStatus(name string, status *unix.Stat_t) entry {
	return entry{
		name: name, id: fileID{status.Dev, status.Ino}, mode: status.Mode, uid: status.Uid, gid: status.Gid,
		linkCount: uint64(status.Nlink), device: status.Rdev, size: status.Size, //nolint:unconvert // uint32 on arm64.
		accessTimeNs:   posix.ToNanoseconds(status.Atim.Sec, uint32(status.Atim.Nsec)),
		modificationNs: posix.ToNanoseconds(status.Mtim.Sec, uint32(status.Mtim.Nsec)),
	}
}

func (d localDirectory) lookUpEntry(_ context.Context, name string) (found entry, err error) {
	var status unix.Stat_t
	if err := unix.Fstatat(d.getDescriptor(), name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return entry{}, os.NewSyscallError("stat", err)
	}
	if found = convertStatus(name, &status); found.isSymlink() {
		found.symlinkTarget, err = os.Readlink(d.getPath(name))
	}
	return found, err
}

// readXattrValue calls read with a buffer that has the length that read reports for an empty one.
func readXattrValue(read func([]byte) (int, error)) (string, error) {
	length, err := read(nil)
	if err != nil || length == 0 {
		return "", err
	}
	buffer := make([]byte, length)
	length, err = read(buffer)
	return string(buffer[:max(length, 0)]), err
}

func (d localDirectory) readXattrs(_ context.Context, existing entry) (xattrs, error) {
	entryPath := d.getPath(existing.name)
	names, err := readXattrValue(func(buffer []byte) (int, error) { return unix.Llistxattr(entryPath, buffer) })
	if err != nil && !errors.Is(err, unix.ENOTSUP) {
		return nil, os.NewSyscallError("listxattr", err)
	}
	values := make(xattrs)
	for name := range strings.FieldsFuncSeq(names, func(r rune) bool { return r == 0 }) {
		values[name], err = readXattrValue(func(buffer []byte) (int, error) {
			return unix.Lgetxattr(entryPath, name, buffer)
		})
		if err != nil {
			return nil, os.NewSyscallError("getxattr "+name, err)
		}
	}
	return values, nil
}

func (d localDirectory) openDirectory(_ context.Context, existing entry) (directory, error) {
	file, err := d.openWithoutAccessTime(existing, unix.O_PATH|unix.O_DIRECTORY)
	return localDirectory{file, d.root, path.Join(d.relativePath, existing.name)}, err
}

// localFile is a sourceFile.
type localFile struct {
	*os.File
	opened unix.Stat_t
}

var errSourceChanged = errors.New("the source has changed while it was being copied")

func (d localDirectory) openFile(_ context.Context, existing entry) (sourceFile, entry, error) {
	file, err := d.openWithoutAccessTime(existing, unix.O_NONBLOCK) // The name may have become that of a FIFO.
	if err != nil {
		return nil, entry{}, err
	}
	source := &localFile{File: file}
	err = unix.Fstat(int(file.Fd()), &source.opened)
	opened := convertStatus(existing.name, &source.opened)
	if err != nil || opened.id != existing.id {
		return nil, entry{}, errors.Join(cmp.Or(err, errSourceChanged), file.Close())
	}
	return source, opened, nil
}

func (f *localFile) seekData(start int64, findsHole bool) (int64, error) {
	if findsHole {
		return unix.Seek(int(f.Fd()), start, unix.SEEK_HOLE)
	}
	return unix.Seek(int(f.Fd()), start, unix.SEEK_DATA)
}

func (f *localFile) checkUnchanged() error {
	var status unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &status); err != nil {
		return os.NewSyscallError("stat", err)
	}
	if status.Size != f.opened.Size || status.Mtim != f.opened.Mtim {
		return errSourceChanged
	}
	return nil
}

func (d localDirectory) makeDirectory(ctx context.Context, name string) (entry, error) {
	if err := unix.Mkdirat(d.getDescriptor(), name, 0o700); err != nil {
		return entry{}, os.NewSyscallError("mkdir", err)
	}
	return d.lookUpEntry(ctx, name)
}

// publishEntry renames what create has made. A repetition uses the same temporary name, and so removes what a
// killed one has left.
func (d localDirectory) publishEntry(name string, create func(temporaryName string) error) error {
	temporaryName := namespacepb.DeriveTemporaryName(name)
	err := create(temporaryName)
	if errors.Is(err, fs.ErrExist) {
		if err = unix.Unlinkat(d.getDescriptor(), temporaryName, 0); err == nil {
			err = create(temporaryName)
		}
	}
	if err == nil {
		err = os.NewSyscallError("rename", unix.Renameat(d.getDescriptor(), temporaryName, d.getDescriptor(), name))
	}
	if err != nil {
		_ = unix.Unlinkat(d.getDescriptor(), temporaryName, 0) // It may not exist.
	}
	return err
}

func (d localDirectory) replaceEntry(
	ctx context.Context, expected attributes, fill func(io.WriterAt) error,
) (created entry, _ error) {
	err := d.publishEntry(expected.name, func(temporaryName string) (err error) {
		parent := d.getDescriptor()
		switch {
		case expected.isRegular():
			err = d.writeFile(temporaryName, expected.size, fill)
		case expected.isSymlink():
			err = os.NewSyscallError("symlink", unix.Symlinkat(expected.symlinkTarget, parent, temporaryName))
		default:
			mode := expected.getType() | 0o600
			err = os.NewSyscallError("mknod", unix.Mknodat(parent, temporaryName, mode, int(expected.device)))
		}
		if err != nil {
			return err
		}
		present, err := readAttributes(ctx, d, temporaryName)
		if created = present.entry; err != nil {
			return err
		}
		return d.setAttributes(ctx, present, expected)
	})
	created.name = expected.name
	return created, err
}

// writeFile syncs the file, because after a crash --update would trust its size and mtime.
func (d localDirectory) writeFile(name string, size int64, fill func(io.WriterAt) error) error {
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL | unix.O_CLOEXEC
	descriptor, err := unix.Openat(d.getDescriptor(), name, flags, 0o600)
	if err != nil {
		return os.NewSyscallError("create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	if err = fill(file); err == nil {
		err = cmp.Or(file.Truncate(size), file.Sync())
	}
	return cmp.Or(err, file.Close())
}

func (d localDirectory) setAttributes(_ context.Context, present, expected attributes) error {
	parent, name, entryPath := d.getDescriptor(), present.name, d.getPath(present.name)
	// A change of the owner removes the set-id bits and the capabilities, so it comes first.
	if present.uid != expected.uid || present.gid != expected.gid {
		err := unix.Fchownat(parent, name, int(expected.uid), int(expected.gid), unix.AT_SYMLINK_NOFOLLOW)
		if err != nil {
			return os.NewSyscallError("chown", err)
		}
	}
	err := changeXattrs(present.xattrs, expected.xattrs, func(xattr string, value *string) error {
		if value == nil {
			return unix.Lremovexattr(entryPath, xattr)
		}
		return unix.Lsetxattr(entryPath, xattr, []byte(*value), 0)
	})
	if err == nil && !expected.isSymlink() {
		err = d.changeMode(name, expected.mode&posix.PermissionBits)
	}
	if err != nil {
		return err
	}
	times := []unix.Timespec{unix.NsecToTimespec(expected.accessTimeNs), unix.NsecToTimespec(expected.modificationNs)}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(parent, name, times, unix.AT_SYMLINK_NOFOLLOW))
}

// changeMode goes through a descriptor, because fchmodat would follow a link that the owner has put at name.
func (d localDirectory) changeMode(name string, mode uint32) error {
	descriptor, err := unix.Openat(d.getDescriptor(), name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(descriptor)
		err = unix.Chmod("/proc/self/fd/"+strconv.Itoa(descriptor), mode)
	}
	return os.NewSyscallError("chmod", err)
}

func (d localDirectory) describeLinkTarget(existing entry) string {
	return path.Join(d.relativePath, existing.name)
}

func (d localDirectory) replaceWithLink(ctx context.Context, target string, expected entry) error {
	names := strings.Split(target, "/")
	parent := localDirectory{file: d.root}
	for _, name := range names[:len(names)-1] {
		child, err := parent.openDirectory(ctx, entry{name: name})
		if err != nil {
			return err
		}
		defer child.Close()
		parent = child.(localDirectory)
	}
	return d.publishEntry(expected.name, func(temporaryName string) error {
		err := unix.Linkat(parent.getDescriptor(), names[len(names)-1], d.getDescriptor(), temporaryName, 0)
		return os.NewSyscallError("link", err)
	})
}

// isOnFUSE reports whether d may be in a mount of the cluster.
func (d localDirectory) isOnFUSE() bool {
	var status unix.Statfs_t
	return unix.Fstatfs(d.getDescriptor(), &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC
}
