package shard

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ReadProject returns the current project of an inode on any shard, or ESTALE.
func (s *Service) ReadProject(ctx context.Context, inode uint64) (uint64, error) {
	attributes, err := s.readInodeAttributes(ctx, inode)
	return attributes.GetProject(), err
}

// ReadProjectID returns the number by which a scope names project, or 0 if the project has ended.
func (s *Service) ReadProjectID(ctx context.Context, project uint64) (uint64, error) {
	attributes, err := s.readInodeAttributes(ctx, project)
	if errors.Is(err, syscall.ESTALE) {
		return 0, nil
	}
	return attributes.GetProjectID(), err
}

func (s *Service) readInodeAttributes(ctx context.Context, inode uint64) (*namespacepb.Attributes, error) {
	to, request := s.locateInode(ids.Inode(inode)), &namespacepb.GetInodeRequest{Inode: inode}
	response, err := callLeader(ctx, s.peers, to, namespacepb.GetInode, (*leader).getInode, request)
	return response.GetState().GetAttributes(), err
}
