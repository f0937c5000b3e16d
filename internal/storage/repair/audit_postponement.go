package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// postponement keeps a busy owner from requesting the handoffs that its audits find.
//
// Under load every audit finds some, and to confirm their copies each owner would call hundreds of nodes, all at the
// same moment. Every event that takes copies away changes the map's repair version, or is noticed by a holder. So
// between such changes the owner asks the holders only every few minutes, and otherwise presumes handoffs.
type postponement struct {
	// isPostponed has the missing blocks that are not requested. lastPostponement is the last time at which it was
	// not empty.
	isPostponed      map[placement.Mark]bool
	lastPostponement time.Time
	// confirmedVersion is the Version of the last audit without presumptions. They are allowed until confirmationTime.
	confirmedVersion ids.MapVersion
	confirmationTime time.Time
}

// updatePostponedBlocks must precede the requests of a new audit, and the publication of its status.
func (tracker *auditTracker) updatePostponedBlocks(ctx context.Context, isNew bool, now time.Time) {
	clusterMap := tracker.getMap()
	mayPostpone := !tracker.audit.IsRequested && now.Sub(tracker.lastProgress) < maxHandoffDelay &&
		tracker.mayPostponeHandoffs(clusterMap)
	if len(tracker.isPostponed) > 0 {
		if tracker.lastPostponement = now; !mayPostpone {
			tracker.isPostponed, tracker.lastRequest = nil, time.Time{}
		}
	}
	if !isNew {
		return
	}
	tracker.isPostponed = make(map[placement.Mark]bool)
	if mayPostpone && tracker.mayPresumeHandoffs(clusterMap, now) {
		for _, mark := range tracker.audit.Missing {
			tracker.isPostponed[mark] = true
		}
		return
	}
	tracker.confirmedVersion = tracker.audit.Version
	tracker.confirmationTime = now.Add(maxHandoffDelay - rand.N(maxHandoffDelay/2))
	if mayPostpone {
		tracker.postponeConfirmedHandoffs(ctx)
	}
}

func (tracker *auditTracker) mayPresumeHandoffs(clusterMap *placement.Map, now time.Time) bool {
	previous := tracker.auditStatus.Load()
	return tracker.audit.Version != 0 && now.Before(tracker.confirmationTime) &&
		tracker.confirmedVersion >= max(clusterMap.RepairVersion(), 1) &&
		previous.RequestedCount == previous.HandoffCount
}

// postponeConfirmedHandoffs asks the holders for their copies, without a request for repair.
func (tracker *auditTracker) postponeConfirmedHandoffs(ctx context.Context) {
	requests := tracker.planRequests(tracker.audit.Missing)
	for _, request := range requests {
		request.Groups = nil
	}
	holders, _, _ := tracker.sendRequests(ctx, requests) // A holder that fails confirms no copy.
	for mark, nodes := range holders {
		if len(nodes) >= placement.CopyCount {
			tracker.isPostponed[mark] = true
		}
	}
}
