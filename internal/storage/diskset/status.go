package diskset

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/probe"
)

// usageTimeout bounds the wait for a disk's usage, so that a hung disk stops no heartbeat.
const usageTimeout = 250 * time.Millisecond

// DiskStatus describes one data directory. Its Fault is set if the disk is unusable.
type DiskStatus struct {
	Directory string
	// Of a detached disk, Usage has only the last known capacity.
	blockstore.Usage
	probe.DiskCondition
	// usageErr is set if Usage could not be refreshed.
	usageErr error
}

// refreshUsage returns the current usage, or after an error or usageTimeout the last known one.
func (disk *disk) refreshUsage() (blockstore.Usage, error) {
	refreshed := disk.usageRefresh.DoChan("", func() (any, error) {
		usage, err := disk.store.GetUsage()
		if err == nil {
			disk.lastUsage.Store(&usage)
		}
		return nil, err
	})
	select {
	case result := <-refreshed:
		return *disk.lastUsage.Load(), result.Err
	case <-time.After(usageTimeout):
		return *disk.lastUsage.Load(), nil
	}
}

// HasReplacedDirectory reports whether an attached disk was unmounted, emptied or exchanged. The probes need
// seconds to detach it.
func (set *Set) HasReplacedDirectory() bool {
	return slices.ContainsFunc(set.attached.Load(), func(disk *disk) bool {
		select {
		case result := <-disk.directoryCheck.DoChan("", func() (any, error) {
			_, isReplaced := disk.readReplacement()
			return isReplaced, nil
		}):
			return result.Val.(bool)
		case <-time.After(usageTimeout):
			return false // The probes report a hung disk.
		}
	})
}

// ListDisks returns the status of each data directory, in the order of Options.Directories.
func (set *Set) ListDisks() []DiskStatus {
	statuses := make([]DiskStatus, len(set.slots))
	var refreshes sync.WaitGroup
	for index, slot := range set.slots {
		status := &statuses[index]
		status.Directory = slot.directory
		if disk := slot.findDisk(); disk != nil {
			status.DiskCondition = disk.prober.GetCondition()
			refreshes.Go(func() { status.Usage, status.usageErr = disk.refreshUsage() })
		} else {
			status.Fault, status.CapacityBytes = *slot.fault.Load(),
				set.inventory.getEntry(slot.directory).CapacityBytes
		}
	}
	refreshes.Wait()
	return statuses
}

// GetUsage returns the sum over the disks. The capacity includes the detached ones, so
// that a failure changes no placement and moves no block of another disk.
func (set *Set) GetUsage() (total blockstore.Usage, err error) {
	// A file system that cannot tell its size reports math.MaxInt64.
	addSaturating := func(sum *int64, term int64) { *sum += min(term, math.MaxInt64-*sum) }
	for _, status := range set.ListDisks() {
		total.BlockCount += status.BlockCount
		total.UnverifiedCount += status.UnverifiedCount
		total.LiveBytes += status.LiveBytes
		total.GarbageBytes += status.GarbageBytes
		addSaturating(&total.AvailableBytes, status.AvailableBytes)
		// The remainders of several disks do not add up to a fragment.
		total.FragmentAvailableBytes = max(total.FragmentAvailableBytes, status.FragmentAvailableBytes)
		addSaturating(&total.CapacityBytes, status.CapacityBytes)
		err = cmp.Or(err, status.usageErr)
	}
	return total, err
}

// GetCondition returns the total load and the median latency of the attached disks,
// and a fault if all have one. It never waits for a disk.
func (set *Set) GetCondition() (total probe.DiskCondition) {
	var latencies []time.Duration
	var faults []string
	for _, disk := range set.attached.Load() {
		condition := disk.prober.GetCondition()
		total.LoadBytesPerSecond += condition.LoadBytesPerSecond
		latencies, faults = append(latencies, condition.Latency), append(faults, condition.Fault)
	}
	slices.Sort(latencies)
	total.Latency = latencies[(len(latencies)-1)/2]
	if !slices.Contains(faults, "") {
		total.Fault = faults[0]
	}
	return total
}

// GetRebuildCount returns how often the attached disks have rebuilt their indexes.
func (set *Set) GetRebuildCount() (count int64) {
	for _, disk := range set.attached.Load() {
		count += disk.store.GetRebuildCount()
	}
	return count
}
