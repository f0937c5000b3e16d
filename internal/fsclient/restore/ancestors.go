package restore

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// privateAncestors has the directories that not everyone can search, above a source at its instant and
// above its destination now. A file often has no other protection than these.
type privateAncestors struct {
	source, destination []*namespacepb.Attributes
}

func appendIfPrivate(directories []*namespacepb.Attributes, directory metaclient.State) []*namespacepb.Attributes {
	if directory.Attributes.ToFile().IsSearchableByAll() {
		return directories
	}
	return append(slices.Clip(directories), directory.Attributes)
}

// restrictCopy returns source with the WithheldMode that replaces the protection which its destination lacks.
func (t *treeRestore) restrictCopy(source treeclient.Node, ancestors privateAncestors) treeclient.Node {
	file := source.State.Attributes.ToFile()
	for _, past := range ancestors.source {
		isAsPrivate := func(present *namespacepb.Attributes) bool {
			hasNewOwner := !slices.Contains([]uint32{0, past.Uid, t.Client.Caller.Uid}, present.Uid)
			if present.Inode == past.Inode && hasNewOwner {
				return false
			}
			owner := &namespacepb.Caller{Uid: present.Uid, Gid: present.Gid, CheckPermissions: true}
			isOwnerAdmitted := present.Uid == past.Uid || present.Uid == t.Client.Caller.Uid ||
				owner.HasAccess(past, namespacepb.AccessExecute)
			return isOwnerAdmitted && present.ToFile().HasOnlySearchersOf(past.ToFile())
		}
		if !slices.ContainsFunc(ancestors.destination, isAsPrivate) {
			file = file.RestrictToSearchers(past.ToFile())
		}
	}
	source.WithheldMode = source.State.Attributes.Mode &^ file.Mode
	return source
}

func (t *treeRestore) readPrivateAncestors(
	ctx context.Context, source treeclient.Node, destinationPath string,
) (ancestors privateAncestors, err error) {
	c := t.Client
	if t.sourceEntry.Span != nil {
		if ancestors.source, err = t.listPrivatePastAncestors(ctx, source.State.GetInode()); !history.IsEndOfAncestors(
			err,
		) {
			return ancestors, err
		}
	}
	walk := c.NewPathWalk(strings.TrimRight(destinationPath, "/"))
	last, err := walk.WalkToLastComponent(ctx)
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return ancestors, err
	}
	walk.StepOverDot(last.Name)
	for _, inode := range walk.Directories {
		if directory, err := c.Meta.GetDirectoryPermissions(ctx, inode); err == nil {
			ancestors.destination = appendIfPrivate(ancestors.destination, directory)
		} else if !history.IsEndOfAncestors(err) {
			return ancestors, err
		}
	}
	return ancestors, nil
}

// listPrivatePastAncestors returns, with an error too, those ancestors of the source that it could read.
func (t *treeRestore) listPrivatePastAncestors(
	ctx context.Context, source ids.Inode,
) (directories []*namespacepb.Attributes, _ error) {
	child, err := t.Client.Meta.GetState(ctx, source)
	for err == nil && child.GetInode() != t.Client.Root.Inode && child.GetInode() != ids.RootInode {
		var parent ids.Inode
		if parent, err = t.checker.FindPastParent(ctx, t.sourceEntry, child, t.instant, true); parent == 0 {
			break
		}
		if child, err = t.checker.ReadPastDirectory(ctx, parent, t.instant); err == nil {
			directories = appendIfPrivate(directories, child)
		}
	}
	return directories, err
}
