package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"io/fs"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// replicaCheckTimeout is how long Inspect waits for one storage node.
const replicaCheckTimeout = 3 * time.Second

// Layout tells where the metadata and the data of a file are stored.
type Layout struct {
	Attributes
	Mode             fs.FileMode `json:"mode"`
	Size             int64       `json:"size"`
	ModificationTime time.Time   `json:"modification_time"`
	// Shard stores the inode, on the metadata nodes at ShardReplicas.
	Shard         uint32   `json:"shard"`
	ShardReplicas []string `json:"shard_replicas"`
	Extents       []Extent `json:"extents"`
	// UnreachableNodes did not answer. They may hold further replicas.
	UnreachableNodes []string `json:"unreachable_nodes"`
}

// Extent maps a range of a file to a range of a block. Other ranges are holes.
type Extent struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
	// Block is the block's BLAKE3-256 hash in hexadecimal.
	Block       string `json:"block"`
	BlockOffset int64  `json:"block_offset"`
	BlockLength int64  `json:"block_length"`
	// Replicas names the storage nodes that report a copy of the block, sorted.
	Replicas []string `json:"replicas"`
	// Fragments is sorted by index, and is empty unless the block is erasure-coded.
	Fragments []Fragment `json:"fragments,omitempty"`
}

// Fragment is one of the 11 parts of a coded block, any 8 of which restore it.
type Fragment struct {
	Index int    `json:"index"`
	Node  string `json:"node"`
}

// Inspect returns the layout of the current version of path. For a regular file
// it needs read permission, and asks the storage nodes which copies they have.
func (c *Client) Inspect(ctx context.Context, path string) (*Layout, error) {
	state, err := c.tree.ResolveCurrentState(ctx, path, treeclient.NoFollowLink)
	if err == nil && treeclient.IsRegularFile(state) {
		err = c.tree.CheckAccess(state, namespacepb.AccessRead)
	}
	if err != nil {
		return nil, treeclient.WrapPathError("inspect", path, err)
	}
	info, clusterMap := describeState(path, state), c.tree.Core.Control.GetMap()
	shard := clusterMap.GetShard(ids.Inode(state.Attributes.Inode).Slot())
	layout := &Layout{
		Attributes:       *info.Sys().(*Attributes),
		Mode:             info.Mode(),
		Size:             info.Size(),
		ModificationTime: info.ModTime(),
		Shard:            uint32(shard),
		ShardReplicas:    clusterMap.GetReplicaAddresses(shard),
	}
	locator := &replicaLocator{
		Walk:             c.tree.NewWalk(),
		connections:      c.endpoint.Pool,
		unreachableNodes: make(map[string]bool),
	}
	err = c.forEachExtentPage(ctx, state, func(page []*namespacepb.Extent) error {
		extents, err := locator.locateExtents(ctx, page)
		layout.Extents = append(layout.Extents, extents...)
		return err
	})
	if err != nil {
		return nil, treeclient.WrapPathError("inspect", path, err)
	}
	layout.UnreachableNodes = slices.Sorted(maps.Keys(locator.unreachableNodes))
	return layout, nil
}

type replicaLocator struct {
	*treeclient.Walk
	connections *rpc.Pool
	// mu guards unreachableNodes and the Replicas and Fragments of the extents being located.
	mu               sync.Mutex
	unreachableNodes map[string]bool
}

// locateExtents asks each node that may hold a block of page once.
func (l *replicaLocator) locateExtents(ctx context.Context, page []*namespacepb.Extent) ([]Extent, error) {
	extents := make([]Extent, len(page))
	indexesByNode := make(map[*placement.Node][]int)
	clusterMap := l.Client.Core.Control.GetMap()
	for index, extent := range page {
		extents[index] = Extent{
			Offset:      int64(extent.Offset),
			Length:      int64(extent.Length),
			Block:       hex.EncodeToString(extent.Hash),
			BlockOffset: int64(extent.BlockOffset),
			BlockLength: int64(extent.BlockLength),
		}
		for _, node := range clusterMap.GetStripeHolders(placement.GetGroup(block.Hash(extent.Hash))) {
			if !l.unreachableNodes[node.Name] {
				indexesByNode[node] = append(indexesByNode[node], index)
			}
		}
	}
	err := l.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for node, indexes := range indexesByNode {
			group.Go(func() error {
				l.checkNode(ctx, node, indexes, page, extents)
				return nil
			})
		}
		return nil
	})
	for _, extent := range extents {
		slices.Sort(extent.Replicas)
		slices.SortFunc(extent.Fragments, func(a, b Fragment) int {
			return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Node, b.Node))
		})
	}
	return extents, err
}

func (l *replicaLocator) checkNode(
	ctx context.Context, node *placement.Node, indexes []int, page []*namespacepb.Extent, extents []Extent,
) {
	request := &storagepb.CheckRequest{NodeId: uint32(node.ID)}
	for _, index := range indexes {
		request.Hashes = append(request.Hashes, page[index].Hash...)
	}
	ctx, cancel := context.WithTimeout(ctx, replicaCheckTimeout)
	defer cancel()
	response, err := storagepb.Check.Call(ctx, l.connections, node.Address, request)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil || len(response.Replicas) != len(indexes) {
		l.unreachableNodes[node.Name] = true
		return
	}
	for position, index := range indexes {
		if response.Replicas[position].State == storagepb.ReplicaState_REPLICA_STATE_PRESENT {
			extents[index].Replicas = append(extents[index].Replicas, node.Name)
		}
		for mask := response.Replicas[position].FragmentMask; mask != 0; mask &= mask - 1 {
			extents[index].Fragments = append(extents[index].Fragments, Fragment{bits.TrailingZeros32(mask), node.Name})
		}
	}
}
