package fsclient

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	minPurgeRetryDelay = time.Second
	maxPurgeRetryDelay = 20 * time.Second
)

// followErasures empties the disk cache after each erasure, and reports that to the cluster, until ctx ends.
func (c *Client) followErasures(ctx context.Context, hostName, directory string) {
	if absolute, err := filepath.Abs(directory); err == nil {
		directory = absolute
	}
	retryDelays := backoff.New(minPurgeRetryDelay, maxPurgeRetryDelay)
	for ctx.Err() == nil {
		erasureID := c.Control.GetMap().Record().ErasureId
		err := c.diskCache.Purge(erasureID)
		if err == nil {
			report := &controlpb.DiskCache{Location: hostName + ":" + directory, ErasureId: erasureID}
			_, err = controlclient.Call(ctx, c.Control, controlpb.ReportDiskCache, report)
		} else if !errors.Is(err, blockcache.ErrDiskUnlocked) {
			c.Logger.Error("the disk cache may keep erased files; stop this client and delete the directory",
				"path", directory, "error", err)
		}
		if err != nil {
			ctxtime.Sleep(ctx, retryDelays.Next())
			continue
		}
		retryDelays.Reset()
		c.waitForMap(ctx, func(current *placement.Map) bool { return current.Record().ErasureId != erasureID })
	}
}

func (c *Client) waitForMap(ctx context.Context, condition func(*placement.Map) bool) {
	for current, changed := c.Control.WatchMap(); !condition(current); current, changed = c.Control.WatchMap() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
