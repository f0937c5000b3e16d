package control

import (
	"context"
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// sessionEndInterval batches the ends of short-lived sessions, each round of
	// which costs a log entry on every shard.
	sessionEndInterval = 100 * time.Millisecond
	// maxSessionsPerRound bounds the work of one such log entry.
	maxSessionsPerRound = 512
)

// checkClientFormat refuses a client before version.OldestPeerRelease, which would discard other clients' saves.
// The kind Conflict makes a running client stop.
func checkClientFormat(field uint32) error {
	if format := version.DecodeFormat(field); format < version.OldestPeerFormat {
		return fserr.New(fserr.Conflict,
			"this client supports only format version %d; upgrade it to release %s or later",
			format, version.OldestPeerRelease)
	}
	return nil
}

func (l *leader) openSession(
	ctx context.Context, request *controlpb.OpenSessionRequest,
) (*controlpb.OpenSessionResponse, error) {
	if err := l.checkIncarnation(ctx, request.Incarnation); err != nil {
		return nil, err
	}
	if err := checkClientFormat(request.NewestFormat); err != nil {
		return nil, err
	}
	if err := controlpb.CheckLength("session name", request.Name); err != nil {
		return nil, err
	}
	if err := l.checkNotReplaced(); err != nil {
		return nil, err
	}
	if err := l.checkNotRolledBack(); err != nil {
		return nil, err
	}
	request.Owner = rpc.GetPeer(ctx).GetSessionOwner()
	request.ExcludesSplits = request.ExcludesSplits && l.getMap().GetClusterVersion() >= version.Format7 &&
		rpc.GetPeer(ctx).Role == pki.RoleAdmin
	certificates := []*controlpb.CertificateRecord{controlpb.NewCertificateRecord(rpc.GetPeerCertificate(ctx))}
	if _, err := l.recordNames(ctx, &controlpb.RecordNamesRequest{Certificates: certificates}); err != nil {
		return nil, err
	}
	result, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_OpenSession{OpenSession: request}})
	if err != nil {
		return nil, err
	}
	response := result.(*controlpb.OpenSessionResponse)
	response.RenewalWaitNanoseconds = int64(getRenewalWait(l.policy.SessionTimeout))
	return response, nil
}

// getRenewalWait returns the longest time for which the leader holds a renewal before it responds.
func getRenewalWait(sessionTimeout time.Duration) time.Duration {
	return min(sessionTimeout/pollsPerTimeout, maxPollWait)
}

func (l *leader) renewSession(
	ctx context.Context, request *controlpb.RenewSessionRequest,
) (*controlpb.RenewSessionResponse, error) {
	if err := l.checkIncarnation(ctx, request.Incarnation); err != nil {
		return nil, err
	}
	if err := checkClientFormat(request.NewestFormat); err != nil {
		return nil, err
	}
	id := ids.SessionID(request.SessionId)
	if _, isLive := l.state.getLiveSessionName(id); !isLive {
		// A deposed leader does not know the sessions of its successor.
		if err := l.confirmLeadership(ctx); err != nil {
			return nil, err
		}
		if request.SessionId < l.getMap().GetRecoveryVersion() {
			// The process may cache file versions whose numbers will be reused.
			return nil, fserr.New(fserr.Conflict, "metadata disks were declared lost; restart this process")
		}
		return nil, fserr.New(fserr.SessionExpired, "session %d has ended", id)
	}
	l.sessions.RecordRenewal(id, ids.Epoch(request.OldestEpoch), l.getElapsed())
	l.sessions.StartRenewalCall(id, l.getElapsed())
	defer func() { l.sessions.FinishRenewalCall(id, l.getElapsed()) }()
	if err := l.clearLoggedIdleTimes(request.SessionId); err != nil {
		return nil, err
	}
	pollCtx, release := l.censuses.ObserveRenewal(ctx, request)
	defer release()
	current, err := l.waitForView(pollCtx, request.WaitNanoseconds, func(current view) bool {
		return uint64(current.epoch) > request.KnownEpoch || current.clusterMap.GetVersion() > request.KnownMapVersion
	})
	if isCensusDue := ctx.Err() == nil && errors.Is(err, context.Canceled); err != nil && !isCensusDue {
		return nil, err
	}
	return &controlpb.RenewSessionResponse{
		Census: l.censuses.GetLatest(),
		Epoch:  uint64(current.epoch), Map: current.clusterMap.GetDelta(request.KnownMapVersion),
	}, nil
}

func (l *leader) closeSession(
	ctx context.Context, request *controlpb.CloseSessionRequest,
) (*controlpb.CloseSessionResponse, error) {
	if err := l.checkIncarnation(ctx, request.Incarnation); err != nil {
		return nil, err
	}
	return &controlpb.CloseSessionResponse{}, l.endSessions(ctx, []uint64{request.SessionId})
}

func (l *leader) endSessions(ctx context.Context, sessions []uint64) error {
	defer watch.Notify(l.sessionEnded)
	_, err := l.propose(ctx, &controlpb.Command{
		Operation: &controlpb.Command_EndSessions{EndSessions: &controlpb.SessionList{Ids: sessions}},
	})
	return err
}

func (l *leader) expireSessions() error {
	live, now := l.state.listLiveSessions(), l.getElapsed()
	l.sessions.UpdateLags(live, l.GetEpoch(), now)
	expired := l.sessions.FindExpired(live, now, l.policy.SessionTimeout, l.getHealth().IsStorageUnreachable())
	if len(expired) == 0 {
		return nil
	}
	for _, id := range expired {
		name, _ := l.state.getLiveSessionName(ids.SessionID(id))
		l.logger.Warn("expiring a session", "session", id, "name", name)
	}
	l.metrics.expiredSessions.Add(float64(len(expired)))
	return l.endSessions(l.ctx, expired)
}

// runSessionEnds makes every shard log the end of each ended session (N1).
func (l *leader) runSessionEnds() {
	for ctxtime.Sleep(l.ctx, sessionEndInterval) {
		if ended, endedBelow := l.state.listEndedSessions(); len(ended) > 0 {
			ended = ended[:min(len(ended), maxSessionsPerRound)]
			l.logFailure("end sessions on the shards", l.propagateSessionEnds(ended, endedBelow))
			continue
		}
		select {
		case <-l.sessionEnded:
		case <-time.After(time.Second):
		case <-l.ctx.Done():
		}
	}
}

func (l *leader) propagateSessionEnds(ended []uint64, endedBelow ids.SessionID) error {
	err := EndSessionsOnShards(l.ctx, l.shards.listCurrent(), ended, endedBelow)
	if err != nil {
		return err
	}
	l.sessions.ForgetSessions(ended)
	_, err = l.propose(l.ctx, &controlpb.Command{
		Operation: &controlpb.Command_ForgetSessions{ForgetSessions: &controlpb.SessionList{Ids: ended}},
	})
	return err
}
