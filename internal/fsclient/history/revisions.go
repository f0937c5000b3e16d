package history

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
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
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
	// RevisionUnpublished has changes that did not become the file's content, because their save failed or was late.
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
}

// Record is a revision with what a restore needs of it.
type Record struct {
	Revision
	Node treeclient.Node
	// Entry is the name that the inode had, or for an overwritten version its last name at the path.
	Entry Entry
	// PathEntries has all entries of the inode at the path.
	PathEntries []pathEntry
	// End is set unless the revision is current, and version if it is overwritten.
	End     namespacepb.Instant
	Version *namespacepb.RetainedVersion
	Origin  Origin
	// IsHidden is set if the user may not see the revision.
	IsHidden bool
}

// Origin says where a revision was when it ended.
type Origin int

const (
	// OriginOtherName is a version from before the file got its name.
	OriginOtherName Origin = iota
	// originOtherAncestors is a revision from before an ancestor got its name.
	originOtherAncestors
	// OriginPath is a revision that had the whole path.
	OriginPath
)

// getOrigin returns the origin of a state that the inode of e had at instant.
func (e pathEntry) getOrigin(instant namespacepb.Instant) Origin {
	switch {
	case !e.Span.Contains(instant) || !instant.Before(e.end):
		return OriginOtherName
	case instant.Before(e.start):
		return originOtherAncestors
	default:
		return OriginPath
	}
}

// GetBestOrigin is getOrigin for an inode that has had each of entries.
func GetBestOrigin(entries []pathEntry, instant namespacepb.Instant) (origin Origin) {
	for _, entry := range entries {
		origin = max(origin, entry.getOrigin(instant))
	}
	return origin
}

// ListRevisions is History with the hidden revisions. Overwritten versions still need LoadRevision.
func (p *AccessChecker) ListRevisions(ctx context.Context, path string) ([]Record, error) {
	// In this order, the search finds an entry of the current inode even if the path changes.
	state, currentErr := p.client.ResolveCurrentState(ctx, path, treeclient.NoFollowLink)
	if currentErr != nil && !errors.Is(currentErr, syscall.ENOENT) && !errors.Is(currentErr, syscall.ENOTDIR) {
		return nil, currentErr
	}
	search := pathEntrySearch{checker: p, visitedPaths: make(map[treeclient.EntryName]struct{})}
	if err := search.visitPath(ctx, *p.client.NewPathWalk(strings.TrimRight(path, "/")), unboundedPeriod); err != nil {
		return nil, err
	}
	slices.SortStableFunc(search.entries, func(a, b pathEntry) int { return a.end.Compare(b.end) })
	var revisions []Record
	entriesByInode := make(map[ids.Inode][]pathEntry)
	for _, entry := range search.entries {
		entriesByInode[entry.GetInode()] = append(entriesByInode[entry.GetInode()], entry)
		if entry.hasEnded() && (entry.Span.Entry.IsDirectory() || !strings.HasSuffix(path, "/")) {
			revisions = append(revisions, newFormerRevision(path, entry))
		}
	}
	p.pathEntries = entriesByInode
	revisions, err := p.LoadRevisions(ctx, revisions, func(Record) bool { return true })
	switch {
	case err != nil:
		return nil, err
	case currentErr == nil:
		current := Record{Node: treeclient.Node{Path: treeclient.NewPath(path)}, Origin: OriginPath}
		current.Status = RevisionCurrent
		if current.setState(state); state.IsDirectory() {
			current.Entry = NewDotEntry(state.GetInode())
		}
		for _, entry := range entriesByInode[state.GetInode()] {
			current.Entry = entry.Entry
		}
		revisions = append(revisions, current)
	case !slices.ContainsFunc(revisions, func(r Record) bool { return !r.IsHidden }):
		return nil, cmp.Or(search.lookupErr, currentErr)
	}
	return addOverwrittenRevisions(ctx, p.client, revisions, entriesByInode)
}

// newFormerRevision returns the revision, without a state, that ended with entry.
func newFormerRevision(path string, entry pathEntry) Record {
	revision := Record{
		Revision: Revision{Status: RevisionRenamed, EndTime: time.Unix(0, entry.end.TimeNs)},
		Node:     treeclient.Node{Path: treeclient.NewPath(path)},
		Entry:    entry.Entry, End: entry.end, Origin: entry.getOrigin(entry.end.GetPrevious()),
	}
	if entry.end == entry.Span.GetEnd() && entry.Span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
		revision.Status = RevisionDeleted
	}
	return revision
}

func (r *Record) setState(state metaclient.State) {
	attributes := state.Attributes
	if version := r.Version; version != nil {
		attributes = attributes.CloneVT()
		attributes.Size, attributes.MtimeNs = version.Size, version.MtimeNs
		state.InodeState = &namespacepb.InodeState{
			Attributes: attributes,
			Version:    &namespacepb.Version{Number: version.Number, Size: version.Size, ExtendsFrom: version.Number},
		}
	}
	r.ID = fmt.Sprintf("%d.%d", attributes.Inode, state.Version.GetNumber())
	r.Mode, r.Size = treeclient.DecodeMode(attributes.Mode), int64(attributes.Size)
	r.ModificationTime, r.Node.State = time.Unix(0, attributes.MtimeNs), state
}

// LoadRevision gives a revision that has ended its last state, if the user has access to it.
func (p *AccessChecker) LoadRevision(ctx context.Context, revision *Record, access namespacepb.Access) error {
	state, err := p.ReadPastState(ctx, revision.Entry, revision.End.GetPrevious(), revision.Version.GetNumber(), access)
	if err == nil {
		revision.setState(state)
	}
	return err
}

// LoadRevisions loads the selected revisions in parallel. It sets IsHidden, and drops those that have expired.
func (p *AccessChecker) LoadRevisions(
	ctx context.Context, revisions []Record, isSelected func(Record) bool,
) ([]Record, error) {
	isExpired := make([]bool, len(revisions))
	err := p.client.NewWalk().Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for index, revision := range revisions {
			if revision.IsHidden || !isSelected(revision) {
				continue
			}
			group.Go(func() error {
				switch err := p.LoadRevision(ctx, &revisions[index], 0); {
				case errors.Is(err, syscall.EACCES):
					revisions[index].IsHidden = true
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
	var retained []Record
	for index, revision := range revisions {
		if !isExpired[index] {
			retained = append(retained, revision)
		}
	}
	return retained, err
}

// addOverwrittenRevisions adds the versions from before the last revision of each inode. Of the
// revisions with one ID, such as those of a file that returned to its name, it keeps the last, with the best origin.
func addOverwrittenRevisions(
	ctx context.Context, c *treeclient.Client, namedRevisions []Record, entriesByInode map[ids.Inode][]pathEntry,
) ([]Record, error) {
	var revisions, overwritten []Record
	listedIDs, listedInodes := make(map[string]struct{}), make(map[ids.Inode]struct{})
	originsByID := make(map[string]Origin)
	for _, revision := range namedRevisions {
		if !revision.IsHidden {
			originsByID[revision.ID] = max(originsByID[revision.ID], revision.Origin)
		}
	}
	for _, revision := range slices.Backward(namedRevisions) {
		inode := revision.Node.State.GetInode()
		revision.Origin, revision.PathEntries = max(revision.Origin, originsByID[revision.ID]), entriesByInode[inode]
		if revision.IsHidden || treeclient.AddToSet(listedIDs, revision.ID) {
			revisions = append(revisions, revision)
		}
		if treeclient.IsRegularFile(revision.Node.State) && len(entriesByInode[inode]) > 0 &&
			treeclient.AddToSet(listedInodes, inode) {
			versions, err := listOverwrittenRevisions(ctx, c, revision, entriesByInode[inode])
			if err != nil {
				return nil, err
			}
			overwritten = append(overwritten, versions...)
		}
	}
	slices.Reverse(revisions)
	overwritten = slices.DeleteFunc(overwritten, func(r Record) bool { return !treeclient.AddToSet(listedIDs, r.ID) })
	revisions = append(overwritten, revisions...)
	slices.SortStableFunc(revisions, func(a, b Record) int {
		return cmp.Or(a.End, unboundedPeriod.end).Compare(cmp.Or(b.End, unboundedPeriod.end))
	})
	return revisions, nil
}

// listOverwrittenRevisions returns the versions before last, oldest first. entries has the names of its inode.
func listOverwrittenRevisions(
	ctx context.Context, c *treeclient.Client, last Record, entries []pathEntry,
) (revisions []Record, _ error) {
	versions, err := c.Meta.ListVersions(ctx, last.Node.State.GetInode())
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	end := unboundedPeriod.start
	for _, version := range versions {
		if version.Number >= last.Node.State.Version.GetNumber() && !version.IsUnpublished {
			continue
		}
		// The times of concurrent commits can be out of order.
		replaced := namespacepb.Instant{TimeNs: version.ReplacedNs, IsBeforeUpgrade: version.IsBeforeUpgrade}
		if end.Before(replaced) {
			end = replaced
		}
		revision := Record{
			Revision: Revision{
				Status: RevisionOverwritten, EndTime: time.Unix(0, end.TimeNs), IsDiscarded: version.IsDiscarded,
			},
			Node: last.Node, Entry: last.Entry, End: end, Version: version, IsHidden: !c.IsOwnerOrRoot(last.Node.State),
		}
		if version.IsUnpublished {
			revision.Status = RevisionUnpublished
		}
		revision.Origin = GetBestOrigin(entries, end.GetPrevious())
		revision.setState(last.Node.State)
		revisions = append(revisions, revision)
	}
	return revisions, nil
}
