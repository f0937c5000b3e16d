package blockstore

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	minSegmentBytes = 1 << 20
	maxSegmentBytes = 128 << 20
	// minSegmentCount keeps the reserve a small part of a small disk.
	minSegmentCount = 64
	// No disk takes half of ampleSpaceBytes within ampleSpaceLifetime, so puts need no statfs for that long.
	ampleSpaceBytes    = 8 << 30
	ampleSpaceLifetime = 50 * time.Millisecond
)

var processStartTime = time.Now()

// spaceLimits divides the disk between puts and the reserve.
type spaceLimits struct {
	capacityBytes int64
	segmentBytes  int64
	// largeBatchBytes closes a batch of large blocks.
	largeBatchBytes int64
	// reserveBytes is withheld from puts, of the capacity and of the disk's
	// free space, for stamps, the index and the compaction of one segment.
	reserveBytes int64
	// diskReserveBytes replaces it for the disk, which other processes may share.
	diskReserveBytes int64
}

func computeSpaceLimits(options Options) (spaceLimits, error) {
	diskBytes, _, err := measureDisk(options)
	if err != nil {
		return spaceLimits{}, err
	}
	limits := spaceLimits{capacityBytes: diskBytes, segmentBytes: options.SegmentBytes}
	if options.CapacityBytes > 0 {
		limits.capacityBytes = options.CapacityBytes
	}
	if limits.segmentBytes == 0 {
		limits.segmentBytes = min(max(min(limits.capacityBytes, diskBytes)/minSegmentCount, minSegmentBytes),
			maxSegmentBytes)
	}
	limits.largeBatchBytes = min(max(limits.segmentBytes/8, maxBatchBytes), maxLargeBatchBytes)
	// A segment exceeds segmentBytes by at most its last append.
	limits.reserveBytes = min(limits.segmentBytes+limits.largeBatchBytes+block.MaxSize, limits.capacityBytes/4)
	limits.diskReserveBytes = min(4*limits.reserveBytes, diskBytes/4)
	return limits, nil
}

// measureDisk returns the size and the free space of the store's disk. A file
// system that cannot tell is unlimited.
func measureDisk(options Options) (totalBytes, freeBytes int64, err error) {
	usage, err := options.FS.GetDiskUsage(options.Directory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return math.MaxInt64, math.MaxInt64, nil
	} else if err != nil {
		return 0, 0, fmt.Errorf("get disk usage of %q: %w", options.Directory, err)
	}
	return int64(usage.TotalBytes), int64(usage.AvailBytes), nil
}

// Usage describes the store's use of its disk.
type Usage struct {
	BlockCount int64
	// UnverifiedCount is at least the number of blocks with Info.IsUnverified, and soon falls to 0 with it.
	UnverifiedCount int64
	// LiveBytes is the size of the records of the stored blocks.
	LiveBytes int64
	// GarbageBytes is the rest of the segments, which Compact can free.
	GarbageBytes int64
	// AvailableBytes is what puts can still add.
	AvailableBytes int64
	// FragmentAvailableBytes is what any fragments can still add, which includes a part of the reserve.
	FragmentAvailableBytes int64
	// CapacityBytes is the configured capacity, or else the size of the disk.
	CapacityBytes int64
}

// GetUsage returns the current usage.
func (store *Store) GetUsage() (Usage, error) {
	if err := store.acquire(); err != nil {
		return Usage{}, err
	}
	defer store.release()
	total := store.index.getTotal()
	availableBytes, err := store.getAvailableBytes(total.getAllocatedBytes())
	return Usage{
		BlockCount:      total.liveCount,
		UnverifiedCount: store.index.unverifiedCount.Load(),
		LiveBytes:       total.liveBytes,
		GarbageBytes:    max(total.getAllocatedBytes()-total.liveBytes, 0),
		AvailableBytes:  max(availableBytes, 0),
		CapacityBytes:   store.space.capacityBytes,

		FragmentAvailableBytes: max(availableBytes+store.space.getOverdraftBytes(false), 0),
	}, err
}

// getOverdraftBytes returns how far a fragment may enter the reserve, so that conversion can free a full store. One
// that replaces a local copy may go further, so that other fragments cannot block the conversions that free space.
func (limits spaceLimits) getOverdraftBytes(replacesCopy bool) int64 {
	quarterBytes := min(limits.reserveBytes, limits.diskReserveBytes) / 4
	if replacesCopy {
		return 3 * quarterBytes
	}
	return 2 * quarterBytes
}

// getAvailableBytes is negative within the reserve.
func (store *Store) getAvailableBytes(usedBytes int64) (int64, error) {
	_, freeBytes, err := measureDisk(store.options)
	limits := store.space
	return min(limits.capacityBytes-limits.reserveBytes-usedBytes, freeBytes-limits.diskReserveBytes), err
}

// checkSpace refuses a put if the pending records would take more than overdraftBytes of the reserve.
func (store *Store) checkSpace(pendingBytes, overdraftBytes int64) error {
	usedBytes := store.index.getTotal().getAllocatedBytes()
	capacityLeftBytes := store.space.capacityBytes - store.space.reserveBytes - usedBytes
	if time.Since(processStartTime) < time.Duration(store.ampleSpaceDeadline.Load()) &&
		pendingBytes <= min(capacityLeftBytes, ampleSpaceBytes/2) {
		return nil
	}
	availableBytes, err := store.getAvailableBytes(usedBytes)
	if err == nil && availableBytes >= ampleSpaceBytes {
		store.ampleSpaceDeadline.Store(int64(time.Since(processStartTime) + ampleSpaceLifetime))
	}
	if err == nil && pendingBytes > availableBytes+overdraftBytes {
		return fserr.New(fserr.NoSpace, "block store %q has %d bytes available and %d bytes of puts in progress",
			store.options.Directory, max(availableBytes, 0), pendingBytes)
	}
	return err
}
