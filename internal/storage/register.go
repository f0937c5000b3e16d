package storage

import (
	"context"
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// clusterMarkerName is the marker file that names the cluster of the blocks.
	// Another cluster's marks would make all of them garbage.
	clusterMarkerName = "cluster"
	// diskMarkerName is the marker file with the random id of the data directory.
	diskMarkerName = "disk"
)

// register joins the cluster, and binds an unused disk to it.
func (node *Node) register(ctx context.Context) (*controlclient.Registration, error) {
	marker, clusterID, err := atomicfs.LocateMarker(node.options.FS, node.options.DataDirectory, clusterMarkerName)
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	request := &controlpb.RegisterStorageRequest{
		Name:          node.options.Name,
		Address:       node.options.Address,
		FailureDomain: node.options.FailureDomain,
		ClusterId:     clusterID,
	}
	if err := node.describeDisk(request); err != nil {
		return nil, err
	}
	registration, err := node.control.RegisterStorage(ctx, request, node.buildReport)
	if err == nil && clusterID == "" {
		if err = marker.Move(node.control.Map().ClusterID()); err != nil {
			registration.Close()
		}
	}
	return registration, err
}

// describeDisk sets the fields of request that depend on the data directory.
func (node *Node) describeDisk(request *controlpb.RegisterStorageRequest) error {
	usage, err := node.store.GetUsage()
	if err != nil {
		return err
	}
	request.CapacityBytes = uint64(usage.CapacityBytes)
	if request.DiskId, err = node.loadDiskID(); err != nil {
		return err
	}
	if node.options.FS == vfs.Default {
		request.DataDirectory, request.MountPoint, err = mountpoint.Find(node.options.DataDirectory)
	}
	return err
}

// loadDiskID returns the id of the data directory, and assigns one at its first use.
func (node *Node) loadDiskID() (string, error) {
	marker, diskID, err := atomicfs.LocateMarker(node.options.FS, node.options.DataDirectory, diskMarkerName)
	if err != nil {
		return "", err
	}
	defer marker.Close()
	if diskID == "" {
		diskID = rand.Text()
		err = marker.Move(diskID)
	}
	return diskID, err
}
