// Package control implements the control group: the cluster map, the sessions
// and the GC epoch. It is off the data path.
//
// The replicated state is small and makes no decisions. The leader keeps
// heartbeats and renewals in memory, decides, and logs only changes. A new
// leader starts with no reports and restarts every timer (G4). Timers count
// ticks in which the leader ran and had a majority, so a paused or cut-off
// leader expires nothing.
package control

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// maxPollWait bounds how long a long poll is held.
	maxPollWait = 10 * time.Second
	// A renewal or heartbeat is held for at most 1/pollsPerTimeout of the time
	// after which its sender would count as dead.
	pollsPerTimeout = 5
)

// Policy holds the tunables of the control leader. A zero field selects its
// default.
type Policy struct {
	// SessionTimeout ends a session that is not renewed. The default is 30 s.
	SessionTimeout time.Duration
	// DownTimeout marks an unresponsive storage node as down in the map. The default is
	// 15 s: clients avoid a slow node by themselves, and each change of state
	// costs a map version and a repair pass.
	DownTimeout time.Duration
	// OutTimeout moves the blocks of an unresponsive storage node to other nodes. The
	// default is 1 min.
	OutTimeout time.Duration
	// DomainOutTimeout replaces OutTimeout for an outage whose repair would fill the
	// other nodes. The default is 10 times OutTimeout, which allows for a reboot.
	DomainOutTimeout time.Duration
	// GCInterval is the minimum pause between GC cycles. The default is 30 s.
	GCInterval time.Duration
	// Retention is how long replaced and deleted versions are kept while space
	// lasts. The default is 24 h, and a negative value keeps none.
	Retention time.Duration
}

func (p Policy) applyDefaults() Policy {
	outTimeout := cmp.Or(p.OutTimeout, time.Minute)
	return Policy{
		SessionTimeout:   cmp.Or(p.SessionTimeout, 30*time.Second),
		DownTimeout:      cmp.Or(p.DownTimeout, 15*time.Second),
		OutTimeout:       outTimeout,
		DomainOutTimeout: cmp.Or(p.DomainOutTimeout, 10*outTimeout),
		GCInterval:       cmp.Or(p.GCInterval, 30*time.Second),
		Retention:        max(cmp.Or(p.Retention, 24*time.Hour), 0),
	}
}

func (p Policy) getStorageTimeouts() membership.Timeouts {
	return membership.Timeouts{
		DownTimeout: p.DownTimeout, OutTimeout: p.OutTimeout, DomainOutTimeout: p.DomainOutTimeout,
	}
}

// Options configures a Service.
type Options struct {
	Policy Policy
	// InitialLayout goes into the first map, if this node is the first leader.
	InitialLayout *controlpb.MetadataLayout
	// Address is the node's own.
	Address string
	// GetRaftClusterID returns the cluster to which the node's data directory belongs, or 0.
	GetRaftClusterID func() uint64
	// Client is the node's map cache, which the service reads and updates.
	Client     *controlclient.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service serves the control methods on one metadata node, whether or not the
// node has a replica of the control group.
type Service struct {
	*state
	Confirmation Confirmation

	options Options
	metrics *metrics
	links   *nodehealth.LinkMonitor
	relay   renewalRelay
	// isOverloaded is from the latest diagnosis of links.
	isOverloaded atomic.Bool
	// group is nil until the node has a replica, and leader unless it leads.
	group  atomic.Pointer[multiraft.Group]
	leader atomic.Pointer[leader]
}

// NewService registers the control methods on server.
func NewService(server *rpc.Server, options Options) *Service {
	options.Policy = options.Policy.applyDefaults()
	s := &Service{options: options, links: nodehealth.NewLinkMonitor()}
	s.state = &state{observeMap: s.installMap}
	s.metrics = newMetrics(options.Registerer, s)

	controlpb.GetMap.Handle(server, s.getMap)
	controlpb.AnnounceMap.Handle(server, s.receiveAnnouncedMap)
	controlpb.OpenSession.Handle(server, serveOnLeader(s, (*leader).openSession))
	controlpb.RenewSession.Handle(server, s.renewSession)
	controlpb.RelayRenewals.Handle(server, serveOnLeader(s, (*leader).receiveRelayedRenewals))
	controlpb.ReportClock.Handle(server, serveOnLeader(s, (*leader).receiveClockReport))
	controlpb.CloseSession.Handle(server, serveOnLeader(s, (*leader).closeSession))
	controlpb.RegisterStorage.Handle(server, serveOnLeader(s, (*leader).registerStorage))
	controlpb.Heartbeat.Handle(server, serveOnLeader(s, (*leader).receiveStorageHeartbeat))
	controlpb.MetadataHeartbeat.Handle(server, serveOnLeader(s, (*leader).receiveMetadataHeartbeat))
	controlpb.ListOpenWriters.Handle(server, serveOnLeader(s, (*leader).listOpenWriters))
	controlpb.GetUsage.Handle(server, serveOnLeader(s, (*leader).getUsage))
	controlpb.GetStatus.Handle(server, serveOnLeader(s, (*leader).getConfirmedStatus))
	controlpb.SetNodeState.Handle(server, serveOnLeader(s, (*leader).setNodeState))
	controlpb.SetReplicaCount.Handle(server, serveOnLeader(s, (*leader).setReplicaCount))
	controlpb.GrowShards.Handle(server, serveOnLeader(s, (*leader).growShards))
	controlpb.CommitSplit.Handle(server, serveOnLeader(s, (*leader).commitSplit))
	controlpb.SetCoding.Handle(server, serveOnLeader(s, (*leader).setCoding))
	controlpb.SetLimit.Handle(server, serveOnLeader(s, (*leader).setLimit))
	controlpb.ListLimits.Handle(server, serveOnLeader(s, (*leader).listLimits))
	controlpb.ShareLimits.Handle(server, serveOnLeader(s, (*leader).shareLimits))
	controlpb.RevokeName.Handle(server, serveOnLeader(s, (*leader).revokeName))
	controlpb.RecordNames.Handle(server, serveOnLeader(s, (*leader).recordNames))
	controlpb.ListCertificates.Handle(server, serveOnLeader(s, (*leader).listCertificates))
	controlpb.CheckSessionOwner.Handle(server, serveOnLeader(s, (*leader).checkSessionOwner))
	controlpb.ReportDiskCache.Handle(server, serveOnLeader(s, (*leader).reportDiskCache))
	controlpb.PurgeDiskCaches.Handle(server, serveOnLeader(s, (*leader).purgeDiskCaches))
	controlpb.RunGC.Handle(server, serveOnLeader(s, (*leader).pollCollection))
	controlpb.ResumeGC.Handle(server, serveOnLeader(s, (*leader).resumeSweeps))
	controlpb.AdoptCluster.Handle(server, serveOnLeader(s, (*leader).adoptCluster))
	s.registerLinkMethods(server)
	return s
}

// NewStateMachine returns the state machine of the node's control replica.
func (s *Service) NewStateMachine(group *multiraft.Group) multiraft.StateMachine {
	s.group.Store(group)
	return s
}

func (s *Service) installMap(clusterMap *controlpb.ClusterMap) {
	if err := s.options.Client.ApplyMap(clusterMap); err != nil {
		s.options.Logger.Error("cannot install the logged cluster map", "error", err)
	}
}

// serveOnLeader returns a handler that calls method on the leader, with a
// context that also ends with the leader's term.
func serveOnLeader[Request, Response any](
	s *Service, method func(*leader, context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		current := s.leader.Load()
		if current == nil {
			return nil, s.newRedirect()
		}
		// Renewals and heartbeats do not confirm the leadership, and would never reach a successor.
		if current.group.IsBlocked() {
			return nil, fserr.New(fserr.Unavailable, "the Raft host of this node is blocked")
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(current.ctx, cancel)()
		return method(current, ctx, request)
	}
}

func (s *Service) newRedirect() error {
	redirect := fserr.New(fserr.NotLeader, "this node does not lead the control group")
	if group := s.group.Load(); group != nil {
		redirect.Redirect = group.GetStatus().Leader.Address
	} else if s.options.Client.GetMap() == nil && s.options.GetRaftClusterID() == 0 {
		redirect.Message = "this node has no data; it waits for its peers, or for 'vulcan backup restore'"
	}
	// A node without a replica never learns the leader. Unless it names a replica,
	// a caller has to try every other metadata node of a large cluster first.
	if clusterMap := s.options.Client.GetMap(); redirect.Redirect == "" && clusterMap != nil {
		if replicas := clusterMap.GetReplicaAddresses(ids.ControlGroup); !slices.Contains(replicas, s.options.Address) {
			redirect.Redirect = replicas[rand.IntN(len(replicas))]
		}
	}
	return redirect
}

func (s *Service) getMap(ctx context.Context, request *controlpb.GetMapRequest) (*controlpb.GetMapResponse, error) {
	if request.RaftClusterId != 0 && request.RaftClusterId != s.options.GetRaftClusterID() {
		return nil, fserr.New(fserr.Unavailable,
			"the data directories of the caller and of the node at %s belong to different clusters", s.options.Address)
	}
	if request.Linearizable {
		current := s.leader.Load()
		if current == nil {
			return nil, s.newRedirect()
		}
		if err := current.confirmLeadership(ctx); err != nil {
			return nil, err
		}
	}
	cached, changed := s.options.Client.WatchMap()
	if cached == nil {
		return nil, s.newRedirect()
	}
	if request.IsHeaderOnly {
		return &controlpb.GetMapResponse{Map: cached.Record().CopyHeader()}, nil
	}
	if uint64(cached.Version()) <= request.KnownVersion && request.WaitNanoseconds > 0 {
		ctx, cancel := limitPoll(ctx, request.WaitNanoseconds)
		defer cancel()
		select {
		case <-changed:
		case <-ctx.Done():
			// This node may be cut off, so the caller should ask another.
			return nil, fserr.New(fserr.Unavailable, "this node has no map after version %d", request.KnownVersion)
		}
	}
	return &controlpb.GetMapResponse{Map: s.options.Client.GetMap().Record().GetDelta(request.KnownVersion)}, nil
}

// limitPoll returns a context that ends when a long poll is to be answered.
func limitPoll(ctx context.Context, waitNanoseconds int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, min(time.Duration(waitNanoseconds), maxPollWait))
}
