package metaclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestLookupEndsIfEveryTargetIsReplacedBeforeItIsRead(t *testing.T) {
	client, server := newScriptedClient(t)
	var lookupCount atomic.Uint64
	namespacepb.Lookup.Handle(server,
		func(context.Context, *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
			if lookupCount.Add(1) > 100 {
				return nil, fserr.New(fserr.Invalid, "the client has repeated its lookup 100 times")
			}
			return &namespacepb.LookupResponse{Entry: newFileEntry(1 + lookupCount.Load())}, nil
		})
	namespacepb.GetInode.Handle(server,
		func(_ context.Context, request *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
			return &namespacepb.GetInodeResponse{State: newFileState(request.Inode, 0)}, nil
		})
	state, err := client.Lookup(t.Context(), nil, ids.RootInode, "name")
	require.NoError(t, err)
	require.EqualValues(t, 1+lookupCount.Load(), state.GetInode())
	require.EqualValues(t, 1, state.Attributes.LinkCount)
}
