package storage

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// register joins the cluster, and binds unused disks to it.
func (node *Node) register(ctx context.Context) (*controlclient.Registration, error) {
	identity := node.store.GetIdentity()
	usage, _ := node.store.GetUsage() // The capacity is valid after an error too.
	request := &controlpb.RegisterStorageRequest{
		Name:          node.options.Name,
		Address:       node.options.Address,
		FailureDomain: node.options.FailureDomain,
		ClusterId:     identity.ClusterID,
		DiskId:        identity.DiskID,
		CapacityBytes: uint64(usage.CapacityBytes),
	}
	if directories := node.options.DataDirectories; len(directories) == 1 && node.options.FS == vfs.Default {
		var err error
		if request.DataDirectory, request.MountPoint, err = mountpoint.Find(directories[0]); err != nil {
			return nil, err
		}
	}
	registration, err := node.control.RegisterStorage(ctx, request, node.buildReport)
	if err == nil {
		if err = node.store.BindCluster(node.control.GetMap().ClusterID()); err != nil {
			registration.Close()
		}
	}
	return registration, err
}

// announceDiskChanges registers again after a disk is detached, attached or reindexed. Other nodes
// take that for a restart: they discard this node's confirmations and offer it their blocks.
func (node *Node) announceDiskChanges(ctx context.Context, registration *controlclient.Registration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-node.unannouncedChange.Load():
			nextChange := node.store.WatchDisks()
			registration.RegisterAgain(ctx)
			node.unannouncedChange.Store(nextChange)
			registration.SendReport()
		}
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
