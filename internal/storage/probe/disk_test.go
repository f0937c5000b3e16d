package probe

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

type fakeDisk struct {
	probe func() error
	// Each call of GetActivity adds bytesPerInterval to writtenBytes.
	bytesPerInterval, writtenBytes uint64
}

func (d *fakeDisk) ProbeDisk() error { return d.probe() }

func (d *fakeDisk) GetActivity() blockstore.Activity {
	d.writtenBytes += d.bytesPerInterval
	return blockstore.Activity{WrittenBytes: d.writtenBytes}
}

func startDiskProber(t *testing.T, disk *fakeDisk) *DiskProber {
	prober := NewDiskProber(disk, slog.New(slog.DiscardHandler))
	go prober.Run(t.Context())
	return prober
}

func TestConsecutiveErrorsAreAFaultUntilAProbeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int32
		prober := startDiskProber(t, &fakeDisk{probe: func() error {
			if probeCount.Add(1) <= failedProbeLimit {
				return syscall.EIO
			}
			return nil
		}})
		time.Sleep(diskProbeInterval / 2)
		for _, expected := range []string{"", "its disk fails: input/output error", ""} {
			time.Sleep(diskProbeInterval)
			require.Equal(t, expected, prober.GetCondition().Fault)
		}
	})
}

func TestDiskIsHungOnlyIfNoOtherWriteCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probeSlowly := func() error {
			ctxtime.Sleep(t.Context(), time.Minute)
			return nil
		}
		hung := startDiskProber(t, &fakeDisk{probe: probeSlowly})
		loaded := startDiskProber(t, &fakeDisk{probe: probeSlowly, bytesPerInterval: 20 << 20})
		time.Sleep(time.Minute)
		require.Contains(t, hung.GetCondition().Fault, "no write")
		require.Empty(t, loaded.GetCondition().Fault)
		require.InEpsilon(t, 10<<20, loaded.GetCondition().LoadBytesPerSecond, 0.01)
		time.Sleep(2 * diskProbeInterval)
		require.Empty(t, hung.GetCondition().Fault)
	})
}
