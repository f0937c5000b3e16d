package metaclient

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
)

const (
	// maxUncopiedEntries bounds the listings that a mount's open directories hold apart from the copies.
	maxUncopiedEntries     = 1 << 19
	maxFirstListingEntries = maxUncopiedEntries / 4
	listingMemoryTimeout   = time.Second
)

// isWholeListing reports whether the first page of a listing is the whole directory at one instant.
func (page DirectoryPage) isWholeListing() bool {
	return page.End && !page.Directory.GetAttributes().IsSplit()
}

// CompleteFirstPage extends the first page of directory, which has states, to all entries. The listing
// then has each rename entirely or not at all.
func (c *Client) CompleteFirstPage(ctx context.Context, directory uint64, page DirectoryPage) error {
	if page.isWholeListing() {
		return nil
	}
	listing, err := c.partitions.UpdateListing(ctx, directory, partition.Listing{}, math.MaxInt)
	if err != nil {
		return err
	}
	page.Entries, page.End = listing.Entries, true
	return c.fetchRemoteStates(ctx, page.Entries)
}

// CompleteFirstPageIfSmall is CompleteFirstPage without states, but leaves the page as it is if the entries would take
// too much memory. The caller passes heldCount to ReleaseEntries when it drops them.
func (c *Client) CompleteFirstPageIfSmall(
	ctx context.Context, directory uint64, page DirectoryPage,
) (heldCount int, _ error) {
	if page.isWholeListing() {
		return 0, nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, listingMemoryTimeout)
	defer cancel()
	if c.uncopiedEntries.Acquire(waitCtx, maxFirstListingEntries) != nil {
		return 0, ctx.Err()
	}
	listing, err := c.partitions.UpdateListing(ctx, directory, partition.Listing{}, maxFirstListingEntries)
	c.ReleaseEntries(maxFirstListingEntries - len(listing.Entries))
	if err == nil {
		page.Entries, page.End = listing.Entries, true
	} else if !errors.Is(err, partition.ErrListingTooLarge) {
		return 0, err
	}
	return len(listing.Entries), nil
}

// ReleaseEntries returns the memory of count entries to CompleteFirstPageIfSmall.
func (c *Client) ReleaseEntries(count int) {
	c.uncopiedEntries.Release(int64(count))
}
