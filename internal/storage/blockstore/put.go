package blockstore

import (
	"bytes"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/bufpool"
	"github.com/vulcan-fs/vulcan/internal/fserr"
)

// maxSmallBlockBytes is the largest block that goes to the small appender.
const maxSmallBlockBytes = 256 << 10

// Put verifies data against hash, stores it and raises the block's stamp. On
// success the store has a verified copy, and the copy and the returned stamp
// are durable (B1). Errors have the kind Invalid, Corrupt, NoSpace or Unavailable.
func (store *Store) Put(hash block.Hash, data []byte, stamp base.Epoch) (base.Epoch, error) {
	if len(data) == 0 || len(data) > block.MaxSize {
		return 0, fserr.New(fserr.Invalid, "block %s has %d bytes, expected 1 to %d", hash, len(data), block.MaxSize)
	}
	tree := bufpool.Get(block.TreeSize(len(data)))
	defer bufpool.Put(tree)
	if actual := block.BuildTree(tree, data); actual != hash {
		return 0, fserr.New(fserr.Corrupt, "block %s: the %d bytes received have hash %s", hash, len(data), actual)
	}
	if err := store.acquire(); err != nil {
		return 0, err
	}
	defer store.release()

	written := &record{recordHeader: recordHeader{hash: hash, length: len(data), stamp: stamp}, tree: tree, data: data}
	if reusedStamp, isReused, err := store.reuseCopy(written); isReused || err != nil {
		return reusedStamp, err
	}
	size := getRecordSize(len(data))
	defer store.pendingBytes.Add(-size)
	if err := store.checkSpace(store.pendingBytes.Add(size)); err != nil {
		return 0, err
	}
	target := store.large
	if len(data) <= maxSmallBlockBytes {
		target = store.small
	}
	err := store.appendRecords(target, written)
	return written.stamp, err
}

// reuseCopy raises the stamp of the stored copy if it is equal to offered.
func (store *Store) reuseCopy(offered *record) (stamp base.Epoch, isReused bool, err error) {
	existing, body, readErr := store.readBlock(offered.hash, store.readBody)
	if readErr != nil {
		return 0, false, nil // An absent or unreadable copy is replaced.
	}
	tree, data := splitBody(body, existing.length)
	isEqual := bytes.Equal(tree, offered.tree) && bytes.Equal(data, offered.data)
	bufpool.Put(body)
	if !isEqual || existing.corrupt {
		return 0, false, nil
	}
	if existing.stamp >= offered.stamp {
		return existing.stamp, true, nil
	}
	raised := &record{recordHeader: recordHeader{hash: offered.hash, stamp: offered.stamp}}
	err = store.appendRecords(store.small, raised)
	return raised.stamp, raised.applied, err
}

// RaiseStamps raises the stamp of each block to the Stamp of its Info, with at
// most one fsync. It reports for each whether the store has a copy that is not
// known to be corrupt and whose durable stamp is at least that high. It
// observes every deletion whose condition was evaluated before the call (B4).
// It works on a full store. It does not reread the copies; see Verify.
func (store *Store) RaiseStamps(blocks []Info) ([]bool, error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	store.index.waitForUpdates()
	stamped := make([]bool, len(blocks))
	var records []*record
	var positions []int
	for position, info := range blocks {
		existing, found, err := store.index.get(info.Hash)
		if err != nil {
			return nil, err
		}
		stamped[position] = found && !existing.corrupt
		if found && existing.stamp < info.Stamp {
			records = append(records, &record{recordHeader: recordHeader{hash: info.Hash, stamp: info.Stamp}})
			positions = append(positions, position)
		}
	}
	if err := store.appendRecords(store.small, records...); err != nil {
		return nil, err
	}
	for recordIndex, position := range positions {
		stamped[position] = stamped[position] && records[recordIndex].applied
	}
	return stamped, nil
}

// appendRecords appends to target, schedules checkpoints and classifies errors.
func (store *Store) appendRecords(target *appender, records ...*record) error {
	if len(records) == 0 {
		return nil
	}
	var size int64
	for _, record := range records {
		size += getRecordSize(record.length)
	}
	switch err := target.append(records...); {
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return fserr.New(fserr.NoSpace, "%v", err)
	case err != nil:
		store.options.Logger.Error("block write failed", "error", err)
		return fserr.New(fserr.Unavailable, "%v", err)
	}
	if store.uncheckpointedBytes.Add(size) >= checkpointBytes {
		notify(store.checkpointDue)
	}
	return nil
}

// Delete deletes each of the blocks for which condition holds, and returns
// what it deleted. The condition is evaluated atomically against puts, under a
// lock that stops them, so it must be quick and hashes should be short. Compact
// returns the space to the disk.
func (store *Store) Delete(hashes []block.Hash, condition func(Info) bool) (deleted []Info, err error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	err = store.index.update(func(update *indexUpdate) error {
		for _, hash := range hashes {
			existing, found, err := update.get(hash)
			if err != nil {
				return err
			}
			if info := existing.toInfo(hash); found && condition(info) {
				deleted = append(deleted, info)
				if err := update.delete(hash, existing); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return deleted, nil
}
