package migration

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// copier is one run of a worker.
type copier struct {
	Options
	user  posix.Credentials
	pool  *forkjoin.Pool
	links linkTable

	startTime time.Time
	// The second pass copies only the files that deferToSecondPass has recorded.
	isSecondPass    bool
	needsSecondPass atomic.Bool

	fileCount, directoryCount, byteCount, unchangedCount, failureCount atomic.Int64
}

// copyTask is one entry to copy.
type copyTask struct {
	from, to directory
	source   entry
	// name is the entry in to, and isParentNew says that this run has created to.
	name        string
	isParentNew bool
	// isNamedDestination is set if the destination argument names the entry, and not its directory.
	isNamedDestination bool
	// path is that of the source, and pathHash identifies it below its argument.
	path     *treeclient.Path
	pathHash block.Hash
	// top is the copy of the argument, once that exists.
	top *topCopy
}

type topCopy struct {
	directory
	inode uint64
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

// isAssigned reports whether hash selects this worker.
func (c *copier) isAssigned(hash block.Hash) bool {
	return binary.BigEndian.Uint64(hash[:])%uint64(c.WorkerCount) == uint64(c.WorkerIndex)
}

func (c *copier) copyEntry(ctx context.Context, task copyTask) error {
	if task.source.isDirectory() {
		return c.reportFailure(ctx, task.path, c.copyDirectory(ctx, task))
	}
	return c.reportFailure(ctx, task.path, c.copyIfAssigned(ctx, task))
}

// copyIfAssigned assigns a file by its path or, if it has several names, by its inode. Its link count can change
// between two workers, which would then leave it to each other. With Options.Verifies, the inode's worker therefore
// also copies a file with one name unless that is up to date.
func (c *copier) copyIfAssigned(ctx context.Context, task copyTask) (err error) {
	hasInode := c.isAssigned(block.Sum(binary.BigEndian.AppendUint64(nil, task.source.id.inode)))
	switch {
	case c.isSecondPass:
		if isDeferred, err := c.isDeferred(task.source.id); !isDeferred || !hasInode {
			return err
		}
		return c.copyLink(ctx, task)
	case task.source.linkCount > 1:
		if c.SkipsUnchanged && !task.isParentNew {
			err = c.recordLinkedDestination(ctx, task)
		}
		if err == nil && hasInode {
			err = c.copyLink(ctx, task)
		}
	case c.isAssigned(task.pathHash), hasInode && c.Verifies && !c.isUpToDate(ctx, task):
		_, err = c.copyLeaf(ctx, task)
	}
	return err
}

// isUpToDate reports false after an error too, which the copy then reports.
func (c *copier) isUpToDate(ctx context.Context, task copyTask) bool {
	present, presentErr := readAttributes(ctx, task.to, task.name)
	values, err := task.from.readXattrs(ctx, task.source)
	expected, _ := describeCopy(task.source, values, c.user, c.user.GID) // The path's worker lists what it lacks.
	return presentErr == nil && err == nil && present.linkCount == 1 && present.seemsCopyOf(expected.entry) &&
		present.hasPermissionsOf(expected)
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

// copyLeaf returns the copy of anything but a directory.
func (c *copier) copyLeaf(ctx context.Context, task copyTask) (entry, error) {
	expected, err := c.describeCopy(ctx, task, task.source)
	if err != nil {
		return entry{}, err
	}
	if c.SkipsUnchanged && !task.isParentNew {
		present, err := readAttributes(ctx, task.to, task.name)
		if err == nil && present.seemsCopyOf(expected.entry) {
			if mayKeep, err := c.mayKeepLinkedCopy(present, expected); err != nil {
				return entry{}, err
			} else if mayKeep && c.adoptCopy(ctx, task, present, expected) == nil {
				c.unchangedCount.Add(1)
				return present.entry, nil
			}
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
	var copied entry
	err = c.replaceDestination(ctx, task, func(run changeRunner) (err error) {
		copied, err = task.to.replaceEntry(ctx, expected, fill, run)
		return err
	})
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
	err := c.compareCopy(ctx, task, expected)
	if err != nil && c.WorkerCount > 1 { // The file's second worker may have replaced it meanwhile.
		err = c.compareCopy(ctx, task, expected)
	}
	return err
}

func (c *copier) compareCopy(ctx context.Context, task copyTask, expected attributes) error {
	present, err := readAttributes(ctx, task.to, task.name)
	if err != nil {
		return err
	}
	// Other workers may still change the mtime of a directory, and make it writable for themselves.
	if expected.isDirectory() && c.WorkerCount > 1 && c.user.UID != 0 && present.mode == expected.mode|0o700 {
		present.mode = expected.mode
		if acl, hasACL := present.xattrs[posix.AccessACLXattr]; hasACL {
			present.xattrs[posix.AccessACLXattr] = string(posix.ACL(acl).WithMode(present.mode))
		}
	}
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
