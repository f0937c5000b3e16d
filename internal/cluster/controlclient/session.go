package controlclient

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// epochGracePeriod is how long PinAt still accepts an epoch after the next
	// one arrived. It is an optimization; safety does not depend on it.
	epochGracePeriod = time.Second
	// laggingPollWait limits a renewal while a pin holds the horizon back, so
	// that its release is reported sooner.
	laggingPollWait = 400 * time.Millisecond
	closeTimeout    = 2 * time.Second
)

// SessionState is the identity of a session and the latest epoch that it knows.
type SessionState struct {
	ID    ids.SessionID
	Epoch ids.Epoch
}

// Session is a client's session, which is also its upload lease. It renews
// itself, and opens a replacement with a new id when it has expired. It is safe
// for concurrent use.
type Session struct {
	excludesSplits bool
	client         *Client
	name           string
	// incarnation is that of the map at OpenSession.
	incarnation string
	pins        pinTable
	writers     openWriters
	// After OpenSession, only the renewal goroutine changes state and renewalWait.
	state       watch.Value[SessionState]
	renewalWait time.Duration

	cancel context.CancelFunc
	done   chan struct{}
}

// OpenSession fetches the map and opens a session. name identifies the client
// to operators. ctx limits only the opening.
func (c *Client) OpenSession(ctx context.Context, name string) (*Session, error) {
	return c.openSession(ctx, &Session{name: name})
}

func (c *Client) openSession(ctx context.Context, session *Session) (*Session, error) {
	session.client, session.done = c, make(chan struct{})
	session.pins.counts, session.writers.handleCounts = make(map[ids.Epoch]int), make(map[uint64]int)
	clusterMap, err := c.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	session.incarnation = clusterMap.Record().GetIncarnation()
	if err := session.open(ctx); err != nil {
		return nil, err
	}
	ctx, session.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go session.runRenewals(ctx)
	return session, nil
}

// ID returns the id of the current session.
func (s *Session) ID() ids.SessionID { return s.state.Load().ID }

// GetEpoch returns the latest epoch that the session knows, without pinning it.
func (s *Session) GetEpoch() ids.Epoch { return s.state.Load().Epoch }

// Watch returns the state and a channel that closes when the epoch advances or
// the session is replaced.
func (s *Session) Watch() (SessionState, <-chan struct{}) { return s.state.Watch() }

// Pin pins the latest epoch.
func (s *Session) Pin() *Pin { return s.pins.pinCurrent() }

// PinAt pins an epoch that the caller noted earlier with Epoch. It fails if the
// session may have reported a later one, which happens no sooner than one
// second after the epoch advanced, unless the session was replaced.
func (s *Session) PinAt(epoch ids.Epoch) (*Pin, bool) { return s.pins.pinEpoch(epoch) }

// WaitForReplacement returns the id of a session that replaced the one that a
// shard refused with fserr.SessionExpired.
func (s *Session) WaitForReplacement(ctx context.Context, expired ids.SessionID) (ids.SessionID, error) {
	state, err := s.state.WaitUntil(ctx, func(state SessionState) bool { return state.ID != expired })
	return state.ID, err
}

// Close ends the session, which frees its locks and holds. If the control group
// does not answer within two seconds, the session is left to expire.
func (s *Session) Close() error {
	s.cancel()
	<-s.done
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_, err := Call(ctx, s.client, controlpb.CloseSession, &controlpb.CloseSessionRequest{
		SessionId: uint64(s.ID()), Incarnation: s.incarnation,
	})
	return err
}

func (s *Session) open(ctx context.Context) error {
	response, err := Call(ctx, s.client, controlpb.OpenSession, &controlpb.OpenSessionRequest{
		Name: s.name, Nonce: rand.Uint64(), Incarnation: s.incarnation, NewestFormat: uint32(version.NewestFormat),
		ExcludesSplits: s.excludesSplits,
	})
	if err != nil {
		return err
	}
	s.renewalWait = time.Duration(response.RenewalWaitNanoseconds)
	s.pins.reset(ids.Epoch(response.Epoch))
	s.state.Store(SessionState{ID: ids.SessionID(response.SessionId), Epoch: ids.Epoch(response.Epoch)})
	return nil
}

func (s *Session) runRenewals(ctx context.Context) {
	defer close(s.done)
	for ctx.Err() == nil {
		err := s.renew(ctx, controlpb.RenewSession)
		if fserr.Is(err, fserr.Conflict) {
			err = s.confirmConflict(ctx, err)
		}
		if fserr.Is(err, fserr.SessionExpired) {
			s.client.logger.Warn("session expired, opening a replacement", "session", s.ID())
			err = s.open(ctx)
		}
		if fserr.Is(err, fserr.Conflict) {
			// The process's caches and open files no longer mean what they did.
			s.client.logger.Error("the session cannot continue, and all further calls fail", "error", err)
			s.client.endpoint.Pool.Close()
			return
		}
		s.client.pauseAfterFailure(ctx, "renew the session", err)
	}
}

func (s *Session) renew(ctx context.Context, method *renewalMethod) error {
	state := s.state.Load()
	oldestEpoch, wait := s.pins.raiseFloor(), s.renewalWait
	if oldestEpoch < state.Epoch {
		wait = min(wait, laggingPollWait)
	}
	response, err := Poll(ctx, s.client, method, &controlpb.RenewSessionRequest{
		SessionId:       uint64(state.ID),
		OldestEpoch:     uint64(oldestEpoch),
		KnownEpoch:      uint64(state.Epoch),
		KnownMapVersion: s.client.getMapVersion(),
		WaitNanoseconds: int64(wait),
		NewestFormat:    uint32(version.NewestFormat),
		Incarnation:     s.incarnation,
		KnownCensus:     new(s.writers.census),
		CensusAnswer:    s.writers.getAnswer(),
	})
	if err != nil {
		return err
	}
	s.writers.observeCensus(response.Census)
	if epoch := ids.Epoch(response.Epoch); epoch > state.Epoch {
		time.AfterFunc(epochGracePeriod, s.Pin().Release)
		s.pins.advanceEpoch(epoch)
		s.state.Store(SessionState{ID: state.ID, Epoch: epoch})
	}
	return s.client.ApplyMap(response.Map)
}
