package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// readWithHints performs a read that is linearizable, or becomes so when the client confirms it (N2).
// read must put the hints into its response.
func readWithHints[Response any](
	ctx context.Context, l *leader, options *namespacepb.ReadOptions,
	read func(namespace.Reader, *namespacepb.ReadHints) (*Response, error),
) (_ *Response, err error) {
	if err := l.checkCachingSession(options); err != nil {
		return nil, err
	}
	hints, runRead := l.countRead(), txn.Read[Response]
	if options.GetConfirmsTerm() {
		if hints.Quorum, err = l.group.GetReadQuorum(ctx, l.term); err != nil {
			return nil, err
		}
		runRead = txn.ReadUnconfirmed
	}
	return runRead(ctx, l.Driver, func(reader namespace.Reader) (*Response, error) { return read(reader, hints) })
}

func (l *leader) lookup(ctx context.Context, request *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
	response, err := readWithHints(ctx, l, request.Options, func(
		reader namespace.Reader, hints *namespacepb.ReadHints,
	) (*namespacepb.LookupResponse, error) {
		response, err := l.Leases.Lookup(reader, request)
		if err != nil {
			return nil, err
		}
		response.Hints = hints
		return response, nil
	})
	if err == nil {
		l.grantGrowth(response.State)
		response.Lease.CopyGrowthGrant(response.State)
	}
	return response, err
}

func (l *leader) getInode(
	ctx context.Context, request *namespacepb.GetInodeRequest,
) (*namespacepb.GetInodeResponse, error) {
	return readWithHints(ctx, l, request.Options, func(
		reader namespace.Reader, hints *namespacepb.ReadHints,
	) (*namespacepb.GetInodeResponse, error) {
		response, err := l.Leases.GetInode(reader, request)
		if err != nil {
			return nil, err
		}
		l.grantGrowth(response.State)
		response.Lease.CopyGrowthGrant(response.State)
		response.Hints = hints
		return response, nil
	})
}

func (l *leader) readDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	return readWithHints(ctx, l, request.Options, func(
		reader namespace.Reader, hints *namespacepb.ReadHints,
	) (*namespacepb.ReadDirectoryResponse, error) {
		response, err := l.Leases.ReadDirectory(reader, request)
		if err == nil {
			response.Hints = hints
		}
		return response, err
	})
}

func (l *leader) readAncestors(
	ctx context.Context, request *shardpb.ReadAncestorsRequest,
) (*shardpb.ReadAncestorsResponse, error) {
	return l.Driver.ReadAncestors(ctx, request)
}
