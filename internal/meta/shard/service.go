// Package shard serves the namespace shards that a metadata node hosts. It
// connects each replica's state machine, transaction driver and lease table to
// Raft and to RPC.
//
// Everything that a leader keeps in memory belongs to one Raft term, and its
// commands enter the log only in that term. A command is therefore always preceded
// by the revocation of the leases that the same term granted (N5).
package shard

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/meta/shardsplit"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Router locates shards. Its methods without a context must not block.
type Router interface {
	// GetSlotGroup returns the shard of a slot, or 0 while the cluster map is
	// unknown. The result may be from before a split.
	GetSlotGroup(slot ids.Slot) ids.GroupID
	// CountShards returns 0 while the cluster map is unknown.
	CountShards() int
	// GetClusterVersion returns the format with which a new shard starts.
	GetClusterVersion() version.Format
	// IsCreatedBySplit is valid for a shard to which GetSlotGroup has assigned a slot.
	IsCreatedBySplit(shard ids.GroupID) bool
	// GetReplicaAddresses returns the addresses of a group's replicas.
	GetReplicaAddresses(group ids.GroupID) []string
	// IsImpaired reports whether the node at address is giving up its leaderships.
	IsImpaired(address string) bool
}

// Options configures a Service.
type Options struct {
	Endpoint *rpc.Endpoint
	Router   Router
	// Splits, if not nil, lets the leaders on this node split their shards.
	Splits shardsplit.Cluster
	// NeedsRecovery, if not nil, reports whether a shard must wait in term until the control
	// leader has completed a recovery. recoveryVersion is that of the last one in its log. It must not block.
	NeedsRecovery func(group ids.GroupID, term, recoveryVersion uint64) bool
	// LeaseDuration is the length of short leases. 0 selects
	// lease.DefaultDuration, and a negative value disables leases.
	LeaseDuration time.Duration
	// LongLeases overrides the thresholds of long leases.
	LongLeases lease.LongLeaseOptions
	// Placement decides where new directories go.
	Placement Placement
	Logger    *slog.Logger
	// Registerer receives the metrics, if it is not nil.
	Registerer prometheus.Registerer
}

// Service serves every shard replica of one node.
type Service struct {
	options     Options
	metrics     *metrics
	peers       *peers
	recallPolls recallPolls
	// replicas maps an ids.GroupID to its *replica. Entries are never removed.
	replicas sync.Map
	// overloadedShardIDs is nil until SetOverloadedShards.
	overloadedShardIDs atomic.Pointer[[]uint32]
}

// NewService registers the namespace, shard and lease methods on the endpoint's server.
func NewService(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.LeaseDuration = max(cmp.Or(options.LeaseDuration, lease.DefaultDuration), 0)
	service := &Service{options: options, metrics: newMetrics(options.Registerer)}
	service.peers = newPeers(service)
	service.registerClientMethods()
	service.registerAdminMethods()
	service.registerPeerMethods()
	service.registerRecoveryMethods()
	service.registerErasureMethods()
	service.registerExtensionRelay()
	service.registerAccessRelay()
	return service
}

// StateMachine is a shard's replica. Package backup wraps it, and multiraft sees
// only the optional interfaces that are listed here.
type StateMachine interface {
	multiraft.StateMachine
	multiraft.Leader
	multiraft.CommitObserver
	multiraft.WriteObserver
	// GetShardRecord is that of namespace.Machine.
	GetShardRecord() *shardpb.ShardRecord
	// ScanMarks visits every block hash in snapshot.
	ScanMarks(snapshot *pebble.Snapshot, minimumFence ids.Epoch, visit func(block.Hash) error) error
}

// NewStateMachine returns the state machine of a shard's replica on this node.
func (s *Service) NewStateMachine(group *multiraft.Group) StateMachine {
	r := &replica{
		Replica: shardleader.NewReplica(group.GetID(), systemRuntime{}.ReadMonotonicClock),
		service: s,
		group:   group,
	}
	s.replicas.Store(group.GetID(), r)
	return r
}

// Close stops the calls that the service makes in the background. Call it after
// the endpoint is closed and before the Raft host is.
func (s *Service) Close() {
	s.peers.close()
}

func (s *Service) getReplica(group ids.GroupID) (*replica, error) {
	if r, found := s.replicas.Load(group); found {
		return r.(*replica), nil
	}
	return nil, s.newNoReplicaError(group)
}

// newNoReplicaError redirects to a replica of group, because a call may have begun before a split created that shard.
func (s *Service) newNoReplicaError(group ids.GroupID) error {
	err := fserr.New(fserr.NotLeader, "this node has no replica of shard %d", group)
	if addresses := s.options.Router.GetReplicaAddresses(group); len(addresses) > 0 {
		err.Redirect = addresses[rand.IntN(len(addresses))]
	}
	return err
}

// getLeader is getLeaderForRecovery, but fails with the kind Unavailable while the shard needs a recovery.
func (s *Service) getLeader(group ids.GroupID) (*leader, error) {
	l, err := s.getLeaderForRecovery(group)
	if err == nil {
		err = l.checkRecovered(l.term)
	}
	return l, err
}

// getLeaderForRecovery fails with the kind NotLeader unless this node leads the shard.
func (s *Service) getLeaderForRecovery(group ids.GroupID) (*leader, error) {
	r, err := s.getReplica(group)
	if err != nil {
		return nil, err
	}
	if l := r.leader.Load(); l != nil {
		return l, nil
	}
	if status := r.group.GetStatus(); status.HasReplica {
		return nil, &fserr.Error{Kind: fserr.NotLeader, Redirect: status.Leader.Address}
	}
	return nil, s.newNoReplicaError(group)
}

// getInodeGroup returns the shard of an inode. A restarted node finds its own
// shards without the cluster map, so they serve while the control group is down.
func (s *Service) getInodeGroup(inode ids.Inode) ids.GroupID {
	group := s.options.Router.GetSlotGroup(inode.Slot())
	if group == ids.ControlGroup {
		s.replicas.Range(func(id, r any) bool {
			if r.(*replica).GetShardRecord().OwnsSlot(inode.Slot()) {
				group = id.(ids.GroupID)
			}
			return group == ids.ControlGroup
		})
	}
	return group
}

// ScanMarks visits every block hash in a snapshot of this node's replica of a
// shard, taken after its fence reached minimumFence. A hash may be visited more
// than once. The replica need not lead; if it lags, ScanMarks waits briefly and
// then fails with the kind Unavailable. After any error the marks are incomplete.
func (s *Service) ScanMarks(
	ctx context.Context, group ids.GroupID, minimumFence ids.Epoch, visit func(hash block.Hash) error,
) error {
	r, err := s.getReplica(group)
	if err != nil {
		return err
	}
	return r.scanMarks(ctx, minimumFence, visit)
}
