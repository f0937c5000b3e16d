package memorybudget

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

// Requests of up to smallBytes may exceed a semaphore by 1/reserveDivisor of its initial size, and by maxReserveBytes.
const (
	smallBytes      = 128 << 10
	reserveDivisor  = 32
	maxReserveBytes = 4 << 20
)

// Semaphore is a semaphore of bytes whose size can change, and whose waiters take turns by user.
type Semaphore struct {
	*fairqueue.Semaphore
	maxBytes int64
}

// NewSemaphore returns a semaphore whose initial and largest size is maxBytes.
func NewSemaphore(maxBytes int64) *Semaphore {
	return &Semaphore{maxBytes: maxBytes, Semaphore: fairqueue.NewSemaphore(fairqueue.SemaphoreOptions{
		Size: maxBytes, SmallCost: smallBytes, ReserveCost: min(maxBytes/reserveDivisor, maxReserveBytes),
	})}
}

// SetSize makes sizeBytes the size. It then waits until at most that is acquired, or ctx ends.
func (s *Semaphore) SetSize(ctx context.Context, sizeBytes int64) {
	sizeBytes = min(sizeBytes, s.maxBytes)
	if s.Semaphore.SetSize(sizeBytes); s.GetUsedCost() > sizeBytes {
		_ = s.Acquire(ctx, 0) // The size applies even if ctx ends.
	}
}
