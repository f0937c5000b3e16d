package shard

import (
	"time"

	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// LookupAfterDelay serves a lookup on the leader, and calls delay between ReadIndex and the read.
func (s *Service) LookupAfterDelay(ctx context.Context, request *namespacepb.LookupRequest, delay func()) error {
	l, err := s.getLeader(s.getInodeGroup(ids.Inode(request.Directory)))
	if err != nil {
		return err
	}
	_, err = serveRead(func(
		reader namespace.Reader, request *namespacepb.LookupRequest,
	) (*namespacepb.LookupResponse, error) {
		delay()
		return reader.Lookup(request)
	}).serve(ctx, l, request)
	return err
}

// GetLoggedLeaseDuration returns 0 if this node has no replica of group.
func (s *Service) GetLoggedLeaseDuration(group ids.GroupID) time.Duration {
	r, err := s.getReplica(group)
	if err != nil {
		return 0
	}
	return time.Duration(r.GetShardRecord().GetLeaseDurationNs())
}
