package blockstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// indexUpdate is an atomic change of the index that reads its own writes.
type indexUpdate struct {
	index *index
	batch *pebble.Batch
	// segments holds the new state of each changed segment.
	segments     map[segmentID]segmentState
	highestStamp ids.Epoch
}

// update runs change under the index's lock and, unless it fails, applies its
// writes. They are durable at the next checkpoint.
func (index *index) update(change func(*indexUpdate) error) error {
	update := indexUpdate{index: index, batch: index.db.NewIndexedBatch(), segments: make(map[segmentID]segmentState)}
	defer update.batch.Close()
	index.mu.Lock()
	defer index.mu.Unlock()
	if err := change(&update); err != nil {
		return err
	}
	for id, state := range update.segments {
		if err := update.writeSegment(id, state); err != nil {
			return err
		}
	}
	if update.highestStamp > index.highestStamp {
		err := update.batch.Set([]byte(highestStampKey), encodeVarints(uint64(update.highestStamp)), nil)
		if err != nil {
			return err
		}
	}
	if update.batch.Empty() {
		return nil
	}
	if err := update.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	for id, state := range update.segments {
		index.setSegmentLocked(id, state)
	}
	index.highestStamp, index.isDirty = max(index.highestStamp, update.highestStamp), true
	return nil
}

// waitForUpdates returns when every update that has begun is visible to reads.
func (index *index) waitForUpdates() {
	index.mu.Lock()
	defer index.mu.Unlock()
}

func (update *indexUpdate) writeSegment(id segmentID, state segmentState) error {
	if state == (segmentState{}) {
		return update.batch.Delete(makeSegmentKey(id), nil)
	}
	value := encodeVarints(
		uint64(state.size), uint64(state.liveBytes), uint64(state.liveCount), uint64(state.punchedBytes))
	return update.batch.Set(makeSegmentKey(id), value, nil)
}

func (update *indexUpdate) getSegment(id segmentID) segmentState {
	if state, ok := update.segments[id]; ok {
		return state
	}
	return update.index.segments[id]
}

// coverSegment records that the index covers the first size bytes of a segment.
func (update *indexUpdate) coverSegment(id segmentID, size int64) {
	state := update.getSegment(id)
	state.size = size
	update.segments[id] = state
}

// addLiveRecords adds count, which is 1 or -1, copies of entry's record to its segment.
func (update *indexUpdate) addLiveRecords(entry entry, count int64) {
	state := update.getSegment(entry.segment)
	state.liveBytes += count * getRecordSize(entry.length)
	state.liveCount += count
	update.segments[entry.segment] = state
}

func (update *indexUpdate) get(hash block.Hash) (entry, bool, error) {
	return readEntry(update.batch, hash)
}

// set writes an entry. The caller accounts for a change of its location.
func (update *indexUpdate) set(hash block.Hash, entry entry) error {
	return update.batch.Set(makeBlockKey(hash), encodeEntry(entry), nil)
}

func (update *indexUpdate) delete(hash block.Hash, entry entry) error {
	return errors.Join(update.releaseRecord(entry), update.batch.Delete(makeBlockKey(hash), nil))
}

func (update *indexUpdate) applyRecords(records []*record) error {
	for _, record := range records {
		if err := update.applyRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// applyRecord makes a durable record take effect. A block record replaces the
// previous copy. A stamp record or a relocation is void if its block was
// deleted while the record was being synced.
func (update *indexUpdate) applyRecord(record *record) error {
	update.highestStamp = max(update.highestStamp, record.stamp)
	previous, found, err := update.get(record.hash)
	isStampRecord, isRelocation := record.length == 0, record.source != nil
	if err != nil || isStampRecord && !found || isRelocation && (!found || previous.location != *record.source) {
		return err
	}
	next := previous
	next.stamp = max(previous.stamp, record.stamp)
	if !isStampRecord {
		next.location, next.length, next.kind = record.at, record.length, record.kind
		next.corrupt = isRelocation && previous.corrupt
		next.isUnverified = record.isUnverified || isRelocation && previous.isUnverified
		update.addLiveRecords(next, 1)
		if found {
			err = update.releaseRecord(previous)
		}
	}
	if record.kind != 0 {
		update.index.hasFragmentsKey.Store(true)
		err = errors.Join(err, update.batch.Set([]byte(fragmentsKey), nil, nil))
	}
	record.stamp, record.applied = next.stamp, true
	return errors.Join(err, update.set(record.hash, next))
}
