package blockclient

import (
	"context"
	"iter"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// searchNodes asks those of nodes that are not down in parallel, and yields each that has a copy or a fragment of hash.
func (c *Client) searchNodes(
	ctx context.Context, nodes []*placement.Node, hash block.Hash,
) iter.Seq2[*placement.Node, *storagepb.Replica] {
	type answer struct {
		node     *placement.Node
		replicas []*storagepb.Replica
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *placement.Node) bool { return node.Down })
	return func(yield func(*placement.Node, *storagepb.Replica) bool) {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		answers := make(chan answer, len(nodes))
		for _, node := range nodes {
			go func() {
				request := &storagepb.CheckRequest{Hashes: hash[:], NodeId: uint32(node.ID)}
				// A node that fails gives no replica.
				response, _ := storagepb.Check.Call(ctx, c.options.Pool, node.Address, request)
				answers <- answer{node, response.GetReplicas()}
			}()
		}
		for range nodes {
			next := <-answers
			for _, replica := range next.replicas {
				isStored := replica.State == storagepb.ReplicaState_REPLICA_STATE_PRESENT || replica.FragmentMask != 0
				if isStored && !yield(next.node, replica) {
					return
				}
			}
		}
	}
}

// fetchFromOtherNodes returns the verified bytes of part from a node that the map does not list as a holder, or nil.
func (c *Client) fetchFromOtherNodes(ctx context.Context, part block.Range) []byte {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	clusterMap := c.options.Maps.GetMap()
	others := clusterMap.ListOtherNodes(clusterMap.GetHolders(placement.GetGroup(part.Hash)))
	for node := range c.searchNodes(ctx, others, part.Hash) {
		if data, err := c.fetchFromNode(ctx, node, part, getOptions{}); err == nil {
			return data
		}
	}
	return nil
}
