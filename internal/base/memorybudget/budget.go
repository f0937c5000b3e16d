// Package memorybudget divides the memory limit of a mount's cgroup among the parts of
// the mount whose size depends on its load. journal/mount-memory.md explains the fractions.
package memorybudget

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// pollInterval is the longest delay with which a change of the limit takes effect.
const pollInterval = time.Second

// Budget is the number of bytes that the process may use.
type Budget int64

// Unlimited is the budget of a process whose cgroup has no memory limit.
const Unlimited Budget = math.MaxInt64

// GetDataBytes returns the bound on the block cache and the write buffers together.
func (b Budget) GetDataBytes() int64 { return int64(b) / 8 * 3 }

// GetRequestBytes returns the bound on the input buffers of the kernel's requests. The block
// cache shrinks as they grow, so the two do not reach their bounds together.
func (b Budget) GetRequestBytes() int64 { return int64(b) / 8 * 3 }

// getRuntimeBytes returns the soft limit of the Go runtime. The remainder is for the
// executable, the kernel's thread stacks and its socket buffers.
func (b Budget) getRuntimeBytes() int64 { return int64(b) / 16 * 13 }

// ListingEntryBytes is the memory of an uncompressed directory entry without its name.
const ListingEntryBytes = 190

// GetListingBytes returns the bound on the uncompressed entries of large directories, under the runtime's limit.
func GetListingBytes() int {
	const maxBytes = 208 << 20
	return int(min(maxBytes, debug.SetMemoryLimit(-1)/4))
}

// GetCopyBytes returns the bound on the blocks that a client has read in order to replace their missing copies.
func GetCopyBytes() int64 {
	const maxBytes = 64 << 20
	return min(maxBytes, debug.SetMemoryLimit(-1)/16)
}

// environmentBudget is the budget whose share for the Go runtime is GOMEMLIMIT.
var environmentBudget = deriveBudget(debug.SetMemoryLimit(-1))

// deriveBudget is the inverse of getRuntimeBytes.
func deriveBudget(runtimeBytes int64) Budget {
	if runtimeBytes >= Unlimited.getRuntimeBytes() {
		return Unlimited
	}
	return Budget(runtimeBytes / 13 * 16)
}

// otherProcessCount is the number of other processes that share the limit of the cgroup.
var otherProcessCount atomic.Int64

// ShareCgroupLimit gives this process an equal share of its cgroup's limit, which processCount processes use.
// It reports whether that count has changed.
func ShareCgroupLimit(processCount int) (isChanged bool) {
	otherCount := int64(processCount - 1)
	return otherProcessCount.Swap(otherCount) != otherCount
}

func computeShare(limitBytes uint64) Budget {
	return Budget(limitBytes) / Budget(1+otherProcessCount.Load())
}

// ReadBudget returns the process's share of the lowest memory limit of its cgroup and its ancestors, or the limit of
// the environment if that is lower. With an error it returns that of the environment.
func ReadBudget() (Budget, error) {
	limitBytes, err := cgroupLimit.getLimit()
	switch {
	case err == nil:
		return min(computeShare(limitBytes), environmentBudget), nil
	case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup):
		return environmentBudget, nil
	default:
		return environmentBudget, err
	}
}

// WatchBudget calls apply with the budget if it is limited, and after each change, until
// ctx ends. It also limits the Go runtime, unless the environment sets GOMEMLIMIT.
func WatchBudget(ctx context.Context, logger *slog.Logger, apply func(context.Context, Budget)) {
	current := Unlimited
	for isFirst := true; isFirst || ctxtime.SleepUntilTick(ctx, pollInterval); isFirst = false {
		next, err := ReadBudget()
		if err != nil && isFirst {
			logger.Warn("cannot read the memory limit of the cgroup", "error", err)
		}
		if err != nil || next == current {
			continue
		}
		current = next
		logger.Info("applying the memory limit", "limit_bytes", int64(current))
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(current.getRuntimeBytes())
		}
		apply(ctx, current)
	}
}
