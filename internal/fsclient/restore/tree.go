package restore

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
	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// errNothingRestored discards a new tree in which every file failed.
var errNothingRestored = errors.New("no file could be restored")

// treeRestore is one Restore.
type treeRestore struct {
	*clone.Copier
	checker          *history.AccessChecker
	options          Options
	instant          namespacepb.Instant
	omittedDeletions []clone.Deletion
	// sourceEntry is the name of the source at instant. It is unset for the current version of a file.
	sourceEntry history.Entry

	mu struct {
		sync.Mutex
		failures []error
		// projects maps the source of each new project root to its path.
		projects map[uint64]*treeclient.Path
	}
}

func (t *treeRestore) addFailure(path string, err error) {
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr {
		err = pathErr.Err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mu.failures = append(t.mu.failures, treeclient.WrapPathError("restore", path, history.ConvertReclaimed(err)))
}

// getFailures returns nil or a *Error.
func (t *treeRestore) getFailures() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.mu.failures) == 0 {
		return nil
	}
	compareMessages := func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) }
	return &Error{Failures: slices.SortedFunc(slices.Values(t.mu.failures), compareMessages)}
}

// recordCopy notes that source has been restored to path.
func (t *treeRestore) recordCopy(source treeclient.Node, path *treeclient.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if attributes := source.State.Attributes; project.IsRoot(attributes) && !t.options.DryRun {
		if t.mu.projects == nil {
			t.mu.projects = make(map[uint64]*treeclient.Path)
		}
		t.mu.projects[attributes.Inode] = path
	}
	if t.options.ReportPath != nil {
		t.options.ReportPath(path.String())
	}
}

func (t *treeRestore) restorePath(ctx context.Context, source treeclient.Node, destinationPath string) error {
	ancestors, err := t.readPrivateAncestors(ctx, source, destinationPath)
	if err != nil {
		return err
	}
	source = t.restrictCopy(source, ancestors)
	destination := treeclient.Node{Path: treeclient.NewPath(destinationPath)}
	destination.State, err = t.Client.ResolveCurrentState(ctx, destinationPath, treeclient.NoFollowLink)
	switch isMerge := t.options.Merge || !t.options.Since.IsZero(); {
	case errors.Is(err, syscall.ENOENT):
		return t.restoreMissingPath(ctx, source, destinationPath)
	case err != nil:
		return err
	case source.State.IsDirectory() && destination.State.IsDirectory():
		if !isMerge {
			return ErrDirectoryExists
		}
		return t.mergeChildren(ctx, source, destination, ancestors)
	case isMerge:
		return fmt.Errorf("%w, and a merge changes no existing name", syscall.EEXIST)
	case treeclient.IsRegularFile(source.State) && treeclient.IsRegularFile(destination.State):
		return t.overwriteFile(ctx, source, destination)
	case treeclient.IsSymlink(source.State) && treeclient.IsSymlink(destination.State):
		if t.options.DryRun {
			return t.reportPlannedCopy(ctx, source, destination)
		}
		return t.replaceEntry(ctx, source, destinationPath)
	default:
		return syscall.EEXIST
	}
}

func (t *treeRestore) overwriteFile(ctx context.Context, source, destination treeclient.Node) error {
	if t.options.DryRun {
		return t.reportPlannedCopy(ctx, source, destination)
	}
	c := t.Client
	if err := c.CheckAccess(destination.State, namespacepb.AccessWrite); err != nil {
		return err
	}
	if destination.State.Attributes.LinkCount > 1 && destination.State.GetInode() != source.State.GetInode() {
		return t.replaceEntry(ctx, source, destination.Path.String())
	}
	contents, err := c.OpenHandle(ctx, source.State, os.O_RDONLY, false)
	if err != nil {
		return source.Path.WrapError("restore", err)
	}
	defer clone.DiscardHandle(ctx, contents)
	if err := clone.RestrictReaders(ctx, c, clone.GetCopyPermissions(source), destination.State); err != nil {
		return err
	}
	if err := t.CopyContents(ctx, contents, int64(source.State.Attributes.Size), destination); err != nil {
		return err
	}
	if !t.options.At.IsZero() && c.IsOwnerOrRoot(destination.State) {
		changes := clone.DescribeCopyPermissions(c, source, destination.State)
		if _, err := c.Meta.SetAttributes(ctx, c.Caller, destination.State.GetInode(), changes); err != nil {
			return err
		}
	}
	t.FileCount.Add(1)
	t.recordCopy(source, destination.Path)
	return nil
}

// replaceEntry restores source as a new file, so that the other names of the present one keep their contents.
func (t *treeRestore) replaceEntry(ctx context.Context, source treeclient.Node, destinationPath string) error {
	entry, err := t.Client.ResolveEntryName(ctx, destinationPath, syscall.EINVAL)
	if err != nil {
		return err
	}
	return t.BuildAndRename(ctx, entry, true, func(temporary treeclient.EntryName) error {
		return t.createNode(ctx, source, treeclient.Node{Path: treeclient.NewPath(destinationPath), Entry: temporary})
	})
}

// restoreMissingPath copies source to a path that does not exist, and creates its
// missing ancestors under one temporary name.
func (t *treeRestore) restoreMissingPath(ctx context.Context, source treeclient.Node, destinationPath string) error {
	topPath, names := strings.TrimRight(destinationPath, "/"), []string(nil)
	top, err := t.Client.ResolveEntryName(ctx, topPath, syscall.EINVAL)
	for errors.Is(err, syscall.ENOENT) && strings.Contains(topPath, "/") {
		parent, name := path.Split(topPath)
		topPath, names = strings.TrimRight(parent, "/"), append(names, name)
		// A final "." resolves only if its directory has just been created. The search then goes on to that.
		top, err = t.Client.ResolveEntryName(ctx, topPath, syscall.ENOENT)
	}
	if err != nil {
		return err
	}
	if t.options.DryRun {
		return t.reportPlannedCopy(ctx, source, treeclient.Node{Path: treeclient.NewPath(destinationPath)})
	}
	err = t.PublishEntry(ctx, top, func(entry treeclient.EntryName) error {
		for _, name := range slices.Backward(slices.DeleteFunc(names, func(name string) bool { return name == "." })) {
			directory, err := t.CreateDirectory(ctx, entry)
			if err != nil {
				return err
			}
			entry, source.WithheldMode = treeclient.EntryName{
				Directory: directory.GetInode(), Name: name,
			}, 0 // The new ancestor is private.
		}
		err := t.createNode(ctx, source, treeclient.Node{Path: treeclient.NewPath(destinationPath), Entry: entry})
		if err == nil && t.FileCount.Load() == 0 && t.getFailures() != nil {
			return errNothingRestored
		}
		return err
	})
	if errors.Is(err, syscall.EEXIST) {
		// Another restore may have created the ancestor meanwhile.
		if _, err = t.Client.ResolvePath(ctx, topPath, treeclient.FollowLink); err == nil {
			t.ResetProgress()
			t.mu.failures, t.mu.projects = nil, nil
			return t.restorePath(ctx, source, destinationPath)
		}
	}
	return err
}

// restoreChildren calls restore in parallel for the entries that source had at the instant.
// It records their failures, and returns only errors that end the whole restore.
func (t *treeRestore) restoreChildren(
	ctx context.Context, source, destination treeclient.Node,
	restore func(ctx context.Context, from, to treeclient.Node) error,
) error {
	directory, err := history.ReadDirectoryAt(
		ctx, t.Client, treeclient.EntryName{Directory: source.State.GetInode()}, t.instant,
	)
	if err == nil && !t.options.At.IsZero() {
		err = directory.CheckUnambiguous()
	}
	if err != nil {
		return err
	}
	if err := directory.CheckComplete(t.instant); err != nil {
		t.addFailure(source.Path.String(), err)
		t.ExpiredDirectories.Store(source.State.GetInode(), nil)
	}
	return t.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, span := range t.rejectOldJournals(ctx, directory.ListSpansAt(t.instant), source, destination) {
			name := string(span.Name)
			if namespacepb.IsTemporaryName(span.Name) {
				continue
			}
			group.Go(func() (err error) {
				child, entry := source.GetChild(name), history.Entry{Directory: source.State.GetInode(), Span: span}
				child.State, err = t.checker.ReadPastState(ctx, entry, t.instant, 0, history.GetCopyAccess(span.Entry))
				if err == nil {
					err = restore(ctx, child, destination.GetChild(name))
				}
				if err == nil || ctx.Err() != nil || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENOSPC) ||
					errors.Is(err, clone.ErrDiscardFailed) {
					return err
				}
				t.addFailure(child.Path.String(), err)
				return nil
			})
		}
		return nil
	})
}

// mergeChildren merges two directories. ancestors has those above them.
func (t *treeRestore) mergeChildren(
	ctx context.Context, source, destination treeclient.Node, ancestors privateAncestors,
) error {
	ancestors.source = appendIfPrivate(ancestors.source, source.State)
	ancestors.destination = appendIfPrivate(ancestors.destination, destination.State)
	return t.restoreChildren(ctx, source, destination, func(ctx context.Context, from, to treeclient.Node) error {
		return t.mergeNode(ctx, t.restrictCopy(from, ancestors), to, ancestors)
	})
}

// mergeNode restores source unless destination exists, and merges it if both are directories.
func (t *treeRestore) mergeNode(
	ctx context.Context, source, destination treeclient.Node, ancestors privateAncestors,
) (err error) {
	destination.State, err = t.Client.LookupEntry(ctx, destination.Entry)
	switch {
	case err == nil && source.State.IsDirectory() && destination.State.IsDirectory():
		return t.mergeChildren(ctx, source, destination, ancestors)
	case !errors.Is(err, syscall.ENOENT):
		return err
	case t.options.DryRun:
		return t.reportPlannedCopy(ctx, source, destination)
	}
	return t.PublishEntry(ctx, destination.Entry, func(temporary treeclient.EntryName) error {
		return t.createNode(ctx, source, treeclient.Node{Path: destination.Path, Entry: temporary})
	})
}

// createNode copies source to an entry that is at or below a temporary name.
func (t *treeRestore) createNode(ctx context.Context, source, destination treeclient.Node) error {
	err := t.CreateCopy(ctx, source, destination, func(directory treeclient.Node) error {
		if project.IsRoot(source.State.Attributes) && !t.Client.IsMountCall {
			_ = startProject(ctx, t.Client, directory) // restoreQuotas repeats this, and reports a failure.
		}
		return t.restoreChildren(ctx, source, directory, t.createOrDiscardNode)
	})
	if err == nil {
		t.recordCopy(source, destination.Path)
	}
	return err
}

// createOrDiscardNode leaves no incomplete file, because its parent is published despite the failure.
func (t *treeRestore) createOrDiscardNode(ctx context.Context, source, destination treeclient.Node) error {
	err := t.createNode(ctx, source, destination)
	if err != nil && ctx.Err() == nil {
		return cmp.Or(t.DiscardEntry(ctx, destination.Entry), err)
	}
	return err
}

// reportPlannedCopy counts and reports what createNode would copy.
func (t *treeRestore) reportPlannedCopy(ctx context.Context, source, destination treeclient.Node) error {
	t.recordCopy(source, destination.Path)
	if source.State.IsDirectory() {
		t.DirectoryCount.Add(1)
		return t.restoreChildren(ctx, source, destination, t.reportPlannedCopy)
	}
	if t.FileCount.Add(1); treeclient.IsRegularFile(source.State) {
		t.ByteCount.Add(int64(source.State.Attributes.Size))
		return t.Client.CheckAccess(source.State, namespacepb.AccessRead)
	}
	return nil
}

// startProject makes a new directory a project without a limit, so that its files do not count against
// the quota of its parent.
func startProject(ctx context.Context, c *treeclient.Client, directory treeclient.Node) error {
	// This fails without an administrator's credentials.
	return project.Change(ctx, c, directory, project.QuotaUpdate{}, false)
}

// restoreQuotas gives each new project root the last limit of its source.
func (t *treeRestore) restoreQuotas(ctx context.Context) {
	for projectID, path := range t.mu.projects {
		if err := t.restoreQuota(ctx, projectID, path.String()); err != nil {
			t.addFailure(path.String(), fmt.Errorf("set the quota: %w", cmp.Or(errors.Unwrap(err), err)))
		}
	}
}

func (t *treeRestore) restoreQuota(ctx context.Context, projectID uint64, path string) error {
	shard := project.GetRootShard(t.Client)
	request := &namespacepb.GetUsageRequest{Group: uint32(shard), Project: projectID}
	usage, err := leaderclient.Call(ctx, t.Client.Core.Control.GetRouter(), shard, namespacepb.GetUsage, request)
	if err != nil {
		return err
	}
	limit := cmp.Or(usage.Quotas[0].FormerLimit, usage.Quotas[0].Limit)
	return treeclient.WrapPathError("quota", path, project.UpdateQuota(ctx, t.Client, path,
		project.QuotaUpdate{Bytes: new(limit.GetBytes()), Files: new(limit.GetInodes())}))
}
