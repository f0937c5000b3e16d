package blockstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/pebblepurge"
)

// The keys of the index. Values are sequences of unsigned varints.
const (
	blockKeyPrefix       = 'b' // + hash: segment, offset, length, stamp, verification state
	pendingHoleKeyPrefix = 'd' // + big-endian segment id and offset of a dead record: length
	segmentKeyPrefix     = 's' // + big-endian id: size, live bytes, live count, punched bytes
	highestStampKey      = "h" // the highest stamp ever applied
	fragmentsKey         = "f" // empty; present once a fragment has been stored
	unverifiedKey        = "u" // empty; present while an entry may be unverified
	versionKey           = "v" // format version; absent until a rebuild completes

	indexDirectoryName = "index"
	indexCacheBytes    = 24 << 20
	indexMemtableBytes = 4 << 20
	// maxCheckpointTime ends the wait for a flush, which Pebble retries forever.
	maxCheckpointTime = time.Minute
	// diskFullDelay slows those retries, which would fill a core and the log.
	diskFullDelay = time.Second
)

var errMalformedValue = errors.New("malformed index value")

// entry is the index's value for one block.
type entry struct {
	location
	length  int
	stamp   ids.Epoch
	corrupt bool
	// isUnverified excludes corrupt.
	isUnverified bool
	kind         Kind
}

// The verification states of an entry, other than 0. Release 0.4.0 takes both for stateCorrupt.
const (
	stateCorrupt    = 1
	stateUnverified = 2
	// The bits of that field from kindShift on have the Kind.
	kindShift = 2
	stateMask = 1<<kindShift - 1
)

func (entry entry) toInfo(hash block.Hash) Info {
	return Info{
		Hash: hash, Length: entry.length, Stamp: entry.stamp, Corrupt: entry.corrupt, IsUnverified: entry.isUnverified,
		Kind: entry.kind,
	}
}

// segmentState is the index's value for one segment.
type segmentState struct {
	// size is the length of the prefix of the file that the index covers.
	size int64
	// liveBytes and liveCount sum the records that block entries refer to.
	liveBytes, liveCount int64
	// punchedBytes is the total size of the holes.
	punchedBytes int64
}

func (state segmentState) getAllocatedBytes() int64 { return state.size - state.punchedBytes }

// index maps hashes to records. Only its block cache, its memtables and a few
// words per segment are in memory.
type index struct {
	db *pebble.DB
	// unverifiedCount is at least the number of unverified entries.
	unverifiedCount atomic.Int64
	// hasFragmentsKey is set before the first fragment can be found.
	hasFragmentsKey atomic.Bool

	// mu serializes updates and guards the fields below. Reads do not take it.
	mu       sync.Mutex
	segments map[segmentID]segmentState
	// total is the sum of segments.
	total segmentState
	// highestStamp is at least the stamp of every record that the index covers.
	highestStamp ids.Epoch
	// isDirty is set if an update followed the start of the last checkpoint.
	isDirty bool
}

// openIndex opens the index at path. onDamage is called if it turns out to be corrupt.
func openIndex(fileSystem vfs.FS, path string, logger pebbleLogger, onDamage func()) (_ *index, err error) {
	defer recoverSyncFailure(&err)
	options := &pebble.Options{
		FS:                  fileSystem,
		FormatMajorVersion:  pebble.FormatColumnarBlocks,
		DisableWAL:          true,
		CacheSize:           indexCacheBytes,
		MemTableSize:        indexMemtableBytes,
		MaxManifestFileSize: pebblepurge.MaxManifestBytes,
		// Hashes are uniform, so each compaction of level 0 rewrites the level
		// below it. Merging more flushes at a time reduces that cost.
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       64,
		MemTableStopWritesThreshold: 4,
		Logger:                      logger,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			logger.logger.Error("block index is corrupt", "path", info.Path, "error", info.Details)
			onDamage()
		}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, err
	}
	if vfs.Root(fileSystem) == vfs.Default {
		// Pebble's files are readable by all users, and a hash reveals that a known file is stored.
		if err := os.Chmod(path, 0o700); err != nil {
			return nil, errors.Join(err, db.Close())
		}
	}
	index := &index{db: db, segments: make(map[segmentID]segmentState)}
	var highestStamp [1]uint64
	_, err = readVarints(db, []byte(highestStampKey), highestStamp[:])
	hasFragmentsKey, fragmentsErr := readVarints(db, []byte(fragmentsKey), nil)
	index.hasFragmentsKey.Store(hasFragmentsKey)
	if err := errors.Join(err, fragmentsErr, index.loadSegments()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	index.highestStamp = ids.Epoch(highestStamp[0])
	return index, nil
}

func (index *index) loadSegments() error {
	return index.scanRange([]byte{segmentKeyPrefix}, []byte{segmentKeyPrefix + 1},
		func(key, value []byte) (bool, error) {
			var fields [4]uint64
			err := decodeVarints(append(slices.Clone(value), 0), fields[:]) // Release 0.3.0 omits the last field.
			index.setSegmentLocked(segmentID(binary.BigEndian.Uint64(key[1:])), segmentState{
				size: int64(fields[0]), liveBytes: int64(fields[1]), liveCount: int64(fields[2]),
				punchedBytes: int64(fields[3]),
			})
			return true, err
		})
}

// setSegmentLocked replaces a segment's state in memory. The zero state removes it.
func (index *index) setSegmentLocked(id segmentID, state segmentState) {
	previous := index.segments[id]
	index.total.size += state.size - previous.size
	index.total.liveBytes += state.liveBytes - previous.liveBytes
	index.total.liveCount += state.liveCount - previous.liveCount
	index.total.punchedBytes += state.punchedBytes - previous.punchedBytes
	if state == (segmentState{}) {
		delete(index.segments, id)
	} else {
		index.segments[id] = state
	}
}

// isComplete reports whether the index has its version key, and refuses an
// unknown version.
func (index *index) isComplete() (bool, error) {
	var version [1]uint64
	found, err := readVarints(index.db, []byte(versionKey), version[:])
	if found && err == nil && version[0] != formatVersion {
		err = fmt.Errorf("%w: index has version %d, expected %d", errUnknownVersion, version[0], formatVersion)
	}
	return found, err
}

func (index *index) getTotal() segmentState {
	index.mu.Lock()
	defer index.mu.Unlock()
	return index.total
}

func (index *index) getSegment(id segmentID) segmentState {
	index.mu.Lock()
	defer index.mu.Unlock()
	return index.segments[id]
}

func (index *index) getHighestStamp() ids.Epoch {
	index.mu.Lock()
	defer index.mu.Unlock()
	return index.highestStamp
}

func (index *index) copySegments() map[segmentID]segmentState {
	index.mu.Lock()
	defer index.mu.Unlock()
	return maps.Clone(index.segments)
}

func (index *index) get(hash block.Hash) (entry, bool, error) {
	return readEntry(index.db, hash)
}

// findAll visits the entry of each of blocks that exists. For the runs of
// consecutive hashes that repair compares, it is far cheaper than get.
func (index *index) findAll(blocks []Info, visit func(blockIndex int, existing entry)) error {
	iterator, err := index.db.NewIter(nil)
	if err != nil {
		return err
	}
	for blockIndex := range blocks {
		key := makeBlockKey(blocks[blockIndex].Hash)
		var fields entryFields
		if !iterator.SeekGE(key) {
			err = iterator.Error() // The next seek would clear it.
		} else if bytes.Equal(iterator.Key(), key) {
			if err = decodeVarints(iterator.Value(), fields[:]); err == nil {
				visit(blockIndex, fields.toEntry())
			}
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

// scan visits the entries from the hash first on, in order, while visit returns true.
func (index *index) scan(first block.Hash, visit func(block.Hash, entry) bool) error {
	return index.scanRange(makeBlockKey(first), []byte{blockKeyPrefix + 1}, func(key, value []byte) (bool, error) {
		var fields entryFields
		if err := decodeVarints(value, fields[:]); err != nil {
			return false, err
		}
		return visit(block.Hash(key[1:]), fields.toEntry()), nil
	})
}

func (index *index) scanRange(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := index.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if proceed, err := visit(iterator.Key(), iterator.Value()); err != nil || !proceed {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close() // Close returns the error that ended the iteration.
}

// checkpoint makes every earlier update durable.
func (index *index) checkpoint(ctx context.Context) error {
	flushed, err := index.db.AsyncFlush()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxCheckpointTime)
	defer cancel()
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("flush block index: %w", ctx.Err())
	}
}

// resetDirty reports whether the index was updated since the previous call.
func (index *index) resetDirty() bool {
	index.mu.Lock()
	defer index.mu.Unlock()
	wasDirty := index.isDirty
	index.isDirty = false
	return wasDirty
}

func makeBlockKey(hash block.Hash) []byte {
	return append(append(make([]byte, 0, 1+block.HashSize), blockKeyPrefix), hash[:]...)
}

func makeSegmentKey(id segmentID) []byte {
	return binary.BigEndian.AppendUint64([]byte{segmentKeyPrefix}, uint64(id))
}

type entryFields [5]uint64

func (fields *entryFields) toEntry() entry {
	return entry{
		location: location{segmentID(fields[0]), int64(fields[1])},
		length:   int(fields[2]),
		stamp:    ids.Epoch(fields[3]),
		corrupt:  fields[4]&stateMask == stateCorrupt, isUnverified: fields[4]&stateMask == stateUnverified,
		kind: Kind(fields[4] >> kindShift),
	}
}

func encodeEntry(entry entry) []byte {
	var state uint64
	if entry.corrupt {
		state = stateCorrupt
	} else if entry.isUnverified {
		state = stateUnverified
	}
	return encodeVarints(uint64(entry.segment), uint64(entry.offset),
		uint64(entry.length), uint64(entry.stamp), state|uint64(entry.kind)<<kindShift)
}

func readEntry(reader pebble.Reader, hash block.Hash) (entry, bool, error) {
	var fields entryFields
	found, err := readVarints(reader, makeBlockKey(hash), fields[:])
	return fields.toEntry(), found, err
}

func readVarints(reader pebble.Reader, key []byte, fields []uint64) (found bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read block index: %w", err)
	}
	defer closer.Close()
	return true, decodeVarints(value, fields)
}

func encodeVarints(fields ...uint64) []byte {
	encoded := make([]byte, 0, 24)
	for _, field := range fields {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return encoded
}

func decodeVarints(encoded []byte, fields []uint64) error {
	for blockIndex := range fields {
		field, size := binary.Uvarint(encoded)
		if size <= 0 {
			return errMalformedValue
		}
		fields[blockIndex], encoded = field, encoded[size:]
	}
	return nil
}

// pebbleLogger sends Pebble's messages to slog.
type pebbleLogger struct {
	logger *slog.Logger
	// onFatalError must not return.
	onFatalError func(error)
}

func (adapter pebbleLogger) Infof(format string, arguments ...any) {
	adapter.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (adapter pebbleLogger) Errorf(format string, arguments ...any) {
	adapter.logger.Error(fmt.Sprintf(format, arguments...))
}

func (adapter pebbleLogger) Fatalf(format string, arguments ...any) {
	adapter.onFatalError(fmt.Errorf(format, arguments...))
}

// pacedFS delays the failure to create a file. Pebble repeats a failed flush immediately,
// which on a failed disk would occupy a core.
type pacedFS struct{ vfs.FS }

func (paced pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := paced.FS.Create(name, category)
	if err != nil && !vfs.IsNoSpaceError(err) {
		time.Sleep(diskFullDelay)
	}
	return file, err
}

func (paced pacedFS) Unwrap() vfs.FS { return paced.FS }
