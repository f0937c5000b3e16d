package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/pebblepurge"
)

// purgeRoundSegmentCount bounds the time for which a purge delays compactions.
const purgeRoundSegmentCount = 64

// Purge removes every byte of the blocks that were deleted before the call from the store's files. It rewrites
// each segment with a dead record, because a hole spares the first and last page of one. pace is as in Compact.
func (store *Store) Purge(ctx context.Context, pace func(ctx context.Context, byteCount int) error) error {
	if err := store.acquire(); err != nil {
		return err
	}
	store.sealSegments(func(segmentID) bool { return true })
	segments, purgedIndex := store.index.copySegments(), store.index
	store.release()
	victims := slices.DeleteFunc(slices.Sorted(maps.Keys(segments)), func(id segmentID) bool {
		return segments[id].liveCount > 0 && segments[id].size == segmentHeaderSize+segments[id].liveBytes
	})
	for round := range slices.Chunk(victims, purgeRoundSegmentCount) {
		err := store.runPurgeStep(purgedIndex, func() error { return store.purgeRound(ctx, round, pace) })
		if err != nil {
			return err
		}
	}
	// The index's files have the hashes of deleted blocks.
	return store.runPurgeStep(purgedIndex, func() error {
		return pebblepurge.Database{
			DB: store.index.db, FS: store.options.FS, Directory: store.getIndexPath(),
			Flush: func() error { return store.index.checkpoint(ctx) },
		}.Purge(ctx)
	})
}

func (store *Store) runPurgeStep(purgedIndex *index, step func() error) error {
	store.compacting.Lock()
	defer store.compacting.Unlock()
	if err := store.acquire(); err != nil {
		return err
	}
	defer store.release()
	defer store.restoreReserveFile()
	if store.index != purgedIndex {
		return errors.New("the index was rebuilt, which restores deleted blocks until the next sweep")
	}
	return step()
}

func (store *Store) purgeRound(ctx context.Context, victims []segmentID, pace func(context.Context, int) error) error {
	for round := range splitRounds(victims, store.index.copySegments()) {
		if err := store.compactRound(ctx, round, pace); err != nil {
			return err
		}
	}
	for _, id := range victims {
		if store.index.getSegment(id) != (segmentState{}) {
			return fmt.Errorf("%s stays until repair has replaced its unreadable blocks", store.files.getPath(id))
		}
	}
	return nil
}
