package filedata

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

// ApplyBudget scales the block cache and the write buffers down from their configured
// sizes, both by the same factor, until they fit budget. It waits for the uploads that
// this takes. Calls must not be concurrent.
func (s *Store) ApplyBudget(ctx context.Context, budget memorybudget.Budget) {
	cacheBytes, bufferBytes := float64(s.configuredCacheBytes), float64(s.options.WriteBufferBytes)
	factor := min(float64(budget.GetDataBytes())/(cacheBytes+bufferBytes), 1)
	s.options.Cache.SetCapacity(ctx, int64(factor*cacheBytes))
	s.buffers.setLimit(ctx, int64(factor*bufferBytes))
}

// AddRequestBytes records that the buffers of the reads and writes in progress have grown
// by byteCount, which is negative when a call ends. The block cache shrinks to compensate.
func (s *Store) AddRequestBytes(byteCount int) {
	s.options.Cache.AddExternalBytes(int64(byteCount))
}
