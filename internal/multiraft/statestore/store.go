// Package statestore keeps the applied state of all groups of a node in one
// Pebble database.
//
// The database has no write-ahead log, because the Raft log has that role. Each
// batch records its group's applied index, so whatever prefix of the batches a
// crash leaves tells from where to apply again.
//
//	group (4) | 0x00       -> replica id, applied index and term (8 each)
//	group (4) | 0x00 | 'c' -> Configuration
//	group (4) | 0x01 | ... -> the state machine's keys
package statestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/pebblepurge"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const appliedStateBytes = 24

// Options configures a Store.
type Options struct {
	FS            vfs.FS
	Directory     string
	CacheBytes    int64
	MemTableBytes int64
	Logger        *slog.Logger
	// ReportFailure, if not nil, receives the first error after which the database
	// must not be used. Damage has the kind fserr.Corrupt. It must not call the Store.
	ReportFailure func(error)
}

// Store is the database. Its methods are safe for concurrent use, but the jobs
// of one group must run one at a time.
type Store struct {
	db                *pebble.DB
	options           *pebble.Options
	databaseDirectory string
	stagingDirectory  string
	stagedFileCount   atomic.Uint64
	// stagedFileBytes is the amount of data after which a staged snapshot
	// continues in a new table, so that later compactions stay small.
	stagedFileBytes int

	reportFailure func(error)
	failOnce      sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
	// fatal has a blocked sender for each goroutine that Pebble has stopped.
	fatal chan struct{}
}

// AppliedState describes the keys of a group. It is all zero if there are none.
type AppliedState struct {
	// ReplicaID is the replica that wrote the keys.
	ReplicaID uint64
	// Index and Term are those of the last applied entry.
	Index, Term   uint64
	Configuration *multiraftpb.Configuration
}

// Open opens or creates the database.
func Open(options Options) (*Store, error) {
	store := &Store{
		stagingDirectory: options.FS.PathJoin(options.Directory, "staging"), stagedFileBytes: 64 << 20,
		databaseDirectory: options.FS.PathJoin(options.Directory, "state"),
		reportFailure:     options.ReportFailure, failed: make(chan struct{}), fatal: make(chan struct{}),
	}
	store.options = store.newPebbleOptions(options)
	// Pebble locks its directory, so it must be open before anything is removed.
	err := store.runUntilFatal(func() (err error) {
		store.db, err = pebble.Open(store.databaseDirectory, store.options)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the database in %s: %w", options.Directory, classifyOpenError(err))
	}
	if err := errors.Join(options.FS.RemoveAll(store.stagingDirectory),
		options.FS.MkdirAll(store.stagingDirectory, 0o700)); err != nil {
		return nil, errors.Join(err, store.db.Close())
	}
	return store, nil
}

func (store *Store) newPebbleOptions(options Options) *pebble.Options {
	maxCompactionCount := min(4, max(1, runtime.GOMAXPROCS(0)/2))
	result := &pebble.Options{
		FS:                          options.FS,
		Logger:                      pebbleLogger{options.Logger, store},
		EventListener:               store.newEventListener(options.Logger),
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		DisableWAL:                  true,
		CacheSize:                   options.CacheBytes,
		MemTableSize:                uint64(options.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
	}
	result.MaxManifestFileSize = pebblepurge.MaxManifestBytes
	// An ingestion that is queued behind memtables relies on the write-ahead log.
	result.Experimental.DisableIngestAsFlushable = func() bool { return true }
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	result.EnsureDefaults()
	return result
}

// GetDB returns the database, for reading.
func (store *Store) GetDB() *pebble.DB { return store.db }

// Flush makes every completed job durable.
func (store *Store) Flush() error {
	flushed, err := store.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-store.failed:
		return store.failure
	}
}

// GetSizeBytes returns the size of the database's files.
func (store *Store) GetSizeBytes() uint64 { return store.db.Metrics().DiskSpaceUsage() }

// Close closes the database without a flush.
func (store *Store) Close() error { return store.db.Close() }

// ReadAppliedState returns the applied state of a group that has no running job.
func (store *Store) ReadAppliedState(group ids.GroupID) (AppliedState, error) {
	iterator, err := store.newGroupIterator(group)
	if err != nil {
		return AppliedState{}, err
	}
	state, err := readAppliedState(iterator, group)
	return state, errors.Join(err, iterator.Close())
}

func (store *Store) newGroupIterator(group ids.GroupID) (*pebble.Iterator, error) {
	return store.db.NewIter(&pebble.IterOptions{
		LowerBound: makeKey(group, appliedStateTag), UpperBound: makeKey(group, endTag),
	})
}

// readAppliedState reads the first two keys of a group.
func readAppliedState(iterator *pebble.Iterator, group ids.GroupID) (AppliedState, error) {
	if !iterator.First() {
		return AppliedState{}, iterator.Error()
	}
	encoded := iterator.Value()
	if len(encoded) != appliedStateBytes {
		return AppliedState{}, fserr.New(fserr.Corrupt, "the applied position of group %d has %d bytes",
			group, len(encoded))
	}
	state := AppliedState{
		ReplicaID:     binary.BigEndian.Uint64(encoded),
		Index:         binary.BigEndian.Uint64(encoded[8:]),
		Term:          binary.BigEndian.Uint64(encoded[16:]),
		Configuration: new(multiraftpb.Configuration),
	}
	if !iterator.Next() {
		return state, errors.Join(iterator.Error(), fserr.New(fserr.Corrupt, "group %d has no configuration", group))
	}
	return state, state.Configuration.UnmarshalVT(iterator.Value())
}

// writeAppliedState writes state in key order. It omits a nil Configuration.
func writeAppliedState(set func(key, value []byte) error, group ids.GroupID, state AppliedState) error {
	key := makeKey(group, appliedStateTag)
	encoded := make([]byte, appliedStateBytes)
	binary.BigEndian.PutUint64(encoded, state.ReplicaID)
	binary.BigEndian.PutUint64(encoded[8:], state.Index)
	binary.BigEndian.PutUint64(encoded[16:], state.Term)
	if err := set(key, encoded); err != nil || state.Configuration == nil {
		return err
	}
	configuration, err := state.Configuration.MarshalVT()
	if err != nil {
		return err
	}
	return set(append(key, 'c'), configuration)
}
