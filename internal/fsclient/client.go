// Package fsclient assembles one client of a cluster: its session, its metadata
// client and its data path. A mount and the public Go API are both built on it.
package fsclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/clustertime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/cluster/preconnect"
	"github.com/vulcan-fs/vulcan/internal/fsclient/accesstime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Options configures a Client. The zero value of a tunable selects its default.
type Options struct {
	// Name identifies the session to operators. The default is the name in the
	// endpoint's certificate.
	Name          string
	MetaAddresses []string
	// Endpoint belongs to the caller, who closes it after the Client.
	Endpoint   *rpc.Endpoint
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// Timeout is how long a call waits for unavailable nodes before it fails.
	Timeout time.Duration
	// WaitsForOutages exempts the reads, writes and saves of open files from Timeout.
	// A mount sets it, because its callers cannot be relied on to check errors.
	WaitsForOutages bool
	// CacheBytes bounds the block cache in memory.
	CacheBytes int64
	// WriteBufferBytes bounds the bytes that are written but not yet uploaded.
	WriteBufferBytes int64
	// DiskCacheDirectory, if set, keeps up to DiskCacheBytes of fetched blocks
	// across restarts. It avoids repeated fetches of references larger
	// than memory, and is off by default because it needs a fast local disk and
	// slows cold reads (journal/block-cache.md).
	DiskCacheDirectory string
	DiskCacheBytes     int64
	// PeerAddress, if set, is where the caller serves Endpoint.Server. Storage
	// nodes then redirect other readers of hot blocks to this client's cache.
	PeerAddress string
}

// isOutageAwaited implements WaitsForOutages. A closed pool never reaches the cluster again.
func (options Options) isOutageAwaited() bool {
	return options.WaitsForOutages && !options.Endpoint.Pool.IsClosed()
}

// Client is one session with a cluster. Its parts are safe for concurrent use.
type Client struct {
	// Control has the cluster map and the statfs figures.
	Control *controlclient.Client
	Session *controlclient.Session
	Meta    *metaclient.Client
	Blocks  *blockclient.Client
	Files   *filedata.Store
	Clock   *hlc.Clock
	Logger  *slog.Logger
	// AccessTimes has the reads that the shards may not know yet.
	AccessTimes *accesstime.Tracker
	// Timeout is Options.Timeout, or its default.
	Timeout time.Duration

	throttle *limits.Throttle
	cache    *blockcache.Cache
	// diskCache is nil unless one is configured.
	diskCache *blockcache.Disk
	lastUsage usageCache

	stopBackgroundCalls context.CancelFunc
}

// New opens a session. ctx limits only the opening.
func New(ctx context.Context, options Options) (*Client, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Timeout = cmp.Or(options.Timeout, leaderclient.DefaultTimeout)
	control := controlclient.New(controlclient.Options{
		MetaAddresses: options.MetaAddresses,
		Endpoint:      options.Endpoint,
		Logger:        options.Logger,
		Timeout:       options.Timeout,
	})
	session, err := control.OpenSession(ctx, cmp.Or(options.Name, options.Endpoint.Identity.Name))
	if err != nil {
		return nil, fmt.Errorf("open a session at %v: %w", options.MetaAddresses, err)
	}
	if err := control.WaitForClusterVersion(ctx, version.NewestFormat, options.Timeout); err != nil {
		return nil, errors.Join(err, session.Close())
	}
	if err := clustertime.Synchronize(ctx, control); err != nil {
		return nil, errors.Join(err, session.Close())
	}
	client := &Client{
		Control: control, Session: session, Clock: options.Endpoint.Clock, Logger: options.Logger,
		Timeout: options.Timeout,
	}
	client.throttle = newThrottle(control, options)
	control.GetRouter().SetThrottle(client.throttle)
	getShard := func(slot ids.Slot) ids.GroupID { return control.GetMap().GetShard(slot) }
	client.Meta = metaclient.New(metaclient.Options{
		Router:         control.GetRouter(),
		GetShard:       getShard,
		Session:        session,
		Clock:          client.Clock,
		WaitsForOutage: options.isOutageAwaited,
		Registerer:     options.Registerer,
	})
	accessOptions := accesstime.Options{
		ReadClock: client.Clock.Now, Report: client.reportAccesses, CloseTimeout: options.Timeout,
		Logger: options.Logger, GetShard: getShard,
	}
	// To check a scope, a relay would read the project of each inode from another node.
	if options.Endpoint.Identity.Scope.AllowsAllProjects() {
		accessOptions.Relay = client.Meta.RelayAccesses
	}
	client.AccessTimes = accesstime.NewTracker(accessOptions)
	if err := client.openDataPath(options); err != nil {
		client.Meta.Close()
		return nil, errors.Join(err, session.Close())
	}
	ctx, client.stopBackgroundCalls = context.WithCancel(context.WithoutCancel(ctx))
	go clustertime.FollowLeader(ctx, control)
	go preconnect.ConnectMetadataNodes(ctx, options.Endpoint.Pool.Connect, control.GetMap().Record().GetMetadata())
	go client.throttle.RunReports(ctx)
	hostName, _ := os.Hostname() // An empty name merges the reports of one certificate.
	if client.diskCache != nil {
		go client.followErasures(ctx, hostName, options.DiskCacheDirectory)
	}
	go linkprobe.RunOnClient(ctx, control, hostName, client.Blocks.ListSuspectNodes,
		client.Blocks.IsLinkSaturated)
	return client, nil
}

func newThrottle(control *controlclient.Client, options Options) *limits.Throttle {
	return limits.NewThrottle(limits.ThrottleOptions{
		Client: options.Endpoint.Identity.Name, GetUser: options.Endpoint.Pool.GetUser, Registerer: options.Registerer,
		GetLimits: func() []*controlpb.Limit { return control.GetMap().Record().GetLimits() },
		ShareLimits: func(
			ctx context.Context, request *controlpb.ShareLimitsRequest,
		) (*controlpb.ShareLimitsResponse, error) {
			return controlclient.Call(ctx, control, controlpb.ShareLimits, request)
		},
	})
}

func (c *Client) reportAccesses(ctx context.Context, request *namespacepb.ReportAccessesRequest) error {
	shard := ids.GroupID(request.Group)
	_, err := leaderclient.Call(ctx, c.Control.GetRouter(), shard, namespacepb.ReportAccesses, request)
	return err
}

// Close ends the session, which frees its locks and holds. Unsaved writes are lost.
func (c *Client) Close() error {
	c.AccessTimes.Close()
	c.stopBackgroundCalls()
	err := c.closeDataPath()
	c.Meta.Close()
	return errors.Join(err, c.Session.Close())
}
