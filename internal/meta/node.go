// Package meta assembles a metadata node: a multiraft host whose groups are the
// namespace shards and the control group, the services that answer for them, and
// the heartbeat that keeps the node's groups where the cluster map puts them.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/clustertime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/scope"
	"github.com/vulcan-fs/vulcan/internal/meta/backup"
	"github.com/vulcan-fs/vulcan/internal/meta/control"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Options configures a Node. The zero value of a tunable selects its default.
type Options struct {
	Name string
	// Address is the address at which other processes reach this node.
	Address       string
	DataDirectory string
	// MembershipFile lies outside DataDirectory, and records the node's cluster and mount
	// point. If it is empty, the node remembers neither.
	MembershipFile string
	// HighWaterMarkFile is that of multiraft.Options.
	HighWaterMarkFile string
	// AuditLogFile is named in the receipt of an erasure, unless it is empty.
	AuditLogFile string
	// FailureDomain is empty for a node that is a failure domain of its own.
	FailureDomain string
	// MetaAddresses are the initial metadata nodes, in the same order on each
	// of them. A node at any other address joins their cluster.
	MetaAddresses []string
	Endpoint      *rpc.Endpoint
	Logger        *slog.Logger
	Registerer    prometheus.Registerer

	// ShardCount and ReplicaCount apply when the cluster is bootstrapped, and must
	// be equal on all initial members. The defaults are 4 shards per initial member, and 3
	// replicas, or 5 with five initial members or more.
	ShardCount   int
	ReplicaCount int
	// LeaseDuration and DirectoryPlacement are those of shard.Options.
	LeaseDuration      time.Duration
	DirectoryPlacement shard.Placement
	// TickInterval and CacheBytes are those of multiraft.Options.
	TickInterval time.Duration
	CacheBytes   int64

	// The remaining fields are those of control.Policy.
	SessionTimeout     time.Duration
	StorageDownTimeout time.Duration
	StorageOutTimeout  time.Duration
	DomainOutTimeout   time.Duration
	GCInterval         time.Duration
	Retention          time.Duration
}

// Node is a running metadata node.
type Node struct {
	options Options
	client  *controlclient.Client
	control *control.Service
	shards  *shard.Service
	backups *backup.Service
	host    *multiraft.Host
	marks   *gc.MarkService

	// previousMembership is the content of the membership file at the start.
	previousMembership membership
	// verifiedRaftClusterID is the Raft cluster of the metadata to which the endpoint is bound, or 0 if unknown.
	verifiedRaftClusterID watch.Value[uint64]
	// registeredNodeID is MetadataHeartbeatRequest.RegisteredNodeId. Only runHeartbeats uses it.
	registeredNodeID uint32
	// hasMapOfLeader is set once the control leader has answered a heartbeat.
	hasMapOfLeader atomic.Bool
	// membershipFileError holds a string, which is empty unless the last write failed.
	membershipFileError atomic.Value

	cancel context.CancelFunc
	loops  sync.WaitGroup
}

// Start recovers the node's state and registers its handlers on the endpoint's
// server. It does not wait for peers; the caller serves the endpoint afterwards.
func Start(options Options) (*Node, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	layout, err := planInitialLayout(options)
	if err != nil {
		return nil, err
	}
	stored, err := readMembership(options)
	if err != nil {
		return nil, err
	}
	mountPoint, err := checkMountPoint(options, stored.MountPoint)
	if err != nil {
		return nil, err
	}
	server := options.Endpoint.Server
	n := &Node{options: options, previousMembership: stored}
	getRaftClusterID := func() uint64 { return n.host.GetClusterID() }
	n.client = controlclient.New(controlclient.Options{
		MetaAddresses: options.MetaAddresses, Endpoint: options.Endpoint, Logger: options.Logger,
		ListKnownAddresses: n.listKnownAddresses, GetRaftClusterID: getRaftClusterID,
	})
	n.marks, err = gc.NewMarkService(server, gc.MarkServiceOptions{
		Address: options.Address, Directory: filepath.Join(options.DataDirectory, "marks"),
		Endpoint: options.Endpoint, CheckLeader: n.checkLeader, Scan: n.scanMarks,
		ScanRequired: n.scanRequiredMarks, HasInheritedBackup: n.hasInheritedBackup,
	})
	if err != nil {
		return nil, err
	}
	n.control = control.NewService(server, control.Options{
		Policy: control.Policy{
			SessionTimeout: options.SessionTimeout, DownTimeout: options.StorageDownTimeout,
			OutTimeout:       options.StorageOutTimeout,
			DomainOutTimeout: options.DomainOutTimeout,
			GCInterval:       options.GCInterval, Retention: options.Retention,
		},
		Address: options.Address, InitialLayout: layout, Client: n.client, GetRaftClusterID: getRaftClusterID,
		Logger: options.Logger, Registerer: options.Registerer,
	})
	n.shards = shard.NewService(shard.Options{
		Endpoint: options.Endpoint, Logger: options.Logger, Registerer: options.Registerer,
		LeaseDuration: options.LeaseDuration, Placement: options.DirectoryPlacement, Router: shardRouter{n.client},
		NeedsRecovery: n.needsRecovery, Splits: splitCluster{n.client},
	})
	server.SetScopeGuard(scope.NewMetadataGuard(n.shards.ReadProject, n.shards.ReadProjectID, n.checkSessionOwner))
	n.backups = backup.NewService(backup.Options{
		Address: options.Address, Endpoint: options.Endpoint, GetMap: n.client.GetMap,
	})
	n.host, err = multiraft.Open(options.Endpoint, multiraft.Options{
		Directory: getRaftDirectory(options), Address: options.Address, ForbidsBootstrap: stored.ClusterID != "",
		InitialMembers: options.MetaAddresses, InitialGroups: listGroupPlans(layout),
		NewStateMachine: n.newStateMachine, HighWaterMarkFile: options.HighWaterMarkFile,
		Logger: options.Logger, Registerer: options.Registerer, TickInterval: options.TickInterval,
		CacheBytes: options.CacheBytes,
		// Every new control leader restarts the timers of dead sessions and storage nodes (G4).
		StickyGroups:    []ids.GroupID{ids.ControlGroup},
		PrepareTransfer: n.prepareTransfer, ObserveFollowerRead: n.shards.ObserveFollowerRead,
	})
	if err != nil {
		n.shards.Close()
		return nil, err
	}
	n.bindToStoredIncarnation()
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(context.Background())
	n.loops.Go(func() { n.runHeartbeats(ctx) })
	n.loops.Go(func() { n.publishNodeAddresses(ctx) })
	n.loops.Go(func() { n.control.RelayRenewals(ctx) })
	n.loops.Go(func() { n.control.ProbeLinks(ctx, n.host) })
	n.loops.Go(func() { n.control.MonitorLinks(ctx, n.host) })
	n.loops.Go(func() { n.backups.ExportMetrics(ctx, options.Registerer) })
	clustertime.ServeClock(options.Endpoint)
	n.loops.Go(func() { clustertime.FollowSources(ctx, n.client) })
	n.loops.Go(func() { clustertime.FollowLeader(ctx, n.client) })
	if options.MembershipFile != "" {
		n.loops.Go(func() { n.runMembershipWriter(ctx, stored, mountPoint) })
	}
	controlpb.AllowBootstrap.Handle(server, n.allowBootstrap)
	shardpb.PurgeMetadata.Handle(server, n.purgeMetadata)
	multiraftpb.DescribeWait.Handle(server, n.serveReplicaWait)
	// The files have all names and extended attributes, and a mount point is usually world-readable.
	if err := os.Chmod(getRaftDirectory(options), 0o700); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func getRaftDirectory(options Options) string { return filepath.Join(options.DataDirectory, "raft") }

// RecordNames tells the control group about certificates, if the cluster version has such records.
// It checks a join against the leader's map, because this node may have missed a revocation.
func (n *Node) RecordNames(ctx context.Context, request *controlpb.RecordNamesRequest) error {
	current, err := n.client.RefreshMap(ctx)
	if err != nil {
		// Even a refusal concerns only this node, so the caller should try another one.
		return fserr.New(fserr.Unavailable, "this metadata node cannot reach the control leader: %v", err)
	}
	if err := request.CheckRevocations(current.Record()); err != nil {
		return err
	}
	if current.Record().GetClusterVersion() < version.Format2 {
		return request.CheckServerName(current.Record())
	}
	_, err = controlclient.Call(ctx, n.client, controlpb.RecordNames, request)
	return err
}

func (n *Node) checkSessionOwner(ctx context.Context, session uint64, owner string) error {
	request := &controlpb.CheckSessionOwnerRequest{SessionId: session, Owner: owner}
	_, err := controlclient.Call(ctx, n.client, controlpb.CheckSessionOwner, request)
	return err
}

// Close stops the node. The caller closes the endpoint first.
func (n *Node) Close() error {
	n.cancel()
	n.loops.Wait()
	n.marks.Close()
	n.backups.Close()
	n.shards.Close()
	return n.host.Close()
}

// Done is closed when the node stops: after Close, or when its disk fails.
func (n *Node) Done() <-chan struct{} { return n.host.Done() }

// Err returns the reason why Done is closed, or nil.
func (n *Node) Err() error { return n.host.Err() }

func planInitialLayout(options Options) (*controlpb.MetadataLayout, error) {
	initialMemberCount := len(options.MetaAddresses)
	shardCount := cmp.Or(options.ShardCount, placement.PlanShardCount(0, initialMemberCount))
	replicaCount := 3
	if initialMemberCount >= 5 {
		replicaCount = 5
	}
	replicaCount = cmp.Or(options.ReplicaCount, replicaCount)
	switch {
	case initialMemberCount == 0:
		return nil, fmt.Errorf("metadata node %q has no metadata addresses", options.Name)
	case shardCount < 1 || shardCount > ids.SlotCount:
		return nil, fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, ids.SlotCount)
	case replicaCount != 3 && replicaCount != 5:
		return nil, fmt.Errorf("replica count is %d, expected 3 or 5", replicaCount)
	}
	return controlpb.NewMetadataLayout(options.MetaAddresses, shardCount, replicaCount), nil
}

func listGroupPlans(layout *controlpb.MetadataLayout) []multiraft.GroupPlan {
	plans := make([]multiraft.GroupPlan, len(layout.Groups))
	for id, group := range layout.Groups {
		plans[id].Group = ids.GroupID(id)
		for _, node := range group.NodeIds {
			plans[id].Nodes = append(plans[id].Nodes, ids.NodeID(node))
		}
	}
	return plans
}

func (n *Node) newStateMachine(group *multiraft.Group) multiraft.StateMachine {
	if group.GetID() == ids.ControlGroup {
		return n.control.NewStateMachine(group)
	}
	return n.backups.WrapShard(group, n.shards.NewStateMachine(group))
}

func (n *Node) checkLeader(id ids.GroupID) error {
	var status multiraft.Status
	if group := n.host.GetGroup(id); group != nil {
		status = group.GetStatus()
	}
	if !status.IsLeader {
		return &fserr.Error{
			Kind: fserr.NotLeader, Message: fmt.Sprintf("this node does not lead group %d", id),
			Redirect: status.Leader.Address,
		}
	}
	return nil
}

// shardRouter implements shard.Router with the cached cluster map.
type shardRouter struct {
	client *controlclient.Client
}

// GetClusterVersion is called only once the map is known.
func (r shardRouter) GetClusterVersion() version.Format {
	return r.client.GetMap().Record().GetClusterVersion()
}

func (r shardRouter) IsCreatedBySplit(shard ids.GroupID) bool {
	return int(shard) > r.client.GetMap().Record().Metadata.CountShardsAt(0)
}

func (r shardRouter) IsImpaired(address string) bool { return r.client.IsImpaired(address) }

func (r shardRouter) GetSlotGroup(slot ids.Slot) ids.GroupID {
	if current := r.client.GetMap(); current != nil {
		return current.GetShard(slot)
	}
	return 0
}

func (r shardRouter) CountShards() int {
	if current := r.client.GetMap(); current != nil {
		return current.Record().Metadata.CountShards()
	}
	return 0
}

func (r shardRouter) GetReplicaAddresses(group ids.GroupID) []string {
	if current := r.client.GetMap(); current != nil {
		return current.GetReplicaAddresses(group)
	}
	return nil
}
