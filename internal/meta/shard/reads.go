package shard

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/legacylease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxWholePageAttempts is how often a listing starts over to get a page without
// intents. After that it returns the entries before the first one, so that a
// stream of renames out of the directory cannot starve it.
const maxWholePageAttempts = 16

func (l *leader) lookup(ctx context.Context, request *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
	var isShared bool
	response, err := txn.Read(ctx, l.Driver, func(reader namespace.Reader) (*namespacepb.LookupResponse, error) {
		readStart := l.legacyLeases.BeginRead(l.term, ids.SessionID(request.Options.GetSession()), request.LeaseHolder)
		response, err := l.Leases.Lookup(reader, request)
		if err == nil && response.Entry.IsDirectory() {
			key := legacylease.EntryKey(ids.Inode(request.Directory), request.Name)
			entry := l.legacyLeases.Grant(readStart, key, leasepb.LegacyValue{
				Subdirectory: ids.Inode(response.Entry.Inode),
			})
			attributes := l.grantAttributes(readStart, response.State)
			response.EntryLeased, response.AttributesLeased, isShared = entry.IsLeased,
				attributes.IsLeased, entry.IsShared
		}
		return response, err
	})
	if isBusy := l.countRead(); err == nil {
		response.Hints = makeHints(isShared, isBusy)
		l.grantGrowth(response.State)
		response.Lease.CopyGrowthGrant(response.State)
		l.Leases.GrantUnleasedTarget(request.Lease, response)
	}
	return response, err
}

func (l *leader) getInode(
	ctx context.Context, request *namespacepb.GetInodeRequest,
) (*namespacepb.GetInodeResponse, error) {
	return txn.Read(ctx, l.Driver, func(reader namespace.Reader) (*namespacepb.GetInodeResponse, error) {
		readStart := l.legacyLeases.BeginRead(l.term, ids.SessionID(request.Options.GetSession()), request.LeaseHolder)
		response, err := l.Leases.GetInode(reader, request)
		if err != nil {
			return nil, err
		}
		l.grantGrowth(response.State)
		response.Lease.CopyGrowthGrant(response.State)
		attributes := l.grantAttributes(readStart, response.State)
		response.AttributesLeased, response.Hints = attributes.IsLeased, makeHints(attributes.IsShared, l.countRead())
		return response, nil
	})
}

func (l *leader) readDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	attemptCount := 0
	return txn.Read(ctx, l.Driver, func(reader namespace.Reader) (*namespacepb.ReadDirectoryResponse, error) {
		response, err := l.Leases.ReadDirectory(reader, request)
		attemptCount++
		if errors.As(err, new(*namespace.BlockedError)) && attemptCount >= maxWholePageAttempts &&
			len(response.GetEntries()) > 0 {
			err = nil
		}
		if err == nil {
			response.Hints = makeHints(false, l.countRead())
		}
		return response, err
	})
}

func (l *leader) listDeleted(
	ctx context.Context, request *namespacepb.ListDeletedRequest,
) (*namespacepb.ListDeletedResponse, error) {
	return l.Driver.ListDeleted(ctx, request)
}

func (l *leader) readAncestors(
	ctx context.Context, request *shardpb.ReadAncestorsRequest,
) (*shardpb.ReadAncestorsResponse, error) {
	return l.Driver.ReadAncestors(ctx, request)
}
