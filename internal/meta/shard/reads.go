package shard

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/proto/shardpb"
)

// maxWholePageAttempts is how often a listing starts over to get a page without
// intents. After that it returns the entries before the first one, so that a
// stream of renames out of the directory cannot starve it.
const maxWholePageAttempts = 16

func (l *leader) lookup(ctx context.Context, request *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
	return txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.LookupResponse, error) {
		ticket := l.leases.BeginRead(l.term)
		response, err := reader.Lookup(request)
		if err == nil && request.LeaseHolder != 0 && response.Entry.IsDirectory() {
			response.EntryLeased = l.leases.Grant(ticket, request.LeaseHolder, lease.EntryKey(base.Inode(request.Directory), request.Name))
			response.AttributesLeased = l.grantAttributes(ticket, request.LeaseHolder, response.State)
		}
		return response, err
	})
}

func (l *leader) getInode(ctx context.Context, request *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
	return txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.GetInodeResponse, error) {
		ticket := l.leases.BeginRead(l.term)
		state, err := reader.GetInode(base.Inode(request.Inode))
		return &namespacepb.GetInodeResponse{State: state, AttributesLeased: l.grantAttributes(ticket, request.LeaseHolder, state)}, err
	})
}

func (l *leader) grantAttributes(ticket lease.Ticket, holder uint64, state *namespacepb.InodeState) bool {
	attributes := state.GetAttributes()
	return attributes.IsDirectory() && l.leases.Grant(ticket, holder, lease.AttributesKey(base.Inode(attributes.Inode)))
}

func (l *leader) readDirectory(ctx context.Context, request *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error) {
	attemptCount := 0
	return txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.ReadDirectoryResponse, error) {
		response, err := reader.ReadDirectory(request)
		attemptCount++
		if errors.As(err, new(*namespace.BlockedError)) && attemptCount >= maxWholePageAttempts && len(response.GetEntries()) > 0 {
			return response, nil
		}
		return response, err
	})
}

func (l *leader) readAncestors(ctx context.Context, request *shardpb.ReadAncestorsRequest) (*shardpb.ReadAncestorsResponse, error) {
	return l.driver.ReadAncestors(ctx, request)
}

func (l *leader) renewLeases(ctx context.Context, request *leasepb.RenewRequest) (*leasepb.RenewResponse, error) {
	return l.leases.Renew(ctx, request, l.group.ReadIndex)
}

func (l *leader) releaseLeases(_ context.Context, request *leasepb.ReleaseRequest) (*leasepb.ReleaseResponse, error) {
	l.leases.Release(request)
	return &leasepb.ReleaseResponse{}, nil
}
