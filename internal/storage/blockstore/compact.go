package blockstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// Above cheapGarbageFraction, compaction frees more than it copies.
	cheapGarbageFraction = 0.5
	// One append of relocated records is limited to these sizes.
	maxRelocationBytes = 2 << 20
	maxRelocationCount = 256
)

// Compact returns the space of deleted blocks to the disk. It punches holes for the
// large ones. It rewrites every segment that is mostly garbage, and then the next
// emptiest ones until at most maxGarbageBytes remain. It works on a full store.
// It calls pace with the size of each copy; pace may delay or stop it.
func (store *Store) Compact(
	ctx context.Context, maxGarbageBytes int64, pace func(ctx context.Context, byteCount int) error,
) error {
	store.compacting.Lock()
	defer store.compacting.Unlock()
	if err := store.acquire(); err != nil {
		return err
	}
	defer store.release()
	defer store.restoreReserveFile()
	if err := store.punchPendingHoles(ctx); err != nil {
		return err
	}
	segments := store.index.copySegments()
	for victims := range splitRounds(selectVictims(segments, maxGarbageBytes), segments) {
		if err := store.compactRound(ctx, victims, pace); err != nil {
			return err
		}
	}
	return nil
}

func (state segmentState) getGarbageBytes() int64 {
	return max(state.getAllocatedBytes()-segmentHeaderSize-state.liveBytes, 0)
}

func (state segmentState) getGarbageFraction() float64 {
	if state.liveCount == 0 {
		return 1
	}
	return float64(state.getGarbageBytes()) / float64(max(state.getAllocatedBytes(), 1))
}

// selectVictims returns the segments to compact, emptiest first. One with a
// garbage fraction g costs (1-g)/g bytes of copying per byte freed.
func selectVictims(segments map[segmentID]segmentState, maxGarbageBytes int64) []segmentID {
	type candidate struct {
		id              segmentID
		garbageFraction float64
	}
	var candidates []candidate
	var garbageBytes int64
	for id, state := range segments {
		if fraction := state.getGarbageFraction(); fraction > 0 {
			candidates = append(candidates, candidate{id, fraction})
			garbageBytes += state.getGarbageBytes()
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.garbageFraction, left.garbageFraction), cmp.Compare(left.id, right.id))
	})
	var victims []segmentID
	for _, next := range candidates {
		if garbageBytes <= maxGarbageBytes && next.garbageFraction <= cheapGarbageFraction {
			break
		}
		victims = append(victims, next.id)
		garbageBytes -= segments[next.id].getGarbageBytes()
	}
	return victims
}

func (store *Store) compactRound(
	ctx context.Context, victims []segmentID, pace func(context.Context, int) error,
) error {
	store.sealSegments(func(id segmentID) bool { return slices.Contains(victims, id) })
	liveBlocks, err := store.index.listLiveBlocks(victims)
	if err != nil {
		return err
	}
	// Each victim is removed before the next is copied, so that the reserve
	// suffices. Consecutive empty victims share one checkpoint.
	var emptied []segmentID
	for _, victim := range victims {
		if blocks := liveBlocks[victim]; len(blocks) > 0 {
			if err := store.removeSegments(ctx, emptied); err != nil {
				return err
			}
			emptied = nil
			if err := store.relocateBlocks(ctx, blocks, pace); err != nil {
				return err
			}
		}
		emptied = append(emptied, victim)
	}
	return store.removeSegments(ctx, emptied)
}

func (store *Store) sealSegments(isSelected func(segmentID) bool) {
	for _, appender := range store.appenders {
		appender.seal(isSelected)
	}
}

func (store *Store) relocateBlocks(
	ctx context.Context, blocks []liveBlock, pace func(context.Context, int) error,
) error {
	for len(blocks) > 0 {
		var count, byteCount int
		for ; count < min(len(blocks), maxRelocationCount) && byteCount < maxRelocationBytes; count++ {
			byteCount += blocks[count].length
		}
		err := ctx.Err()
		if err == nil {
			err = pace(ctx, byteCount)
		}
		if err == nil {
			err = store.copyBlocks(blocks[:count])
		}
		if err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}

// copyBlocks appends copies of blocks. It verifies them, because the scrub's current
// pass omits them. A corrupt copy is marked, and stays as recoverable as it was. An
// unreadable block keeps its segment until repair replaces it.
func (store *Store) copyBlocks(blocks []liveBlock) error {
	records := make([]*record, 0, len(blocks))
	for _, live := range blocks {
		body, err := store.readBody(live.entry)
		defer bufpool.Put(body)
		if fserr.Is(err, fserr.Corrupt) {
			err = store.setCorrupt(live.hash, live.location, true)
		} else if err == nil {
			header := recordHeader{live.hash, live.length, live.stamp, live.kind}
			copied := &record{recordHeader: header, source: &live.location}
			copied.tree, copied.data = splitBody(body, live.length)
			records = append(records, copied)
			if verifyBody(live.hash, body, live.length, live.kind) != nil {
				err = store.setCorrupt(live.hash, live.location, true)
			}
		}
		if err != nil {
			return err
		}
	}
	return store.appendRecords(relocationAppender, records...)
}

// removeSegments removes those of the sealed segments that have no live block.
func (store *Store) removeSegments(ctx context.Context, sealed []segmentID) error {
	empty := slices.DeleteFunc(sealed, func(id segmentID) bool { return store.index.getSegment(id).liveCount > 0 })
	if len(empty) == 0 {
		return nil
	}
	if err := errors.Join(store.index.checkpoint(ctx), store.raiseStampFloor()); err != nil {
		return err
	}
	if err := store.files.remove(empty); err != nil {
		return err
	}
	return store.index.update(func(update *indexUpdate) error {
		for _, id := range empty {
			update.segments[id] = segmentState{}
			if err := update.cancelHoles(id); err != nil {
				return err
			}
		}
		return nil
	})
}

// raiseStampFloor stores the highest stamp as the floor. It runs before the removal of segments, which may
// hold the only record of a stamp. A rebuild raises every stamp to the floor.
func (store *Store) raiseStampFloor() error {
	highest := store.index.getHighestStamp()
	if highest <= store.stampFloor {
		return nil
	}
	if err := MoveMarker(store.stampFloorMarker, strconv.FormatUint(uint64(highest), 10)); err != nil {
		return err
	}
	store.stampFloor = highest
	return nil
}
