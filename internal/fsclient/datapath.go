package fsclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// openDataPath stacks the file store on the memory cache, the optional disk
// cache and the block client.
func (c *Client) openDataPath(options Options) (err error) {
	c.Blocks = blockclient.New(blockclient.Options{
		Pool:        options.Endpoint.Pool,
		Maps:        c.Control,
		Timeout:     options.Timeout,
		PeerAddress: options.PeerAddress,
		Logger:      options.Logger,
		Registerer:  options.Registerer,
	})
	var source blockcache.Source = c.Blocks
	if options.DiskCacheDirectory != "" {
		c.diskCache, err = blockcache.OpenDisk(source, blockcache.DiskOptions{
			Directory:     options.DiskCacheDirectory,
			CapacityBytes: options.DiskCacheBytes,
			Logger:        options.Logger,
			Registerer:    options.Registerer,
		})
		if err != nil {
			return err
		}
		source = c.diskCache
	}
	c.cache = blockcache.New(source, blockcache.Options{
		CapacityBytes: options.CacheBytes, Registerer: options.Registerer,
	})
	if options.PeerAddress != "" {
		c.cache.ServePeers(options.Endpoint.Server)
	}
	c.Files = filedata.NewStore(filedata.Options{
		Metadata:         c.Meta,
		Session:          c.Session,
		Blocks:           c.Blocks,
		Cache:            c.cache,
		Clock:            c.Clock,
		Timeout:          options.Timeout,
		IsClusterFull:    func() bool { return c.Control.GetMap().Record().RefusesWrites() },
		IsFreeingSpace:   func() bool { return c.Control.GetMap().Record().GetIsFreeingSpace() },
		WaitForBytes:     c.throttle.WaitForBytes,
		WaitsForOutage:   options.isOutageAwaited,
		WriteBufferBytes: options.WriteBufferBytes,
		Logger:           options.Logger,
		Registerer:       options.Registerer,
	})
	return nil
}

func (c *Client) closeDataPath() error {
	c.Files.Close()
	c.cache.Close()
	return c.CloseDiskCache()
}

// CloseDiskCache leaves the directory of the disk cache to another process. The client works on without it.
func (c *Client) CloseDiskCache() error {
	if c.diskCache == nil {
		return nil
	}
	return c.diskCache.Close()
}

// GetThrottle returns the enforcer of the caps in this process.
func (c *Client) GetThrottle() *limits.Throttle { return c.throttle }

// HasByteCap reports whether the reads and writes of the user of ctx may wait for longer than those of others.
func (c *Client) HasByteCap(ctx context.Context) bool { return c.throttle.HasByteCap(ctx) }

// WaitForRead charges a read of byteCount bytes that bypasses Files, and waits until the caps allow it.
func (c *Client) WaitForRead(ctx context.Context, byteCount int) error {
	return c.throttle.WaitForBytes(ctx, byteCount, true)
}

// WaitForByteDebt returns once the caps on bytes would let a write of the user of ctx begin. It charges nothing.
func (c *Client) WaitForByteDebt(ctx context.Context) error {
	return c.throttle.WaitForBytes(ctx, 0, false)
}
