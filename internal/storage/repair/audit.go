package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// auditCheckInterval is the period at which missing blocks are looked up again.
	auditCheckInterval = time.Second
	// auditRequestInterval separates the requests for the same missing blocks.
	auditRequestInterval    = 10 * time.Second
	auditRequestConcurrency = 16
	// After handoffStallTimeout in which no missing block arrived, none counts as a handoff.
	handoffStallTimeout = time.Minute
)

// Audit is the result of comparing the node's groups with the marks of a GC cycle.
type Audit struct {
	// Missing holds the marks of the referenced blocks that the node owns and lacks.
	Missing []placement.Mark
	// CycleEpoch identifies the cycle.
	CycleEpoch ids.Epoch
	// Version is the map version at which the cycle began, or 0 if Missing is incomplete.
	Version ids.MapVersion
	// IsRequested is set if an operator waits for the cycle.
	IsRequested bool

	// counted is the result of SetAudit.
	counted chan struct{}
}

// AuditStatus counts the blocks of the last audit that are still missing.
type AuditStatus struct {
	// RequestedCount is the number of referenced blocks that the node owns and lacks.
	// A full node omits those that another node has.
	RequestedCount int64
	// HandoffCount is the number of those that have three copies on other nodes, as after a
	// hedged put. A holder whose copy is corrupt counts the block in its own DegradedCount.
	HandoffCount int64
	// UnavailableCount is the number of requested blocks that no node which answered has.
	UnavailableCount int64
	// AuditedVersion is the map version of the audit if RequestedCount is complete, and otherwise 0.
	AuditedVersion ids.MapVersion
}

// SetAudit replaces the last audit. Its blocks count as requested until they arrive. The returned
// channel closes once GetStatus counts them, unless another audit replaces this one first.
func (repairer *Repairer) SetAudit(audit Audit) (counted <-chan struct{}) {
	audit.counted = make(chan struct{})
	repairer.lastAudit.Store(audit)
	return audit.counted
}

// auditTracker follows the missing blocks of the last audit. One goroutine uses it.
type auditTracker struct {
	*Repairer
	audit Audit
	// holders has the nodes that confirmed each mark at lastRequest, without redundant ones (B1).
	holders          map[placement.Mark][]*placement.Node
	unavailableCount int
	lastRequest      time.Time
	// lastProgress is the last time at which a block arrived or none was missing.
	lastProgress time.Time
	postponement
}

// runAudits asks the other holders for the blocks that stay missing. A mark is
// only a prefix of a hash, so the node cannot fetch such a block itself.
func (repairer *Repairer) runAudits(ctx context.Context) {
	tracker := auditTracker{Repairer: repairer}
	for ctx.Err() == nil {
		latest, replaced := repairer.lastAudit.Watch()
		tracker.updateStatus(ctx, latest, time.Now())
		var check <-chan time.Time
		if len(tracker.audit.Missing) > 0 {
			check = time.After(auditCheckInterval)
		}
		select {
		case <-ctx.Done():
		case <-replaced:
		case <-check:
		}
	}
}

// updateStatus publishes the AuditStatus at the time now. If latest is a new audit, it asks the
// holders first, so that a handoff never appears as a lack of copies.
func (tracker *auditTracker) updateStatus(ctx context.Context, latest Audit, now time.Time) {
	tracker.removeArrivedBlocks(now)
	isNew := latest.counted != tracker.audit.counted
	if isNew {
		tracker.audit = latest
		defer close(latest.counted)
	}
	tracker.updatePostponedBlocks(ctx, isNew, now)
	if len(tracker.audit.Missing) > 0 && (isNew || now.Sub(tracker.lastRequest) >= auditRequestInterval) {
		tracker.requestRepair(ctx, now)
	}
	tracker.unavailableCount = min(tracker.unavailableCount, len(tracker.audit.Missing))
	tracker.auditStatus.Store(AuditStatus{
		RequestedCount:   int64(len(tracker.audit.Missing)),
		HandoffCount:     tracker.countHandoffs(now),
		UnavailableCount: int64(tracker.unavailableCount),
		AuditedVersion:   tracker.audit.Version,
	})
}

// countHandoffs returns 0 for an incomplete audit, whose omitted blocks may lack copies.
func (tracker *auditTracker) countHandoffs(now time.Time) (count int64) {
	stallDuration := min(now.Sub(tracker.lastProgress), now.Sub(tracker.lastPostponement))
	if tracker.audit.Version == 0 || stallDuration >= handoffStallTimeout {
		return 0
	}
	for _, mark := range tracker.audit.Missing {
		if tracker.isPostponed[mark] || len(tracker.holders[mark]) >= placement.CopyCount {
			count++
		}
	}
	return count
}

func (repairer *Repairer) isFull() bool {
	usage, err := repairer.options.Store.GetUsage()
	return err == nil && storagepb.IsFull(uint64(usage.AvailableBytes))
}

// removeArrivedBlocks removes from the audit the blocks that the node has, or no longer owns.
func (tracker *auditTracker) removeArrivedBlocks(now time.Time) {
	clusterMap := tracker.getMap()
	missing := slices.DeleteFunc(slices.Clone(tracker.audit.Missing), func(mark placement.Mark) bool {
		return tracker.hasMark(mark) || !tracker.isOwner(clusterMap, mark.Group())
	})
	if len(missing) == 0 || len(missing) < len(tracker.audit.Missing) {
		tracker.lastProgress = now
	}
	tracker.audit.Missing = missing
}

// requestRepair asks the holders for the missing blocks. Those that none confirms count as
// unavailable if all holders answered, and none can have swept them in a later cycle.
func (tracker *auditTracker) requestRepair(ctx context.Context, now time.Time) {
	isPostponed := func(mark placement.Mark) bool { return tracker.isPostponed[mark] }
	requested := slices.DeleteFunc(slices.Clone(tracker.audit.Missing), isPostponed)
	holders, latestEpoch, err := tracker.sendRequests(ctx, tracker.planRequests(requested))
	if len(requested) > 0 {
		tracker.options.Logger.Info("requested referenced blocks that this node lacks",
			"count", len(requested), "found_count", len(holders), "error", err)
	}
	tracker.holders, tracker.lastRequest = holders, now
	// A holder may have dropped its copy of a block that has arrived meanwhile.
	tracker.removeArrivedBlocks(now)
	isHeld := func(mark placement.Mark) bool { return len(holders[mark]) > 0 || isPostponed(mark) }
	unheld := slices.DeleteFunc(slices.Clone(tracker.audit.Missing), isHeld)
	if err == nil && latestEpoch == tracker.audit.CycleEpoch {
		tracker.unavailableCount = len(unheld)
	}
	if tracker.isFull() {
		// The holders keep offering the others, and count those that are degraded.
		tracker.audit.Missing = unheld
	}
}

// sendRequests returns the nodes that confirmed each mark, and the latest GC cycle that any of them knows.
func (tracker *auditTracker) sendRequests(
	ctx context.Context, requests map[*placement.Node]*storagepb.RequestRepairRequest,
) (map[placement.Mark][]*placement.Node, ids.Epoch, error) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(auditRequestConcurrency)
	var mu sync.Mutex
	clusterMap, latestEpoch := tracker.getMap(), tracker.audit.CycleEpoch
	holders := make(map[placement.Mark][]*placement.Node)
	for holder, request := range requests {
		isRedundant := func(other *placement.Node) bool { return clusterMap.AreRedundant(holder, other) }
		calls.Go(func() error {
			response, err := storagepb.RequestRepair.Call(ctx, tracker.options.Pool, holder.Address, request)
			mu.Lock()
			defer mu.Unlock()
			latestEpoch = max(latestEpoch, ids.Epoch(response.GetCycleEpoch()))
			for _, stored := range response.GetStoredMarks() {
				if mark := placement.Mark(stored); !slices.ContainsFunc(holders[mark], isRedundant) {
					holders[mark] = append(holders[mark], holder)
				}
			}
			return err
		})
	}
	err := calls.Wait()
	return holders, latestEpoch, err
}

func (repairer *Repairer) planRequests(missing []placement.Mark) map[*placement.Node]*storagepb.RequestRepairRequest {
	groupMarks := make(map[placement.Group][]uint64)
	for _, mark := range missing {
		groupMarks[mark.Group()] = append(groupMarks[mark.Group()], uint64(mark))
	}
	clusterMap := repairer.getMap()
	requests := make(map[*placement.Node]*storagepb.RequestRepairRequest)
	for group, marks := range groupMarks {
		for _, holder := range clusterMap.GetHolders(group) {
			if !holder.Down && !repairer.isSelf(holder) {
				request := cmp.Or(requests[holder], new(storagepb.RequestRepairRequest))
				request.Groups, request.Marks = append(request.Groups, uint32(group)), append(request.Marks, marks...)
				requests[holder] = request
			}
		}
	}
	return requests
}

// HandleRequestRepair serves storagepb.RequestRepair.
func (repairer *Repairer) HandleRequestRepair(
	_ context.Context, request *storagepb.RequestRepairRequest,
) (*storagepb.RequestRepairResponse, error) {
	for _, group := range request.Groups {
		if group >= placement.GroupCount {
			return nil, fserr.New(fserr.Invalid, "placement group %d is not below %d", group, placement.GroupCount)
		}
		repairer.MarkDirty(placement.Group(group))
	}
	isAbsent := func(mark uint64) bool { return !repairer.hasMark(placement.Mark(mark)) }
	stored := slices.DeleteFunc(request.Marks, isAbsent)
	return &storagepb.RequestRepairResponse{
		StoredMarks: stored, CycleEpoch: uint64(repairer.options.GetCycleEpoch()),
	}, nil
}

func (repairer *Repairer) hasMark(mark placement.Mark) bool {
	isStored, err := repairer.options.Store.HasMark(mark)
	return err == nil && isStored
}
