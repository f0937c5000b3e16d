package fuse

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestSiblingsArePrefetchedOnceWithinTheWindow(t *testing.T) {
	const fileCount, firstFile = 100, 60
	entries := []*namespacepb.DirectoryEntry{{Entry: &namespacepb.Entry{Inode: fileCount, Type: syscall.S_IFDIR}}}
	for inode := range uint64(fileCount) {
		entry := &namespacepb.Entry{Inode: inode, Type: syscall.S_IFREG}
		entries = append(entries, &namespacepb.DirectoryEntry{Entry: entry})
	}
	listEntries := func() []*namespacepb.DirectoryEntry { return entries }
	series, now := &siblingReads{thread: 1}, time.Now()
	require.Empty(t, series.recordRead(2*fileCount, now, listEntries), "a file of another directory")

	var expected, prefetched []ids.Inode
	for index := range fileCount {
		file := ids.Inode((firstFile + index) % fileCount)
		if index > 0 {
			require.Contains(t, prefetched, file)
			expected = append(expected, file)
		}
		prefetched = append(prefetched, series.recordRead(file, now, listEntries)...)
		require.Empty(t, series.recordRead(file, now, listEntries), "a file that is polled")
		require.LessOrEqual(t, len(prefetched), min(siblingGrowthFactor*(index+1), index+maxSiblingWindow))
	}
	require.Equal(t, expected, prefetched)

	require.True(t, series.isContinuedBy(1, now.Add(maxSiblingInterval)))
	require.False(t, series.isContinuedBy(1, now.Add(2*maxSiblingInterval)))
	require.False(t, series.isContinuedBy(2, now))
}
