package multiraft

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

const (
	spaceCheckInterval = 100 * time.Millisecond
	fullFlushInterval  = 2 * time.Second
	diskProbeInterval  = 2 * time.Second
	// reserveFileName holds LogRetentionBytes of allocated space, which suffices for a
	// recovery and a flush after another program has filled the disk.
	reserveFileName = "reserve"
	// maxCompactionBytes is the space that concurrent compactions need. A large
	// database also gets 1/compactionDivisor of its size, for replaced tables that
	// the readers of snapshots keep.
	maxCompactionBytes = 4 << 30
	compactionDivisor  = 20
	// maxWarningMarginBytes limits the part of the warning threshold that depends on the
	// size of the disk, most of which other programs may be using.
	maxWarningMarginBytes = 1 << 30
)

// Fullness says how much of its reserved space a disk has used.
type Fullness = core.Fullness

// The levels of Fullness.
const (
	NotFull        = core.NotFull
	Full           = core.Full
	CriticallyFull = core.CriticallyFull
)

// DiskStatus is the condition of a host's disk.
type DiskStatus struct {
	AvailableBytes uint64
	Fullness       Fullness
	// IsLow becomes true well before the disk is Full.
	IsLow bool
	// IsStalled is true while disk I/O is overdue.
	IsStalled bool
	// DamagedDirectories are the paths to which starts have renamed the directory.
	DamagedDirectories []string
	// HighWaterMarkError says why Options.HighWaterMarkFile cannot be written. It is usually empty.
	HighWaterMarkError string
}

// GetDiskStatus returns the latest measurements. It does not block.
func (host *Host) GetDiskStatus() DiskStatus {
	status := *host.diskStatus.Load()
	status.IsStalled = host.isStalled.Load()
	status.HighWaterMarkError, _ = host.highWater.lastError.Load().(string)
	return status
}

// getSpaceThresholds returns the available bytes below which a disk is full, and low.
func getSpaceThresholds(diskBytes, databaseBytes, logBytes uint64) (fullBytes, lowBytes uint64) {
	fullBytes = 2*logBytes + min(databaseBytes, maxCompactionBytes+databaseBytes/compactionDivisor)
	return fullBytes, fullBytes + logBytes + databaseBytes/4 + min(diskBytes/10, maxWarningMarginBytes)
}

func (host *Host) runDiskMonitor() {
	var status DiskStatus
	var databaseBytes uint64
	var probeTime time.Time
	logBytes := uint64(host.options.LogRetentionBytes)
	for isRunning := true; isRunning; isRunning = ctxtime.Sleep(host.ctx, spaceCheckInterval) {
		if time.Since(probeTime) >= diskProbeInterval {
			host.executor.submit(host.node.ProbeDisk)
			probeTime, databaseBytes = time.Now(), host.store.GetSizeBytes()
			if paths, err := host.listDamagedDirectories(); err == nil {
				status.DamagedDirectories = paths
			}
		}
		// A failed disk also fails the probe, which stops the host.
		if usage, err := host.options.FS.GetDiskUsage(host.options.Directory); err == nil {
			fullBytes, lowBytes := getSpaceThresholds(usage.TotalBytes, databaseBytes, logBytes)
			status.AvailableBytes, status.IsLow = usage.AvailBytes, usage.AvailBytes < lowBytes
			status.Fullness = NotFull
			switch {
			case usage.AvailBytes < fullBytes/2:
				status.Fullness = CriticallyFull
			case usage.AvailBytes < fullBytes:
				status.Fullness = Full
			case !status.IsLow && !host.hasReserve.Swap(true):
				host.allocateReserve()
			}
		}
		if fullness := status.Fullness; host.diskStatus.Swap(new(status)).Fullness != fullness {
			host.executor.submit(func() { host.node.SetFullness(fullness) })
		}
	}
}

// runFlushesWhileFull lets deletions free space. Only a compaction does that, and
// deletions alone would take long to fill a memtable.
func (host *Host) runFlushesWhileFull() {
	for ctxtime.Sleep(host.ctx, fullFlushInterval) {
		if host.GetDiskStatus().Fullness == NotFull {
			continue
		}
		if err := host.store.Flush(); err != nil {
			host.fail(err)
		}
	}
}

func (host *Host) getReservePath() string {
	return host.options.FS.PathJoin(host.options.Directory, reserveFileName)
}

func (host *Host) allocateReserve() {
	file, err := host.options.FS.OpenReadWrite(host.getReservePath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, host.options.LogRetentionBytes), file.Close())
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		host.options.Logger.Warn("cannot allocate the reserve file", "error", err)
		host.hasReserve.Store(false)
	}
}

// releaseReserve deletes the reserve file, and reports whether it existed.
func (host *Host) releaseReserve() bool {
	isReleased := host.options.FS.Remove(host.getReservePath()) == nil
	if isReleased {
		host.hasReserve.Store(false)
		host.options.Logger.Warn("the disk is full; released the reserve file")
	}
	return isReleased
}
