package meta

import (
	"context"
	"errors"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Bootstrap happens once. Initial members whose membership files name a cluster create
// another only for the restore of a backup, so disks that are merely absent are never
// replaced by an empty file system.

// allowBootstrap passes an administrator's permission on to all initial members, since
// the administrator's configuration need not list them.
func (n *Node) allowBootstrap(
	ctx context.Context, request *controlpb.AllowBootstrapRequest,
) (*controlpb.AllowBootstrapResponse, error) {
	response := new(controlpb.AllowBootstrapResponse)
	if n.host.GetNodeID() != 0 || n.client.GetMap() != nil {
		return response, nil
	}
	n.options.Logger.Info("a restore has allowed this node to bootstrap a cluster", "caller", rpc.GetPeer(ctx).Name)
	n.host.AllowBootstrap()
	if rpc.GetPeer(ctx).Role != pki.RoleAdmin {
		return response, nil
	}
	var failures error
	for _, address := range n.options.MetaAddresses {
		if address != n.options.Address {
			_, err := controlpb.AllowBootstrap.Call(ctx, n.options.Endpoint.Pool, address, request)
			failures = errors.Join(failures, err)
		}
	}
	return response, failures
}

// explainMissingCluster adds the next step to the error of a node that has lost its data
// and finds no cluster.
func (n *Node) explainMissingCluster(err error) error {
	if n.previousMembership.ClusterID == "" || n.host.GetNodeID() != 0 {
		return err
	}
	return fmt.Errorf("this node belongs to cluster %s and has no data, so it waits for the other metadata nodes; "+
		"start them with their disks or, if a majority of the disks is lost, run 'vulcan backup restore': %w",
		n.previousMembership.ClusterID, err)
}
