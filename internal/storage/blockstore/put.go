package blockstore

import (
	"bytes"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

// The largest blocks of the small and the medium appenders. Readers take a block
// of one group from any owner, so every copy of it must be cached.
const (
	maxSmallBlockBytes  = block.GroupSize
	maxMediumBlockBytes = 512 << 10
)

// appenderID names one of a store's appenders. Records are separated by size so
// that a short sync does not wait for bulk data. Relocated blocks are separate
// because they tend to outlive new ones.
type appenderID int

const (
	smallAppender appenderID = iota
	mediumCachedAppender
	mediumDirectAppender
	largeCachedAppender
	largeDirectAppender
	relocationAppender
	secondCachedAppender
	secondDirectAppender
	thirdDirectAppender
)

var appenderModes = [...]writeMode{
	smallAppender:        writeZeroFilled,
	mediumCachedAppender: writeCached,
	mediumDirectAppender: writeDirect,
	largeCachedAppender:  writeCached,
	largeDirectAppender:  writeDirect,
	relocationAppender:   writeDirect,
	secondCachedAppender: writeCached,
	secondDirectAppender: writeDirect,
	thirdDirectAppender:  writeDirect,
}

// overflowAppenders take the large blocks of a busy appender, whose one thread cannot keep a fast disk busy.
var overflowAppenders = map[appenderID][]appenderID{
	largeCachedAppender: {secondCachedAppender},
	largeDirectAppender: {secondDirectAppender, thirdDirectAppender},
}

// balanceAppenders returns the appender with the least backlog among primary and its overflow appenders. A disk that
// seeks gets only primary, because concurrent writes would slow it.
func (store *Store) balanceAppenders(primary appenderID) *appender {
	selected := store.appenders[primary]
	if !selected.isFast.Load() {
		return selected
	}
	for _, id := range overflowAppenders[primary] {
		if other := store.appenders[id]; other.pendingBytes.Load() < selected.pendingBytes.Load() {
			selected = other
		}
	}
	return selected
}

// CacheHint says whether a new copy is worth space in the page cache.
type CacheHint bool

// The values of CacheHint.
const (
	// KeepCached is for the copy that readers try first.
	KeepCached CacheHint = true
	// BypassCache saves the memory, and most of the CPU time of a write.
	BypassCache CacheHint = false
)

func selectAppender(blockLength int, hint CacheHint) appenderID {
	switch {
	case blockLength <= maxSmallBlockBytes:
		return smallAppender
	case blockLength <= maxMediumBlockBytes && hint == KeepCached:
		return mediumCachedAppender
	case blockLength <= maxMediumBlockBytes:
		return mediumDirectAppender
	case hint == KeepCached:
		return largeCachedAppender
	default:
		return largeDirectAppender
	}
}

// Put verifies data against hash, stores it and raises the block's stamp. On
// success the store has a verified copy, and the copy and the returned stamp
// are durable (B1). Errors have the kind Invalid, Corrupt, NoSpace or Unavailable.
func (store *Store) Put(hash block.Hash, data []byte, stamp ids.Epoch, hint CacheHint) (ids.Epoch, error) {
	if len(data) == 0 || len(data) > block.MaxSize {
		return 0, fserr.New(fserr.Invalid, "block %s has %d bytes, expected 1 to %d", hash, len(data), block.MaxSize)
	}
	tree := bufpool.Get(block.TreeSize(len(data)))
	defer bufpool.Put(tree)
	if actual := block.BuildTree(tree, data); actual != hash {
		return 0, fserr.New(fserr.Corrupt, "block %s: the %d bytes received have hash %s", hash, len(data), actual)
	}
	written := &record{recordHeader: recordHeader{hash: hash, length: len(data), stamp: stamp}, tree: tree, data: data}
	return store.putRecord(written, selectAppender(len(data), hint), 0)
}

func (store *Store) putRecord(written *record, target appenderID, overdraftBytes int64) (ids.Epoch, error) {
	if err := store.acquire(); err != nil {
		return 0, err
	}
	defer store.release()
	if reusedStamp, isReused, err := store.reuseCopy(written); isReused || err != nil {
		return reusedStamp, err
	}
	size := getRecordSize(written.length)
	defer store.pendingBytes.Add(-size)
	if err := store.checkSpace(store.pendingBytes.Add(size), overdraftBytes); err != nil {
		return 0, err
	}
	err := store.appendRecords(target, written)
	return written.stamp, err
}

// reuseCopy raises the stamp of the stored copy if it is equal to offered.
func (store *Store) reuseCopy(offered *record) (stamp ids.Epoch, isReused bool, err error) {
	var isEqual bool
	existing, _, readErr := store.readBlock(offered.hash, func(existing entry) ([]byte, error) {
		return nil, store.checkBodyOnDevice(existing, func(body []byte) error {
			tree, data := splitBody(body, existing.length)
			isEqual = bytes.Equal(tree, offered.tree) && bytes.Equal(data, offered.data)
			return nil
		})
	})
	if readErr != nil {
		return 0, false, nil // An absent or unreadable copy is replaced.
	}
	if !isEqual || existing.corrupt {
		return 0, false, nil
	}
	if existing.stamp >= offered.stamp {
		return existing.stamp, true, nil
	}
	raised := &record{recordHeader: recordHeader{hash: offered.hash, stamp: offered.stamp}}
	err = store.appendRecords(smallAppender, raised)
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
	store.readLimits.lookups <- struct{}{}
	err := store.index.findAll(blocks, func(blockIndex int, existing entry) {
		stamped[blockIndex] = !existing.corrupt
		if info := blocks[blockIndex]; existing.stamp < info.Stamp {
			records = append(records, &record{recordHeader: recordHeader{hash: info.Hash, stamp: info.Stamp}})
			positions = append(positions, blockIndex)
		}
	})
	<-store.readLimits.lookups
	if err == nil {
		err = store.appendRecords(smallAppender, records...)
	}
	if err != nil {
		return nil, err
	}
	for recordIndex, blockIndex := range positions {
		stamped[blockIndex] = stamped[blockIndex] && records[recordIndex].applied
	}
	return stamped, nil
}

// appendRecords appends to target, schedules checkpoints and classifies errors.
func (store *Store) appendRecords(target appenderID, records ...*record) error {
	if len(records) == 0 {
		return nil
	}
	switch err := store.balanceAppenders(target).append(records...); {
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return fserr.New(fserr.NoSpace, "%v", err)
	case err != nil:
		store.options.Logger.Error("block write failed", "error", err)
		return fserr.New(fserr.Unavailable, "%v", err)
	}
	store.writtenBytes.Add(uint64(max(sumRecordSizes(records), minActivityBytes)))
	if store.uncheckpointedBytes.Add(sumRecordSizes(records)) >= checkpointBytes {
		watch.Notify(store.checkpointDue)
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
