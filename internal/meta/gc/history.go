package gc

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// HistoryShards is the set of all shards as the trimming of history uses it.
type HistoryShards interface {
	Count() int
	ForEach(ctx context.Context, step func(context.Context, ids.GroupID) error) error
	ListProjectHistories(ctx context.Context, shard ids.GroupID) ([]*namespacepb.ProjectHistory, error)
	// TrimHistory logs a trim, and returns what remains of the project's history on the shard.
	TrimHistory(context.Context, ids.GroupID, *namespacepb.HistoryTrim) (*namespacepb.ProjectHistory, error)
}

// History is the history of one project on all shards.
type History struct {
	Project uint64
	parts   []*historyPart
}

type historyPart struct {
	*namespacepb.ProjectHistory
	shard ids.GroupID
}

// ListHistories returns the history of every project that has any, or has lost some.
func ListHistories(ctx context.Context, shards HistoryShards) ([]*History, error) {
	reports := make([][]*namespacepb.ProjectHistory, shards.Count())
	err := shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) (err error) {
		reports[shard-1], err = shards.ListProjectHistories(ctx, shard)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the histories of projects: %w", err)
	}
	var histories []*History
	byProject := make(map[uint64]*History)
	for index, report := range reports {
		for _, part := range report {
			history := byProject[part.Project]
			if history == nil {
				history = &History{Project: part.Project}
				histories, byProject[part.Project] = append(histories, history), history
			}
			history.parts = append(history.parts, &historyPart{part, ids.GroupID(index + 1)})
		}
	}
	return histories, nil
}

// HistoryUnit selects a measure of the size of a history.
type HistoryUnit int

const (
	// HistoryBytes estimates the bytes of blocks that only the history refers to.
	HistoryBytes HistoryUnit = iota
	// HistoryItems counts former inodes, versions, entries and attributes, which occupy metadata disks.
	HistoryItems
)

func (part *historyPart) getSize(unit HistoryUnit) int64 {
	if unit == HistoryItems {
		return part.ItemCount
	}
	return part.Bytes
}

func (h *History) makeTrim(unit HistoryUnit, maxSize int64) *namespacepb.HistoryTrim {
	if unit == HistoryItems {
		return &namespacepb.HistoryTrim{Project: h.Project, MaxItemCount: &maxSize}
	}
	return &namespacepb.HistoryTrim{Project: h.Project, MaxBytes: maxSize}
}

// GetSize returns the size of the history in unit.
func (h *History) GetSize(unit HistoryUnit) (size int64) {
	for _, part := range h.parts {
		size += part.getSize(unit)
	}
	return size
}

// GetDiscardedBytes returns the discarded bytes that would still be within the retention.
func (h *History) GetDiscardedBytes() (byteCount int64) {
	for _, part := range h.parts {
		byteCount += part.DiscardedBytes
	}
	return byteCount
}

// GetDiscardedItemCount returns the number of discarded items that would still be within the retention.
func (h *History) GetDiscardedItemCount() (itemCount int64) {
	for _, part := range h.parts {
		itemCount += part.DiscardedItemCount
	}
	return itemCount
}

// GetCompleteSince returns the instant since which nothing is missing.
func (h *History) GetCompleteSince() time.Time {
	var sinceNs int64
	for _, part := range h.parts {
		sinceNs = max(sinceNs, part.CompleteSinceNs)
	}
	return time.Unix(0, sinceNs)
}

// Trim discards the oldest history, across shards, until its size in unit is at most maxSize.
func (h *History) Trim(ctx context.Context, shards HistoryShards, unit HistoryUnit, maxSize int64) error {
	isEmpty := func(part *historyPart) bool { return part.getSize(unit) <= 0 }
	for h.GetSize(unit) > maxSize {
		oldest := slices.MinFunc(slices.DeleteFunc(slices.Clone(h.parts), isEmpty), func(a, b *historyPart) int {
			return cmp.Compare(a.OldestEpoch, b.OldestEpoch)
		})
		trim := h.makeTrim(unit, max(oldest.getSize(unit)-(h.GetSize(unit)-maxSize), 0))
		remaining, err := shards.TrimHistory(ctx, oldest.shard, trim)
		if err != nil {
			return fmt.Errorf("trim the history of project %d: %w", h.Project, err)
		}
		oldest.ProjectHistory = remaining
	}
	return nil
}

// SumHistorySizes returns the total size of histories in unit.
func SumHistorySizes(histories []*History, unit HistoryUnit) (totalSize int64) {
	for _, history := range histories {
		totalSize += history.GetSize(unit)
	}
	return totalSize
}

// ComputeHistoryLimit returns the highest limit per project that frees excessSize, but leaves
// about minSize in all. All three are in unit. Projects below the limit lose nothing.
func ComputeHistoryLimit(histories []*History, unit HistoryUnit, excessSize, minSize int64) int64 {
	var sizes []int64
	for _, history := range histories {
		sizes = append(sizes, history.GetSize(unit))
	}
	slices.Sort(sizes)
	budget := max(SumHistorySizes(histories, unit)-excessSize, minSize)
	for index, size := range sizes {
		if share := budget / int64(len(sizes)-index); size > share {
			return share
		}
		budget -= size
	}
	return math.MaxInt64
}
