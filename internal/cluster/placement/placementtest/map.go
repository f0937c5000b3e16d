// Package placementtest builds cluster maps for tests.
package placementtest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// NewRecord returns a clean map of version 1 with one shard and a storage node
// of weight 1 at each address. Node ids are 1-based indexes into addresses.
func NewRecord(addresses ...string) *controlpb.ClusterMap {
	record := &controlpb.ClusterMap{
		FormatVersion: controlpb.MapFormatVersion,
		ClusterId:     "test",
		Metadata:      controlpb.NewMetadataLayout([]string{"unused"}, 1, 1),
		CleanVersion:  1,
	}
	return AddNodes(record, addresses...)
}

// AddNodes returns the next version of record, with a further storage node of
// weight 1 at each address.
func AddNodes(record *controlpb.ClusterMap, addresses ...string) *controlpb.ClusterMap {
	next := advanceVersion(record)
	for _, address := range addresses {
		id := uint32(len(next.StorageNodes) + 1)
		next.StorageNodes = append(next.StorageNodes, &controlpb.StorageNode{
			Id:                id,
			Name:              fmt.Sprintf("storage-%d", id),
			Address:           address,
			Weights:           []*controlpb.WeightChange{{Version: next.Version, Weight: 1}},
			RegisteredVersion: next.Version,
			ChangedVersion:    next.Version,
		})
	}
	return next
}

// SetWeight returns the next version of record, in which the storage node
// nodeID has the given weight.
func SetWeight(record *controlpb.ClusterMap, nodeID int, weight uint64) *controlpb.ClusterMap {
	next := advanceVersion(record)
	node := next.StorageNodes[nodeID-1]
	node.Weights = append(node.Weights, &controlpb.WeightChange{
		Version: next.Version, Weight: weight, FailureDomain: node.FailureDomain,
	})
	node.ChangedVersion = next.Version
	return next
}

func advanceVersion(record *controlpb.ClusterMap) *controlpb.ClusterMap {
	next := record.CloneVT()
	next.Version++
	next.RepairVersion = next.Version
	return next
}

// NewMap returns the Map of record.
func NewMap(t testing.TB, record *controlpb.ClusterMap) *placement.Map {
	t.Helper()
	clusterMap, err := placement.NewMap(record)
	require.NoError(t, err)
	return clusterMap
}
