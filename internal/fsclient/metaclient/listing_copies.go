package metaclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	maxListingCopies = 64
	// listingIdleTimeout is how long a copy is kept without a listing.
	listingIdleTimeout = time.Minute
	// listingPrefetchInterval limits the cost of opens that list nothing, as for an fsync.
	listingPrefetchInterval = 250 * time.Millisecond
)

// listingCopies has the entries of the large directories that the client lists repeatedly.
// The zero value is ready.
type listingCopies struct {
	mutex       sync.Mutex
	byDirectory map[ids.Inode]*listingCopy
}

type listingCopy struct {
	idleTimer *time.Timer
	// entryBytes is the estimated memory of one entry.
	entryBytes int
	// entryCount is guarded by listingCopies.mutex.
	entryCount int

	// updatePermit guards the remaining fields.
	updatePermit *semaphore.Weighted
	listing      partition.Listing
	// updateStart is when the update that produced listing began.
	updateStart time.Time
	// isPrefetched means that listing is from a prefetch, and may have a part of a rename.
	isPrefetched bool
	isTooLarge   bool
}

// KeepListing makes further listings of a large directory use a copy, while they are frequent.
// sample has some of its entries.
func (c *Client) KeepListing(directory ids.Inode, sample []*namespacepb.DirectoryEntry) {
	nameBytes := 0
	for _, entry := range sample {
		nameBytes += len(entry.Name)
	}
	copies := &c.listingCopies
	copies.mutex.Lock()
	defer copies.mutex.Unlock()
	if copies.byDirectory == nil {
		copies.byDirectory = make(map[ids.Inode]*listingCopy)
	}
	if copies.byDirectory[directory] != nil || len(copies.byDirectory) == maxListingCopies {
		return
	}
	removeCopy := func() {
		copies.mutex.Lock()
		defer copies.mutex.Unlock()
		delete(copies.byDirectory, directory)
	}
	copies.byDirectory[directory] = &listingCopy{
		entryBytes: memorybudget.ListingEntryBytes + nameBytes/max(len(sample), 1),
		idleTimer:  time.AfterFunc(listingIdleTimeout, removeCopy), updatePermit: semaphore.NewWeighted(1),
	}
}

// findCopy returns the copy of directory or nil, and the number of entries that it may have.
func (copies *listingCopies) findCopy(directory ids.Inode) (found *listingCopy, maxEntries int) {
	copies.mutex.Lock()
	defer copies.mutex.Unlock()
	if found = copies.byDirectory[directory]; found == nil {
		return nil, 0
	}
	freeBytes := memorybudget.GetListingBytes()
	for _, other := range copies.byDirectory {
		if other != found {
			freeBytes -= other.entryCount * other.entryBytes
		}
	}
	return found, freeBytes / found.entryBytes
}

// PrefetchListing updates the copy of directory, if there is one, so that ReadListing has
// few changes left to read.
func (c *Client) PrefetchListing(ctx context.Context, directory ids.Inode) error {
	kept, maxEntries := c.listingCopies.findCopy(directory)
	if kept == nil {
		return nil
	}
	_, err := c.updateCopy(ctx, directory, kept, maxEntries, true)
	if fserr.Is(err, fserr.Unavailable) {
		return err
	}
	return nil // ReadListing reports a definite error.
}

// ReadListing returns all entries of directory, each as of an instant during the call. isKept
// is false if the client keeps no copy of them. It checks no permission.
func (c *Client) ReadListing(ctx context.Context, directory ids.Inode) (_ partition.Listing, isKept bool, _ error) {
	kept, maxEntries := c.listingCopies.findCopy(directory)
	if kept == nil {
		return partition.Listing{}, false, nil
	}
	kept.idleTimer.Reset(listingIdleTimeout)
	c.listings.recordListing(uint64(directory), c.clock.Now())
	listing, err := c.updateCopy(ctx, directory, kept, maxEntries, false)
	if errors.Is(err, partition.ErrListingTooLarge) || errors.Is(err, partition.ErrChangesLost) {
		return listing, false, nil
	}
	return listing, true, err
}

// updateCopy returns the result of an update that began during this call or, if isPrefetch, shortly before it.
// Concurrent callers share one.
func (c *Client) updateCopy(
	ctx context.Context, directory ids.Inode, kept *listingCopy, maxEntries int, isPrefetch bool,
) (partition.Listing, error) {
	earliestStart, updateListing := time.Now(), c.partitions.UpdateListing
	if isPrefetch {
		earliestStart, updateListing = earliestStart.Add(-listingPrefetchInterval), c.partitions.AdvanceListing
	}
	// Other users need updatePermit, so its holder must not wait for a cap.
	if err := c.router.WaitForCallDebt(ctx); err != nil {
		return partition.Listing{}, err
	}
	ctx = limits.WithCredit(ctx)
	waitCtx, cancel := ctxtime.WithRunningTimeout(ctx, c.router.Timeout())
	defer cancel()
	if err := kept.updatePermit.Acquire(waitCtx, 1); err != nil {
		return partition.Listing{}, fserr.New(fserr.Unavailable, "wait for a listing of directory %d: %v",
			directory, err)
	}
	defer kept.updatePermit.Release(1)
	if kept.isTooLarge {
		return partition.Listing{}, partition.ErrListingTooLarge
	}
	if kept.updateStart.After(earliestStart) && (isPrefetch || !kept.isPrefetched) {
		return kept.listing, nil
	}
	start := time.Now()
	listing, err := updateListing(ctx, uint64(directory), kept.listing, maxEntries)
	if kept.isTooLarge = errors.Is(err, partition.ErrListingTooLarge); err == nil || kept.isTooLarge {
		kept.listing, kept.updateStart, kept.isPrefetched = listing, start, isPrefetch
		c.listingCopies.mutex.Lock()
		kept.entryCount = len(listing.Entries)
		c.listingCopies.mutex.Unlock()
	}
	return listing, err
}
