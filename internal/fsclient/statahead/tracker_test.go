package statahead

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const entryCount = 30_000

// simulateWalk reads batchLength entries at a time, and looks each up after reorder. It returns the number of
// lookups that were not predicted, and of the predicted names.
func simulateWalk(batchLength int, reorder func([]*namespacepb.DirectoryEntry)) (missCount, predictedCount int) {
	var entries []*namespacepb.DirectoryEntry
	for index, inode := range rand.New(rand.NewPCG(1, 2)).Perm(entryCount) {
		entries = append(entries, &namespacepb.DirectoryEntry{
			Name: fmt.Appendf(nil, "%06d", index), Entry: &namespacepb.Entry{Inode: uint64(inode)},
		})
	}
	readPage := func(offset uint64) ([]*namespacepb.DirectoryEntry, error) {
		return entries[offset:min(offset+1000, entryCount)], nil
	}
	tracker, key, isPredicted := new(Tracker), Key{Thread: 1, Directory: 2}, make(map[string]bool)
	for start := 0; start < entryCount; start += batchLength {
		for offset := start; offset < start+batchLength; offset += 100 {
			tracker.RecordRead(key, uint64(offset), uint64(offset+100), readPage)
		}
		batch := slices.Clone(entries[start:][:batchLength])
		reorder(batch)
		for _, entry := range batch {
			if !isPredicted[string(entry.Name)] {
				missCount++
			}
			for _, name := range tracker.RecordLookup(key, string(entry.Name), ids.Inode(entry.Entry.Inode)) {
				isPredicted[string(name)] = true
				predictedCount++
			}
		}
	}
	return missCount, predictedCount
}

func TestLookupsInTheOrderOfTheListingArePredicted(t *testing.T) {
	missCount, predictedCount := simulateWalk(1000, func([]*namespacepb.DirectoryEntry) {})
	require.Less(t, missCount, 20)
	require.Less(t, predictedCount, entryCount*11/10)
}

func TestLookupsInTheInodeOrderOfEachBatchArePredicted(t *testing.T) {
	missCount, predictedCount := simulateWalk(10_000, func(batch []*namespacepb.DirectoryEntry) {
		slices.SortFunc(batch, compareInodes)
	})
	require.Less(t, missCount, 20)
	require.Less(t, predictedCount, entryCount*11/10)
}

func TestRandomLookupsPredictFewNames(t *testing.T) {
	_, predictedCount := simulateWalk(entryCount, func(batch []*namespacepb.DirectoryEntry) {
		rand.New(rand.NewPCG(3, 4)).Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	})
	require.Less(t, predictedCount, entryCount/50)
}
