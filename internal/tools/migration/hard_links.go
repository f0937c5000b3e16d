package migration

import (
	"context"
	"errors"
	"fmt"
)

// errDeferred leaves a file with several names to the second pass.
var errDeferred = errors.New("the file needs the second pass")

// describeVersion identifies a source's contents and owner. An inode number alone can be reused during the run.
func describeVersion(source entry) string {
	return fmt.Sprint(source.id, source.mode, source.uid, source.gid, source.size, source.modificationNs)
}

// copyLink copies one name of a file that has several.
func (c *copier) copyLink(ctx context.Context, task copyTask) error {
	key := fmt.Sprint("copy ", c.isSecondPass, describeVersion(task.source))
	first, isNew, err := c.links.findOrCopy(ctx, key, func() (firstCopy, error) {
		copied, err := c.copyLeaf(ctx, task)
		return firstCopy{copied.id.inode, task.to.describeLinkTarget(copied)}, err
	})
	if errors.Is(err, errDeferred) {
		return c.deferToSecondPass(task.source.id)
	}
	if err != nil || isNew {
		return err
	}
	counter := &c.unchangedCount
	if present, lookupErr := task.to.lookUpEntry(ctx, task.name); lookupErr != nil || present.id.inode != first.inode {
		counter = &c.fileCount
		err = c.replaceDestination(ctx, task, func(run changeRunner) error {
			return task.to.replaceWithLink(ctx, first.target, entry{name: task.name, mode: task.source.mode}, run)
		})
	}
	if err == nil && c.Verifies {
		var expected attributes
		if expected, err = c.describeCopy(ctx, task, task.source); err == nil {
			err = c.verifyCopy(ctx, task, expected)
		}
	}
	if err == nil {
		counter.Add(1)
	}
	return err
}

// Names that an earlier run has linked may now belong to separate sources, which must not all keep that inode.
// Only the whole tree shows it, so the first pass changes no attribute of such an inode, and a second pass
// completes the files that need a change.

func (c *copier) deferToSecondPass(source fileID) error {
	c.needsSecondPass.Store(true)
	return c.links.setMark(fmt.Sprint("deferred ", source))
}

func (c *copier) isDeferred(source fileID) (bool, error) {
	return c.links.hasMark(fmt.Sprint("deferred ", source))
}

// recordLinkedDestination runs in every worker, because the two sources can belong to different ones.
func (c *copier) recordLinkedDestination(ctx context.Context, task copyTask) error {
	present, err := task.to.lookUpEntry(ctx, task.name)
	if err != nil || present.linkCount < 2 || present.isDirectory() {
		return nil //nolint:nilerr // The file's worker reports it.
	}
	source := fmt.Sprint("deferred ", task.source.id)
	first, _, err := c.links.findOrCopy(ctx, fmt.Sprint("source ", present.id), func() (firstCopy, error) {
		return firstCopy{target: source}, nil
	})
	if err != nil || first.target == source {
		return err
	}
	return errors.Join(c.deferToSecondPass(task.source.id), c.links.setMark(first.target),
		c.links.setMark(fmt.Sprint("contested ", present.id)))
}

// mayKeepLinkedCopy reports whether a destination that seems to be a copy can stay. It may fail with errDeferred.
func (c *copier) mayKeepLinkedCopy(present, expected attributes) (bool, error) {
	switch {
	case present.linkCount > expected.linkCount: // The further names would be those of another file.
		return false, nil
	case present.linkCount == 1:
		return true, nil
	case !c.isSecondPass && !present.hasPermissionsOf(expected):
		return false, errDeferred
	}
	isContested, err := c.links.hasMark(fmt.Sprint("contested ", present.id))
	return !isContested, err
}
