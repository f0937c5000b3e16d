package snapshot

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// ListAccessible returns the snapshots of series that caller may enter now. Root may enter all. Any other
// user must be able to search the directory and its ancestors, and must own it unless the snapshot is shared.
func (s *Store) ListAccessible(
	ctx context.Context, caller *namespacepb.Caller, series *snapshotpb.Series,
) (accessible []*snapshotpb.Snapshot, _ error) {
	if caller.Uid == 0 {
		return series.Snapshots, nil
	}
	isOwner := false
	for inode := ids.Inode(series.Directory); ; {
		state, err := s.core.Meta.GetState(ctx, inode)
		if errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0 {
			return nil, syscall.EACCES
		} else if err != nil {
			return nil, err
		}
		if caller.CheckAccess(state.Attributes, namespacepb.AccessExecute) != nil {
			return nil, syscall.EACCES
		}
		if inode == ids.Inode(series.Directory) {
			isOwner = state.Attributes.Uid == caller.Uid
		}
		if inode == ids.RootInode {
			break
		}
		inode = ids.Inode(state.Parent)
	}
	for _, snapshot := range series.Snapshots {
		if isOwner || snapshot.IsShared {
			accessible = append(accessible, snapshot)
		}
	}
	return accessible, nil
}
