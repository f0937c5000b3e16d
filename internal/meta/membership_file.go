package meta

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const membershipRetryInterval = 5 * time.Second

// membership is what a node must still know after its data directory is lost. It is
// the content of Options.MembershipFile.
type membership struct {
	// Authority is the fingerprint of the credentials to which the other fields apply.
	Authority string `json:"authority"`
	// ClusterID is empty until the node has been in a cluster.
	ClusterID string `json:"cluster_id"`
	// MountPoint is that of the data directory's file system.
	MountPoint string `json:"mount_point"`
	// MetaAddresses are those of all metadata nodes.
	MetaAddresses []string `json:"meta_addresses"`
	// UnmappedAddresses were in MetaAddresses before a map from another node, which may be outdated,
	// replaced those. They stay until the control leader has answered a heartbeat.
	UnmappedAddresses []string `json:"unmapped_addresses,omitempty"`
	// NodeIDs maps those addresses to node ids. An id is 0 if such a map or the previous file lacks it,
	// and math.MaxUint32, which matches no node, if they disagree.
	NodeIDs map[string]uint32 `json:"node_ids,omitempty"`
	// RaftClusterID is that of the data directory to which the remaining fields apply, or 0.
	RaftClusterID uint64 `json:"raft_cluster_id,string,omitempty"`
	// BootstrapID and RestoredNs are those of the cluster map.
	BootstrapID string `json:"bootstrap_id,omitempty"`
	RestoredNs  int64  `json:"restored_ns,string,omitempty"`
	// StorageAddresses are those of the storage nodes that are not removed.
	StorageAddresses []string `json:"storage_addresses,omitempty"`
}

// readMembership returns the zero value if the node has not been in a cluster of its authority.
func readMembership(options Options) (membership, error) {
	contents, err := os.ReadFile(options.MembershipFile)
	if errors.Is(err, fs.ErrNotExist) {
		return membership{}, nil
	}
	var stored membership
	if err == nil {
		err = json.Unmarshal(contents, &stored)
	}
	if err != nil {
		return membership{}, fmt.Errorf("read the membership file %s: %w", options.MembershipFile, err)
	}
	if stored.Authority != options.Endpoint.Identity.GetAuthorityFingerprint() {
		return membership{}, nil
	}
	return stored, nil
}

// checkMountPoint returns the mount point of the data directory. It fails if the node
// would start empty on the file system that its disk normally covers.
func checkMountPoint(options Options, previous string) (string, error) {
	if err := os.MkdirAll(options.DataDirectory, 0o700); err != nil {
		return "", fmt.Errorf("data_directory: %w", err)
	}
	directory, current, err := mountpoint.Find(options.DataDirectory)
	if err != nil {
		return "", err
	}
	_, err = os.Stat(getRaftDirectory(options))
	if errors.Is(err, fs.ErrNotExist) && previous != "" && mountpoint.IsUnmounted(previous, directory, current) {
		return "", fmt.Errorf("the disk of data_directory %s is not mounted at %s; mount it, or delete the key "+
			"mount_point from %s to rebuild the node on %s", directory, previous, options.MembershipFile, current)
	}
	return current, nil
}

// runMembershipWriter keeps the membership file current with the cluster map.
func (n *Node) runMembershipWriter(ctx context.Context, stored membership, mountPoint string) {
	for {
		clusterMap, changed := n.client.WatchMap()
		raftClusterID, verified := n.verifiedRaftClusterID.Watch()
		if clusterMap != nil {
			current := n.buildMembership()
			current.Authority = n.options.Endpoint.Identity.GetAuthorityFingerprint()
			current.MountPoint, current.RaftClusterID = mountPoint, raftClusterID
			if !reflect.DeepEqual(current, stored) && n.writeMembership(current) {
				stored = current
			}
		}
		select {
		case <-changed:
		case <-verified:
		case <-time.After(membershipRetryInterval):
		case <-ctx.Done():
			return
		}
	}
}

// buildMembership returns the fields that come from the cluster map. Without a map, they come from the file.
func (n *Node) buildMembership() membership {
	clusterMap := n.client.GetMap()
	if clusterMap == nil {
		return n.previousMembership
	}
	record := clusterMap.Record()
	current := membership{
		ClusterID: record.ClusterId, BootstrapID: record.GetBootstrapID(), RestoredNs: record.RestoredNs,
		MetaAddresses: n.options.Endpoint.AllMetaAddresses.Load(), NodeIDs: make(map[string]uint32),
	}
	for _, node := range record.GetMetadata().GetNodes() {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			current.NodeIDs[node.Address] = node.Id
		}
	}
	if previous := n.previousMembership; previous.BootstrapID == current.BootstrapID && !n.hasMapOfLeader.Load() {
		current.UnmappedAddresses = slices.DeleteFunc(slices.Concat(previous.MetaAddresses, previous.UnmappedAddresses),
			func(address string) bool { return slices.Contains(current.MetaAddresses, address) })
		for _, address := range slices.Concat(previous.MetaAddresses, previous.UnmappedAddresses) {
			if current.NodeIDs[address] == 0 || previous.NodeIDs[address] == 0 {
				current.NodeIDs[address] = 0
			} else if current.NodeIDs[address] != previous.NodeIDs[address] {
				current.NodeIDs[address] = math.MaxUint32
			}
		}
	}
	for _, node := range record.StorageNodes {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			current.StorageAddresses = append(current.StorageAddresses, node.Address)
		}
	}
	return current
}

// writeMembership reports whether it succeeded. Heartbeats carry the error otherwise.
func (n *Node) writeMembership(current membership) bool {
	contents, err := json.MarshalIndent(current, "", "  ")
	if err == nil {
		err = durablefile.Write(n.options.MembershipFile, contents, 0o600)
	}
	if err != nil {
		n.membershipFileError.Store(err.Error())
		return false
	}
	n.membershipFileError.Store("")
	return true
}

// listKnownAddresses returns the metadata nodes that this node knows of without a map. The
// control group may have moved off all of MetaAddresses. A node without data joins only through those.
func (n *Node) listKnownAddresses() []string {
	if n.host.GetNodeID() == 0 {
		return nil
	}
	addresses := slices.Clone(n.previousMembership.MetaAddresses)
	for _, group := range n.host.ListGroups() {
		status := group.GetStatus()
		if status.Leader.Address != "" {
			addresses = append(addresses, status.Leader.Address)
		}
		for _, member := range status.Members {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
