package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

func TestDeclarationAcceptsAStorageNodeThatServesNoRecord(t *testing.T) {
	network := rpctest.NewNetwork(t)
	_, address := network.NewEndpoint(pki.RoleStorage)
	admin, _ := network.NewEndpoint(pki.RoleAdmin)
	current := &controlpb.ClusterMap{StorageNodes: []*controlpb.StorageNode{{Address: address}}}
	_, err := New(Options{Endpoint: admin}).waitForRecordedMembers(t.Context(), current, nil)
	require.NoError(t, err)
}
