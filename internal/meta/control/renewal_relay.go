package control

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// renewalRelay collects the sessions whose renewals reach a node that is not the
// leader. A client that cannot reach the leader keeps asking the other nodes, so
// they can tell the leader that it is alive. The zero value is ready.
type renewalRelay struct {
	mu       sync.Mutex
	sessions map[uint64]struct{}
}

func (r *renewalRelay) addSession(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sessions == nil {
		r.sessions = make(map[uint64]struct{})
	}
	if len(r.sessions) < maxSessionCount {
		r.sessions[id] = struct{}{}
	}
}

func (r *renewalRelay) takeSessions() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.sessions)
	return slices.Collect(maps.Keys(r.sessions))
}

func (s *Service) renewSession(
	ctx context.Context, request *controlpb.RenewSessionRequest,
) (*controlpb.RenewSessionResponse, error) {
	clusterMap := s.options.Client.GetMap()
	if s.leader.Load() == nil && clusterMap != nil && clusterMap.Record().GetIncarnation() == request.Incarnation {
		s.relay.addSession(request.SessionId)
	}
	return serveOnLeader(s, (*leader).renewSession)(ctx, request)
}

// RelayRenewals tells the leader of the renewals that this node has redirected,
// until ctx ends.
func (s *Service) RelayRenewals(ctx context.Context) {
	for ctxtime.Sleep(ctx, s.options.Policy.SessionTimeout/(2*pollsPerTimeout)) {
		request := &controlpb.RelayRenewalsRequest{SessionIds: s.relay.takeSessions()}
		if len(request.SessionIds) == 0 {
			continue
		}
		if _, err := controlclient.Call(ctx, s.options.Client, controlpb.RelayRenewals, request); err != nil {
			s.options.Logger.Debug("cannot relay session renewals", "error", err)
		}
	}
}

func (l *leader) receiveRelayedRenewals(
	_ context.Context, request *controlpb.RelayRenewalsRequest,
) (*controlpb.RelayRenewalsResponse, error) {
	l.sessions.RecordRelayedRenewals(request.SessionIds, l.getElapsed())
	return &controlpb.RelayRenewalsResponse{}, l.clearLoggedIdleTimes(request.SessionIds...)
}
