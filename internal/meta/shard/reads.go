package shard

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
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
	response, err := txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.LookupResponse, error) {
		ticket := l.leases.BeginRead(l.term, ids.SessionID(request.Options.GetSession()), request.LeaseHolder)
		response, err := reader.Lookup(request)
		if err == nil && response.Entry.IsDirectory() {
			key := lease.EntryKey(ids.Inode(request.Directory), request.Name)
			entry := l.leases.Grant(ticket, key, leasepb.Value{Subdirectory: ids.Inode(response.Entry.Inode)})
			attributes := l.grantAttributes(ticket, response.State)
			response.EntryLeased, response.AttributesLeased, isShared = entry.IsLeased, attributes.IsLeased, entry.IsShared
		}
		return response, err
	})
	if isBusy := l.countRead(); err == nil {
		response.Hints = makeHints(isShared, isBusy)
		l.grantGrowth(response.State)
	}
	return response, err
}

func (l *leader) getInode(ctx context.Context, request *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
	return txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.GetInodeResponse, error) {
		ticket := l.leases.BeginRead(l.term, ids.SessionID(request.Options.GetSession()), request.LeaseHolder)
		state, err := reader.GetInode(ids.Inode(request.Inode))
		l.grantGrowth(state)
		attributes := l.grantAttributes(ticket, state)
		return &namespacepb.GetInodeResponse{State: state, AttributesLeased: attributes.IsLeased, Hints: makeHints(attributes.IsShared, l.countRead())}, err
	})
}

func (l *leader) readDirectory(ctx context.Context, request *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error) {
	attemptCount := 0
	return txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.ReadDirectoryResponse, error) {
		response, err := reader.ReadDirectory(request)
		attemptCount++
		if errors.As(err, new(*namespace.BlockedError)) && attemptCount >= maxWholePageAttempts && len(response.GetEntries()) > 0 {
			err = nil
		}
		if err == nil {
			response.Hints = makeHints(false, l.countRead())
		}
		return response, err
	})
}

func (l *leader) listDeleted(ctx context.Context, request *namespacepb.ListDeletedRequest) (*namespacepb.ListDeletedResponse, error) {
	return l.driver.ListDeleted(ctx, request)
}

func (l *leader) readAncestors(ctx context.Context, request *shardpb.ReadAncestorsRequest) (*shardpb.ReadAncestorsResponse, error) {
	return l.driver.ReadAncestors(ctx, request)
}
