package fsck

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// checkFileWithAbsentBlocks checks a file with one retained version, whose block no node has.
// getVersion returns the number of that version for each listing.
func checkFileWithAbsentBlocks(t *testing.T, getVersion func() uint64) []Problem {
	network := rpctest.NewNetwork(t)
	meta, metaAddress := network.NewEndpoint(pki.RoleMeta)
	storage, storageAddress := network.NewEndpoint(pki.RoleStorage)
	record := placementtest.NewRecord(storageAddress, storageAddress, storageAddress)
	record.Metadata = controlpb.NewMetadataLayout([]string{metaAddress}, 1, 1)
	state := &namespacepb.InodeState{
		Attributes: &namespacepb.Attributes{Inode: 2, LinkCount: 1}, Version: &namespacepb.Version{},
	}
	controlpb.GetMap.Handle(meta.Server,
		func(context.Context, *controlpb.GetMapRequest) (*controlpb.GetMapResponse, error) {
			return &controlpb.GetMapResponse{Map: record}, nil
		})
	namespacepb.GetInode.Handle(meta.Server,
		func(context.Context, *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
			return &namespacepb.GetInodeResponse{State: state}, nil
		})
	namespacepb.ListVersions.Handle(meta.Server,
		func(context.Context, *namespacepb.ListVersionsRequest) (*namespacepb.ListVersionsResponse, error) {
			versions := []*namespacepb.RetainedVersion{{Number: getVersion(), Size: 1}}
			return &namespacepb.ListVersionsResponse{Versions: versions, End: true}, nil
		})
	namespacepb.ReadExtents.Handle(meta.Server,
		func(_ context.Context, request *namespacepb.ReadExtentsRequest) (*namespacepb.ReadExtentsResponse, error) {
			hash := block.Sum([]byte{byte(request.Version)})
			extents := []*namespacepb.Extent{{Length: 1, BlockLength: 1, Hash: hash[:]}}
			return &namespacepb.ReadExtentsResponse{Extents: extents, EndOffset: 1}, nil
		})
	storagepb.Check.Handle(storage.Server,
		func(context.Context, *storagepb.CheckRequest) (*storagepb.CheckResponse, error) {
			return &storagepb.CheckResponse{Replicas: []*storagepb.Replica{{}}}, nil
		})

	endpoint, _ := network.NewEndpoint(pki.RoleAdmin)
	client := controlclient.New(controlclient.Options{MetaAddresses: []string{metaAddress}, Endpoint: endpoint})
	_, err := client.RefreshMap(t.Context())
	require.NoError(t, err)
	checker := newBlockChecker(&clusterSource{client}, client, true)
	require.NoError(t, checker.addFile(t.Context(), &namespacepb.ScannedInode{State: state}))
	require.NoError(t, checker.checkBatch(t.Context()))
	problems, err := checker.confirmDamage(t.Context())
	require.NoError(t, err)
	require.Empty(t, checker.unreachable)
	return problems
}

func TestVersionsThatExpireDuringTheCheckAreNotDamage(t *testing.T) {
	var oldestVersion atomic.Uint64
	require.Empty(t, checkFileWithAbsentBlocks(t, func() uint64 { return oldestVersion.Add(1) }))
}

func TestAbsentBlockOfARetainedVersionIsLost(t *testing.T) {
	problems := checkFileWithAbsentBlocks(t, func() uint64 { return 1 })
	require.Len(t, problems, 1)
	require.Equal(t, KindLost, problems[0].Kind)
}
