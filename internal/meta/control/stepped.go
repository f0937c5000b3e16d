package control

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/session"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// SteppedState is the control group's state machine without its service, for a
// simulator that supplies the time and the concurrency.
type SteppedState struct{ *state }

// NewSteppedState returns a multiraft.StateMachine.
func NewSteppedState() SteppedState {
	return SteppedState{&state{observeMap: func(*controlpb.ClusterMap) {}}}
}

// GetEpoch returns the epoch that sessions learn.
func (s SteppedState) GetEpoch() ids.Epoch { return s.view.Load().epoch }

// GetMap returns the logged cluster map, or nil.
func (s SteppedState) GetMap() *controlpb.ClusterMap { return s.view.Load().clusterMap }

// GetCycle returns the last completed GC cycle, or nil.
func (s SteppedState) GetCycle() *controlpb.GCCycle { return s.view.Load().cycle }

// IsSessionLive reports whether a session is open and has not ended.
func (s SteppedState) IsSessionLive(id ids.SessionID) bool {
	_, isLive := s.getLiveSessionName(id)
	return isLive
}

// ListEndedSessions returns the sessions whose end some shard may not have
// logged, and an id below which all shards have logged every end.
func (s SteppedState) ListEndedSessions() (ended []uint64, forgottenBelow ids.SessionID) {
	return s.listEndedSessions()
}

// SteppedLeader makes a leader's decisions about sessions during one term.
type SteppedLeader struct{ leader *leader }

// BeginTerm returns a leader to which no session has reported.
func (s SteppedState) BeginTerm() SteppedLeader {
	return SteppedLeader{&leader{state: s.state, sessions: session.NewTracker()}}
}

// RecordRenewal records a session's report at the leader's time now.
func (l SteppedLeader) RecordRenewal(id ids.SessionID, oldestEpoch ids.Epoch, now time.Duration) {
	l.leader.sessions.RecordRenewal(id, oldestEpoch, now)
}

// FindExpiredSessions returns the sessions to end at the leader's time now.
func (l SteppedLeader) FindExpiredSessions(now, timeout time.Duration) []uint64 {
	return l.leader.sessions.FindExpired(l.leader.state.listLiveSessions(), now, timeout, false)
}

// ComputeHorizon returns the lowest epoch of any live session (G4).
func (l SteppedLeader) ComputeHorizon() ids.Epoch {
	horizon, _ := l.leader.computeHorizon()
	return horizon
}
