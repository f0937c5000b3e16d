package control

import (
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
)

// Only the audit that ends a sweep finds a block without any copy, and a storage node keeps its result in memory.

func (s *state) getAdoptionEpoch() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.adoptionEpoch
}

// isFirstAuditDue reports whether no cycle has followed the last restore or recovery.
func (l *leader) isFirstAuditDue() bool {
	return l.state.getAdoptionEpoch() != 0 && l.state.view.Load().cycle == nil
}

// checkAudits adds an error while a block may have no owner that has audited it.
func (l *leader) checkAudits(problems *problem.List, current nodehealth.Snapshot) {
	adoptionEpoch := l.state.getAdoptionEpoch()
	if adoptionEpoch == 0 && l.state.view.Load().cycle == nil {
		return
	}
	var unaudited []string
	for _, storage := range current.Storage {
		if storage.IsUp && storage.Node.HasWeight() && storage.Report.GetSweptEpoch() <= adoptionEpoch {
			unaudited = append(unaudited, storage.Node.Name)
		}
	}
	if len(unaudited) >= placement.CopyCount {
		problem.ReportNames(problems.AddError, "storage nodes have not yet checked that their blocks exist", unaudited,
			"wait for the next GC cycle")
	}
}
