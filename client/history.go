package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrNoRevision means that the history of a path lacks the requested revision.
var ErrNoRevision = errors.New("no such revision is retained")

// RevisionStatus tells why a revision ended.
type RevisionStatus string

// The statuses of a revision.
const (
	RevisionCurrent     RevisionStatus = "current"
	RevisionOverwritten RevisionStatus = "overwritten"
	// RevisionDeleted also covers a file that a rename replaced.
	RevisionDeleted RevisionStatus = "deleted"
)

// Revision is one state that a path has had.
type Revision struct {
	// ID is the inode number and the version number, joined by a dot.
	ID               string         `json:"id"`
	Status           RevisionStatus `json:"status"`
	Mode             fs.FileMode    `json:"mode"`
	Size             int64          `json:"size"`
	ModificationTime time.Time      `json:"modification_time"`
	// EndTime is when the revision was overwritten or deleted.
	EndTime time.Time `json:"end_time,omitzero"`
	// IsDiscarded is set if a writer that had not seen this revision saved a partial update over it.
	IsDiscarded bool `json:"is_discarded,omitzero"`

	node treeNode
}

// History returns the retained revisions of path, oldest first and the current
// one last. The path and its ancestors may have been deleted. A version that a
// later one merely extended is not listed, and only root and a file's owner see
// its overwritten versions.
func (c *Client) History(ctx context.Context, path string) ([]Revision, error) {
	revisions, err := c.listRevisions(ctx, path)
	return revisions, wrapPathError("history", path, err)
}

func (c *Client) listRevisions(ctx context.Context, path string) ([]Revision, error) {
	walk := c.newPathWalk(strings.TrimRight(path, "/"))
	walk.lookup = c.lookupEntryOrDeleted
	entry, err := walk.walkToLastComponent(ctx)
	if err != nil {
		return nil, err
	}
	current := treeNode{path: path, entry: entry}
	if entry.isDot() {
		current.state, err = c.resolveCurrentState(ctx, path, noFollowLink)
		if err != nil {
			return nil, err
		}
		return []Revision{newRevision(current, RevisionCurrent, 0)}, nil
	}
	revisions, err := c.listDeletedRevisions(ctx, current)
	if err != nil {
		return nil, err
	}
	if current.state, err = c.resolveCurrentState(ctx, path, noFollowLink); err == nil {
		revisions = append(revisions, newRevision(current, RevisionCurrent, 0))
	} else if len(revisions) == 0 || !errors.Is(err, syscall.ENOENT) {
		return nil, err
	}
	return c.addOverwrittenRevisions(ctx, revisions)
}

func newRevision(node treeNode, status RevisionStatus, endNanoseconds int64) Revision {
	attributes := node.state.Attributes
	revision := Revision{
		ID:               fmt.Sprintf("%d.%d", attributes.Inode, node.state.Version.GetNumber()),
		Status:           status,
		Mode:             decodeMode(attributes.Mode),
		Size:             int64(attributes.Size),
		ModificationTime: time.Unix(0, attributes.MtimeNs),
		node:             node,
	}
	if status != RevisionCurrent {
		revision.EndTime = time.Unix(0, endNanoseconds)
	}
	return revision
}

// listDeletedRevisions returns the inodes that were deleted from the entry of
// node, oldest first.
func (c *Client) listDeletedRevisions(ctx context.Context, node treeNode) ([]Revision, error) {
	var revisions []Revision
	err := c.forEachDeletedEntry(ctx, node.entry, func(deleted *namespacepb.DeletedEntry) error {
		retained, isRetained, err := c.loadDeletedNode(ctx, node, deleted)
		if isRetained {
			revisions = append(revisions, newRevision(retained, RevisionDeleted, deleted.DeletedNs))
		}
		return err
	})
	return revisions, err
}

// addOverwrittenRevisions inserts the retained versions of each inode before it.
func (c *Client) addOverwrittenRevisions(ctx context.Context, lastRevisions []Revision) ([]Revision, error) {
	var revisions []Revision
	for _, last := range lastRevisions {
		if isRegularFile(last.node.state) && c.isOwnerOrRoot(last.node.state) {
			versions, err := c.meta.ListVersions(ctx, last.node.state.GetInode())
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return nil, err
			}
			for _, version := range versions {
				revisions = append(revisions, newOverwrittenRevision(last.node, version))
			}
		}
		revisions = append(revisions, last)
	}
	return revisions, nil
}

// isOwnerOrRoot guards the contents that a file had under another path or mode
// than its present ones, whose permissions are not recorded.
func (c *Client) isOwnerOrRoot(state metaclient.State) bool {
	return c.caller.Uid == 0 || c.caller.Uid == state.Attributes.Uid
}

func newOverwrittenRevision(node treeNode, version *namespacepb.RetainedVersion) Revision {
	attributes := node.state.Attributes.CloneVT()
	attributes.Size, attributes.MtimeNs = version.Size, version.MtimeNs
	node.isDeleted = true
	node.state.InodeState = &namespacepb.InodeState{
		Attributes: attributes,
		Version:    &namespacepb.Version{Number: version.Number, Size: version.Size, ExtendsFrom: version.Number},
	}
	revision := newRevision(node, RevisionOverwritten, version.ReplacedNs)
	revision.IsDiscarded = version.IsDiscarded
	return revision
}

// forEachDeletedEntry visits the deleted entries of a directory by name and then
// oldest first. An empty name selects all names.
func (c *Client) forEachDeletedEntry(ctx context.Context, entry entryName, visit func(*namespacepb.DeletedEntry) error) error {
	directory, err := c.meta.GetState(ctx, entry.directory)
	if err != nil {
		return err
	}
	if err := c.checkAccess(directory, namespacepb.AccessExecute); err != nil {
		return err
	}
	request := &namespacepb.ListDeletedRequest{Directory: uint64(entry.directory), Name: []byte(entry.name), Caller: c.caller}
	for {
		response, err := c.meta.ListDeleted(ctx, request)
		if err != nil {
			return err
		}
		for _, deleted := range response.Entries {
			if err := visit(deleted); err != nil {
				return err
			}
		}
		if request.Cursor = response.Cursor; len(request.Cursor) == 0 {
			return nil
		}
	}
}

// loadDeletedNode gives node the state of a deleted inode, unless its retention
// has ended or the user may not see it.
func (c *Client) loadDeletedNode(ctx context.Context, node treeNode, deleted *namespacepb.DeletedEntry) (_ treeNode, isRetained bool, err error) {
	node.isDeleted = true
	node.state, err = c.meta.GetState(ctx, ids.Inode(deleted.Entry.GetInode()))
	if errors.Is(err, syscall.ESTALE) {
		return treeNode{}, false, nil
	}
	if err != nil {
		return treeNode{}, false, err
	}
	// Through another hard link, the file may have been changed in a private directory.
	attributes := node.state.Attributes
	mayHaveChanged := isRegularFile(node.state) && (attributes.LinkCount > 0 || attributes.MtimeNs > deleted.DeletedNs)
	return node, !mayHaveChanged || c.isOwnerOrRoot(node.state), nil
}

// lookupEntryOrDeleted falls back to the inode that was deleted last.
func (c *Client) lookupEntryOrDeleted(ctx context.Context, entry entryName) (metaclient.State, error) {
	state, err := c.lookupEntry(ctx, entry)
	if !errors.Is(err, syscall.ENOENT) {
		return state, err
	}
	revisions, listErr := c.listDeletedRevisions(ctx, treeNode{entry: entry})
	if listErr != nil || len(revisions) == 0 {
		return metaclient.State{}, cmp.Or(listErr, err)
	}
	return revisions[len(revisions)-1].node.state, nil
}

// visitDeletedChildren is like visitChildren, for the inode that was deleted
// last from each name, if that was at or after since.
func (w *treeWalk) visitDeletedChildren(ctx context.Context, node treeNode, since time.Time, visit func(context.Context, treeNode) error) error {
	return w.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		forkVisit := func(deleted *namespacepb.DeletedEntry) {
			if deleted == nil || time.Unix(0, deleted.DeletedNs).Before(since) {
				return
			}
			group.Go(func() error {
				child, isRetained, err := w.client.loadDeletedNode(ctx, node.getChild(string(deleted.Name)), deleted)
				if !isRetained {
					return err
				}
				return visit(ctx, child)
			})
		}
		var previous *namespacepb.DeletedEntry
		err := w.client.forEachDeletedEntry(ctx, entryName{directory: node.state.GetInode()}, func(deleted *namespacepb.DeletedEntry) error {
			if !slices.Equal(deleted.Name, previous.GetName()) {
				forkVisit(previous)
			}
			previous = deleted
			return nil
		})
		if err == nil {
			forkVisit(previous)
		}
		return err
	})
}
