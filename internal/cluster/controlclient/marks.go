package controlclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	marksConcurrency   = 4
	marksPageTimeout   = 15 * time.Second
	marksRelayLifetime = 5 * time.Minute
)

// marksRelay is a metadata node that has relayed marks. The direct link is tried again at expiry.
type marksRelay struct {
	address string
	expiry  time.Time
}

// FetchMarks returns the marks of the given placement groups in cycle, over all
// slots, in ascending order and without duplicates. groups must be ascending.
// It returns an error unless every shard supplied all of its marks (G2).
//
// The result takes 8 bytes per live block of the groups, and the call makes at
// least one RPC per shard: ask for many groups at once, up to a memory budget.
func (c *Client) FetchMarks(
	ctx context.Context, cycle *controlpb.GCCycle, groups []placement.Group,
) ([]placement.Mark, error) {
	if err := c.checkCoverage(ctx, cycle); err != nil {
		return nil, err
	}
	groupNumbers := make([]uint32, len(groups))
	for index, group := range groups {
		groupNumbers[index] = uint32(group)
	}
	shardMarks := make([][]placement.Mark, len(cycle.Shards))
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(marksConcurrency)
	for index, shard := range cycle.Shards {
		fetches.Go(func() (err error) {
			request := &controlpb.GetMarksRequest{SetId: shard.SetId, Groups: groupNumbers}
			if shardMarks[index], err = c.fetchShardMarks(ctx, shard, request); err != nil {
				return fmt.Errorf("fetch the marks of shard %d in cycle %d: %w", shard.ShardId, cycle.Epoch, err)
			}
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	marks := slices.Concat(shardMarks...)
	slices.Sort(marks)
	return slices.Compact(marks), nil
}

// checkCoverage verifies that cycle lists every shard of the map with which it began. The control group publishes
// no cycle that a split has overlapped, and a later split makes no garbage live.
func (c *Client) checkCoverage(ctx context.Context, cycle *controlpb.GCCycle) error {
	clusterMap, err := c.WaitForMap(ctx, ids.MapVersion(cycle.MapVersion))
	if err != nil {
		return err
	}
	isShard := func(marks *controlpb.ShardMarks, shard ids.GroupID) bool {
		return ids.GroupID(marks.ShardId) == shard
	}
	shards := clusterMap.GetShards()[:clusterMap.Record().Metadata.CountShardsAt(cycle.MapVersion)]
	if !slices.EqualFunc(cycle.Shards, shards, isShard) {
		return fserr.New(fserr.Invalid, "GC cycle %d lists %d shards, expected shards 1 to %d",
			cycle.Epoch, len(cycle.Shards), len(shards))
	}
	return nil
}

func (c *Client) fetchShardMarks(
	ctx context.Context, shard *controlpb.ShardMarks, request *controlpb.GetMarksRequest,
) ([]placement.Mark, error) {
	var marks []placement.Mark
	for shard.MarkCount > 0 {
		request.Offset = uint64(len(marks))
		response, page, err := c.fetchMarksPage(ctx, shard.Address, request)
		if err != nil {
			return nil, err
		}
		marks = placement.DecodeMarks(marks, page)
		bufpool.Put(page)
		switch count := uint64(len(marks)); {
		case count == response.TotalCount:
			return marks, nil
		case count > response.TotalCount || count == request.Offset:
			return nil, fserr.New(fserr.Corrupt, "received %d marks, expected %d", count, response.TotalCount)
		}
	}
	return nil, nil
}

// fetchMarksPage calls the node at holder, or has another relay the call, because bulk calls use no tunnel.
func (c *Client) fetchMarksPage(
	ctx context.Context, holder string, request *controlpb.GetMarksRequest,
) (*controlpb.GetMarksResponse, []byte, error) {
	callNode := func(address string) (*controlpb.GetMarksResponse, []byte, error) {
		ctx, cancel := rpc.WithStallTimeout(ctx, marksPageTimeout)
		defer cancel()
		if request.HolderAddress = ""; address != holder {
			request.HolderAddress = holder
		}
		return controlpb.GetMarks.Call(ctx, c.endpoint.Pool, address, request, nil)
	}
	if relay, isFound := c.marksRelays.Load(holder); isFound && time.Now().Before(relay.(marksRelay).expiry) {
		if response, page, err := callNode(relay.(marksRelay).address); err == nil {
			return response, page, nil
		} else if fserr.Is(err, fserr.NotFound) || ctx.Err() != nil {
			return nil, nil, err
		}
		c.marksRelays.Delete(holder)
	}
	response, page, err := callNode(holder)
	isHolder := func(address string) bool { return address == holder }
	others := slices.DeleteFunc(slices.Clone(c.endpoint.AllMetaAddresses.Load()), isHolder)
	if err == nil || fserr.Is(err, fserr.NotFound) || len(others) == 0 {
		return response, page, err
	}
	address := others[rand.N(len(others))]
	response, page, relayErr := callNode(address)
	if relayErr != nil {
		return nil, nil, fmt.Errorf("%w; through %s: %w", err, address, relayErr)
	}
	c.marksRelays.Store(holder, marksRelay{address, time.Now().Add(marksRelayLifetime)})
	return response, page, nil
}
