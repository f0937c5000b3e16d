package txn_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestListingOfALargeDirectoryHasOneNameOfEachRename(t *testing.T) {
	t.Run("split", func(t *testing.T) {
		f := newSplitFixture(t)
		f.splitDirectory()
		f.listDuringRenames(8)
	})
	t.Run("two pages", func(t *testing.T) { newSplitFixture(t).listDuringRenames(namespacepb.MaxPageEntries + 8) })
}

func (f splitFixture) listDuringRenames(fileCount int) {
	const renamerCount, listingCount = 4, 150
	f.createFiles(0, fileCount)
	isListing := true
	for renamer := range renamerCount {
		f.Go(func() {
			c := namespacetest.NewPartitionClient(f.NewClient())
			for name, round := fmt.Sprint(renamer), 0; isListing; round++ {
				// The names alternate between the first page and the last, and recur.
				next := fmt.Sprintf("%c%d-%d", "!~"[round%2], renamer, round%3)
				_, err := c.Send(c.NewRequest(namespacetest.NewRename(f.directory, name, f.directory, next)), nil)
				require.NoError(f.T, err)
				name = next
			}
		})
	}
	f.Go(func() {
		var listing partition.Listing
		for round := range listingCount {
			if round%3 == 0 {
				listing = partition.Listing{}
			}
			var err error
			if round%4 == 1 {
				listing, err = f.routed.Router.AdvanceListing(f.T.Context(), f.directory, listing, math.MaxInt)
				require.NoError(f.T, err)
			}
			listing, err = f.routed.Router.UpdateListing(f.T.Context(), f.directory, listing, math.MaxInt)
			require.NoError(f.T, err)
			unpacked, err := f.routed.ReadWholeListing(f.directory)
			require.NoError(f.T, err)
			for _, entries := range [][]*namespacepb.DirectoryEntry{listing.Entries, unpacked} {
				inodes := make(map[uint64]bool)
				for _, entry := range entries {
					inodes[entry.Entry.Inode] = true
				}
				require.Equal(f.T, []int{fileCount, fileCount}, []int{len(entries), len(inodes)})
			}
		}
		isListing = false
	})
	f.Run()
}
