package migration

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// copier is one run of a worker.
type copier struct {
	Options
	user  posix.Credentials
	pool  *forkjoin.Pool
	links linkTable

	fileCount, directoryCount, byteCount, unchangedCount, failureCount atomic.Int64
}

// copyTask is one entry to copy.
type copyTask struct {
	from, to directory
	source   entry
	// name is the entry in to, and isParentNew says that this run has created to.
	name        string
	isParentNew bool
	// path is that of the source, and pathHash identifies it below its argument.
	path     *treeclient.Path
	pathHash block.Hash
	// top is the copy of the argument, once that exists.
	top *entry
}

// reportFailure returns err only if it must end the run.
func (c *copier) reportFailure(ctx context.Context, path *treeclient.Path, err error) error {
	switch {
	case err == nil || ctx.Err() != nil:
		return context.Cause(ctx)
	case fserr.Is(err, fserr.Unavailable):
		return path.WrapError("copy", err)
	}
	c.failureCount.Add(1)
	c.ReportFailure(path.String(), treeclient.ConvertError(err))
	return nil
}

// isAssigned reports whether this worker copies a file. All names of an inode belong to one worker.
func (c *copier) isAssigned(task copyTask) bool {
	hash := task.pathHash
	if task.source.linkCount > 1 {
		hash = block.Sum(binary.BigEndian.AppendUint64(nil, task.source.id.inode))
	}
	return binary.BigEndian.Uint64(hash[:])%uint64(c.WorkerCount) == uint64(c.WorkerIndex)
}

func (c *copier) copyEntry(ctx context.Context, task copyTask) (err error) {
	switch {
	case task.source.isDirectory():
		err = c.copyDirectory(ctx, task)
	case !c.isAssigned(task):
	case task.source.linkCount > 1:
		err = c.copyLink(ctx, task)
	default:
		_, err = c.copyLeaf(ctx, task)
	}
	return c.reportFailure(ctx, task.path, err)
}

// describeCopy reports the extended attributes that the copy of source will lack.
func (c *copier) describeCopy(ctx context.Context, task copyTask, source entry) (attributes, error) {
	values, err := task.from.readXattrs(ctx, source)
	if err != nil {
		return attributes{}, err
	}
	expected, err := describeCopy(source, values, c.user, c.user.GID)
	expected.name = task.name
	return expected, c.reportFailure(ctx, task.path, err)
}

func (c *copier) copyLink(ctx context.Context, task copyTask) error {
	first, isNew, err := c.links.findOrCopy(ctx, task.source.id, func() (firstCopy, error) {
		copied, err := c.copyLeaf(ctx, task)
		return firstCopy{copied.id.inode, task.to.describeLinkTarget(copied)}, err
	})
	if err != nil || isNew {
		return err
	}
	if present, err := task.to.lookUpEntry(ctx, task.name); err == nil && present.id.inode == first.inode {
		c.unchangedCount.Add(1)
		return nil
	}
	if err = task.to.replaceWithLink(ctx, first.target, entry{name: task.name, mode: task.source.mode}); err == nil {
		c.fileCount.Add(1)
	}
	return err
}

// copyLeaf returns the copy of anything but a directory.
func (c *copier) copyLeaf(ctx context.Context, task copyTask) (entry, error) {
	expected, err := c.describeCopy(ctx, task, task.source)
	if err != nil {
		return entry{}, err
	}
	if c.SkipsUnchanged && !task.isParentNew {
		present, err := readAttributes(ctx, task.to, task.name)
		// More links than the source has would be those of another file.
		if err == nil && present.seemsCopyOf(expected.entry) && present.linkCount <= task.source.linkCount &&
			c.adoptCopy(ctx, task, present, expected) == nil {
			c.unchangedCount.Add(1)
			return present.entry, nil
		}
	}
	var fill func(io.WriterAt) error
	if task.source.isRegular() {
		file, opened, err := task.from.openFile(ctx, task.source)
		if err != nil {
			return entry{}, err
		}
		defer file.Close()
		if opened.id != task.source.id || opened.uid != task.source.uid || opened.mode != task.source.mode {
			return entry{}, errSourceChanged
		}
		expected.size, expected.modificationNs = opened.size, opened.modificationNs
		fill = func(output io.WriterAt) error { return c.copyContents(ctx, file, opened.size, output) }
	}
	copied, err := task.to.replaceEntry(ctx, expected, fill)
	if err == nil {
		err = c.verifyCopy(ctx, task, expected)
	}
	if err == nil {
		c.fileCount.Add(1)
	}
	return copied, err
}

// adoptCopy completes the copy of an earlier run. After an error, the file must be copied again.
func (c *copier) adoptCopy(ctx context.Context, task copyTask, present, expected attributes) error {
	if !present.hasPermissionsOf(expected) {
		if err := task.to.setAttributes(ctx, present, expected); err != nil {
			return err
		}
	}
	return c.verifyCopy(ctx, task, expected)
}

func (c *copier) copyContents(ctx context.Context, file sourceFile, size int64, output io.WriterAt) error {
	err := visitData(ctx, file, size, func(data []byte, offset int64) error {
		_, err := output.WriteAt(data, offset)
		c.byteCount.Add(int64(len(data)))
		c.ReportBytes(len(data))
		return err
	})
	if err != nil {
		return err
	}
	return file.checkUnchanged()
}

// verifyCopy does nothing without Options.Verifies. It reads the source again too.
func (c *copier) verifyCopy(ctx context.Context, task copyTask, expected attributes) error {
	if !c.Verifies {
		return nil
	}
	present, err := readAttributes(ctx, task.to, task.name)
	if err != nil {
		return err
	}
	// Other workers may still change the mtime of a directory.
	if !present.hasPermissionsOf(expected) || !expected.isDirectory() && !present.seemsCopyOf(expected.entry) {
		return errors.New("the destination has not stored the type, size, mtime, owner, mode or extended attributes")
	}
	if !expected.isRegular() {
		return nil
	}
	source, _, err := task.from.openFile(ctx, task.source)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, _, err := task.to.openFile(ctx, present.entry)
	if err != nil {
		return err
	}
	defer copied.Close()
	return compareContents(ctx, source, copied, expected.size)
}

// copyDirectory runs in each worker. Each sets the attributes after its own changes, so the last one leaves
// the mtime of the source.
func (c *copier) copyDirectory(ctx context.Context, task copyTask) error {
	expected, err := c.describeCopy(ctx, task, task.source)
	if err != nil {
		return err
	}
	from, err := task.from.openDirectory(ctx, task.source)
	if err != nil {
		return err
	}
	defer from.Close()
	if task.top != nil && isSameDirectory(from, task.to, task.source, *task.top) {
		return errIntoItself
	}
	copied, isNew, err := c.prepareDirectory(ctx, task)
	if err != nil {
		return err
	}
	if task.top == nil {
		if task.top = &copied; isSameDirectory(from, task.to, task.source, copied) {
			return errIntoItself
		}
	}
	to, err := task.to.openDirectory(ctx, copied)
	if err != nil {
		return err
	}
	defer to.Close()
	parent := task
	parent.from, parent.to, parent.isParentNew = from, to, isNew
	if err := c.copyChildren(ctx, parent); err != nil {
		return err
	}
	present, err := readAttributes(ctx, to, ".")
	if err == nil && (!present.hasPermissionsOf(expected) || !present.hasTimeOf(expected.entry) || isNew) {
		err = to.setAttributes(ctx, present, expected)
	}
	if err != nil {
		return err
	}
	c.directoryCount.Add(1)
	return c.verifyCopy(ctx, task, expected)
}

var errIntoItself = errors.New("the directory would be copied into itself")

// prepareDirectory returns a directory that the user can fill.
func (c *copier) prepareDirectory(ctx context.Context, task copyTask) (_ entry, isNew bool, _ error) {
	present, err := attributes{}, fs.ErrNotExist
	if !task.isParentNew {
		present, err = readAttributes(ctx, task.to, task.name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		created, err := task.to.makeDirectory(ctx, task.name)
		if !errors.Is(err, fs.ErrExist) {
			return created, true, err
		}
		present, err = readAttributes(ctx, task.to, task.name) // Another worker has created it.
		if err != nil {
			return entry{}, false, err
		}
	} else if err != nil {
		return entry{}, false, err
	}
	if !present.isDirectory() {
		return entry{}, false, fmt.Errorf("the destination has another type: %w", syscall.ENOTDIR)
	}
	if writable := present; c.user.UID != 0 && present.mode&0o700 != 0o700 {
		writable.mode |= 0o700
		return present.entry, false, task.to.setAttributes(ctx, present, writable)
	}
	return present.entry, false, nil
}

func (c *copier) copyChildren(ctx context.Context, parent copyTask) error {
	return c.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		err := parent.from.listEntries(ctx, func(name string, describe func() (entry, error)) {
			if namespacepb.IsTemporaryName([]byte(name)) {
				return
			}
			group.Go(func() (err error) {
				task := parent
				task.name, task.path = name, parent.path.JoinName(name)
				task.pathHash = block.Sum(append(task.pathHash[:], name...))
				if task.source, err = describe(); err != nil {
					return c.reportFailure(ctx, task.path, err)
				}
				return c.copyEntry(ctx, task)
			})
		})
		return c.reportFailure(ctx, parent.path, err)
	})
}
