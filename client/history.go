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
	// RevisionRenamed is the state that an inode had when a rename took it from the path.
	RevisionRenamed RevisionStatus = "renamed"
)

// Revision is one state that a path has had.
type Revision struct {
	// ID is the inode number and the version number, joined by a dot.
	ID               string         `json:"id"`
	Status           RevisionStatus `json:"status"`
	Mode             fs.FileMode    `json:"mode"`
	Size             int64          `json:"size"`
	ModificationTime time.Time      `json:"modification_time"`
	// EndTime is when the revision was overwritten, deleted or renamed.
	EndTime time.Time `json:"end_time,omitzero"`
	// IsDiscarded is set if a writer that had not seen this revision saved a partial update over it.
	IsDiscarded bool `json:"is_discarded,omitzero"`

	node treeNode
	// end is set if the revision is deleted or renamed.
	end namespacepb.Instant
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
	walk.lookup = c.lookupEntryOrFormer
	entry, err := walk.walkToLastComponent(ctx)
	if err != nil {
		return nil, err
	}
	current := treeNode{path: path, entry: entry}
	var revisions []Revision
	if !entry.isDot() {
		if revisions, err = c.listFormerRevisions(ctx, current); err != nil {
			return nil, err
		}
	}
	if revisions, err = c.filterReachableRevisions(ctx, revisions); err != nil {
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

// listFormerRevisions returns the inodes that were deleted or renamed from the entry of
// node, oldest first.
func (c *Client) listFormerRevisions(ctx context.Context, node treeNode) ([]Revision, error) {
	history, err := c.readDirectoryHistory(ctx, node.entry)
	if err != nil {
		return nil, err
	}
	var revisions []Revision
	// An inode that returned to the name is listed once, by its last span.
	isListed := make(map[uint64]bool)
	for _, span := range slices.Backward(slices.Concat(history.endedSpans, history.openSpans)) {
		if span.EndNs != 0 && !isListed[span.Entry.Inode] {
			retained, isRetained, err := c.loadFormerNode(ctx, node, span)
			if err != nil {
				return nil, err
			}
			if isRetained {
				revisions = append(revisions, newFormerRevision(retained, span))
			}
		}
		isListed[span.Entry.Inode] = true
	}
	slices.Reverse(revisions)
	return revisions, nil
}

func newFormerRevision(node treeNode, span *namespacepb.NameSpan) Revision {
	revision := newRevision(node, RevisionDeleted, span.EndNs)
	if revision.end = span.GetEnd(); span.Cause == namespacepb.EndCause_END_CAUSE_RENAMED {
		revision.Status = RevisionRenamed
	}
	return revision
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
				if last.Status != RevisionRenamed || version.Number < last.node.state.Version.GetNumber() {
					revisions = append(revisions, newOverwrittenRevision(last.node, version))
				}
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
	node.state.InodeState = &namespacepb.InodeState{
		Attributes: attributes,
		Version:    &namespacepb.Version{Number: version.Number, Size: version.Size, ExtendsFrom: version.Number},
	}
	revision := newRevision(node, RevisionOverwritten, version.ReplacedNs)
	revision.IsDiscarded = version.IsDiscarded
	return revision
}

// loadFormerNode gives node the state of the inode of an ended span, unless its
// retention has ended or the user may not see it.
func (c *Client) loadFormerNode(
	ctx context.Context, node treeNode, span *namespacepb.NameSpan,
) (_ treeNode, isRetained bool, err error) {
	inode := ids.Inode(span.Entry.Inode)
	if node.state, err = c.meta.GetState(ctx, inode); err == nil {
		// Under another name, the file may have been changed in a private directory.
		attributes := node.state.Attributes
		mayHaveChanged := isRegularFile(node.state) && (attributes.LinkCount > 0 || attributes.MtimeNs > span.EndNs)
		isRetained = !mayHaveChanged || c.isOwnerOrRoot(node.state)
	}
	if isRetained && span.Cause == namespacepb.EndCause_END_CAUSE_RENAMED {
		node.state, err = c.readPastState(ctx, span.Entry.Inode, span.GetEnd().GetPrevious(), getCopyAccess(span.Entry))
	}
	if errors.Is(convertReclaimed(err), ErrHistoryIncomplete) || errors.Is(err, syscall.EACCES) {
		return treeNode{}, false, nil
	}
	return node, isRetained, err
}

// lookupEntryOrFormer falls back to the inode that left the name last.
func (c *Client) lookupEntryOrFormer(ctx context.Context, entry entryName) (metaclient.State, error) {
	state, err := c.lookupEntry(ctx, entry)
	if !errors.Is(err, syscall.ENOENT) {
		return state, err
	}
	revisions, listErr := c.listFormerRevisions(ctx, treeNode{entry: entry})
	if listErr != nil || len(revisions) == 0 {
		return metaclient.State{}, cmp.Or(listErr, err)
	}
	return revisions[len(revisions)-1].node.state, nil
}
