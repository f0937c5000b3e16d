package client

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

var (
	// ErrHistoryIncomplete means that a part of the requested state is no longer retained.
	ErrHistoryIncomplete = history.ErrHistoryIncomplete
	// ErrNoRevision means that a path has no such retained revision.
	ErrNoRevision = history.ErrNoRevision
)

type (
	// Revision is one state that a path has had.
	Revision = history.Revision
	// RevisionStatus tells why a revision ended.
	RevisionStatus = history.RevisionStatus
)

// The statuses of a revision.
const (
	RevisionCurrent     = history.RevisionCurrent
	RevisionOverwritten = history.RevisionOverwritten
	RevisionDeleted     = history.RevisionDeleted
	RevisionRenamed     = history.RevisionRenamed
	RevisionUnpublished = history.RevisionUnpublished
)

// History returns the retained revisions of path, oldest first and the current
// one last. The path and its ancestors may have been deleted. A version that a
// later one merely extended is not listed, and only root and a file's owner see
// its overwritten versions.
func (c *Client) History(ctx context.Context, path string) ([]Revision, error) {
	checker := history.NewAccessChecker(c.tree)
	revisions, err := checker.ListRevisions(ctx, path)
	if err == nil {
		revisions, err = checker.LoadRevisions(ctx, revisions, func(r history.Record) bool { return r.Version != nil })
	}
	if err != nil {
		return nil, treeclient.WrapPathError("history", path, err)
	}
	visible := make([]Revision, 0, len(revisions))
	for _, record := range revisions {
		if !record.IsHidden {
			visible = append(visible, record.Revision)
		}
	}
	return visible, nil
}
