package migration

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const namesPerPage = 1024

// localDirectory is a directory of this machine.
type localDirectory struct {
	file *os.File
	// root is the directory that the user has named, and relativePath leads from there to this one.
	root         *os.File
	relativePath *treeclient.Path
}

func openLocalDirectory(directoryPath string) (localDirectory, error) {
	file, err := os.OpenFile(directoryPath, unix.O_PATH|unix.O_DIRECTORY, 0)
	return localDirectory{file: file, root: file, relativePath: treeclient.NewPath(".")}, err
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

// statEntry describes name in the directory at descriptor or, if name is empty, the file at descriptor.
func statEntry(descriptor int, name string) (entry, error) {
	var status unix.Statx_t
	const flags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_EMPTY_PATH | unix.AT_NO_AUTOMOUNT
	if err := unix.Statx(descriptor, name, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return entry{}, os.NewSyscallError("stat", err)
	}
	convertTime := func(time unix.StatxTimestamp) int64 { return posix.ToNanoseconds(time.Sec, time.Nsec) }
	return entry{
		name: name, id: fileID{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino, convertTime(status.Btime)},
		mode: uint32(status.Mode), uid: status.Uid, gid: status.Gid, linkCount: uint64(status.Nlink),
		device: unix.Mkdev(status.Rdev_major, status.Rdev_minor), size: int64(status.Size),
		accessTimeNs: convertTime(status.Atime), modificationNs: convertTime(status.Mtime),
		changeNs: convertTime(status.Ctime),
	}, nil
}

func (d localDirectory) lookUpEntry(_ context.Context, name string) (found entry, err error) {
	if found, err = statEntry(d.getDescriptor(), name); found.isSymlink() {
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
		if errors.Is(err, unix.ENODATA) { // It was just removed.
			delete(values, name)
		} else if err != nil {
			return nil, os.NewSyscallError("getxattr "+name, err)
		}
	}
	return values, nil
}

func (d localDirectory) openDirectory(_ context.Context, existing entry) (directory, error) {
	file, err := d.openWithoutAccessTime(existing, unix.O_PATH|unix.O_DIRECTORY)
	return localDirectory{file, d.root, d.relativePath.JoinName(existing.name)}, err
}

// localFile is a sourceFile.
type localFile struct {
	*os.File
	opened entry
}

var errSourceChanged = errors.New("the source has changed while it was being copied")

func (d localDirectory) openFile(_ context.Context, existing entry) (sourceFile, entry, error) {
	file, err := d.openWithoutAccessTime(existing, unix.O_NONBLOCK) // The name may have become that of a FIFO.
	if err != nil {
		return nil, entry{}, err
	}
	opened, err := statEntry(int(file.Fd()), "")
	if err != nil || opened.id != existing.id {
		return nil, entry{}, errors.Join(cmp.Or(err, errSourceChanged), file.Close())
	}
	return &localFile{file, opened}, opened, nil
}

func (f *localFile) seekData(start int64, findsHole bool) (int64, error) {
	if findsHole {
		return unix.Seek(int(f.Fd()), start, unix.SEEK_HOLE)
	}
	return unix.Seek(int(f.Fd()), start, unix.SEEK_DATA)
}

func (f *localFile) checkUnchanged() error {
	current, err := statEntry(int(f.Fd()), "")
	if err == nil && (current.size != f.opened.size || current.modificationNs != f.opened.modificationNs) {
		return errSourceChanged
	}
	return err
}

func (d localDirectory) makeDirectory(ctx context.Context, name string) (entry, error) {
	if err := unix.Mkdirat(d.getDescriptor(), name, 0o700); err != nil {
		return entry{}, os.NewSyscallError("mkdir", err)
	}
	return d.lookUpEntry(ctx, name)
}

func (d localDirectory) removeEntry(_ context.Context, name string, isDirectory bool) error {
	if isDirectory {
		return os.NewSyscallError("rmdir", unix.Unlinkat(d.getDescriptor(), name, unix.AT_REMOVEDIR))
	}
	return os.NewSyscallError("unlink", unix.Unlinkat(d.getDescriptor(), name, 0))
}

// publishEntry renames what create has made under a temporary name with tag.
func (d localDirectory) publishEntry(name, tag string, run changeRunner, create func(string) error) error {
	temporaryName := namespacepb.NewTaggedTemporaryName(tag)
	err := create(temporaryName)
	if err == nil {
		err = run(func() error {
			parent := d.getDescriptor()
			return os.NewSyscallError("rename", unix.Renameat(parent, temporaryName, parent, name))
		})
	}
	if err != nil {
		_ = unix.Unlinkat(d.getDescriptor(), temporaryName, 0) // It may not exist.
	}
	return err
}

func (d localDirectory) replaceEntry(
	ctx context.Context, expected attributes, fill func(io.WriterAt) error, run changeRunner,
) (created entry, _ error) {
	err := d.publishEntry(expected.name, fileTag, run, func(temporaryName string) (err error) {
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
	_ = unix.Flock(descriptor, unix.LOCK_EX) // For mayBeInUse. The copy also works on a file system without locks.
	if err = fill(file); err == nil {
		err = cmp.Or(file.Truncate(size), file.Sync())
	}
	return cmp.Or(err, file.Close())
}

// mayBeInUse reports whether another run may still be in writeFile for the regular file name.
func (d localDirectory) mayBeInUse(name string) bool {
	const flags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	descriptor, err := unix.Openat(d.getDescriptor(), name, flags, 0)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Close(descriptor) }()
	return errors.Is(unix.Flock(descriptor, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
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
	return d.relativePath.JoinName(existing.name).String()
}

func (d localDirectory) replaceWithLink(ctx context.Context, target string, expected entry, run changeRunner) error {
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
	return d.publishEntry(expected.name, linkTag, run, func(temporaryName string) error {
		err := unix.Linkat(parent.getDescriptor(), names[len(names)-1], d.getDescriptor(), temporaryName, 0)
		return os.NewSyscallError("link", err)
	})
}
