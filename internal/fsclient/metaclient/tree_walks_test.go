package metaclient

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// newListing returns a page with one file and subdirectoryCount directories, numbered from firstInode.
func newListing(parent, firstInode, subdirectoryCount uint64) *namespacepb.ReadDirectoryResponse {
	entries := []*namespacepb.DirectoryEntry{{Entry: &namespacepb.Entry{Inode: 99, Type: syscall.S_IFREG}}}
	for index := range subdirectoryCount {
		entry := &namespacepb.Entry{Inode: firstInode + index, Type: syscall.S_IFDIR}
		entries = append(entries, &namespacepb.DirectoryEntry{Entry: entry})
	}
	return &namespacepb.ReadDirectoryResponse{Directory: &namespacepb.InodeState{Parent: parent}, Entries: entries}
}

func TestWalkPrefetchesEachDirectoryOnceWithinTheWindow(t *testing.T) {
	const root, firstInode, count = 2, 100, 50
	var walks treeWalks
	now := time.Now()
	require.Empty(t, walks.recordListing(root, newListing(1, firstInode, count), now))
	var expected, prefetched []ids.Inode
	for index := range count {
		directory := ids.Inode(firstInode + index)
		if index > 0 {
			require.Contains(t, prefetched, directory)
			expected = append(expected, directory)
		}
		prefetched = append(prefetched, walks.recordListing(directory, newListing(root, 0, 0), now)...)
		require.LessOrEqual(t, len(prefetched), min(walkGrowthFactor*(index+1), index+maxWalkWindow))
		now = now.Add(2 * maxDescentDelay) // A subtree may take any time.
	}
	require.Equal(t, expected, prefetched)
	require.Empty(t, walks.byDirectory)
}

func TestWalkPrefetchesChildrenBeforeSiblings(t *testing.T) {
	var walks treeWalks
	now := time.Now()
	walks.recordListing(2, newListing(1, 100, 2), now)
	require.Equal(t, []ids.Inode{200, 100}, walks.recordListing(101, newListing(2, 200, 1), now))
}

func TestInteractiveListingsPrefetchNothing(t *testing.T) {
	var walks treeWalks
	now := time.Now()
	walks.recordListing(2, newListing(1, 100, 2), now)
	require.Empty(t, walks.recordListing(100, newListing(2, 200, 1), now.Add(2*maxDescentDelay)))
}
