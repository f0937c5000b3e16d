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

// GetBytes returns an estimate of the bytes that only this history refers to.
func (h *History) GetBytes() (byteCount int64) {
	for _, part := range h.parts {
		byteCount += part.Bytes
	}
	return byteCount
}

// GetDiscardedBytes returns the discarded bytes that would still be within the retention.
func (h *History) GetDiscardedBytes() (byteCount int64) {
	for _, part := range h.parts {
		byteCount += part.DiscardedBytes
	}
	return byteCount
}

// GetCompleteSince returns the instant since which nothing is missing.
func (h *History) GetCompleteSince() time.Time {
	var sinceNs int64
	for _, part := range h.parts {
		sinceNs = max(sinceNs, part.CompleteSinceNs)
	}
	return time.Unix(0, sinceNs)
}

// Trim discards the oldest history, across shards, until at most maxBytes remain. It
// returns the bytes that it discarded, also with an error.
func (h *History) Trim(ctx context.Context, shards HistoryShards, maxBytes int64) (int64, error) {
	initialBytes := h.GetBytes()
	for h.GetBytes() > maxBytes {
		candidates := slices.DeleteFunc(slices.Clone(h.parts), func(part *historyPart) bool { return part.Bytes == 0 })
		oldest := slices.MinFunc(candidates, func(a, b *historyPart) int {
			return cmp.Compare(a.OldestEpoch, b.OldestEpoch)
		})
		trim := &namespacepb.HistoryTrim{Project: h.Project, MaxBytes: max(oldest.Bytes-(h.GetBytes()-maxBytes), 0)}
		remaining, err := shards.TrimHistory(ctx, oldest.shard, trim)
		if err != nil {
			return initialBytes - h.GetBytes(), fmt.Errorf("trim the history of project %d: %w", h.Project, err)
		}
		oldest.ProjectHistory = remaining
	}
	return initialBytes - h.GetBytes(), nil
}

// ComputeHistoryLimit returns the highest limit per project that frees excessBytes,
// but leaves about minBytes in all. Projects below the limit lose nothing.
func ComputeHistoryLimit(histories []*History, excessBytes, minBytes int64) int64 {
	var sizes []int64
	var totalBytes int64
	for _, history := range histories {
		sizes, totalBytes = append(sizes, history.GetBytes()), totalBytes+history.GetBytes()
	}
	slices.Sort(sizes)
	budgetBytes := max(totalBytes-excessBytes, minBytes)
	for index, size := range sizes {
		if share := budgetBytes / int64(len(sizes)-index); size > share {
			return share
		}
		budgetBytes -= size
	}
	return math.MaxInt64
}
