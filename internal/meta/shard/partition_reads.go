package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func (l *leader) readChanges(
	ctx context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	return l.driver.ReadChanges(ctx, request)
}

// withholdSplitStates makes serve fail instead of giving the incomplete state of a split
// directory to a client that cannot complete it. Only servers and fsck send no options.
func withholdSplitStates[Request, Response any, Pointer namespacepb.VoterRead[Request]](
	serve func(context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		response, err := serve(ctx, request)
		options := Pointer(request).GetOptions()
		if read, hasState := any(response).(stateResponse); hasState && err == nil && options != nil {
			err = namespace.CheckPartitionSupport(read.GetState().GetAttributes(), options.SupportsPartitions)
		}
		return response, err
	}
}

type stateResponse interface {
	GetState() *namespacepb.InodeState
}
