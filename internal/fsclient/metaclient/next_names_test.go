package metaclient

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

type fakePathContext struct{ context.Context }

func (fakePathContext) PredictNextName(directoryName string) string { return "in-" + directoryName }

func TestReadOfARemoteDirectoryRequestsTheNextComponent(t *testing.T) {
	client, server := newScriptedClient(t)
	attributes := &namespacepb.Attributes{Inode: uint64(ids.MakeInode(1, 1)), Mode: syscall.S_IFDIR, LinkCount: 2}
	namespacepb.Lookup.Handle(server,
		func(context.Context, *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
			entry := &namespacepb.Entry{Inode: attributes.Inode, Type: syscall.S_IFDIR}
			return &namespacepb.LookupResponse{Entry: entry}, nil
		})
	namespacepb.GetInode.Handle(server,
		func(_ context.Context, request *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
			assert.Equal(t, [][]byte{[]byte("in-bucket")}, request.Lease.FurtherNames)
			return &namespacepb.GetInodeResponse{State: &namespacepb.InodeState{Attributes: attributes}}, nil
		})
	state, err := client.Lookup(fakePathContext{t.Context()}, nil, ids.RootInode, "bucket")
	require.NoError(t, err)
	require.True(t, state.IsDirectory())
}
