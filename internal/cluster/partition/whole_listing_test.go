package partition

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const modelPageEntries = 100

// modelShards has the directory 1. It calls beforePage before it serves each page.
type modelShards struct {
	shardsWithoutLogs
	layout       *namespacepb.PartitionLayout
	names        map[string]bool
	logIDs       map[uint64]uint64
	changedNames map[uint64][]string
	beforePage   func()
	pageCounts   map[uint64]int
	roundCount   int
}

func newModelShards(nameCount int) *modelShards {
	s := &modelShards{
		layout: &namespacepb.PartitionLayout{Directory: 1}, names: make(map[string]bool), beforePage: func() {},
		logIDs: make(map[uint64]uint64), changedNames: make(map[uint64][]string), pageCounts: make(map[uint64]int),
	}
	s.createNames("old", nameCount)
	return s
}

func (s *modelShards) setName(name string, exists bool) {
	if s.names[name] = true; !exists {
		delete(s.names, name)
	}
	inode := s.layout.LocateName([]byte(name))
	s.changedNames[inode] = append(s.changedNames[inode], name)
}

func (s *modelShards) createNames(suffix string, count int) {
	for index := range count {
		s.setName(fmt.Sprintf("%04d-%s", index, suffix), true)
	}
}

func (s *modelShards) splitDirectory() {
	var hashes []uint32
	for name := range s.names {
		hashes = append(hashes, namespacepb.HashName([]byte(name)))
	}
	s.layout = &namespacepb.PartitionLayout{
		Directory: 1, Partitions: []uint64{2, 3, 4, 5}, RetainedHashes: namespacepb.EncodeRetainedHashes(hashes),
	}
}

// listNames returns the names that inode stores, in order.
func (s *modelShards) listNames(inode uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.names)),
		func(name string) bool { return s.layout.LocateName([]byte(name)) != inode })
}

func (s *modelShards) getEntry(inode uint64, name string) *namespacepb.DirectoryEntry {
	entry := &namespacepb.DirectoryEntry{Name: []byte(name)}
	if s.names[name] && s.layout.LocateName(entry.Name) == inode {
		entry.Entry = &namespacepb.Entry{Inode: 9}
	}
	return entry
}

func (s *modelShards) RunAll(count int, task func(index int)) {
	s.roundCount++
	s.shardsWithoutLogs.RunAll(count, task)
}

func (s *modelShards) GetPartitionLayout(
	context.Context, *namespacepb.GetPartitionLayoutRequest,
) (*namespacepb.PartitionLayout, error) {
	return s.layout, nil
}

func (s *modelShards) ReadDirectory(
	_ context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	if s.beforePage(); s.layout.IsSplit() && !request.IsPartitionRead {
		return nil, fserr.New(fserr.Partitioned, "the directory is split")
	}
	s.pageCounts[request.Directory]++
	names := slices.DeleteFunc(s.listNames(request.Directory),
		func(name string) bool { return name <= string(request.AfterName) })
	page := &namespacepb.ReadDirectoryResponse{End: len(names) <= modelPageEntries}
	for _, name := range names[:min(len(names), modelPageEntries)] {
		page.Entries = append(page.Entries, s.getEntry(request.Directory, name))
	}
	return page, nil
}

func (s *modelShards) ReadChanges(
	_ context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	if s.layout.IsSplit() && !request.IsPartitionRead {
		return nil, fserr.New(fserr.Partitioned, "the directory is split")
	}
	changedNames, logID := s.changedNames[request.Directory], s.logIDs[request.Directory]
	response := &namespacepb.ReadChangesResponse{
		Cursor:       &namespacepb.ChangeCursor{LogId: logID, Sequence: uint64(len(changedNames))},
		NeedsListing: request.Cursor == nil || request.Cursor.LogId != logID,
	}
	if !response.NeedsListing {
		for _, name := range changedNames[request.Cursor.Sequence:] {
			response.Changes = append(response.Changes, s.getEntry(request.Directory, name))
		}
	}
	return response, nil
}

func (s *modelShards) requireWholeListing(t *testing.T) {
	listing, err := NewRouter(s).ReadWholeListing(t.Context(), 1)
	require.NoError(t, err)
	var names []string
	for len(names) < listing.CountEntries() {
		entries, err := listing.UnpackPage(len(names))
		require.NoError(t, err)
		for _, entry := range entries {
			names = append(names, string(entry.Name))
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(s.names)), names)
}

func TestSplitDuringWholeListingRepeatsNoPage(t *testing.T) {
	shards := newModelShards(20 * modelPageEntries)
	shards.beforePage = func() {
		if shards.pageCounts[1] == 10 && !shards.layout.IsSplit() {
			// Both names were listed already, and one returns in a partition.
			shards.setName("0001-old", false)
			shards.setName("0002-old", false)
			shards.splitDirectory()
			shards.setName("0002-old", true)
			shards.createNames("new", modelPageEntries)
		}
	}
	shards.requireWholeListing(t)
	require.Equal(t, map[uint64]int{1: 20, 2: 1, 3: 1, 4: 1, 5: 1}, shards.pageCounts)
}

func TestFailoverDuringWholeListingRepeatsOnlyItsPartition(t *testing.T) {
	shards := newModelShards(20 * modelPageEntries)
	shards.splitDirectory()
	shards.createNames("new", 30*modelPageEntries)
	shards.beforePage = func() {
		if shards.pageCounts[1] == 15 && shards.logIDs[3] == 0 {
			shards.setName(shards.listNames(3)[0], false)
			shards.logIDs[3]++
		}
	}
	shards.requireWholeListing(t)
	require.Equal(t, map[uint64]int{1: 20, 2: 8, 3: 16, 4: 8, 5: 8}, shards.pageCounts)
}

func TestRetainedPagesOfWholeListingShareOneRound(t *testing.T) {
	shards := newModelShards(6 * modelPageEntries)
	shards.splitDirectory()
	shards.requireWholeListing(t)
	require.Equal(t, map[uint64]int{1: 6, 2: 1, 3: 1, 4: 1, 5: 1}, shards.pageCounts)
	require.LessOrEqual(t, shards.roundCount, 4)
}
