package metaclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Listings of many directories evict each other's change logs, until the backoff has spread them out.
const (
	minListingBackoff = 10 * time.Millisecond
	maxListingBackoff = 5 * time.Second
)

// IsWholeListing reports whether the first page of a listing is the whole directory at one instant.
func (page DirectoryPage) IsWholeListing() bool {
	return page.End && !page.Directory.GetAttributes().IsSplit()
}

// ReadWholeListing returns all entries of directory, with each rename entirely or not at all. It checks no
// permission. If the leaders lose the changes, it starts again until the timeout after the first loss.
func (c *Client) ReadWholeListing(ctx context.Context, directory uint64) (*partition.PackedListing, error) {
	listing, err := c.partitions.ReadWholeListing(ctx, directory)
	deadline, delays := ctxtime.NewDeadline(c.router.Timeout()), backoff.New(minListingBackoff, maxListingBackoff)
	for errors.Is(err, partition.ErrChangesLost) && !deadline.HasPassed() && ctxtime.Sleep(ctx, rand.N(delays.Next())) {
		listing, err = c.partitions.ReadWholeListing(ctx, directory)
	}
	return listing, err
}

// ReadListedStates returns the entries of listing from index, count of them unless it ends before.
// They have their current states, as with ReadDirectory.
func (c *Client) ReadListedStates(
	ctx context.Context, listing *partition.PackedListing, index, count int,
) (DirectoryPage, error) {
	page := DirectoryPage{ReadDirectoryResponse: new(namespacepb.ReadDirectoryResponse), Epoch: c.session.GetEpoch()}
	for !page.End && len(page.Entries) < count {
		entries, err := listing.UnpackPage(index + len(page.Entries))
		if err != nil {
			return DirectoryPage{}, err
		}
		page.Entries = append(page.Entries, entries[:min(len(entries), count-len(page.Entries))]...)
		page.End = index+len(page.Entries) == listing.CountEntries()
	}
	return page, c.fetchRemoteStates(ctx, page.Entries)
}
