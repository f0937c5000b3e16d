package migration

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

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
	if task.top != nil {
		if err := checkDistinct(ctx, from, task.source, task.top); err != nil {
			return err
		}
	}
	copied, isNew, err := c.prepareDirectory(ctx, task)
	if err != nil {
		return err
	}
	to, err := task.to.openDirectory(ctx, copied)
	if err != nil {
		return err
	}
	defer to.Close()
	parent := task
	parent.from, parent.to, parent.isParentNew, parent.isNamedDestination = from, to, isNew, false
	if parent.top == nil {
		parent.top = &topCopy{to, copied.id.inode}
		if err := checkDistinct(ctx, from, task.source, parent.top); err != nil {
			return err
		}
	}
	if !isNew && !c.isSecondPass && c.isAssigned(task.pathHash) {
		c.removeLeftovers(ctx, to)
	}
	if err := c.copyChildren(ctx, parent); err != nil {
		return err
	}
	err = c.changeDirectory(ctx, to, true, func() error {
		present, err := readAttributes(ctx, to, ".")
		if err == nil && (!present.hasPermissionsOf(expected) || !present.hasTimeOf(expected.entry) || isNew) {
			err = to.setAttributes(ctx, present, expected)
		}
		return err
	})
	if err != nil {
		return err
	}
	if !c.isSecondPass {
		c.directoryCount.Add(1)
	}
	return c.verifyCopy(ctx, task, expected)
}

// prepareDirectory returns a directory that the user can fill.
func (c *copier) prepareDirectory(ctx context.Context, task copyTask) (_ entry, isNew bool, _ error) {
	present, err := attributes{}, fs.ErrNotExist
	if !task.isParentNew {
		present, err = readAttributes(ctx, task.to, task.name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		var created entry
		err := c.changeDirectory(ctx, task.to, task.top != nil, func() (err error) {
			created, err = task.to.makeDirectory(ctx, task.name)
			return err
		})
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
	return present.entry, false, c.makeWritable(ctx, task.to, present)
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
