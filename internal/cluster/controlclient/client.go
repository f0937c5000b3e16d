// Package controlclient is a process's link to the control group: a cache of
// the cluster map, a client's session with its epoch pins, a storage node's
// heartbeats, and the download of GC marks.
//
// The control group is off the data path: Map, Pin and Epoch never wait for
// it. Renewals and heartbeats are long polls whose replies carry map deltas, so
// a change reaches every process in one round trip, however rarely an idle
// process calls.
package controlclient

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// pollWait is how long the leader may hold a long poll.
const pollWait = time.Second

// Options configures a Client.
type Options struct {
	// MetaAddresses are metadata nodes to ask until the map names others.
	MetaAddresses []string
	// ListKnownAddresses, if not nil, returns further metadata nodes to ask for the control leader. It must not block.
	ListKnownAddresses func() []string
	// GetRaftClusterID, if not nil, returns the cluster of a metadata node's data directory, or 0. Only
	// that cluster may supply the first map, which binds the endpoint.
	GetRaftClusterID func() uint64
	// Endpoint makes the calls, and is told the revoked names of each map.
	Endpoint *rpc.Endpoint
	// Timeout bounds each call to a leader. 0 means leaderclient.DefaultTimeout.
	Timeout time.Duration
	Logger  *slog.Logger
	// InitialMap is a map that the process stored earlier, or nil.
	InitialMap *placement.Map
}

// Client calls the control group and caches the cluster map. It is safe for
// concurrent use. It has no goroutine: a Session or a Registration keeps
// the map current.
type Client struct {
	// registeredMap is the map that RegisterStorage received, or nil.
	registeredMap atomic.Pointer[controlpb.ClusterMap]

	seedAddresses      []string
	listKnownAddresses func() []string
	getRaftClusterID   func() uint64
	endpoint           *rpc.Endpoint
	router             *leaderclient.Router
	logger             *slog.Logger

	// marksRelays maps the address of an unreachable metadata node to a marksRelay.
	marksRelays sync.Map

	clusterMap watch.Value[*placement.Map]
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
		seedAddresses:      options.MetaAddresses,
		listKnownAddresses: options.ListKnownAddresses,
		getRaftClusterID:   options.GetRaftClusterID,
		endpoint:           options.Endpoint,
		logger:             cmp.Or(options.Logger, slog.Default()),
		refreshSlot:        make(chan struct{}, 1),
	}
	client.router = leaderclient.New(leaderclient.Options{
		Pool:            options.Endpoint.Pool,
		GetReplicas:     client.listReplicas,
		RefreshReplicas: client.refreshReplicas,
		IsImpaired:      client.IsImpaired,
		Timeout:         options.Timeout,
	})
	if options.InitialMap != nil {
		client.installMap(options.InitialMap)
	}
	return client
}

// Endpoint returns the endpoint through which the client calls.
func (c *Client) Endpoint() *rpc.Endpoint { return c.endpoint }

// GetRouter returns a router to the leaders of all groups of the cached map.
func (c *Client) GetRouter() *leaderclient.Router { return c.router }

// GetMap returns the cached map without blocking. It is nil until OpenSession,
// RegisterStorage, WaitForMap or RefreshMap has succeeded.
func (c *Client) GetMap() *placement.Map { return c.clusterMap.Load() }

// WatchMap returns the cached map and a channel that closes when it changes.
func (c *Client) WatchMap() (*placement.Map, <-chan struct{}) { return c.clusterMap.Watch() }

func (c *Client) getMapVersion() uint64 {
	if current := c.GetMap(); current != nil {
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
	current := c.GetMap()
	next, err := cmp.Or(current, new(placement.Map)).Apply(update)
	if err != nil {
		return err
	}
	if registered := c.registeredMap.Load(); registered != nil &&
		registered.RecoveryVersion != next.Record().RecoveryVersion {
		// The id of this storage node may belong to another node in that map.
		return fserr.New(fserr.Unavailable, "this storage node registered before the last recovery")
	}
	if current == nil {
		if err := c.endpoint.StoredIncarnation.CheckNotReplaced(next.Record().DescribeIncarnation()); err != nil {
			return fserr.New(fserr.Unavailable, "%v", err)
		}
	}
	c.endpoint.BindCluster(next.Record().GetBootstrapID())
	if next != current {
		c.installMap(next)
	}
	return nil
}

func (c *Client) installMap(next *placement.Map) {
	c.endpoint.AddRevokedNames(next.Record().RevokedNames)
	c.endpoint.Weights.Store(next.Record().GetWeights())
	c.endpoint.MetaAddresses.Store(next.GetReplicaAddresses(ids.ControlGroup))
	var addresses []string
	for _, node := range next.Record().GetMetadata().GetNodes() {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			addresses = append(addresses, node.Address)
		}
	}
	c.endpoint.AllMetaAddresses.Store(addresses)
	c.endpoint.Incarnation.Store(next.Record().DescribeIncarnation())
	c.clusterMap.Store(next)
}

// WaitForMap returns a map with at least the given version, which any metadata
// node can supply. With version 0 it returns the first map available.
func (c *Client) WaitForMap(ctx context.Context, version ids.MapVersion) (*placement.Map, error) {
	for c.getMapVersion() < max(uint64(version), 1) {
		if err := c.fetchMap(ctx, false, pollWait); err != nil {
			return nil, err
		}
	}
	return c.GetMap(), nil
}

// RefreshMap returns a map that contains every change made before the call.
// It needs a control leader. Concurrent calls share a fetch.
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
	return c.GetMap(), nil
}

func (c *Client) newMapRequest() *controlpb.GetMapRequest {
	request := &controlpb.GetMapRequest{KnownVersion: c.getMapVersion()}
	if request.KnownVersion == 0 && c.getRaftClusterID != nil {
		request.RaftClusterId = c.getRaftClusterID()
	}
	return request
}

func (c *Client) fetchMap(ctx context.Context, linearizable bool, wait time.Duration) error {
	request := c.newMapRequest()
	request.Linearizable, request.WaitNanoseconds = linearizable, int64(wait)
	response, err := Poll(ctx, c, controlpb.GetMap, request)
	if err != nil {
		return err
	}
	return c.ApplyMap(response.Map)
}

// GetUsage returns the statfs figures, as of the last heartbeats.
func (c *Client) GetUsage(ctx context.Context) (*controlpb.Usage, error) {
	return Call(ctx, c, controlpb.GetUsage, &controlpb.GetUsageRequest{})
}

// Call calls a method of the control leader. It follows redirects and retries
// transient failures until the client's timeout.
func Call[Request, Response any](
	ctx context.Context, c *Client, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	return leaderclient.Call(ctx, c.router, ids.ControlGroup, method, request)
}

// Poll is Call for a long poll.
func Poll[Request, Response any, RequestPointer interface {
	*Request
	GetWaitNanoseconds() int64
}](ctx context.Context, c *Client, method *rpc.Method[Request, Response], request RequestPointer) (*Response, error) {
	return leaderclient.CallLongPoll(ctx, c.router, ids.ControlGroup, method, request,
		time.Duration(request.GetWaitNanoseconds()))
}

// listReplicas returns the addresses of the replicas of group. For the control
// group the seeds and the other nodes follow, as they redirect when the cached map is obsolete.
func (c *Client) listReplicas(group ids.GroupID) []string {
	var addresses []string
	seedAddresses := c.seedAddresses
	if current := c.GetMap(); current != nil {
		addresses = current.GetReplicaAddresses(group)
	}
	if c.listKnownAddresses != nil && group == ids.ControlGroup {
		seedAddresses = slices.Concat(seedAddresses, c.listKnownAddresses())
	}
	if group == ids.ControlGroup {
		for _, address := range slices.Concat(seedAddresses, c.endpoint.AllMetaAddresses.Load()) {
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// IsImpaired reports whether the cached map lists the metadata node at address as impaired.
func (c *Client) IsImpaired(address string) bool {
	current := c.GetMap()
	isMatch := func(node *controlpb.MetadataNode) bool { return node.Impairment != "" && node.Address == address }
	return current != nil && slices.ContainsFunc(current.Record().Metadata.Nodes, isMatch)
}

func (c *Client) refreshReplicas(ctx context.Context) {
	if c.GetMap() == nil {
		c.fetchFirstMap(ctx)
	} else if err := c.fetchMap(ctx, false, 0); err != nil {
		c.logger.Debug("cluster map refresh failed", "error", err)
	}
}

// fetchFirstMap asks all seeds concurrently. A tunnel to an unreachable leader needs a map, and the
// router would ask that leader first.
func (c *Client) fetchFirstMap(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range c.listReplicas(ids.ControlGroup) {
		calls.Go(func() {
			response, err := controlpb.GetMap.Call(ctx, c.endpoint.Pool, address, c.newMapRequest())
			if err = cmp.Or(err, c.ApplyMap(response.GetMap())); err != nil {
				c.logger.Debug("cluster map refresh failed", "address", address, "error", err)
			} else {
				cancel()
			}
		})
	}
	calls.Wait()
}

// pauseAfterFailure logs the failure of a background call, if it failed, and
// delays the next one.
func (c *Client) pauseAfterFailure(ctx context.Context, operation string, err error) {
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("control call failed", "operation", operation, "error", err)
		ctxtime.Sleep(ctx, pollWait)
	}
}
