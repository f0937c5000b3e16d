package history

import (
	"context"
	"errors"
	"path"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// FindLastPath returns the path of directory, with the last name of each component that is deleted. It gives
// ErrHistoryIncomplete if one of those is unknown.
func FindLastPath(ctx context.Context, c *treeclient.Client, directory ids.Inode) (string, error) {
	state, err := c.Meta.GetState(ctx, directory)
	if errors.Is(err, syscall.ESTALE) {
		return "", ErrHistoryIncomplete
	} else if err != nil {
		return "", err
	}
	if state.Attributes.LinkCount > 0 {
		return c.FindDirectoryPath(ctx, directory)
	}
	parent := ids.Inode(state.Parent)
	siblings, err := ReadDirectory(ctx, c, treeclient.EntryName{Directory: parent})
	if err != nil {
		return "", err
	}
	for _, span := range siblings.EndedSpans {
		if span.Entry.Inode == uint64(directory) && span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
			parentPath, err := FindLastPath(ctx, c, parent)
			if err != nil {
				return "", err
			}
			return path.Join(parentPath, string(span.Name)), nil
		}
	}
	return "", ErrHistoryIncomplete
}
