package control

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	buildMarksWait = 2 * time.Second
	probeTimeout   = 5 * time.Second
)

// shardClient calls the leaders of the shards.
type shardClient struct {
	*gc.Reclaimer
	client *controlclient.Client
	// leaderID and getElapsed give the control leader's uptime, by which history ages. The id is
	// random, because the Raft terms of a restored cluster repeat those of the lost one.
	leaderID   uint64
	getElapsed func() time.Duration
	// freedBytes is the sum of all ReclaimResponse.FreedBytes.
	freedBytes atomic.Int64
	// readMap is a linearizable read.
	readMap func(context.Context) (*controlpb.ClusterMap, error)
	// slotMismatch is the last such error of callAdvanceEpoch.
	slotMismatch watch.Value[error]
}

// shardSet is the shards of one version of the map. It implements gc.Shards and SessionShards.
type shardSet struct {
	*shardClient
	clusterMap *placement.Map
}

func (c *shardClient) listCurrent() shardSet { return shardSet{c, c.client.GetMap()} }

func (c shardSet) Count() int { return c.clusterMap.Record().Metadata.CountShards() }

func (c shardSet) ListShards() []ids.GroupID { return c.clusterMap.GetShards() }

// ForEach fails with controlclient.ErrShardSplit unless the steps have covered all slots (N10).
func (c shardSet) ForEach(ctx context.Context, step func(context.Context, ids.GroupID) error) error {
	if err := controlclient.RunOnShards(ctx, c.ListShards(), step); err != nil {
		return err
	}
	return c.checkCount(ctx)
}

func (c shardSet) checkCount(ctx context.Context) error {
	current, err := c.readMap(ctx)
	if err == nil && current.Metadata.CountShards() != c.Count() {
		return controlclient.ErrShardSplit
	}
	return err
}

func (c shardSet) AdvanceEpoch(ctx context.Context, shard ids.GroupID, epoch, fence ids.Epoch) error {
	if fence != 0 {
		c.StopShard(shard)
	}
	request := &namespacepb.AdvanceEpochRequest{Group: uint32(shard), Epoch: uint64(epoch), Fence: uint64(fence)}
	_, err := c.callAdvanceEpoch(ctx, request)
	return err
}

// callAdvanceEpoch fails if the shard has other slots than the map, as after a lost disk has undone part of a split.
// Every GC cycle and recovery begins with it, and would otherwise delete the blocks or names of unlisted slots.
func (c shardSet) callAdvanceEpoch(
	ctx context.Context, request *namespacepb.AdvanceEpochRequest,
) (*namespacepb.AdvanceEpochResponse, error) {
	shard := ids.GroupID(request.Group)
	response, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.AdvanceEpoch, request)
	expected := shardpb.MakeSlotBitmap(func(slot ids.Slot) bool { return c.clusterMap.GetShard(slot) == shard })
	actual := response.GetSlotBitmap()
	// A restore fills the shards of an unused cluster before it changes the map.
	if len(actual) == 0 || bytes.Equal(actual, expected) || c.clusterMap.Record().CheckUnused() == nil {
		return response, err
	}
	if err := c.checkCount(ctx); err != nil {
		return nil, err
	}
	err = fmt.Errorf("shard %d has other slots than the cluster map, because part of a shard split was lost", shard)
	c.slotMismatch.Store(err)
	return nil, err
}

func (c *shardClient) sendReclaim(
	ctx context.Context, request *namespacepb.ReclaimRequest,
) (*namespacepb.ReclaimResponse, error) {
	request.Uptime = &namespacepb.LeaderUptime{Term: c.leaderID, ElapsedNs: int64(c.getElapsed())}
	shard := ids.GroupID(request.Group)
	response, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.Reclaim, request)
	c.freedBytes.Add(response.GetFreedBytes())
	return response, err
}

func (c *shardClient) BuildMarks(
	ctx context.Context, shard ids.GroupID, epoch, horizon ids.Epoch,
) (*controlpb.ShardMarks, error) {
	request := &controlpb.BuildMarksRequest{
		CycleEpoch: uint64(epoch), ShardId: uint32(shard), Horizon: uint64(horizon),
		WaitNanoseconds: int64(buildMarksWait),
	}
	for {
		response, err := leaderclient.CallLongPoll(ctx, c.client.GetRouter(), shard,
			controlpb.BuildMarks, request, buildMarksWait)
		if err != nil || response.Marks != nil {
			return response.GetMarks(), err
		}
	}
}

// probeMarks returns an error unless all marks of cycle can be downloaded.
func (c *shardClient) probeMarks(ctx context.Context, cycle *controlpb.GCCycle) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return controlclient.RunOnShards(ctx, c.client.GetMap().GetShards()[:len(cycle.GetShards())], func(
		ctx context.Context, shard ids.GroupID,
	) error {
		marks := cycle.Shards[shard-1]
		_, _, err := controlpb.GetMarks.Call(ctx, c.client.Endpoint().Pool, marks.Address,
			&controlpb.GetMarksRequest{SetId: marks.SetId}, nil)
		return err
	})
}

func (c *shardClient) EndSessions(
	ctx context.Context, request *namespacepb.EndSessionsRequest,
) (*namespacepb.EndSessionsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, sessionEndTimeout)
	defer cancel()
	return leaderclient.Call(ctx, c.client.GetRouter(), ids.GroupID(request.Group), namespacepb.EndSessions, request)
}

func (c *shardClient) getUsage(ctx context.Context, shard ids.GroupID) (*namespacepb.GetUsageResponse, error) {
	return leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.GetUsage,
		&namespacepb.GetUsageRequest{Group: uint32(shard)})
}

func (c *shardClient) setQuota(ctx context.Context, request *namespacepb.SetQuotaRequest) error {
	_, err := leaderclient.Call(ctx, c.client.GetRouter(), ids.GroupID(request.Group), namespacepb.SetQuota, request)
	return err
}

func (c *shardClient) getAttributes(ctx context.Context, inode ids.Inode) (*namespacepb.Attributes, error) {
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode)}
	response, err := leaderclient.Call(ctx, c.client.GetRouter(), c.client.GetMap().GetShard(inode.Slot()),
		namespacepb.GetInode, request)
	return response.GetState().GetAttributes(), err
}

func (c *shardClient) GetShard(inode ids.Inode) ids.GroupID {
	return c.client.GetMap().GetShard(inode.Slot())
}

func (c *shardClient) ScanInodes(
	ctx context.Context, request *namespacepb.ScanInodesRequest,
) (*namespacepb.ScanInodesResponse, error) {
	return leaderclient.Call(ctx, c.client.GetRouter(), ids.GroupID(request.Group), namespacepb.ScanInodes, request)
}

func (c *shardClient) ScanNameSpans(
	ctx context.Context, request *shardpb.ScanNameSpansRequest,
) (*shardpb.ScanNameSpansResponse, error) {
	return leaderclient.Call(ctx, c.client.GetRouter(), ids.GroupID(request.Group), shardpb.ScanNameSpans, request)
}

func (c *shardClient) GetPartitionLayout(
	ctx context.Context, request *namespacepb.GetPartitionLayoutRequest,
) (*namespacepb.PartitionLayout, error) {
	return leaderclient.Call(ctx, c.client.GetRouter(), c.GetShard(ids.Inode(request.Directory)),
		namespacepb.GetPartitionLayout, request)
}

func (c *shardClient) RepairStructure(ctx context.Context, request *shardpb.RepairStructureRequest) error {
	_, err := leaderclient.Call(ctx, c.client.GetRouter(), ids.GroupID(request.Group), shardpb.RepairStructure, request)
	return err
}
