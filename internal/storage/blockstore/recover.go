package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/dirsync"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

const (
	stampFloorMarkerName = "stamp-floor"
	// replayBatchCount is the number of replayed records per index update.
	replayBatchCount = 1024
)

// load opens the store's files and brings the index up to date with the
// segments. The caller has exclusive access.
func (store *Store) load() error {
	err := store.recoverIndex()
	if err != nil && isDamage(err) && store.fatalError.Load() == nil {
		store.options.Logger.Warn("discarding the block index", "error", err)
		if err = store.discardIndex(); err == nil {
			err = store.recoverIndex()
		}
	}
	if err != nil {
		return errors.Join(err, store.unload())
	}
	for id := range appenderModes {
		store.appenders = append(store.appenders, store.newAppender(appenderID(id)))
	}
	return nil
}

// isDamage reports whether a rebuild could fix a failure of recoverIndex. A
// full disk or a lack of descriptors is no reason to discard an index.
func isDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT || errno == syscall.EIO
	}
	return !errors.Is(err, errUnknownVersion)
}

// unload closes what load opened. The caller has exclusive access.
func (store *Store) unload() (err error) {
	store.sealSegments(func(segmentID) bool { return true })
	if store.files != nil {
		store.files.close()
	}
	if store.stampFloorMarker != nil {
		err = store.stampFloorMarker.Close()
	}
	if store.index != nil {
		err = errors.Join(err, store.index.db.Close())
	}
	store.appenders, store.index, store.files, store.stampFloorMarker = nil, nil, nil, nil
	return err
}

func (store *Store) getIndexPath() string {
	return store.options.FS.PathJoin(store.options.Directory, indexDirectoryName)
}

// discardIndex deletes the index. The rename keeps a crash from leaving a
// part of it that passes for an older index.
func (store *Store) discardIndex() error {
	_ = store.unload() // A damaged index may also fail to close.
	select {
	case <-store.indexDamaged:
	default:
	}
	fs, discarded := store.options.FS, store.getIndexPath()+".discarded"
	if err := fs.RemoveAll(discarded); err != nil {
		return err
	}
	if _, err := fs.Stat(store.getIndexPath()); err == nil {
		if err := errors.Join(fs.Rename(store.getIndexPath(), discarded),
			dirsync.Sync(fs, store.options.Directory)); err != nil {
			return err
		}
	}
	return fs.RemoveAll(discarded)
}

// rebuildIndex replaces the index of a running store.
func (store *Store) rebuildIndex() error {
	store.lifecycle.Lock()
	defer store.lifecycle.Unlock()
	if err := store.discardIndex(); err != nil {
		return err
	}
	err := store.load()
	if err == nil && store.options.OnRebuild != nil {
		store.options.OnRebuild()
	}
	return err
}

func (store *Store) recoverIndex() (err error) {
	startTime := time.Now()
	store.files = newSegmentFiles(store.options.FS, store.options.Directory)
	if err := store.loadStampFloor(); err != nil {
		return err
	}
	if store.index, err = store.openIndexUntilFatal(); err != nil {
		return err
	}
	isComplete, err := store.index.isComplete()
	if err != nil {
		return err
	}
	indexed := store.index.copySegments()
	if !isComplete && len(indexed) > 0 {
		return errors.New("a rebuild of the index was interrupted")
	}
	sizes, err := store.files.listSizes()
	if err != nil {
		return err
	}
	lastID := slices.Max(slices.AppendSeq(slices.AppendSeq([]segmentID{0}, maps.Keys(sizes)), maps.Keys(indexed)))
	store.files.lastID.Store(uint64(lastID))

	replay := &replay{store: store, isRebuild: !isComplete, earlyStamps: make(map[block.Hash]ids.Epoch)}
	if err := errors.Join(replay.replaySegments(indexed, sizes),
		store.markTruncatedBlocks(indexed, sizes)); err != nil {
		return err
	}
	if !isComplete {
		if err := store.completeRebuild(len(sizes) > 0); err != nil {
			return err
		}
	}
	store.options.Logger.Info("opened block store", "blocks", store.index.getTotal().liveCount, "segments", len(sizes),
		"replayed_records", replay.recordCount, "new_index", !isComplete, "duration", time.Since(startTime))
	return store.scheduleVerification()
}

// openIndexUntilFatal returns the result of openIndex, or a fatal error, after which that call
// may never return. The caller can then still open a replacement of the disk.
func (store *Store) openIndexUntilFatal() (*index, error) {
	onDamage := func() { watch.Notify(store.indexDamaged) }
	indexFS := &directorySyncFS{
		FS: unreadableSectorFS{store.options.FS, onDamage}, onFatalError: store.handleFatalError,
	}
	_, failed := store.fatalError.Watch()
	var opened *index
	result := make(chan error, 1)
	go func() {
		var err error
		logger := pebbleLogger{store.options.Logger, store.handleFatalError}
		opened, err = openIndex(vfs.OnDiskFull(pacedFS{indexFS}, store.handleFullDisk), store.getIndexPath(), logger,
			onDamage)
		result <- err
	}()
	select {
	case err := <-result:
		indexFS.isEnabled.Store(store.options.SurvivesFatalErrors)
		return opened, err
	case <-failed:
		return nil, store.fatalError.Load()
	}
}

func (store *Store) loadStampFloor() error {
	marker, text, err := atomicfs.LocateMarker(store.options.FS, store.options.Directory, stampFloorMarkerName)
	if err != nil {
		return err
	}
	store.stampFloorMarker = marker
	if text == "" {
		return nil
	}
	floor, err := strconv.ParseUint(text, 10, 64)
	store.stampFloor = ids.Epoch(floor)
	return err
}

func (store *Store) completeRebuild(hasSegments bool) error {
	if hasSegments {
		store.rebuildCount.Add(1)
		if err := store.index.db.Set([]byte(unverifiedKey), nil, pebble.NoSync); err != nil {
			return err
		}
	}
	if err := store.index.db.Set([]byte(versionKey), encodeVarints(formatVersion), pebble.NoSync); err != nil {
		return err
	}
	return store.index.checkpoint(context.Background())
}

// markTruncatedBlocks marks as corrupt the blocks whose segment is missing or
// too short to hold them.
func (store *Store) markTruncatedBlocks(indexed map[segmentID]segmentState, sizes map[segmentID]int64) error {
	var isAnyTruncated bool
	for id, state := range indexed {
		isAnyTruncated = isAnyTruncated || state.liveCount > 0 && sizes[id] < state.size
	}
	if !isAnyTruncated {
		return nil
	}
	return store.markCorruptBlocks(func(existing entry) bool {
		return existing.offset+getRecordSize(existing.length) > sizes[existing.segment]
	})
}

func (store *Store) markCorruptBlocks(isLost func(entry) bool) error {
	var markErr error
	scanErr := store.index.scan(block.Hash{}, func(hash block.Hash, existing entry) bool {
		if isLost(existing) {
			markErr = store.setCorrupt(hash, existing.location, true)
		}
		return markErr == nil
	})
	return errors.Join(scanErr, markErr)
}

// replay applies the records that the index does not cover. The order of
// records in different segments is unknown and does not matter: any verified
// copy of a block will do, and its stamp is the maximum of all.
type replay struct {
	store *Store
	// isRebuild is set for an empty index. Reading every block of a large disk
	// takes a day, so a rebuild verifies a record only if it replaces another or may be a hole.
	isRebuild bool
	// earlyStamps holds the stamp records that preceded their block's record.
	earlyStamps map[block.Hash]ids.Epoch
	pending     []*record
	recordCount int
}

func (replay *replay) replaySegments(indexed map[segmentID]segmentState, sizes map[segmentID]int64) error {
	covered := make(map[segmentID]int64)
	for _, id := range slices.Sorted(maps.Keys(sizes)) {
		if state, ok := indexed[id]; !ok || state.size < sizes[id] {
			if err := replay.replaySegment(location{id, max(state.size, segmentHeaderSize)}, sizes[id]); err != nil {
				return fmt.Errorf("replay %q: %w", replay.store.files.getPath(id), err)
			}
			covered[id] = max(sizes[id], segmentHeaderSize)
		}
	}
	// The segments count as covered only now, with their last stamp applied.
	return replay.store.index.update(func(update *indexUpdate) error {
		for id, size := range covered {
			update.coverSegment(id, size)
		}
		for hash, stamp := range replay.earlyStamps {
			if err := update.applyRecord(&record{recordHeader: recordHeader{hash: hash, stamp: stamp}}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (replay *replay) replaySegment(start location, end int64) error {
	file, err := replay.store.options.FS.OpenReadWrite(replay.store.files.getPath(start.segment),
		vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	// The previous process may have died before its sync, or after a failed
	// one that left pages in the cache which are not on the disk.
	if err := file.SyncData(); err != nil {
		return err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		pageOffset := start.offset &^ int64(unix.Getpagesize()-1)
		if err := unix.Fadvise(int(descriptor), pageOffset, 0, unix.FADV_DONTNEED); err != nil {
			return err
		}
	}
	if err := checkSegmentVersion(file); err != nil {
		return err
	}
	return errors.Join(scanRecords(file, start, end, replay.addRecord), replay.applyPending())
}

func (replay *replay) addRecord(header recordHeader, at location) error {
	if replay.isRebuild {
		header.stamp = max(header.stamp, replay.store.stampFloor)
	}
	replay.recordCount++
	replay.pending = append(replay.pending, &record{recordHeader: header, at: at})
	if len(replay.pending) < replayBatchCount {
		return nil
	}
	return replay.applyPending()
}

func (replay *replay) applyPending() error {
	records := replay.pending
	replay.pending = nil
	return replay.store.index.update(func(update *indexUpdate) error {
		for _, record := range records {
			if err := replay.applyRecord(update, record); err != nil {
				return err
			}
		}
		return nil
	})
}

func (replay *replay) applyRecord(update *indexUpdate, replayed *record) error {
	if replayed.length > 0 {
		isIntact, err := replay.checkBody(update, replayed)
		if err != nil {
			return err
		}
		if !isIntact {
			if err := replay.scheduleHole(update, replayed); err != nil {
				return err
			}
			replayed.length = 0 // The body is torn or damaged, but the stamp may have been acknowledged.
		}
	}
	if err := update.applyRecord(replayed); err != nil {
		return err
	}
	if replayed.length >= minPunchedBlockBytes {
		// After an interrupted recovery, a record is applied twice and so replaces itself or its successor.
		return update.batch.Delete(makePendingHoleKey(replayed.at), nil)
	}
	if !replayed.applied {
		replay.earlyStamps[replayed.hash] = max(replay.earlyStamps[replayed.hash], replayed.stamp)
	}
	return nil
}

// scheduleHole frees a record that is not intact, unless the index refers to it. A rebuild
// counts the existing holes by punching them again.
func (replay *replay) scheduleHole(update *indexUpdate, damaged *record) error {
	if current, _, err := update.get(damaged.hash); err != nil || current.location == damaged.at {
		return err
	}
	return update.scheduleHole(entry{location: damaged.at, length: damaged.length})
}

func (replay *replay) checkBody(update *indexUpdate, replayed *record) (isIntact bool, err error) {
	candidate := entry{location: replayed.at, length: replayed.length}
	if replay.isRebuild {
		if _, found, err := update.get(replayed.hash); err != nil || !found && !replay.store.mayBePunched(candidate) {
			replayed.isUnverified = true
			return true, err
		}
	}
	body, err := replay.store.readBody(candidate)
	defer bufpool.Put(body)
	if err == nil {
		err = verifyBody(replayed.hash, body, replayed.length, replayed.kind)
	}
	if fserr.Is(err, fserr.Corrupt) {
		return false, nil
	}
	return true, err
}
