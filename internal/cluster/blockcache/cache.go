// Package blockcache keeps verified parts of blocks in bounded memory and,
// optionally, whole blocks on a local disk. Blocks are immutable, so nothing is
// ever invalidated.
//
// Invariants:
//   - A byte is fetched once however many readers miss on it at the same time.
//   - A fragment is readable only after its source returned it verified (B2),
//     and covers exactly the range that was verified.
package blockcache

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

const (
	defaultCapacityBytes = 256 << 20
	// maxFetchingBytes bounds the memory of the fetches in flight.
	maxFetchingBytes = 128 << 20
	// fragmentOverheadBytes approximates the bookkeeping of one fragment.
	fragmentOverheadBytes = 320
	// A miss on a block of at most wholeFetchBytes fetches all of it.
	wholeFetchBytes = 2 * block.GroupSize
)

// Source supplies the bytes that a cache lacks.
type Source interface {
	// Get returns the verified bytes of an aligned range in a bufpool buffer
	// that the caller owns. It must return in bounded time. For part of a block
	// it may fail with block.ErrHot, unless ctx is from block.WithoutRedirect.
	Get(ctx context.Context, part block.Range) ([]byte, error)
}

// Options configures a Cache.
type Options struct {
	// CapacityBytes bounds the cached fragments. The default is 256 MiB.
	CapacityBytes int64
	Registerer    prometheus.Registerer
}

// Cache is a cache of block fragments. It evicts the least recently used one that no
// Stream is about to read. It is safe for concurrent use.
type Cache struct {
	source       Source
	fetchLimiter *memorybudget.Semaphore
	// nominalCapacityBytes and externalBytes determine GetCapacityBytes.
	nominalCapacityBytes, externalBytes atomic.Int64
	// streamCount is len(mu.streams).
	streamCount atomic.Int64
	// promotionBudget bounds the bytes of hot blocks that are fetched whole for the sake of a part.
	promotionBudget *rate.Limiter
	// ctx ends at Close. Fetches use it, because they serve several callers.
	ctx       context.Context
	cancel    context.CancelFunc
	fetches   sync.WaitGroup
	readBytes prometheus.Counter
	missBytes prometheus.Counter
	peerBytes prometheus.Counter

	mu struct {
		sync.Mutex
		// blocks has each block's fragments, disjoint and ordered by offset.
		blocks map[block.Hash][]*fragment
		// recency lists the loaded fragments that no stream protects, most recently used first.
		recency list.List
		// cachedBytes is the cost of the loaded fragments; cachedBytes <= GetCapacityBytes().
		cachedBytes int64
		// pendingBytes is the length of the fragments that are neither loaded nor stalled.
		pendingBytes int64
		// streams has the streams that protect a fragment, and unreadBytes the estimated cost of those.
		streams       map[*Stream]struct{}
		unreadBytes   int64
		idleCheckTime time.Time
	}
}

// fragment is an aligned range of a block, loaded or being fetched.
type fragment struct {
	block.Range
	// data and err are set before loaded is closed.
	data   []byte
	err    error
	loaded chan struct{}
	// referenceCount counts the readers, plus one while the cache lists the
	// fragment. At 0, data returns to the pool.
	referenceCount atomic.Int32
	// Cache.mu guards the remaining fields. isAdmitted is set once the fragment counts in
	// cachedBytes. From then until its eviction, exactly one of stream and element is set.
	isAdmitted bool
	stream     *Stream
	element    *list.Element
}

func newFragment(part block.Range) *fragment {
	created := &fragment{Range: part, loaded: make(chan struct{})}
	created.referenceCount.Store(1)
	return created
}

func (f *fragment) release() {
	if f.referenceCount.Add(-1) == 0 {
		bufpool.Put(f.data)
	}
}

func (f *fragment) getCost() int64 { return int64(cap(f.data)) + fragmentOverheadBytes }

// New returns an empty cache over source.
func New(source Source, options Options) *Cache {
	factory := promauto.With(options.Registerer)
	c := &Cache{
		source:       source,
		fetchLimiter: memorybudget.NewSemaphore(maxFetchingBytes),
		readBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_cache_read_bytes_total", Help: "Bytes read through the memory block cache.",
		}),
		peerBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_cache_peer_bytes_total", Help: "Bytes of hot blocks served to other mounts.",
		}),
		missBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "vulcan_client_cache_miss_bytes_total",
			Help: "Bytes that the memory block cache fetched, read-ahead included.",
		}),
	}
	c.nominalCapacityBytes.Store(cmp.Or(options.CapacityBytes, defaultCapacityBytes))
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.promotionBudget = newPromotionBudget(c.GetCapacityBytes())
	c.mu.streams = make(map[*Stream]struct{})
	c.mu.blocks = make(map[block.Hash][]*fragment)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vulcan_client_cache_bytes", Help: "Size of the memory block cache.",
	},
		func() float64 { return float64(c.GetCachedBytes()) })
	return c
}

// Close fails the fetches in flight and all later misses.
func (c *Cache) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.fetches.Wait()
}

// GetCachedBytes returns the memory that the cached fragments occupy.
func (c *Cache) GetCachedBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.cachedBytes
}

func (f *fragment) waitUntilLoaded(ctx context.Context) error {
	// In a mount, ctx.Done starts a timer and may wake a thread, which a cache hit must not cost.
	select {
	case <-f.loaded:
		return f.err
	default:
	}
	select {
	case <-f.loaded:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Insert takes ownership of data, a bufpool buffer with the whole block that
// hash names.
func (c *Cache) Insert(hash block.Hash, data []byte) {
	inserted := newFragment(block.Range{Hash: hash, BlockLength: len(data), Length: len(data)})
	inserted.data = data
	close(inserted.loaded)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.mu.blocks[hash]) > 0 {
		inserted.release()
		return
	}
	c.mu.blocks[hash] = []*fragment{inserted}
	c.admitLocked(inserted)
}

// coverLocked visits, in order, fragments that together cover part. It starts
// a fetch of user for each gap.
func (c *Cache) coverLocked(user fairqueue.User, part block.Range, visit func(*fragment)) {
	if part.BlockLength <= wholeFetchBytes {
		part.Offset, part.Length = 0, part.BlockLength
	}
	part = part.Align()
	fragments := c.mu.blocks[part.Hash]
	index := 0
	for index < len(fragments) && fragments[index].End() <= part.Offset {
		index++
	}
	for position := part.Offset; position < part.End(); index++ {
		if index == len(fragments) || fragments[index].Offset > position {
			gap := part
			gap.Offset, gap.Length = position, part.End()-position
			if index < len(fragments) {
				gap.Length = min(gap.Length, fragments[index].Offset-position)
			}
			missing := newFragment(gap)
			if !c.startFetchLocked(user, missing) {
				visit(missing)
				return
			}
			fragments = slices.Insert(fragments, index, missing)
			c.mu.blocks[part.Hash] = fragments
		}
		covering := fragments[index]
		if covering.element != nil {
			c.mu.recency.MoveToFront(covering.element)
		}
		visit(covering)
		position = covering.End()
	}
}

// startFetchLocked loads missing in the background. If the cache is closed, it
// fails the fragment and returns false.
func (c *Cache) startFetchLocked(user fairqueue.User, missing *fragment) bool {
	if missing.err = c.ctx.Err(); missing.err != nil {
		close(missing.loaded)
		return false
	}
	c.mu.pendingBytes += int64(missing.Length)
	c.fetches.Go(func() { c.fetchFragment(fairqueue.WithUser(c.ctx, user), missing) })
	return true
}

func (c *Cache) fetchFragment(ctx context.Context, missing *fragment) {
	length := int64(missing.Length)
	endPending := sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mu.pendingBytes -= length
	})
	if missing.err = c.fetchLimiter.Acquire(ctx, length); missing.err == nil {
		releaseLimiter := sync.OnceFunc(func() { c.fetchLimiter.Release(length) })
		// A fetch that waits for unavailable nodes transfers nothing, and must not
		// delay the reads and the read-ahead of other blocks.
		ctx := block.WithStallObserver(ctx, func() {
			releaseLimiter()
			endPending()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.unprotectFragmentLocked(missing)
		})
		missing.data, missing.err = c.getFromSource(ctx, missing.Range)
		releaseLimiter()
		c.missBytes.Add(float64(len(missing.data)))
	}
	if errors.Is(missing.err, block.ErrHot) {
		missing.data, missing.err = c.copyFromWholeBlock(ctx, missing.Range)
	}
	endPending()
	c.mu.Lock()
	if missing.err == nil {
		c.admitLocked(missing)
	} else {
		c.unprotectFragmentLocked(missing)
		c.removeLocked(missing)
	}
	c.mu.Unlock()
	close(missing.loaded)
}

// admitLocked counts a loaded fragment, and evicts down to the capacity.
func (c *Cache) admitLocked(loaded *fragment) {
	c.endIdleStreamsLocked(time.Now())
	if loaded.isAdmitted = true; loaded.stream == nil {
		loaded.element = c.mu.recency.PushFront(loaded)
	}
	c.mu.cachedBytes += loaded.getCost()
	c.evictExcessLocked()
}

func (c *Cache) evictExcessLocked() {
	for c.mu.cachedBytes > c.GetCapacityBytes() {
		if c.mu.recency.Len() == 0 {
			c.shortenStreamsLocked()
			continue
		}
		evicted := c.mu.recency.Remove(c.mu.recency.Back()).(*fragment)
		c.mu.cachedBytes -= evicted.getCost()
		c.removeLocked(evicted)
	}
}

func (c *Cache) removeLocked(removed *fragment) {
	remaining := slices.DeleteFunc(c.mu.blocks[removed.Hash], func(f *fragment) bool { return f == removed })
	if len(remaining) == 0 {
		delete(c.mu.blocks, removed.Hash)
	} else {
		c.mu.blocks[removed.Hash] = remaining
	}
	removed.release()
}
