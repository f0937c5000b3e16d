package partition

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// shardsWithoutLogs has an empty directory whose change log is always lost.
type shardsWithoutLogs struct{ Shards }

func (shardsWithoutLogs) ReadDirectory(
	context.Context, *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	return &namespacepb.ReadDirectoryResponse{End: true}, nil
}

func (shardsWithoutLogs) ReadChanges(
	context.Context, *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	return &namespacepb.ReadChangesResponse{NeedsListing: true}, nil
}

func (shardsWithoutLogs) RunAll(count int, task func(index int)) {
	for index := range count {
		task(index)
	}
}

func TestListingFailsIfItsChangesAreAlwaysLost(t *testing.T) {
	router := &Router{shards: shardsWithoutLogs{}}
	_, err := router.UpdateListing(t.Context(), 1, Listing{}, math.MaxInt)
	require.ErrorIs(t, err, ErrChangesLost)
	_, err = router.ReadWholeListing(t.Context(), 1)
	require.ErrorIs(t, err, ErrChangesLost)
}

// shardsWithSuccessiveFailovers loses the change log of inode N in round N.
type shardsWithSuccessiveFailovers struct {
	shardsWithoutLogs
	roundNumber  uint64
	listedInodes []uint64
}

func (s *shardsWithSuccessiveFailovers) RunAll(count int, task func(index int)) {
	s.roundNumber++
	s.shardsWithoutLogs.RunAll(count, task)
}

func (s *shardsWithSuccessiveFailovers) ReadChanges(
	_ context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	return &namespacepb.ReadChangesResponse{NeedsListing: request.Directory == s.roundNumber}, nil
}

func (s *shardsWithSuccessiveFailovers) ReadDirectory(
	_ context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	s.listedInodes = append(s.listedInodes, request.Directory)
	return &namespacepb.ReadDirectoryResponse{End: true}, nil
}

func TestListingSurvivesSuccessiveFailoversOfItsPartitions(t *testing.T) {
	shards := new(shardsWithSuccessiveFailovers)
	router := NewRouter(shards)
	router.layouts.Store(uint64(1), &namespacepb.PartitionLayout{Directory: 1, Partitions: []uint64{2, 3, 4, 5}})
	_, err := router.UpdateListing(t.Context(), 1, Listing{}, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, shards.listedInodes)
}

func TestPackedListingsShareUnchangedPages(t *testing.T) {
	entries := make([]*namespacepb.DirectoryEntry, 100_000)
	for index := range entries {
		entries[index] = &namespacepb.DirectoryEntry{
			Name:  fmt.Appendf(nil, "sample-%06d.fastq.gz", index),
			Entry: &namespacepb.Entry{Inode: uint64(index) << 12},
		}
	}
	first, err := new(PackedListing).applyChanges(entries)
	require.NoError(t, err)
	second, err := first.applyChanges([]*namespacepb.DirectoryEntry{{Name: entries[0].Name}})
	require.NoError(t, err)
	require.Equal(t, len(entries)-1, second.CountEntries())
	page, err := second.UnpackPage(54_321)
	require.NoError(t, err)
	require.True(t, page[0].EqualVT(entries[54_322]))
	byteCount, unsharedByteCount := 0, 0
	for _, page := range second.pages {
		byteCount += len(page.encoded.Value())
		if !slices.ContainsFunc(first.pages, func(other packedPage) bool { return other.encoded == page.encoded }) {
			unsharedByteCount += len(page.encoded.Value())
		}
	}
	require.Less(t, byteCount, 20*len(entries))
	require.Less(t, unsharedByteCount, byteCount/20)
}
