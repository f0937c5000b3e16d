package control

import (
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
)

// checkRenewals names the clients that are cut off or congested, and so cannot report their links.
func (l *leader) checkRenewals(p *problem.List) {
	timeout := l.policy.SessionTimeout
	overdue, late := l.sessions.ListUnresponsive(l.getElapsed(), timeout, getRenewalWait(timeout))
	problem.ReportNames(p.AddWarning, "clients have stopped renewing their sessions", l.listSessionNames(overdue),
		"check those machines and their links; the sessions and their locks expire by themselves")
	problem.ReportNames(p.AddWarning, "clients respond far more slowly than the others", l.listSessionNames(late),
		"check the load of those machines and the bandwidth of their links")
}

// listSessionNames returns the distinct names of the live sessions among sessions, quoted and sorted.
func (l *leader) listSessionNames(sessions []ids.SessionID) (names []string) {
	for _, id := range sessions {
		if name, isLive := l.state.getLiveSessionName(id); isLive {
			names = append(names, fmt.Sprintf("%.64q", name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
