package diskset

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/probe"
)

const (
	faultCheckInterval       = 250 * time.Millisecond
	replacementCheckInterval = 2 * time.Second
	// A disk that has failed is reopened after a delay that doubles between these limits.
	minReopenDelay = time.Minute
	maxReopenDelay = time.Hour
)

// slot is one data directory, which holds a succession of disks.
type slot struct {
	set       *Set
	directory string
	logger    *slog.Logger
	// fault says why the slot has no attached disk.
	fault atomic.Pointer[string]

	// Only Open, and then run, access the remaining fields.

	// pendingOpen receives the result of the attempt in progress, if there is one.
	pendingOpen chan openResult
	// lastInstance identifies the directory of the last attempt, which is not reopened before reopenTime.
	lastInstance directoryInstance
	reopenTime   time.Time
	reopenCount  int
}

type openResult struct {
	disk     *disk
	instance directoryInstance
	err      error
}

func newSlot(set *Set, directory string) *slot {
	created := &slot{set: set, directory: directory, logger: set.options.Store.Logger.With("directory", directory)}
	created.fault.Store(new("its disk has not opened yet"))
	return created
}

// findDisk returns the attached disk of the slot, or nil.
func (slot *slot) findDisk() *disk {
	for _, disk := range slot.set.attached.Load() {
		if disk.slot == slot {
			return disk
		}
	}
	return nil
}

func (slot *slot) run(ctx context.Context) {
	for ctx.Err() == nil {
		if disk := slot.findDisk(); disk != nil {
			slot.monitorDisk(ctx, disk)
		} else if ctxtime.Sleep(ctx, replacementCheckInterval) {
			slot.attachDisk(ctx)
		}
	}
}

// monitorDisk probes disk until it has been detached or ctx ends.
func (slot *slot) monitorDisk(ctx context.Context, disk *disk) {
	if !slot.set.hasSeveralDisks() {
		disk.prober.Run(ctx) // An only disk is neither ranked by its usage nor detached.
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go disk.prober.Run(ctx)
	for ctxtime.Sleep(ctx, faultCheckInterval) {
		_, _ = disk.refreshUsage() // The probes report a lasting error.
		if fault := disk.prober.GetCondition().Fault; fault != "" {
			slot.fault.Store(&fault)
			if slot.set.detachDisk(disk) {
				slot.logger.Error("detached the disk; repair restores its blocks on the other disks", "fault", fault)
				slot.delayReopening()
				return
			}
		}
	}
}

func (slot *slot) delayReopening() {
	slot.reopenTime = time.Now().Add(backoff.GetDelay(minReopenDelay, maxReopenDelay, slot.reopenCount))
	slot.reopenCount++
}

// attachDisk makes one attempt to return the slot to service.
func (slot *slot) attachDisk(ctx context.Context) {
	opened := slot.openDisk(ctx).disk
	if opened == nil {
		return
	}
	if err := opened.adoptIdentity(slot.set.identity); err != nil {
		opened.detach()
		slot.recordFailure(err)
		return
	}
	slot.set.attached.Update(func(disks []*disk) []*disk { return append(slices.Clone(disks), opened) })
	slot.logger.Info("attached the disk")
}

func (slot *slot) recordFailure(err error) {
	if fault := err.Error(); *slot.fault.Swap(&fault) != fault {
		slot.logger.Error("cannot use the disk", "error", err)
	}
	slot.delayReopening()
}

// openDisk starts or resumes an attempt to open the directory. It returns the zero result if
// ctx ends first, or if the directory is the one that failed and reopenTime has not come.
func (slot *slot) openDisk(ctx context.Context) openResult {
	if slot.pendingOpen == nil {
		results, lastInstance := make(chan openResult, 1), slot.lastInstance
		isDelayed := time.Now().Before(slot.reopenTime)
		slot.pendingOpen = results
		go func() { // Any access to the directory can hang.
			var result openResult
			if !isDelayed || slot.isReplaced(lastInstance) {
				result.disk, result.err = slot.openStore()
				result.instance, _ = slot.readInstance() // An unreadable directory has the zero instance.
			}
			results <- result
		}()
	}
	select {
	case <-ctx.Done():
		return openResult{}
	case result := <-slot.pendingOpen:
		slot.pendingOpen = nil
		if result.disk != nil || result.err != nil {
			slot.lastInstance = result.instance
		}
		if result.err != nil {
			slot.recordFailure(result.err)
		}
		return result
	}
}

func (slot *slot) openStore() (*disk, error) {
	options := slot.set.options.Store
	options.Directory, options.Logger, options.OnRebuild = slot.directory, slot.logger, slot.set.notifyWatchers
	var mountPoint string
	var err error
	if options.FS == vfs.Default {
		options.FS = inodeLockFS{options.FS}
		if mountPoint, err = slot.set.inventory.checkMountPoint(slot.directory); err != nil {
			return nil, err
		}
	}
	opened := &disk{slot: slot}
	opened.attachment, opened.endAttachment = context.WithCancel(context.Background())
	options.FS, options.SurvivesFatalErrors = opened.fenceFileSystem(options.FS), slot.set.hasSeveralDisks()
	if opened.store, err = blockstore.Open(options); err != nil {
		return nil, err
	}
	usage, usageErr := opened.store.GetUsage()
	opened.identity, err = slot.readIdentity()
	instance, instanceErr := slot.readInstance()
	opened.instance.Store(&instance)
	if err := errors.Join(err, usageErr, instanceErr, opened.store.ProbeDisk()); err != nil {
		return nil, errors.Join(err, opened.store.Close())
	}
	entry := inventoryEntry{mountPoint, usage.CapacityBytes}
	if err := slot.set.inventory.saveEntry(slot.directory, entry); err != nil {
		slot.logger.Warn("cannot record the mount point of the disk", "error", err)
	}
	opened.lastUsage.Store(&usage)
	opened.prober = probe.NewDiskProber(opened, slot.logger)
	return opened, nil
}
