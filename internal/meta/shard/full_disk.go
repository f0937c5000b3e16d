package shard

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// mutateWithinSpace is mutate, but refuses growth with ENOSPC while the shard's disks
// have only their reserve left.
//
// The request may be the retry of one that took effect (N1). So the refusal is logged
// as a Cancel under its identity, which returns the stored result if there is one.
func (l *leader) mutateWithinSpace(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	limit, isGrowth := getFullnessLimit(request)
	if !isGrowth {
		return l.mutate(ctx, request)
	}
	if l.group.GetStatus().Fullness >= limit {
		cancel := &namespacepb.Cancel{Inode: uint64(request.GetRoutingInode())}
		request = &namespacepb.MutateRequest{
			Id: request.Id, Operation: &namespacepb.MutateRequest_Cancel{Cancel: cancel},
		}
	}
	response, err := l.mutate(ctx, request)
	// A client that has itself cancelled the request no longer waits for this result.
	if errors.Is(err, syscall.ECANCELED) {
		return nil, &fserr.Error{Kind: fserr.POSIX, Errno: syscall.ENOSPC, Message: "the metadata disks are full"}
	}
	return response, err
}

// getFullnessLimit returns the fullness from which a mutation is refused. Commits come last:
// they save bytes that write has accepted, and many programs ignore a failed close.
func getFullnessLimit(request *namespacepb.MutateRequest) (limit multiraft.Fullness, isGrowth bool) {
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Create, *namespacepb.MutateRequest_Link:
		return multiraft.Full, true
	case *namespacepb.MutateRequest_SetXattr:
		return multiraft.Full, !operation.SetXattr.GetRemove()
	case *namespacepb.MutateRequest_Commit:
		return multiraft.CriticallyFull, operation.Commit.GetSize() > 0
	default:
		return multiraft.NotFull, false
	}
}
