package migration

import (
	"context"
	"io"
	"syscall"
)

// entry describes a name in a directory. Its mode has the type bits.
type entry struct {
	name                         string
	id                           fileID
	mode, uid, gid               uint32
	linkCount, device            uint64
	size                         int64
	accessTimeNs, modificationNs int64
	changeNs                     int64
	symlinkTarget                string
	// native belongs to the directory that has returned the entry.
	native any
}

// fileID identifies an inode within a volume. birthNs tells the uses of one number apart, where the volume has it.
type fileID struct {
	device, inode uint64
	birthNs       int64
}

func (e entry) getType() uint32   { return e.mode & syscall.S_IFMT }
func (e entry) isDirectory() bool { return e.getType() == syscall.S_IFDIR }
func (e entry) isRegular() bool   { return e.getType() == syscall.S_IFREG }
func (e entry) isSymlink() bool   { return e.getType() == syscall.S_IFLNK }

// xattrs has the extended attributes of an inode by name, with its ACLs.
type xattrs map[string]string

// attributes is what a copy must have, apart from its contents.
type attributes struct {
	entry
	xattrs xattrs
}

// directory is an open directory of the local machine or the cluster. A rename does not redirect it, and
// no method follows a symbolic link. The name "." is the directory itself.
type directory interface {
	io.Closer
	// listEntries calls visit for each name, with a function that describes it. It keeps only a page of them in memory.
	listEntries(ctx context.Context, visit func(name string, describe func() (entry, error))) error
	lookUpEntry(ctx context.Context, name string) (entry, error)
	readXattrs(ctx context.Context, existing entry) (xattrs, error)
	openDirectory(ctx context.Context, existing entry) (directory, error)
	// openFile returns the entry of the version that it has opened. Reading it does not change its atime.
	openFile(ctx context.Context, existing entry) (sourceFile, entry, error)

	// makeDirectory creates one that only the user can access.
	makeDirectory(ctx context.Context, name string) (entry, error)
	removeEntry(ctx context.Context, name string, isDirectory bool) error
	// replaceEntry gives a new inode its name once it is complete. fill writes the contents of a regular file.
	replaceEntry(
		ctx context.Context, expected attributes, fill func(io.WriterAt) error, run changeRunner,
	) (entry, error)
	// setAttributes changes present, which has the name and the type of expected.
	setAttributes(ctx context.Context, present, expected attributes) error
	// describeLinkTarget returns the argument with which any directory of the volume can link existing.
	describeLinkTarget(existing entry) string
	replaceWithLink(ctx context.Context, target string, expected entry, run changeRunner) error
}

// changeRunner calls change, which changes a name of one directory, and repeats it if another worker has made that
// directory read-only.
type changeRunner func(change func() error) error

// sourceFile is a regular file that is open for reading.
type sourceFile interface {
	io.ReaderAt
	io.Closer
	// seekData returns the first offset from start on that has data or, with findsHole, has none. ENXIO is the end.
	seekData(start int64, findsHole bool) (int64, error)
	// checkUnchanged fails if the bytes that were read may belong to several versions.
	checkUnchanged() error
}
