package control

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/session"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// loggedIdleTimes is the last controlpb.IdleTimes that a replica has applied. It is not stored, and affects no result
// of a command. Without it, a new leader restarts the expiry timers.
type loggedIdleTimes struct {
	bySession map[ids.SessionID]time.Duration
	lastIndex uint64
	// skippedCount is the number of later log entries without a command. Every term begins with one.
	skippedCount uint64
}

// observeCommand must get every command. idleTimes is nil for most.
func (l *loggedIdleTimes) observeCommand(index uint64, idleTimes *controlpb.IdleTimes) {
	l.skippedCount, l.lastIndex = l.skippedCount+index-l.lastIndex-1, index
	if idleTimes == nil {
		return
	}
	// A leader in between may have acknowledged renewals without knowing the times.
	if !idleTimes.IsInheritance || l.skippedCount != 1 {
		l.bySession = make(map[ids.SessionID]time.Duration)
		for _, idle := range idleTimes.Sessions {
			l.bySession[ids.SessionID(idle.Id)] = time.Duration(idle.Nanoseconds)
		}
	}
	l.skippedCount = 0
}

// getIdleTimes returns a map that is never modified.
func (s *state) getIdleTimes() map[ids.SessionID]time.Duration {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.idleTimes.bySession
}

func (l *leader) proposeIdleTimes(idleTimes *controlpb.IdleTimes) error {
	return l.proposeTimers(&controlpb.Command{IdleTimes: idleTimes})
}

// proposeTimers logs command, which has no operation, and only fields that replicas keep in memory.
func (l *leader) proposeTimers(command *controlpb.Command) error {
	// Earlier releases stop at an unknown operation. This one changes nothing.
	command.Operation = &controlpb.Command_ForgetSessions{ForgetSessions: new(controlpb.SessionList)}
	_, err := l.propose(l.ctx, command)
	return err
}

// inheritIdleTimes must succeed before the leader serves a renewal.
func (l *leader) inheritIdleTimes() error {
	if len(l.state.getIdleTimes()) == 0 {
		return nil
	}
	err := l.proposeIdleTimes(&controlpb.IdleTimes{IsInheritance: true})
	if err == nil {
		l.sessions.InheritIdleTimes(l.state.getIdleTimes())
	}
	return err
}

func (l *leader) runIdleTimeLogging() {
	const entriesPerFailoverDelay = 3
	for ctxtime.Sleep(l.ctx, session.GetFailoverDelay(l.policy.SessionTimeout)/entriesPerFailoverDelay) {
		l.idleTimesMu.Lock()
		l.logFailure("log the idle times of sessions", l.logIdleTimesLocked())
		l.idleTimesMu.Unlock()
	}
}

func (l *leader) logIdleTimesLocked() error {
	return l.sessions.LogIdleTimes(l.state.listLiveSessions(), l.getElapsed(), l.policy.SessionTimeout,
		func(bySession map[ids.SessionID]time.Duration) error {
			idleTimes := new(controlpb.IdleTimes)
			for id, idleTime := range bySession {
				idle := &controlpb.IdleSession{Id: uint64(id), Nanoseconds: int64(idleTime)}
				idleTimes.Sessions = append(idleTimes.Sessions, idle)
			}
			return l.proposeIdleTimes(idleTimes)
		})
}

// clearLoggedIdleTimes returns once no successor can inherit an idle time of sessions, which have just renewed.
func (l *leader) clearLoggedIdleTimes(sessions ...uint64) error {
	if !l.sessions.IsLogged(sessions...) {
		return nil
	}
	l.idleTimesMu.Lock()
	defer l.idleTimesMu.Unlock()
	if !l.sessions.IsLogged(sessions...) {
		return nil // One entry serves all renewals that have waited for the mutex.
	}
	return l.logIdleTimesLocked()
}
