package blockstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The body of a large dead record is freed in place, by punching a hole, so that its live
// neighbours need not be copied. Its header stays, and lets a scan skip the hole.
const (
	// minPunchedBlockBytes keeps the file system's free space from fragmenting too finely.
	minPunchedBlockBytes = 128 << 10
	// maxPunchCount is the number of holes that share one checkpoint.
	maxPunchCount = 16 << 10
)

func makePendingHoleKey(at location) []byte {
	key := binary.BigEndian.AppendUint64([]byte{pendingHoleKeyPrefix}, uint64(at.segment))
	return binary.BigEndian.AppendUint64(key, uint64(at.offset))
}

// getHoleRange returns the whole pages within the body of a record.
func (entry entry) getHoleRange() (offset, length int64) {
	offset = alignUp(entry.offset + recordHeaderSize)
	return offset, (entry.offset+getRecordSize(entry.length))/pageSize*pageSize - offset
}

// releaseRecord accounts for a record that the index no longer refers to.
func (update *indexUpdate) releaseRecord(dead entry) error {
	update.addLiveRecords(dead, -1)
	return update.scheduleHole(dead)
}

func (update *indexUpdate) scheduleHole(dead entry) error {
	if dead.length < minPunchedBlockBytes {
		return nil
	}
	return update.batch.Set(makePendingHoleKey(dead.location), encodeVarints(uint64(dead.length)), nil)
}

// cancelHoles deletes the pending holes of the segment id. It must accompany the removal of a segment, whose
// id can be reused after a restart.
func (update *indexUpdate) cancelHoles(id segmentID) error {
	return update.batch.DeleteRange(makePendingHoleKey(location{id, 0}), makePendingHoleKey(location{id + 1, 0}), nil)
}

// listPendingHoles returns up to maxPunchCount dead records, by segment and offset.
func (index *index) listPendingHoles() (pending []entry, err error) {
	lower, upper := []byte{pendingHoleKeyPrefix}, []byte{pendingHoleKeyPrefix + 1}
	err = index.scanRange(lower, upper, func(key, value []byte) (bool, error) {
		var length [1]uint64
		err := decodeVarints(value, length[:])
		at := location{segmentID(binary.BigEndian.Uint64(key[1:])), int64(binary.BigEndian.Uint64(key[9:]))}
		pending = append(pending, entry{location: at, length: int(length[0])})
		return len(pending) < maxPunchCount, err
	})
	return pending, err
}

// punchPendingHoles frees the large dead records. The caller holds compacting.
func (store *Store) punchPendingHoles(ctx context.Context) error {
	for {
		pending, err := store.index.listPendingHoles()
		if err != nil || len(pending) == 0 {
			return err
		}
		// Otherwise a crash could restore an index that refers to the records.
		if err := store.index.checkpoint(ctx); err != nil {
			return err
		}
		for remaining := pending; len(remaining) > 0; {
			count := slices.IndexFunc(remaining, func(dead entry) bool { return dead.segment != remaining[0].segment })
			if count < 0 {
				count = len(remaining)
			}
			if err := cmp.Or(store.punchSegment(remaining[:count]), ctx.Err()); err != nil {
				return err
			}
			remaining = remaining[count:]
		}
		if len(pending) < maxPunchCount {
			return nil
		}
	}
}

// punchSegment frees pending, which are records of one segment, and removes them from the index.
func (store *Store) punchSegment(pending []entry) error {
	id := pending[0].segment
	var punchedBytes int64
	if store.index.getSegment(id).liveCount > 0 { // Otherwise compaction removes the whole file.
		store.punchCount.Add(1)
		var err error
		if punchedBytes, err = store.files.punchHoles(id, pending); err != nil &&
			!errors.Is(err, errors.ErrUnsupported) {
			store.options.Logger.Warn("punching a hole failed; compaction copies instead", "segment", id, "error", err)
		}
	}
	return store.index.update(func(update *indexUpdate) (err error) {
		state := update.getSegment(id)
		state.punchedBytes += punchedBytes
		update.segments[id] = state
		for _, dead := range pending {
			err = cmp.Or(err, update.batch.Delete(makePendingHoleKey(dead.location), nil))
		}
		return err
	})
}

func (files *segmentFiles) punchHoles(id segmentID, records []entry) (punchedBytes int64, err error) {
	file, err := files.fs.OpenReadWrite(files.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return 0, errors.ErrUnsupported
	}
	for _, dead := range records {
		offset, length := dead.getHoleRange()
		const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
		if err := unix.Fallocate(int(file.Fd()), mode, offset, length); err != nil {
			return punchedBytes, err
		}
		punchedBytes += length
	}
	return punchedBytes, nil
}

// mayBePunched reports whether the first page of the hole that candidate could have is all zeros.
func (store *Store) mayBePunched(candidate entry) bool {
	if candidate.length < minPunchedBlockBytes {
		return false
	}
	var page [pageSize]byte
	offset, _ := candidate.getHoleRange()
	err := store.readBodyAt(candidate, page[:], int(offset-candidate.offset-recordHeaderSize))
	return err == nil && bytes.Equal(page[:], zeros[:pageSize])
}
