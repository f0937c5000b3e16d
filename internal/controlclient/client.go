// Package controlclient is a process's link to the control group: a cache of
// the cluster map, a client's session with its epoch pins, a storage node's
// heartbeats, and the download of GC marks.
//
// The control group is off the data path: Map, Pin and Epoch never wait for
// it. Renewals and heartbeats are long polls whose replies carry map deltas, so
// a change reaches every process in one round trip and an idle process makes
// about one call per second.
package controlclient

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/placement"
	"github.com/vulcan-fs/vulcan/internal/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/watch"
)

const (
	// The timeout of an attempt doubles after each failure, so that a silent
	// node is abandoned soon and an overloaded one can still answer.
	minAttemptTimeout = 700 * time.Millisecond
	maxAttemptTimeout = 6 * time.Second
	minRetryDelay     = 10 * time.Millisecond
	maxRetryDelay     = 400 * time.Millisecond
	// pollWait is how long the leader may hold a long poll.
	pollWait = time.Second
)

// Options configures a Client.
type Options struct {
	// MetaAddresses are metadata nodes to ask until the map names others.
	MetaAddresses []string
	Pool          *rpc.Pool
	Logger        *slog.Logger
	// InitialMap is a map that the process stored earlier, or nil.
	InitialMap *placement.Map
}

// Client calls the control group and caches the cluster map. It is safe for
// concurrent use. It has no goroutine: a Session, a Registration or FollowMap
// keeps the map current.
type Client struct {
	seedAddresses []string
	pool          *rpc.Pool
	logger        *slog.Logger

	// leaderAddress is the node that answered last.
	leaderAddress atomic.Pointer[string]
	clusterMap    watch.Value[*placement.Map]
	// applyMu serializes the updates of clusterMap.
	applyMu sync.Mutex

	// refreshSlot admits one RefreshMap call at a time and guards
	// completedRefresh, the number of the last refresh that succeeded.
	refreshSlot      chan struct{}
	startedRefresh   atomic.Uint64
	completedRefresh uint64
}

// New returns a client. It makes no call.
func New(options Options) *Client {
	client := &Client{
		seedAddresses: options.MetaAddresses,
		pool:          options.Pool,
		logger:        cmp.Or(options.Logger, slog.Default()),
		refreshSlot:   make(chan struct{}, 1),
	}
	client.clusterMap.Store(options.InitialMap)
	return client
}

// Pool returns the connection pool of the client.
func (c *Client) Pool() *rpc.Pool { return c.pool }

// Map returns the cached map without blocking. It is nil until OpenSession,
// RegisterStorage, WaitForMap or RefreshMap has succeeded.
func (c *Client) Map() *placement.Map { return c.clusterMap.Load() }

// WatchMap returns the cached map and a channel that closes when it changes.
func (c *Client) WatchMap() (*placement.Map, <-chan struct{}) { return c.clusterMap.Watch() }

func (c *Client) getMapVersion() uint64 {
	if current := c.Map(); current != nil {
		return uint64(current.Version())
	}
	return 0
}

// ApplyMap merges a delta or a complete map into the cache. It ignores nil and
// versions that are not newer.
func (c *Client) ApplyMap(update *controlpb.ClusterMap) error {
	if update == nil {
		return nil
	}
	c.applyMu.Lock()
	defer c.applyMu.Unlock()
	current := c.Map()
	next, err := cmp.Or(current, new(placement.Map)).Apply(update)
	if err == nil && next != current {
		c.clusterMap.Store(next)
	}
	return err
}

// WaitForMap returns a map with at least the given version, which any metadata
// node can supply. With version 0 it returns the first map available.
func (c *Client) WaitForMap(ctx context.Context, version base.MapVersion) (*placement.Map, error) {
	for c.getMapVersion() < max(uint64(version), 1) {
		if err := c.fetchMap(ctx, false, pollWait); err != nil {
			return nil, err
		}
	}
	return c.Map(), nil
}

// RefreshMap returns a map that contains every change made before the call.
// It waits for a control leader until ctx ends. Concurrent calls share a fetch.
func (c *Client) RefreshMap(ctx context.Context) (*placement.Map, error) {
	startedBefore := c.startedRefresh.Load()
	select {
	case c.refreshSlot <- struct{}{}:
		defer func() { <-c.refreshSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.completedRefresh <= startedBefore {
		number := c.startedRefresh.Add(1)
		if err := c.fetchMap(ctx, true, 0); err != nil {
			return nil, err
		}
		c.completedRefresh = number
	}
	return c.Map(), nil
}

// FollowMap keeps the map current until ctx ends. It is for a process that has
// neither a Session nor a Registration.
func (c *Client) FollowMap(ctx context.Context) {
	for ctx.Err() == nil {
		c.pauseAfterFailure(ctx, "fetch the cluster map", c.fetchMap(ctx, true, pollWait))
	}
}

func (c *Client) fetchMap(ctx context.Context, linearizable bool, wait time.Duration) error {
	response, err := callWithWait(ctx, c, controlpb.GetMap, wait, func() *controlpb.GetMapRequest {
		return &controlpb.GetMapRequest{KnownVersion: c.getMapVersion(), Linearizable: linearizable, WaitNanoseconds: int64(wait)}
	})
	if err != nil {
		return err
	}
	return c.ApplyMap(response.Map)
}

// GetUsage returns the statfs figures, as of the last heartbeats.
func (c *Client) GetUsage(ctx context.Context) (*controlpb.Usage, error) {
	return Call(ctx, c, controlpb.GetUsage, &controlpb.GetUsageRequest{})
}

// Call calls an idempotent method of the control leader. It follows redirects
// and retries transient failures until ctx ends.
func Call[Request, Response any](ctx context.Context, c *Client, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	return callWithWait(ctx, c, method, 0, func() *Request { return request })
}

// callWithWait is Call for a long poll that the server may hold for wait.
// buildRequest runs before each attempt.
func callWithWait[Request, Response any](
	ctx context.Context, c *Client, method *rpc.Method[Request, Response], wait time.Duration, buildRequest func() *Request,
) (*Response, error) {
	addresses := c.listAddresses()
	if len(addresses) == 0 {
		return nil, fserr.New(fserr.Invalid, "no metadata address is configured")
	}
	address := addresses[0]
	if leader := c.leaderAddress.Load(); leader != nil {
		address = *leader
	}
	nextIndex := slices.Index(addresses, address) + 1
	timeout, delay := minAttemptTimeout, minRetryDelay
	for attempt := 0; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, wait+timeout)
		response, err := method.Call(attemptCtx, c.pool, address, buildRequest())
		if attemptCtx.Err() != nil {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		cancel()
		if err == nil {
			c.leaderAddress.Store(&address)
			return response, nil
		}
		failure := fserr.Classify(err)
		if failure.Kind != fserr.NotLeader && failure.Kind != fserr.Unavailable && failure.Kind != fserr.Overloaded {
			return nil, err
		}
		c.leaderAddress.Store(nil)
		address = cmp.Or(failure.Redirect, addresses[nextIndex%len(addresses)])
		if failure.Redirect == "" {
			nextIndex++
		}
		if attempt == 0 && ctx.Err() == nil {
			continue
		}
		if !sleep(ctx, delay/2+rand.N(delay)) {
			return nil, fserr.New(fserr.Unavailable, "no control leader answered (%v); last error: %v", context.Cause(ctx), err)
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// listAddresses returns the control group's replicas, then the other seeds.
func (c *Client) listAddresses() []string {
	current := c.Map()
	if current == nil {
		return c.seedAddresses
	}
	addresses := current.GetReplicaAddresses(base.ControlGroup)
	for _, address := range c.seedAddresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// pauseAfterFailure logs the failure of a background call, if it failed, and
// delays the next one.
func (c *Client) pauseAfterFailure(ctx context.Context, operation string, err error) {
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("control call failed", "operation", operation, "error", err)
		sleep(ctx, pollWait)
	}
}

// sleep reports whether duration elapsed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
