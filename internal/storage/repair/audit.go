package repair

import (
	"context"
	"slices"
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
	for {
		select {
		case <-ctx.Done():
			return
		case <-replaced:
			audit, replaced = repairer.lastAudit.Watch()
		case <-ticker.C:
			audit.Missing = repairer.filterMissing(audit.Missing)
			if len(audit.Missing) > 0 && time.Since(lastRequest) >= auditRequestInterval {
				lastRequest = time.Now()
				repairer.requestRepair(ctx, audit.Missing)
			}
		}
		if len(audit.Missing) > 0 && repairer.isFull() {
			repairer.requestedCount.Store(0) // The holders count those that are degraded.
		} else {
			repairer.requestedCount.Store(int64(len(audit.Missing)))
		}
		repairer.auditedVersion.Store(uint64(audit.Version))
	}
}

func (repairer *Repairer) isFull() bool {
	usage, err := repairer.options.Store.GetUsage()
	return err == nil && storagepb.IsFull(uint64(usage.AvailableBytes))
}

func (repairer *Repairer) filterMissing(marks []placement.Mark) []placement.Mark {
	clusterMap := repairer.getMap()
	return slices.DeleteFunc(slices.Clone(marks), func(mark placement.Mark) bool {
		isStored, err := repairer.options.Store.HasMark(mark)
		return err == nil && isStored || !repairer.isOwner(clusterMap, mark.Group())
	})
}

func (repairer *Repairer) requestRepair(ctx context.Context, missing []placement.Mark) {
	groups := make(map[placement.Group]struct{})
	for _, mark := range missing {
		groups[mark.Group()] = struct{}{}
	}
	clusterMap := repairer.getMap()
	holderGroups := make(map[*placement.Node][]uint32)
	for group := range groups {
		for _, holder := range clusterMap.GetHolders(group) {
			if !holder.Down && !repairer.isSelf(holder) {
				holderGroups[holder] = append(holderGroups[holder], uint32(group))
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(auditRequestConcurrency)
	for holder, requested := range holderGroups {
		calls.Go(func() error {
			request := &storagepb.RequestRepairRequest{Groups: requested}
			_, err := storagepb.RequestRepair.Call(ctx, repairer.options.Pool, holder.Address, request)
			return err
		})
	}
	repairer.options.Logger.Info("requested referenced blocks that this node lacks", "count", len(missing), "error", calls.Wait())
}

// HandleRequestRepair serves storagepb.RequestRepair.
func (repairer *Repairer) HandleRequestRepair(_ context.Context, request *storagepb.RequestRepairRequest) (*storagepb.RequestRepairResponse, error) {
	for _, group := range request.Groups {
		if group >= placement.GroupCount {
			return nil, fserr.New(fserr.Invalid, "placement group %d is not below %d", group, placement.GroupCount)
		}
		repairer.MarkDirty(placement.Group(group))
	}
	return &storagepb.RequestRepairResponse{}, nil
}
