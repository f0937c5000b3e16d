// Package blockstore keeps one storage node's blocks and their GC stamps on a
// local disk: append-only segment files, and a Pebble index that can be
// rebuilt from them. docs/reference/formats/blockstore.md specifies the files.
//
// Invariants:
//   - A record enters the index only after the fsync that covers it succeeded,
//     and a write is acknowledged only after it entered the index (B1).
//   - The index has no write-ahead log. Each update stores, in the same batch,
//     how much of each segment it covers, so recovery replays exactly the rest.
//   - A segment is removed only after an index that does not refer to it is
//     durable.
//   - A stamp never decreases while its block exists, also across a crash or a
//     rebuild. A deletion may be undone by either, which only retains garbage.
//   - Stamps are raised and blocks deleted under one lock, so a put is ordered
//     entirely before or after a deletion.
package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

const (
	// A checkpoint bounds the work of recovery. One is taken after this many
	// bytes of records, and after this interval if anything changed.
	checkpointBytes    = 1 << 30
	checkpointInterval = 30 * time.Second
)

// LockFileName is the file in a store's directory that keeps out a second process.
const LockFileName = "LOCK"

// Options configures a Store. Only Directory is required.
type Options struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CapacityBytes limits the total size of the segments. 0 means the whole disk.
	CapacityBytes int64
	// SegmentBytes is the size at which a segment is sealed. The default
	// depends on the capacity and is at most 128 MiB.
	SegmentBytes int64
	Logger       *slog.Logger
	// OnCorrupt is called, and must not block, when a copy is found to be bad.
	OnCorrupt func(block.Hash)
	// OnRebuild is called, and must not block, when the open store has replaced its index and may have lost records.
	OnRebuild func()
	// SurvivesFatalErrors is for a process with other stores. After an error from which the
	// index cannot recover, there is then no panic: ProbeDisk fails, and other calls may hang.
	SurvivesFatalErrors bool
}

// Info describes a stored block.
type Info struct {
	Hash   block.Hash
	Length int
	Stamp  ids.Epoch
	// Corrupt is set while the latest verification of the copy has failed.
	Corrupt bool
	// IsUnverified is set if nothing has verified the copy since a rebuild of the index.
	IsUnverified bool
	Kind         Kind
}

// Store is a block store. Its methods may be called concurrently.
type Store struct {
	options Options
	space   spaceLimits
	lock    io.Closer
	// writeBuffers is used by the appenders only.
	writeBuffers writeBuffers
	readLimits   readLimits

	// reserveMu guards hasReserveFile and the file itself.
	reserveMu      sync.Mutex
	hasReserveFile bool

	// lifecycle is held for reading by every operation, and for writing to
	// close the store or to rebuild its index. It guards the fields below it;
	// index is nil while the store is unusable.
	lifecycle        sync.RWMutex
	index            *index
	files            *segmentFiles
	stampFloorMarker *atomicfs.Marker
	appenders        []*appender // Indexed by appenderID.

	// compacting serializes compactions and guards stampFloor.
	compacting sync.Mutex
	// stampFloor is the value of stampFloorMarker: at least every stamp in a
	// segment that has been removed.
	stampFloor ids.Epoch

	// punchCount rises before holes are punched. A read that spans that may have read zeros.
	punchCount atomic.Uint64

	// pendingBytes counts admitted records that are not yet in the index.
	pendingBytes atomic.Int64
	// ampleSpaceDeadline is a time.Duration since processStartTime; see checkSpace.
	ampleSpaceDeadline atomic.Int64
	// uncheckpointedBytes counts the records that recovery would replay.
	uncheckpointedBytes atomic.Int64
	rebuildCount        atomic.Int64
	// isOpen is set once Open can no longer return an error.
	isOpen atomic.Bool
	// fatalError is set once the index has failed permanently.
	fatalError watch.Value[error]
	// writtenBytes and readBytes are the fields of Activity.
	writtenBytes, readBytes atomic.Uint64

	checkpointDue   chan struct{}
	indexDamaged    chan struct{}
	verificationDue chan struct{}
	cancel          context.CancelFunc
	background      sync.WaitGroup
}

// Open opens or creates the store in options.Directory and recovers every
// acknowledged write. It rebuilds a missing or damaged index.
func Open(options Options) (*Store, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	store := &Store{
		options: options, readLimits: newReadLimits(),
		checkpointDue: make(chan struct{}, 1), indexDamaged: make(chan struct{}, 1),
		verificationDue: make(chan struct{}, 1),
	}
	if err := store.openDirectory(); err != nil {
		return nil, fmt.Errorf("open block store %q: %w", options.Directory, err)
	}
	store.isOpen.Store(true)
	store.restoreReserveFile()
	ctx, cancel := context.WithCancel(context.Background())
	store.cancel = cancel
	store.background.Go(func() { store.maintainIndex(ctx) })
	store.background.Go(func() { store.runVerification(ctx) })
	return store, nil
}

func (store *Store) openDirectory() (err error) {
	fs, directory := store.options.FS, store.options.Directory
	if err := makeDurableDirectory(fs, fs.PathJoin(directory, segmentDirectoryName)); err != nil {
		return err
	}
	if store.space, err = computeSpaceLimits(store.options); err != nil {
		return err
	}
	if store.lock, err = fs.Lock(fs.PathJoin(directory, LockFileName)); err != nil {
		return err
	}
	if store.writeBuffers, err = mapWriteBuffers(); err != nil {
		return errors.Join(err, store.lock.Close())
	}
	store.releaseExpendableFiles()
	if err = store.checkFreeSpace(); err == nil {
		err = store.load()
	}
	if err != nil {
		return errors.Join(err, store.writeBuffers.unmap(), store.lock.Close())
	}
	return nil
}

// Close waits for the operations in progress and releases the store. It takes
// a checkpoint, so that the next Open replays nothing.
func (store *Store) Close() error {
	store.cancel()
	store.background.Wait()
	store.lifecycle.Lock()
	defer store.lifecycle.Unlock()
	if store.index != nil {
		const checkpointTimeout = 5 * time.Second
		ctx, cancel := context.WithTimeout(context.Background(), checkpointTimeout)
		defer cancel()
		if err := store.index.checkpoint(ctx); err != nil {
			store.options.Logger.Warn("final checkpoint failed; the next start replays the segments", "error", err)
		}
	}
	return errors.Join(store.unload(), store.writeBuffers.unmap(), store.lock.Close())
}

// acquire admits an operation, which must call release when it ends. Callers
// fail instead of waiting for a rebuild, because another node can serve them.
func (store *Store) acquire() error {
	if store.lifecycle.TryRLock() {
		if store.index != nil {
			return nil
		}
		store.lifecycle.RUnlock()
	}
	return fserr.New(fserr.Unavailable, "block store %q is closed or rebuilding its index", store.options.Directory)
}

func (store *Store) release() {
	store.lifecycle.RUnlock()
}

// GetRebuildCount returns how often this Store has rebuilt its index.
func (store *Store) GetRebuildCount() int64 {
	return store.rebuildCount.Load()
}

// maintainIndex takes checkpoints, looks for missing segments and rebuilds a damaged index until ctx ends.
func (store *Store) maintainIndex(ctx context.Context) {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-store.indexDamaged:
			err = store.rebuildIndex()
		case <-store.checkpointDue:
			err = store.takeCheckpoint(ctx)
		case <-ticker.C:
			if store.index == nil { // Only this goroutine writes it before Close.
				err = store.rebuildIndex()
			} else {
				err = errors.Join(store.markMissingSegments(), store.takeCheckpoint(ctx))
			}
		}
		if err != nil && ctx.Err() == nil {
			store.options.Logger.Error("block index maintenance failed", "error", err)
		}
	}
}

func (store *Store) takeCheckpoint(ctx context.Context) error {
	if err := store.acquire(); err != nil {
		return err
	}
	defer store.release()
	store.uncheckpointedBytes.Store(0)
	if !store.index.resetDirty() {
		return nil
	}
	return store.index.checkpoint(ctx)
}
