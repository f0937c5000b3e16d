package metaclient

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The methods here hide the partitions of split directories. Below them, and in the
// lease cache, a partition is a directory like any other.

// Lookup returns the inode that name refers to in directory. It is linearizable, for
// absent names too (N2). The result may come from the lease cache; see State.LeaseRemaining.
// Only GetState gives the link count and timestamps of a split directory.
func (c *Client) Lookup(
	ctx context.Context, caller *namespacepb.Caller, directory ids.Inode, name string,
) (state State, err error) {
	err = c.partitions.RouteLookup(ctx, uint64(directory), []byte(name), func(owner uint64) (err error) {
		state, err = c.lookupStoredName(ctx, caller, ids.Inode(owner), name)
		// The release hook names the partition, which the caller does not know.
		state.IsEntryLeased = state.IsEntryLeased && owner == uint64(directory)
		return err
	})
	return state, err
}

// GetState returns the current state of inode. An unlinked inode has a link count of 0,
// and a reclaimed one gives ESTALE.
func (c *Client) GetState(ctx context.Context, inode ids.Inode) (State, error) {
	if !c.partitions.IsKnownSplit(uint64(inode)) {
		if state, err := c.getStoredState(ctx, inode); !state.GetAttributes().IsSplit() {
			if state.IsDirectory() {
				c.leases.RecordDirectoryStat(inode)
			}
			return state, err
		}
	}
	epoch, request := c.session.GetEpoch(), &namespacepb.GetInodeRequest{Inode: uint64(inode)}
	response, err := callShard(ctx, c, inode, namespacepb.GetSplitDirectory, request)
	return State{InodeState: response.GetState(), Epoch: epoch}, err
}

func (c *Client) mutate(ctx context.Context, request *namespacepb.MutateRequest) (result Result, err error) {
	err = c.partitions.RouteMutation(ctx, request, func(routed *namespacepb.MutateRequest) (err error) {
		result, err = c.mutateShard(ctx, routed)
		return err
	})
	return result, err
}

// getEntryShard returns the shard that stores a name which the client has just used.
func (c *Client) getEntryShard(directory uint64, name []byte) ids.GroupID {
	return c.getShard(ids.Inode(c.partitions.LocateName(directory, name)))
}

// partitionShards implements partition.Shards.
type partitionShards struct {
	client *Client
}

func (s partitionShards) GetPartitionLayout(
	ctx context.Context, request *namespacepb.GetPartitionLayoutRequest,
) (*namespacepb.PartitionLayout, error) {
	return callShard(ctx, s.client, ids.Inode(request.Directory), namespacepb.GetPartitionLayout, request)
}

func (s partitionShards) ReadDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	return s.client.readStoredDirectory(ctx, request)
}

func (s partitionShards) ReadChanges(
	ctx context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	return callShard(ctx, s.client, ids.Inode(request.Directory), namespacepb.ReadChanges, request)
}

func (s partitionShards) ListNameSpans(
	ctx context.Context, request *namespacepb.ListNameSpansRequest,
) (*namespacepb.ListNameSpansResponse, error) {
	return callShard(ctx, s.client, ids.Inode(request.Directory), namespacepb.ListNameSpans, request)
}

func (partitionShards) RunAll(count int, task func(index int)) {
	var tasks sync.WaitGroup
	for index := 1; index < count; index++ {
		tasks.Go(func() { task(index) })
	}
	task(0)
	tasks.Wait()
}
