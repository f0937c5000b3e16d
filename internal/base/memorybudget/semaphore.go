package memorybudget

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Semaphore is a weighted semaphore whose size can change.
type Semaphore struct {
	*semaphore.Weighted
	// The semaphore itself holds maxBytes - sizeBytes.
	maxBytes, sizeBytes int64
}

// NewSemaphore returns a semaphore whose initial and largest size is maxBytes.
func NewSemaphore(maxBytes int64) *Semaphore {
	return &Semaphore{Weighted: semaphore.NewWeighted(maxBytes), maxBytes: maxBytes, sizeBytes: maxBytes}
}

// SetSize waits until at most sizeBytes are acquired, and makes that the size. It has no
// effect if ctx ends first. Calls of SetSize must not be concurrent.
func (s *Semaphore) SetSize(ctx context.Context, sizeBytes int64) {
	if sizeBytes = min(sizeBytes, s.maxBytes); sizeBytes >= s.sizeBytes {
		s.Release(sizeBytes - s.sizeBytes)
	} else if s.Acquire(ctx, s.sizeBytes-sizeBytes) != nil {
		return
	}
	s.sizeBytes = sizeBytes
}
