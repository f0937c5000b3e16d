package control

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func (t *sessionTracker) recordFormat(id ids.SessionID, newestFormat uint32, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.getReportLocked(id, now).newestFormat = version.DecodeFormat(newestFormat)
}

// listOutdatedSessions returns those of live that have not reported Format2 to this leader.
func (t *sessionTracker) listOutdatedSessions(live []ids.SessionID) []ids.SessionID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(live, func(id ids.SessionID) bool {
		return t.reports[id] != nil && t.reports[id].newestFormat >= version.Format2
	})
}

// hasLoggedFormat reports whether the session stated Format2 or later when it was opened.
func (s *state) hasLoggedFormat(id ids.SessionID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return version.Format(s.sessions[id].GetNewestFormat()) >= version.Format2
}

func (l *leader) checkSessionFormats(
	context.Context, *controlpb.CheckSessionFormatsRequest,
) (*controlpb.CheckSessionFormatsResponse, error) {
	unknown := slices.DeleteFunc(l.state.listLiveSessions(), l.state.hasLoggedFormat)
	if outdated := l.sessions.listOutdatedSessions(unknown); len(outdated) > 0 {
		return nil, fserr.New(fserr.Conflict, "%d sessions, such as session %d, have not reported format version %d",
			len(outdated), outdated[0], version.Format2)
	}
	return &controlpb.CheckSessionFormatsResponse{}, nil
}
