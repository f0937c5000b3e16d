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
)

// Audit is the result of comparing the node's groups with the marks of a GC cycle.
type Audit struct {
	// Missing holds the marks of the referenced blocks that the node owns and lacks.
	Missing []placement.Mark
	// CycleEpoch identifies the cycle.
	CycleEpoch ids.Epoch
	// Version is the map version at which the cycle began, or 0 if Missing is incomplete.
	Version ids.MapVersion
}

// SetAudit replaces the last audit. Its blocks count as requested until they arrive.
func (repairer *Repairer) SetAudit(audit Audit) {
	repairer.lastAudit.Store(audit)
}

// runAudits asks the other holders for the blocks that stay missing. A mark is
// only a prefix of a hash, so the node cannot fetch such a block itself.
func (repairer *Repairer) runAudits(ctx context.Context) {
	// A ticker, unlike a timer, fires even if new audits keep arriving.
	ticker := time.NewTicker(auditCheckInterval)
	defer ticker.Stop()
	audit, replaced := repairer.lastAudit.Watch()
	var lastRequest time.Time
	// areHoldersAsked is set once audit omits the blocks that other nodes keep for this full node.
	var areHoldersAsked bool
	for {
		select {
		case <-ctx.Done():
			return
		case <-replaced:
			audit, replaced = repairer.lastAudit.Watch()
			areHoldersAsked = false
		case <-ticker.C:
			audit.Missing = repairer.filterMissing(audit.Missing)
			if len(audit.Missing) > 0 && time.Since(lastRequest) >= auditRequestInterval {
				lastRequest = time.Now()
				unheld := repairer.requestRepair(ctx, audit)
				if areHoldersAsked = repairer.isFull(); areHoldersAsked {
					// The holders keep offering the others, and count those that are degraded.
					audit.Missing = unheld
				}
			}
		}
		repairer.unavailableCount.Store(min(repairer.unavailableCount.Load(), int64(len(audit.Missing))))
		if len(audit.Missing) == 0 || areHoldersAsked || !repairer.isFull() {
			repairer.requestedCount.Store(int64(len(audit.Missing)))
			repairer.auditedVersion.Store(uint64(audit.Version))
		}
	}
}

func (repairer *Repairer) isFull() bool {
	usage, err := repairer.options.Store.GetUsage()
	return err == nil && storagepb.IsFull(uint64(usage.AvailableBytes))
}

func (repairer *Repairer) filterMissing(marks []placement.Mark) []placement.Mark {
	clusterMap := repairer.getMap()
	return slices.DeleteFunc(slices.Clone(marks), func(mark placement.Mark) bool {
		return repairer.hasMark(mark) || !repairer.isOwner(clusterMap, mark.Group())
	})
}

// requestRepair returns the missing marks that no holder has confirmed. They count as
// unavailable if all holders answered, and none can have swept them in a later cycle.
func (repairer *Repairer) requestRepair(ctx context.Context, audit Audit) (unheld []placement.Mark) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(auditRequestConcurrency)
	var mu sync.Mutex
	isHeld, latestEpoch := make(map[placement.Mark]bool), audit.CycleEpoch
	for holder, request := range repairer.planRequests(audit.Missing) {
		calls.Go(func() error {
			response, err := storagepb.RequestRepair.Call(ctx, repairer.options.Pool, holder.Address, request)
			mu.Lock()
			defer mu.Unlock()
			latestEpoch = max(latestEpoch, ids.Epoch(response.GetCycleEpoch()))
			for _, mark := range response.GetStoredMarks() {
				isHeld[placement.Mark(mark)] = true
			}
			return err
		})
	}
	err := calls.Wait()
	repairer.options.Logger.Info("requested referenced blocks that this node lacks",
		"count", len(audit.Missing), "found_count", len(isHeld), "error", err)
	unheld = slices.DeleteFunc(repairer.filterMissing(audit.Missing), func(mark placement.Mark) bool {
		return isHeld[mark]
	})
	if err == nil && latestEpoch == audit.CycleEpoch {
		repairer.unavailableCount.Store(int64(len(unheld)))
	}
	return unheld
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
