package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ReadProject returns the current project of an inode on any shard, or ESTALE.
func (s *Service) ReadProject(ctx context.Context, inode uint64) (uint64, error) {
	group, request := s.getInodeGroup(ids.Inode(inode)), &namespacepb.GetInodeRequest{Inode: inode}
	response, err := callLeader(ctx, s.peers, group, namespacepb.GetInode, (*leader).getInode, request)
	return response.GetState().GetAttributes().GetProject(), err
}
