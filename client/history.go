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
	// RevisionRenamed is the state that an inode had when a rename took it from the path.
	RevisionRenamed RevisionStatus = "renamed"
	// RevisionUnpublished has changes of a killed process that an outage kept from becoming the file's content.
	RevisionUnpublished RevisionStatus = "unpublished"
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
	// IsDiscarded is set if a writer that had not seen this revision saved over it.
	IsDiscarded bool `json:"is_discarded,omitzero"`

	node treeNode
	// entry is the name that the inode had, or for an overwritten version its last name at the path.
	entry pastEntry
	// pathEntries has all entries of the inode at the path.
	pathEntries []pathEntry
	// end is set unless the revision is current, and version if it is overwritten.
	end     namespacepb.Instant
	version *namespacepb.RetainedVersion
	origin  revisionOrigin
	// isHidden is set if the user may not see the revision.
	isHidden bool
}

// revisionOrigin says where a revision was when it ended.
type revisionOrigin int

const (
	// originOtherName is a version from before the file got its name.
	originOtherName revisionOrigin = iota
	// originOtherAncestors is a revision from before an ancestor got its name.
	originOtherAncestors
	originPath
)

// getOrigin returns the origin of a state that the inode of e had at instant.
func (e pathEntry) getOrigin(instant namespacepb.Instant) revisionOrigin {
	switch {
	case !e.span.Contains(instant) || !instant.Before(e.end):
		return originOtherName
	case instant.Before(e.start):
		return originOtherAncestors
	default:
		return originPath
	}
}

// getBestOrigin is getOrigin for an inode that has had each of entries.
func getBestOrigin(entries []pathEntry, instant namespacepb.Instant) (origin revisionOrigin) {
	for _, entry := range entries {
		origin = max(origin, entry.getOrigin(instant))
	}
	return origin
}

// History returns the retained revisions of path, oldest first and the current
// one last. The path and its ancestors may have been deleted. A version that a
// later one merely extended is not listed, and only root and a file's owner see
// its overwritten versions.
func (c *Client) History(ctx context.Context, path string) ([]Revision, error) {
	checker := c.newPastAccessChecker()
	revisions, err := checker.listRevisions(ctx, path)
	if err == nil {
		revisions, err = checker.loadRevisions(ctx, revisions, func(r Revision) bool { return r.version != nil })
	}
	if err != nil {
		return nil, wrapPathError("history", path, err)
	}
	return slices.DeleteFunc(revisions, func(r Revision) bool { return r.isHidden }), nil
}

// listRevisions is History with the hidden revisions. Overwritten versions still need loadRevision.
func (p *pastAccessChecker) listRevisions(ctx context.Context, path string) ([]Revision, error) {
	// In this order, the search finds an entry of the current inode even if the path changes.
	state, currentErr := p.client.resolveCurrentState(ctx, path, noFollowLink)
	if currentErr != nil && !errors.Is(currentErr, syscall.ENOENT) && !errors.Is(currentErr, syscall.ENOTDIR) {
		return nil, currentErr
	}
	search := pathEntrySearch{checker: p, visitedPaths: make(map[entryName]struct{})}
	if err := search.visitPath(ctx, *p.client.newPathWalk(strings.TrimRight(path, "/")), unboundedPeriod); err != nil {
		return nil, err
	}
	slices.SortStableFunc(search.entries, func(a, b pathEntry) int { return a.end.Compare(b.end) })
	var revisions []Revision
	entriesByInode := make(map[ids.Inode][]pathEntry)
	for _, entry := range search.entries {
		entriesByInode[entry.getInode()] = append(entriesByInode[entry.getInode()], entry)
		if entry.hasEnded() && (entry.span.Entry.IsDirectory() || !strings.HasSuffix(path, "/")) {
			revisions = append(revisions, newFormerRevision(path, entry))
		}
	}
	p.pathEntries = entriesByInode
	revisions, err := p.loadRevisions(ctx, revisions, func(Revision) bool { return true })
	switch {
	case err != nil:
		return nil, err
	case currentErr == nil:
		current := Revision{Status: RevisionCurrent, node: treeNode{path: newTreePath(path)}, origin: originPath}
		if current.setState(state); state.IsDirectory() {
			current.entry = newDotEntry(state.GetInode())
		}
		for _, entry := range entriesByInode[state.GetInode()] {
			current.entry = entry.pastEntry
		}
		revisions = append(revisions, current)
	case !slices.ContainsFunc(revisions, func(r Revision) bool { return !r.isHidden }):
		return nil, cmp.Or(search.lookupErr, currentErr)
	}
	return p.client.addOverwrittenRevisions(ctx, revisions, entriesByInode)
}

// newFormerRevision returns the revision, without a state, that ended with entry.
func newFormerRevision(path string, entry pathEntry) Revision {
	revision := Revision{
		Status: RevisionRenamed, EndTime: time.Unix(0, entry.end.TimeNs), node: treeNode{path: newTreePath(path)},
		entry: entry.pastEntry, end: entry.end, origin: entry.getOrigin(entry.end.GetPrevious()),
	}
	if entry.end == entry.span.GetEnd() && entry.span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
		revision.Status = RevisionDeleted
	}
	return revision
}

func (r *Revision) setState(state metaclient.State) {
	attributes := state.Attributes
	if version := r.version; version != nil {
		attributes = attributes.CloneVT()
		attributes.Size, attributes.MtimeNs = version.Size, version.MtimeNs
		state.InodeState = &namespacepb.InodeState{
			Attributes: attributes,
			Version:    &namespacepb.Version{Number: version.Number, Size: version.Size, ExtendsFrom: version.Number},
		}
	}
	r.ID = fmt.Sprintf("%d.%d", attributes.Inode, state.Version.GetNumber())
	r.Mode, r.Size = decodeMode(attributes.Mode), int64(attributes.Size)
	r.ModificationTime, r.node.state = time.Unix(0, attributes.MtimeNs), state
}

// loadRevision gives a revision that has ended its last state, if the user has access to it.
func (p *pastAccessChecker) loadRevision(ctx context.Context, revision *Revision, access namespacepb.Access) error {
	state, err := p.readPastState(ctx, revision.entry, revision.end.GetPrevious(), revision.version.GetNumber(), access)
	if err == nil {
		revision.setState(state)
	}
	return err
}

// loadRevisions loads the selected revisions in parallel. It sets isHidden, and drops those that have expired.
func (p *pastAccessChecker) loadRevisions(
	ctx context.Context, revisions []Revision, isSelected func(Revision) bool,
) ([]Revision, error) {
	isExpired := make([]bool, len(revisions))
	err := p.client.newTreeWalk().pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for index, revision := range revisions {
			if revision.isHidden || !isSelected(revision) {
				continue
			}
			group.Go(func() error {
				switch err := p.loadRevision(ctx, &revisions[index], 0); {
				case errors.Is(err, syscall.EACCES):
					revisions[index].isHidden = true
				case errors.Is(err, ErrHistoryIncomplete):
					isExpired[index] = true
				default:
					return err
				}
				return nil
			})
		}
		return nil
	})
	var retained []Revision
	for index, revision := range revisions {
		if !isExpired[index] {
			retained = append(retained, revision)
		}
	}
	return retained, err
}

// addOverwrittenRevisions adds the versions from before the last revision of each inode. Of the
// revisions with one ID, such as those of a file that returned to its name, it keeps the last, with the best origin.
func (c *Client) addOverwrittenRevisions(
	ctx context.Context, namedRevisions []Revision, entriesByInode map[ids.Inode][]pathEntry,
) ([]Revision, error) {
	var revisions, overwritten []Revision
	listedIDs, listedInodes := make(map[string]struct{}), make(map[ids.Inode]struct{})
	originsByID := make(map[string]revisionOrigin)
	for _, revision := range namedRevisions {
		if !revision.isHidden {
			originsByID[revision.ID] = max(originsByID[revision.ID], revision.origin)
		}
	}
	for _, revision := range slices.Backward(namedRevisions) {
		inode := revision.node.state.GetInode()
		revision.origin, revision.pathEntries = max(revision.origin, originsByID[revision.ID]), entriesByInode[inode]
		if revision.isHidden || addToSet(listedIDs, revision.ID) {
			revisions = append(revisions, revision)
		}
		if isRegularFile(revision.node.state) && len(entriesByInode[inode]) > 0 && addToSet(listedInodes, inode) {
			versions, err := c.listOverwrittenRevisions(ctx, revision, entriesByInode[inode])
			if err != nil {
				return nil, err
			}
			overwritten = append(overwritten, versions...)
		}
	}
	slices.Reverse(revisions)
	overwritten = slices.DeleteFunc(overwritten, func(r Revision) bool { return !addToSet(listedIDs, r.ID) })
	revisions = append(overwritten, revisions...)
	slices.SortStableFunc(revisions, func(a, b Revision) int {
		return cmp.Or(a.end, unboundedPeriod.end).Compare(cmp.Or(b.end, unboundedPeriod.end))
	})
	return revisions, nil
}

// listOverwrittenRevisions returns the versions before last, oldest first. entries has the names of its inode.
func (c *Client) listOverwrittenRevisions(
	ctx context.Context, last Revision, entries []pathEntry,
) (revisions []Revision, _ error) {
	versions, err := c.meta.ListVersions(ctx, last.node.state.GetInode())
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	end := unboundedPeriod.start
	for _, version := range versions {
		if version.Number >= last.node.state.Version.GetNumber() && !version.IsUnpublished {
			continue
		}
		// The times of concurrent commits can be out of order.
		replaced := namespacepb.Instant{TimeNs: version.ReplacedNs, IsBeforeUpgrade: version.IsBeforeUpgrade}
		if end.Before(replaced) {
			end = replaced
		}
		revision := Revision{
			Status: RevisionOverwritten, EndTime: time.Unix(0, end.TimeNs), IsDiscarded: version.IsDiscarded,
			node: last.node, entry: last.entry, end: end, version: version, isHidden: !c.isOwnerOrRoot(last.node.state),
		}
		if version.IsUnpublished {
			revision.Status = RevisionUnpublished
		}
		revision.origin = getBestOrigin(entries, end.GetPrevious())
		revision.setState(last.node.state)
		revisions = append(revisions, revision)
	}
	return revisions, nil
}
