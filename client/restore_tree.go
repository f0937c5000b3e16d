package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// errNothingRestored discards a new tree in which every file failed.
var errNothingRestored = errors.New("no file could be restored")

// treeRestore is one Restore.
type treeRestore struct {
	*treeCopy
	checker          *pastAccessChecker
	options          RestoreOptions
	instant          namespacepb.Instant
	omittedDeletions []Deletion
	// sourceEntry is the name of the source at instant. It is unset for the current version of a file.
	sourceEntry pastEntry

	mu struct {
		sync.Mutex
		failures []error
		// projects maps the source of each new project root to its path.
		projects map[uint64]*treePath
	}
}

func (t *treeRestore) addFailure(path string, err error) {
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr {
		err = pathErr.Err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mu.failures = append(t.mu.failures, wrapPathError("restore", path, convertReclaimed(err)))
}

// getFailures returns nil or a *RestoreError.
func (t *treeRestore) getFailures() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.mu.failures) == 0 {
		return nil
	}
	compareMessages := func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) }
	return &RestoreError{Failures: slices.SortedFunc(slices.Values(t.mu.failures), compareMessages)}
}

// recordCopy notes that source has been restored to path.
func (t *treeRestore) recordCopy(source treeNode, path *treePath) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if attributes := source.state.Attributes; isProjectRoot(attributes) && !t.options.DryRun {
		if t.mu.projects == nil {
			t.mu.projects = make(map[uint64]*treePath)
		}
		t.mu.projects[attributes.Inode] = path
	}
	if t.options.ReportPath != nil {
		t.options.ReportPath(path.String())
	}
}

func (t *treeRestore) restorePath(ctx context.Context, source treeNode, destinationPath string) error {
	ancestors, err := t.readPrivateAncestors(ctx, source, destinationPath)
	if err != nil {
		return err
	}
	source = t.restrictCopy(source, ancestors)
	destination := treeNode{path: newTreePath(destinationPath)}
	destination.state, err = t.client.resolveCurrentState(ctx, destinationPath, noFollowLink)
	switch isMerge := t.options.Merge || !t.options.Since.IsZero(); {
	case errors.Is(err, syscall.ENOENT):
		return t.restoreMissingPath(ctx, source, destinationPath)
	case err != nil:
		return err
	case source.state.IsDirectory() && destination.state.IsDirectory():
		if !isMerge {
			return ErrDirectoryExists
		}
		return t.mergeChildren(ctx, source, destination, ancestors)
	case isMerge:
		return fmt.Errorf("%w, and a merge changes no existing name", syscall.EEXIST)
	case isRegularFile(source.state) && isRegularFile(destination.state):
		return t.overwriteFile(ctx, source, destination)
	case isSymlink(source.state) && isSymlink(destination.state):
		if t.options.DryRun {
			return t.reportPlannedCopy(ctx, source, destination)
		}
		return t.replaceEntry(ctx, source, destinationPath)
	default:
		return syscall.EEXIST
	}
}

func (t *treeRestore) overwriteFile(ctx context.Context, source, destination treeNode) error {
	if t.options.DryRun {
		return t.reportPlannedCopy(ctx, source, destination)
	}
	c := t.client
	if err := c.checkAccess(destination.state, namespacepb.AccessWrite); err != nil {
		return err
	}
	if destination.state.Attributes.LinkCount > 1 && destination.state.GetInode() != source.state.GetInode() {
		return t.replaceEntry(ctx, source, destination.path.String())
	}
	contents, err := c.openState(ctx, source.path.String(), source.state, os.O_RDONLY, false)
	if err != nil {
		return source.path.wrapError("restore", err)
	}
	defer contents.Discard()
	if err := c.restrictReaders(ctx, source.getCopyPermissions(), destination.state); err != nil {
		return err
	}
	if err := t.copyContents(ctx, contents, int64(source.state.Attributes.Size), destination); err != nil {
		return err
	}
	if !t.options.At.IsZero() && c.isOwnerOrRoot(destination.state) {
		changes := c.describeCopyPermissions(source, destination.state)
		if _, err := c.meta.SetAttributes(ctx, c.caller, destination.state.GetInode(), changes); err != nil {
			return err
		}
	}
	t.fileCount.Add(1)
	t.recordCopy(source, destination.path)
	return nil
}

// replaceEntry restores source as a new file, so that the other names of the present one keep their contents.
func (t *treeRestore) replaceEntry(ctx context.Context, source treeNode, destinationPath string) error {
	entry, err := t.client.resolveEntryName(ctx, destinationPath, syscall.EINVAL)
	if err != nil {
		return err
	}
	return t.buildAndRename(ctx, entry, true, func(temporary entryName) error {
		return t.createNode(ctx, source, treeNode{path: newTreePath(destinationPath), entry: temporary})
	})
}

// restoreMissingPath copies source to a path that does not exist, and creates its
// missing ancestors under one temporary name.
func (t *treeRestore) restoreMissingPath(ctx context.Context, source treeNode, destinationPath string) error {
	topPath, names := strings.TrimRight(destinationPath, "/"), []string(nil)
	top, err := t.client.resolveEntryName(ctx, topPath, syscall.EINVAL)
	for errors.Is(err, syscall.ENOENT) && strings.Contains(topPath, "/") {
		parent, name := path.Split(topPath)
		topPath, names = strings.TrimRight(parent, "/"), append(names, name)
		// A final "." resolves only if its directory has just been created. The search then goes on to that.
		top, err = t.client.resolveEntryName(ctx, topPath, syscall.ENOENT)
	}
	if err != nil {
		return err
	}
	if t.options.DryRun {
		return t.reportPlannedCopy(ctx, source, treeNode{path: newTreePath(destinationPath)})
	}
	err = t.publishEntry(ctx, top, func(entry entryName) error {
		for _, name := range slices.Backward(slices.DeleteFunc(names, func(name string) bool { return name == "." })) {
			directory, err := t.createDirectory(ctx, entry)
			if err != nil {
				return err
			}
			entry, source.withheldMode = entryName{directory.GetInode(), name}, 0 // The new ancestor is private.
		}
		err := t.createNode(ctx, source, treeNode{path: newTreePath(destinationPath), entry: entry})
		if err == nil && t.fileCount.Load() == 0 && t.getFailures() != nil {
			return errNothingRestored
		}
		return err
	})
	if errors.Is(err, syscall.EEXIST) {
		// Another restore may have created the ancestor meanwhile.
		if _, err = t.client.resolvePath(ctx, topPath, followLink); err == nil {
			t.resetProgress()
			t.mu.failures, t.mu.projects = nil, nil
			return t.restorePath(ctx, source, destinationPath)
		}
	}
	return err
}

// restoreChildren calls restore in parallel for the entries that source had at the instant.
// It records their failures, and returns only errors that end the whole restore.
func (t *treeRestore) restoreChildren(
	ctx context.Context, source, destination treeNode, restore func(ctx context.Context, from, to treeNode) error,
) error {
	history, err := t.client.readDirectoryHistoryAt(ctx, entryName{directory: source.state.GetInode()}, t.instant)
	if err == nil && !t.options.At.IsZero() {
		err = history.checkUnambiguous()
	}
	if err != nil {
		return err
	}
	if err := history.checkComplete(t.instant); err != nil {
		t.addFailure(source.path.String(), err)
		t.expiredDirectories.Store(source.state.GetInode(), nil)
	}
	return t.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, span := range t.rejectOldJournals(ctx, history.listSpansAt(t.instant), source, destination) {
			name := string(span.Name)
			if namespacepb.IsTemporaryName(span.Name) {
				continue
			}
			group.Go(func() (err error) {
				child, entry := source.getChild(name), pastEntry{source.state.GetInode(), span}
				child.state, err = t.checker.readPastState(ctx, entry, t.instant, 0, getCopyAccess(span.Entry))
				if err == nil {
					err = restore(ctx, child, destination.getChild(name))
				}
				if err == nil || ctx.Err() != nil || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENOSPC) ||
					errors.Is(err, errDiscardFailed) {
					return err
				}
				t.addFailure(child.path.String(), err)
				return nil
			})
		}
		return nil
	})
}

// mergeChildren merges two directories. ancestors has those above them.
func (t *treeRestore) mergeChildren(
	ctx context.Context, source, destination treeNode, ancestors privateAncestors,
) error {
	ancestors.source = appendIfPrivate(ancestors.source, source.state)
	ancestors.destination = appendIfPrivate(ancestors.destination, destination.state)
	return t.restoreChildren(ctx, source, destination, func(ctx context.Context, from, to treeNode) error {
		return t.mergeNode(ctx, t.restrictCopy(from, ancestors), to, ancestors)
	})
}

// mergeNode restores source unless destination exists, and merges it if both are directories.
func (t *treeRestore) mergeNode(
	ctx context.Context, source, destination treeNode, ancestors privateAncestors,
) (err error) {
	destination.state, err = t.client.lookupEntry(ctx, destination.entry)
	switch {
	case err == nil && source.state.IsDirectory() && destination.state.IsDirectory():
		return t.mergeChildren(ctx, source, destination, ancestors)
	case !errors.Is(err, syscall.ENOENT):
		return err
	case t.options.DryRun:
		return t.reportPlannedCopy(ctx, source, destination)
	}
	return t.publishEntry(ctx, destination.entry, func(temporary entryName) error {
		return t.createNode(ctx, source, treeNode{path: destination.path, entry: temporary})
	})
}

// createNode copies source to an entry that is at or below a temporary name.
func (t *treeRestore) createNode(ctx context.Context, source, destination treeNode) error {
	err := t.createCopy(ctx, source, destination, func(directory treeNode) error {
		if isProjectRoot(source.state.Attributes) && !t.client.isMountCall {
			_ = t.client.startProject(ctx, directory) // restoreQuotas repeats this, and reports a failure.
		}
		return t.restoreChildren(ctx, source, directory, t.createOrDiscardNode)
	})
	if err == nil {
		t.recordCopy(source, destination.path)
	}
	return err
}

// createOrDiscardNode leaves no incomplete file, because its parent is published despite the failure.
func (t *treeRestore) createOrDiscardNode(ctx context.Context, source, destination treeNode) error {
	err := t.createNode(ctx, source, destination)
	if err != nil && ctx.Err() == nil {
		return cmp.Or(t.discardEntry(ctx, destination.entry), err)
	}
	return err
}

// reportPlannedCopy counts and reports what createNode would copy.
func (t *treeRestore) reportPlannedCopy(ctx context.Context, source, destination treeNode) error {
	t.recordCopy(source, destination.path)
	if source.state.IsDirectory() {
		t.directoryCount.Add(1)
		return t.restoreChildren(ctx, source, destination, t.reportPlannedCopy)
	}
	if t.fileCount.Add(1); isRegularFile(source.state) {
		t.byteCount.Add(int64(source.state.Attributes.Size))
		return t.client.checkAccess(source.state, namespacepb.AccessRead)
	}
	return nil
}

// startProject makes a new directory a project without a limit, so that its files do not count against
// the quota of its parent.
func (c *Client) startProject(ctx context.Context, directory treeNode) error {
	// This fails without an administrator's credentials.
	return c.changeProject(ctx, directory, QuotaUpdate{}, false)
}

// restoreQuotas gives each new project root the last limit of its source.
func (t *treeRestore) restoreQuotas(ctx context.Context) {
	for project, path := range t.mu.projects {
		if err := t.restoreQuota(ctx, project, path.String()); err != nil {
			t.addFailure(path.String(), fmt.Errorf("set the quota: %w", cmp.Or(errors.Unwrap(err), err)))
		}
	}
}

func (t *treeRestore) restoreQuota(ctx context.Context, project uint64, path string) error {
	shard := t.client.getRootShard()
	request := &namespacepb.GetUsageRequest{Group: uint32(shard), Project: project}
	usage, err := leaderclient.Call(ctx, t.client.core.Control.GetRouter(), shard, namespacepb.GetUsage, request)
	if err != nil {
		return err
	}
	limit := cmp.Or(usage.Quotas[0].FormerLimit, usage.Quotas[0].Limit)
	return t.client.SetQuota(ctx, path, QuotaAmount{Bytes: limit.GetBytes(), Files: limit.GetInodes()})
}
