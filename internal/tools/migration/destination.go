package migration

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// These tags begin the random part of the temporary names that only a later run can remove. The cluster removes
// those of its new files when their session ends.
const (
	fileTag = "ARCHIVEF"
	linkTag = "ARCHIVEL"
)

// checkReplaceable has the refusals of the plain put and get.
func (c *copier) checkReplaceable(ctx context.Context, task copyTask) error {
	present, err := task.to.lookUpEntry(ctx, task.name)
	if err != nil || present.isDirectory() {
		return nil //nolint:nilerr // The replacement reports what prevents it.
	}
	if present.getType() != task.source.getType() && !present.isRegular() {
		// A repeated copy of a tree follows its source's changes of type. A named link may be /dev/stdout.
		if task.isNamedDestination || !present.isSymlink() && (!c.SkipsUnchanged || task.top == nil) {
			return fmt.Errorf("the destination exists with the mode %#o, and is not a regular file", present.mode)
		}
	}
	// The repeated copy of a tree also follows a source that has become writable.
	isEarlierCopy := present.uid == c.user.UID && (c.SkipsUnchanged && task.top != nil ||
		task.source.mode&0o200 == 0 && (c.SkipsUnchanged || present.hasTimeOf(task.source)))
	if !present.isRegular() || isEarlierCopy || c.user.UID == 0 {
		return nil
	}
	values, _ := task.to.readXattrs(ctx, present) // Without an ACL, the mode decides.
	file := posix.File{
		Mode: present.mode, UID: present.uid, GID: present.gid, ACL: posix.ACL(values[posix.AccessACLXattr]),
	}
	if !c.user.HasAccess(file, namespacepb.AccessWrite) {
		return fmt.Errorf("the destination is write-protected: %w", syscall.EACCES)
	}
	return nil
}

// maxReplacementAttempts bounds the repetitions of a file whose temporary name other runs remove.
const maxReplacementAttempts = 3

// replaceDestination calls replace, which gives the task's name a new inode.
func (c *copier) replaceDestination(ctx context.Context, task copyTask, replace func(changeRunner) error) (err error) {
	if !task.isParentNew {
		if err := c.checkReplaceable(ctx, task); err != nil {
			return err
		}
	}
	run := func(change func() error) error { return c.changeDirectory(ctx, task.to, task.top != nil, change) }
	for range maxReplacementAttempts {
		err = run(func() error { return replace(run) })
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESTALE) {
			break
		}
	}
	return err
}

// changeDirectory is the changeRunner of to. Each other worker sets the final mode of a copy once per pass.
func (c *copier) changeDirectory(ctx context.Context, to directory, isCopy bool, change func() error) error {
	err := change()
	for range 2 * (c.WorkerCount - 1) {
		if !errors.Is(err, fs.ErrPermission) || !isCopy || c.user.UID == 0 {
			break
		}
		if present, readErr := readAttributes(ctx, to, "."); readErr != nil || c.makeWritable(ctx, to, present) != nil {
			break
		}
		err = change()
	}
	return err
}

// makeWritable lets the user fill the directory present, which is an entry of parent.
func (c *copier) makeWritable(ctx context.Context, parent directory, present attributes) error {
	if c.user.UID == 0 || present.mode&0o700 == 0o700 {
		return nil
	}
	writable := present
	writable.mode |= 0o700
	return parent.setAttributes(ctx, present, writable)
}

// removeLeftovers removes the temporary names of killed runs. If a stalled run loses one, it repeats that file.
func (c *copier) removeLeftovers(ctx context.Context, to directory) {
	_ = to.listEntries(ctx, func(name string, describe func() (entry, error)) { // The copy needs no listing.
		isLink := strings.HasPrefix(name, namespacepb.TemporaryPrefix+linkTag)
		if !isLink && !strings.HasPrefix(name, namespacepb.TemporaryPrefix+fileTag) ||
			!namespacepb.IsTemporaryName([]byte(name)) {
			return
		}
		found, err := describe()
		if err != nil || !isLink && found.changeNs >= c.startTime.UnixNano() {
			return
		}
		if local, isLocal := to.(localDirectory); isLink || !isLocal || !found.isRegular() || !local.mayBeInUse(name) {
			_ = to.removeEntry(ctx, name, false) // Another run may have removed it.
		}
	})
}

// checkDistinct fails if the source directory from is the copy top. A mount shows the inode numbers of the cluster,
// but they recur in other file systems, so a temporary entry confirms a match.
func checkDistinct(ctx context.Context, from directory, source entry, top *topCopy) error {
	if source.id.inode != top.inode {
		return nil
	}
	ctx, name := context.WithoutCancel(ctx), namespacepb.NewTemporaryName()
	if _, err := top.makeDirectory(ctx, name); err != nil {
		return err
	}
	_, err := from.lookUpEntry(ctx, name)
	if err == nil {
		err = errIntoItself
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, top.removeEntry(ctx, name, true))
}

var errIntoItself = errors.New("the directory would be copied into itself")
