package blockcache

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	// diskFormatName is the subdirectory for this layout of the cache.
	diskFormatName           = "blocks-v1"
	temporaryPrefix          = "incomplete-"
	defaultDiskCapacityBytes = 16 << 30
	// minDiskEntryBytes is the least that a file counts against the capacity,
	// which bounds the index in memory to 0.3% of it.
	minDiskEntryBytes = 64 << 10

	// diskTimeout bounds the wait for one read or write of a cached block.
	diskTimeout       = 3 * time.Second
	lockRetryInterval = 200 * time.Millisecond
)

// DiskOptions configures a Disk.
type DiskOptions struct {
	// Directory is created if necessary. While another process uses it, the Disk caches nothing.
	Directory string
	// CapacityBytes bounds the cached files. The default is 16 GiB.
	CapacityBytes int64
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Disk is a Source that keeps the whole blocks of another in local files, each
// a block followed by its hash tree. It verifies every read (B2), so it needs
// no fsync: a torn or damaged file is a miss.
type Disk struct {
	source   Source
	options  DiskOptions
	root     *os.File
	hitBytes prometheus.Counter
	errors   prometheus.Counter

	// isLocked is set from the scan of root until Close. Only then does the Disk change files.
	isLocked atomic.Bool
	// stalledCount is the number of running operations that have exceeded diskTimeout.
	stalledCount atomic.Int64
	// purgeCount keeps a fetch that a purge overtakes from being cached. It changes under mu.
	purgeCount atomic.Uint64
	// rootMu orders tryLockDirectory and Close, and guards isClosed.
	rootMu   sync.Mutex
	isClosed bool

	// mu also covers renames and removals, so that entries matches the files.
	mu struct {
		sync.Mutex
		entries map[block.Hash]*list.Element
		// recency lists diskEntry values, most recently used first.
		recency     list.List
		cachedBytes int64
	}
}

type diskEntry struct {
	hash      block.Hash
	byteCount int64
}

// OpenDisk returns a cache over source with the blocks that the directory has.
func OpenDisk(source Source, options DiskOptions) (*Disk, error) {
	options.CapacityBytes = cmp.Or(options.CapacityBytes, defaultDiskCapacityBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	root, err := openDirectory(filepath.Join(options.Directory, diskFormatName))
	if err != nil {
		return nil, fmt.Errorf("open cache directory %q: %w", options.Directory, err)
	}
	factory := promauto.With(options.Registerer)
	d := &Disk{
		source:  source,
		options: options,
		root:    root,
		hitBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_disk_cache_hit_bytes_total", Help: "Bytes read from the disk block cache.",
		}),
		errors: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_disk_cache_errors_total",
			Help: "Cache files that were damaged, could not be written or timed out.",
		}),
	}
	d.mu.entries = make(map[block.Hash]*list.Element)
	if err := d.tryLockDirectory(); err != nil {
		root.Close()
		return nil, fmt.Errorf("scan cache directory %q: %w", options.Directory, err)
	}
	if !d.isLocked.Load() {
		options.Logger.Warn("the disk cache is off while another process uses its directory", "path", options.Directory)
	}
	return d, nil
}

// openDirectory creates path for the owner alone, since it holds every user's data.
func openDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// tryLockDirectory locks and scans root. If another process has the lock, it schedules the next attempt.
func (d *Disk) tryLockDirectory() error {
	d.rootMu.Lock()
	defer d.rootMu.Unlock()
	if d.isClosed {
		return nil
	}
	err := unix.Flock(int(d.root.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		time.AfterFunc(lockRetryInterval, func() {
			if err := d.tryLockDirectory(); err != nil {
				d.options.Logger.Error("the disk cache stays off", "path", d.options.Directory, "error", err)
			}
		})
		return nil
	}
	if err == nil {
		err = d.loadIndex()
	}
	d.isLocked.Store(err == nil)
	return err
}

// loadIndex lists the files, oldest first, and deletes incomplete ones.
func (d *Disk) loadIndex() error {
	var files []fs.FileInfo
	err := filepath.WalkDir(d.root.Name(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			return os.RemoveAll(path) // The previous holder of the lock may remove it too.
		}
		info, err := entry.Info()
		files = append(files, info)
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range files {
		if hash, err := block.ParseHash(file.Name()); err == nil {
			d.admitLocked(hash, file.Size())
		}
	}
	return nil
}

// Close unlocks the directory, and may be repeated. Get then uses only the source.
func (d *Disk) Close() error {
	d.rootMu.Lock()
	defer d.rootMu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed = true
	d.isLocked.Store(false)
	clear(d.mu.entries)
	return d.root.Close()
}

func (d *Disk) getPath(hash block.Hash) string {
	name := hash.String()
	return filepath.Join(d.root.Name(), name[:2], name)
}

// Get implements Source. A failure of the local disk only costs a fetch, and a hang at most diskTimeout.
func (d *Disk) Get(ctx context.Context, part block.Range) ([]byte, error) {
	var cached []byte
	if d.runWithTimeout(func() { cached = d.readEntry(part) }) && cached != nil {
		d.hitBytes.Add(float64(len(cached)))
		return cached, nil
	}
	purgeCount := d.purgeCount.Load()
	data, err := d.source.Get(ctx, part)
	if err == nil && part.Length == part.BlockLength && d.isLocked.Load() && d.stalledCount.Load() == 0 {
		duplicate := bufpool.Get(len(data)) // The write may outlive the caller's use of data.
		copy(duplicate, data)
		d.runWithTimeout(func() {
			defer bufpool.Put(duplicate)
			if err := d.writeFile(part.Hash, duplicate, purgeCount); err != nil {
				d.reportError(part.Hash, err)
			}
		})
	}
	return data, err
}

// runWithTimeout reports whether operation has finished within diskTimeout. While one has not, it starts no other.
func (d *Disk) runWithTimeout(operation func()) (isFinished bool) {
	if d.stalledCount.Load() > 0 {
		return false
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		operation()
	}()
	select {
	case <-finished:
		return true
	case <-time.After(diskTimeout):
	}
	if d.errors.Inc(); d.stalledCount.Add(1) == 1 {
		d.options.Logger.Warn("the disk cache is off until its disk answers", "path", d.options.Directory)
	}
	go func() {
		<-finished
		d.stalledCount.Add(-1)
	}()
	return false
}

// readEntry returns the cached bytes of part, or nil. It removes a file that it cannot read.
func (d *Disk) readEntry(part block.Range) []byte {
	if !d.touchEntry(part.Hash) {
		return nil
	}
	data, err := d.readFile(part)
	if err == nil {
		return data
	}
	if !errors.Is(err, fs.ErrNotExist) {
		d.reportError(part.Hash, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.removeLocked(part.Hash)
	return nil
}

func (d *Disk) reportError(hash block.Hash, err error) {
	d.errors.Inc()
	d.options.Logger.Warn("disk cache failed for a block", "block", hash, "error", err)
}

func (d *Disk) touchEntry(hash block.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	element := d.mu.entries[hash]
	if element != nil {
		d.mu.recency.MoveToFront(element)
	}
	return element != nil
}

func (d *Disk) readFile(part block.Range) (data []byte, err error) {
	file, err := os.Open(d.getPath(part.Hash))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payload := bufpool.Get(block.PayloadSize(part.BlockLength, part.Length))
	if _, err = file.ReadAt(payload[:part.Length], int64(part.Offset)); err == nil {
		_, err = file.ReadAt(payload[part.Length:], int64(part.BlockLength))
	}
	if err == nil {
		data, err = block.VerifyPayload(part.Hash, part.BlockLength, part.Offset, part.Length, payload)
	}
	if err != nil {
		bufpool.Put(payload)
	}
	return data, err
}

func (d *Disk) writeFile(hash block.Hash, data []byte, purgeCount uint64) (err error) {
	tree := make([]byte, block.TreeSize(len(data)))
	block.BuildTree(tree, data)
	path := d.getPath(hash)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = os.Remove(file.Name()) // The next start deletes it otherwise.
		}
	}()
	_, dataErr := file.Write(data)
	_, treeErr := file.Write(tree)
	if err := errors.Join(dataErr, treeErr, file.Close()); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.isLocked.Load() || d.purgeCount.Load() != purgeCount {
		return os.RemoveAll(file.Name())
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	d.admitLocked(hash, int64(len(data)+len(tree)))
	return nil
}

// admitLocked indexes a file, and evicts down to the capacity.
func (d *Disk) admitLocked(hash block.Hash, fileSize int64) {
	if d.mu.entries[hash] != nil {
		return
	}
	entry := diskEntry{hash: hash, byteCount: max(fileSize, minDiskEntryBytes)}
	d.mu.entries[hash] = d.mu.recency.PushFront(entry)
	for d.mu.cachedBytes += entry.byteCount; d.mu.cachedBytes > d.options.CapacityBytes; {
		d.removeLocked(d.mu.recency.Back().Value.(diskEntry).hash)
	}
}

func (d *Disk) removeLocked(hash block.Hash) {
	element := d.mu.entries[hash]
	if element == nil {
		return
	}
	delete(d.mu.entries, hash)
	d.mu.cachedBytes -= d.mu.recency.Remove(element).(diskEntry).byteCount
	if err := os.Remove(d.getPath(hash)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.reportError(hash, err)
	}
}
