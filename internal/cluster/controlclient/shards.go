package controlclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The source of a split passes all its changes to the target, and gives up its slots only after the control group
// has counted the target. So calls to all shards of a map have covered all slots if the count is the same
// afterwards (N10).

// ErrShardSplit means that calls to all shards must be repeated.
var ErrShardSplit = fserr.New(fserr.Conflict, "a shard was split meanwhile")

// RunOnShards calls step for each of shards, and returns the first error. The calls run concurrently and to their
// ends, so that an unavailable shard does not keep the step from the others.
func RunOnShards(ctx context.Context, shards []ids.GroupID, step func(context.Context, ids.GroupID) error) error {
	var steps errgroup.Group
	for _, shard := range shards {
		steps.Go(func() error {
			if err := step(ctx, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return steps.Wait()
}

// CheckShardCount returns ErrShardSplit if the cluster has more shards than used. It updates the cached map.
func (c *Client) CheckShardCount(ctx context.Context, used *placement.Map) error {
	current, err := c.RefreshMap(ctx)
	if err == nil && current.Record().Metadata.CountShards() != used.Record().Metadata.CountShards() {
		return ErrShardSplit
	}
	return err
}

// RepeatAfterSplits calls run with the cached map, and again as long as a shard has been split meanwhile.
func (c *Client) RepeatAfterSplits(ctx context.Context, run func(*placement.Map) error) error {
	for {
		used := c.GetMap()
		if err := run(used); err != nil {
			return err
		}
		if err := c.CheckShardCount(ctx, used); !errors.Is(err, ErrShardSplit) {
			return err
		}
	}
}

// ForEachShard is RunOnShards for all shards. After a split it calls step again for each.
func (c *Client) ForEachShard(ctx context.Context, step func(context.Context, ids.GroupID) error) error {
	return c.RepeatAfterSplits(ctx, func(used *placement.Map) error { return RunOnShards(ctx, used.GetShards(), step) })
}

// CollectFromShards is ForEachShard with a result for each shard, indexed by its id minus 1.
func CollectFromShards[Result any](
	ctx context.Context, c *Client, fetch func(context.Context, ids.GroupID) (Result, error),
) (results []Result, err error) {
	err = c.RepeatAfterSplits(ctx, func(used *placement.Map) error {
		results = make([]Result, len(used.GetShards()))
		return RunOnShards(ctx, used.GetShards(), func(ctx context.Context, shard ids.GroupID) (err error) {
			results[shard-1], err = fetch(ctx, shard)
			return err
		})
	})
	return results, err
}

// ExcludeSplits calls run while no shard is being split. It first waits for a running split, which it reports once.
// It fails with ErrShardSplit if its session has expired, and a split has begun, before run has returned.
func (c *Client) ExcludeSplits(ctx context.Context, name string, reportWait func(), run func() error) error {
	return c.deferNewSplits(ctx, name, func() error {
		before, err := c.waitForSplit(ctx, reportWait)
		if err == nil {
			err = run()
		}
		if err != nil {
			return err
		}
		return c.CheckNoSplit(ctx, before)
	})
}

// ReadBetweenSplits is ExcludeSplits for a repeatable read. It does not wait for a running split, but calls read again
// if that has ended meanwhile.
func (c *Client) ReadBetweenSplits(ctx context.Context, name string, read func() error) error {
	return c.deferNewSplits(ctx, name, func() error {
		var readErr error
		err := c.RepeatAfterSplits(ctx, func(*placement.Map) error {
			readErr = read()
			return nil
		})
		return cmp.Or(readErr, err)
	})
}

// OpenSessionDeferringSplits is OpenSession for a session during which no split begins.
func (c *Client) OpenSessionDeferringSplits(ctx context.Context, name string) (*Session, error) {
	current, err := c.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	excludesSplits := current.Record().GetClusterVersion() >= version.Format7
	return c.openSession(ctx, &Session{name: name, excludesSplits: excludesSplits})
}

func (c *Client) deferNewSplits(ctx context.Context, name string, run func() error) error {
	current, err := c.RefreshMap(ctx)
	if err != nil {
		return err
	}
	if current.Record().GetClusterVersion() >= version.Format7 {
		session, err := c.OpenSessionDeferringSplits(ctx, name)
		if err != nil {
			return err
		}
		defer session.Close()
	}
	return run()
}

// CheckNoSplit returns ErrShardSplit if a split has begun since the map before.
func (c *Client) CheckNoSplit(ctx context.Context, before *placement.Map) error {
	after, err := c.RefreshMap(ctx)
	if err != nil {
		return err
	}
	if layout := after.Record().Metadata; layout.Split != nil || layout.CountShards() != len(before.GetShards()) {
		return ErrShardSplit
	}
	return nil
}

func (c *Client) waitForSplit(ctx context.Context, reportWait func()) (*placement.Map, error) {
	for isFirst := true; ; isFirst = false {
		current, err := c.RefreshMap(ctx)
		if err != nil || current.Record().Metadata.Split == nil {
			return current, err
		}
		if isFirst {
			reportWait()
		}
		ctxtime.Sleep(ctx, statusPollInterval)
	}
}

// GrowShards plans shardCount shards, waits until no split remains, and returns the count. It calls reportProgress with
// each status that has a growth.
func (c *Client) GrowShards(
	ctx context.Context, shardCount uint32, reportProgress func(*controlpb.Status),
) (uint32, error) {
	if _, err := Call(ctx, c, controlpb.GrowShards, &controlpb.GrowShardsRequest{ShardCount: shardCount}); err != nil {
		return 0, err
	}
	for ; ; ctxtime.Sleep(ctx, statusPollInterval) {
		switch status, err := c.GetStatus(ctx); {
		case err != nil:
			return 0, fmt.Errorf("%w; the growth continues, and 'vulcan status' shows it", err)
		case status.Growth != nil:
			reportProgress(status)
		case status.ShardCount < shardCount:
			return 0, fserr.New(fserr.Conflict, "another command stopped the growth at %d shards", status.ShardCount)
		default:
			return status.ShardCount, nil
		}
	}
}
