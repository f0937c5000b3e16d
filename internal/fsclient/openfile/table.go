package openfile

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

const maintenanceInterval = 250 * time.Millisecond

// Table has the files of one client. It is safe for concurrent use, as are its files,
// views and handles.
type Table struct {
	client *fsclient.Client
	logger *slog.Logger
	// cache is nil in the Go API. Its handles then never see each other's unsaved
	// bytes, and its readers move only when they take a lock.
	cache              PageCache
	discardedSaveCount prometheus.Counter
	// isGateway is set if all handles of a file share a working copy; see gateway.go.
	isGateway bool

	// files maps an ids.Inode to its *File. openFiles maps those with handles to their directoryEntry at the
	// first open.
	files, openFiles sync.Map
	writerAncestries writerAncestries

	lockHolders  lockHolders
	claimedFiles claimedFiles
	// postgresServers maps the *Handle that stands for a running server to its command name.
	postgresServers sync.Map
}

// NewTable returns an empty table. cache and registerer may be nil.
func NewTable(client *fsclient.Client, cache PageCache, registerer prometheus.Registerer) *Table {
	t := &Table{
		client: client,
		logger: client.Logger,
		cache:  cache,
		discardedSaveCount: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_discarded_saves_total",
			Help: "Saves that a partial update has undone, and saves of killed processes that came too late.",
		}),
	}
	client.Meta.SetSessionCheck(t.lockHolders.CheckSession)
	return t
}

// NewUncachedTable returns an empty table for t's client that follows the rules of the Go API.
// Its handles must not take locks, because only t's lock holders are checked after a session expires.
func (t *Table) NewUncachedTable() *Table {
	return &Table{client: t.client, logger: t.logger, discardedSaveCount: t.discardedSaveCount}
}

// AcquireFile returns a reference to the file of state, which may have any type, and
// observes state.
func (t *Table) AcquireFile(state metaclient.State) *File {
	for number := state.GetInode(); ; {
		f := t.FindFile(number)
		if f == nil {
			entry, _ := t.files.LoadOrStore(number, &File{
				table: t, number: number, newest: state, replaceTime: time.Now(),
			})
			f = entry.(*File)
		}
		f.mu.Lock()
		if !f.isRemoved {
			f.referenceCount++
			f.observeLocked(state)
			f.mu.Unlock()
			return f
		}
		f.mu.Unlock()
	}
}

// FindFile returns the file of an inode without a reference, or nil if it has none.
func (t *Table) FindFile(number ids.Inode) *File {
	entry, _ := t.files.Load(number)
	f, _ := entry.(*File)
	return f
}

// RunMaintenance saves logs and lets readers follow growing files, until ctx ends.
func (t *Table) RunMaintenance(ctx context.Context) {
	for ctxtime.SleepUntilTick(ctx, maintenanceInterval) {
		now := time.Now()
		for key := range t.openFiles.Range {
			// The holder of mu may be waiting for a shard, which must not delay other files.
			if f := key.(*File); f.mu.TryLock() {
				f.startLogSavesLocked(ctx, now)
				f.startGrowthPollLocked(ctx, now)
				f.mu.Unlock()
			}
		}
	}
}
