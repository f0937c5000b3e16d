package fsck

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

func TestRetainedVersionIsReadAsADifferenceFromTheLastCompleteOne(t *testing.T) {
	network := rpctest.NewNetwork(t)
	meta, address := network.NewEndpoint(pki.RoleMeta)
	record := placementtest.NewRecord(address, address, address)
	record.Metadata = controlpb.NewMetadataLayout([]string{address}, 1, 1)
	controlpb.GetMap.Handle(meta.Server,
		func(context.Context, *controlpb.GetMapRequest) (*controlpb.GetMapResponse, error) {
			return &controlpb.GetMapResponse{Map: record}, nil
		})
	namespacepb.ListVersions.Handle(meta.Server,
		func(context.Context, *namespacepb.ListVersionsRequest) (*namespacepb.ListVersionsResponse, error) {
			return &namespacepb.ListVersionsResponse{End: true, Versions: []*namespacepb.RetainedVersion{
				{Number: 1, Size: 1}, {Number: 2, Size: 1}, {Number: 3, Size: 1}, {Number: 4, Size: 1},
			}}, nil
		})
	baseVersions := make(chan uint64, 4)
	namespacepb.ReadExtents.Handle(meta.Server,
		func(_ context.Context, request *namespacepb.ReadExtentsRequest) (*namespacepb.ReadExtentsResponse, error) {
			if baseVersions <- request.BaseVersion; request.Version == 2 {
				return nil, fserr.New(fserr.NotFound, "version 2 is reclaimed")
			}
			return &namespacepb.ReadExtentsResponse{EndOffset: 1}, nil
		})
	endpoint, _ := network.NewEndpoint(pki.RoleAdmin)
	client := controlclient.New(controlclient.Options{MetaAddresses: []string{address}, Endpoint: endpoint})
	_, err := client.RefreshMap(t.Context())
	require.NoError(t, err)
	require.NoError(t, newBlockChecker(&clusterSource{client}, client, true).addFile(t.Context(),
		&namespacepb.ScannedInode{State: &namespacepb.InodeState{
			Attributes: &namespacepb.Attributes{Inode: 2, LinkCount: 1}, Version: &namespacepb.Version{},
		}}))
	require.Len(t, baseVersions, 4)
	for _, expected := range []uint64{0, 1, 1, 3} {
		require.Equal(t, expected, <-baseVersions)
	}
}
