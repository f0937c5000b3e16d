package memorybudget

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestSmallWorkSucceedsBesideTheMemoryOfOtherRequests(t *testing.T) {
	const limitBytes = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	otherMemory := make([]byte, limitBytes/32*31)
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		err := RunWithinBudget(t.Context(), func(ctx context.Context) error {
			ctxtime.Sleep(ctx, time.Second)
			return ctx.Err()
		})
		knownbug.ExpectFailure(t, "mounts-6", errors.Is(err, ErrExhausted), "work that allocates nothing gets ENOMEM")
	})
	runtime.KeepAlive(otherMemory)
}
