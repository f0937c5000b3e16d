package repair

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// postponement keeps a busy owner from requesting the handoffs that its audits find.
// It applies only to blocks for which holders in distinct failure domains have confirmed three copies.
type postponement struct {
	// isPostponed has the missing blocks that are not requested. lastPostponement is the last time at which it was
	// not empty.
	isPostponed      map[placement.Mark]bool
	lastPostponement time.Time
	// confirmedVersion is the map's repair version at the confirmation of isPostponed.
	confirmedVersion ids.MapVersion
}

// updatePostponedBlocks must precede the requests of a new audit, and the publication of its status.
func (tracker *auditTracker) updatePostponedBlocks(ctx context.Context, isNew bool, now time.Time) {
	clusterMap := tracker.getMap()
	mayPostpone := !tracker.audit.IsRequested && now.Sub(tracker.lastProgress) < maxHandoffDelay &&
		tracker.mayPostponeHandoffs(clusterMap)
	if len(tracker.isPostponed) > 0 {
		tracker.lastPostponement = now
	} else if !isNew {
		return
	}
	// A holder that has lost its disk changes the repair version.
	if !isNew && mayPostpone && tracker.confirmedVersion == clusterMap.RepairVersion() {
		return
	}
	tracker.isPostponed, tracker.lastRequest = make(map[placement.Mark]bool), time.Time{}
	tracker.confirmedVersion = clusterMap.RepairVersion()
	if mayPostpone {
		tracker.postponeConfirmedHandoffs(ctx)
	}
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
