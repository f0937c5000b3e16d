// Package redirect decides where a storage node sends the readers of a hot
// block, so that the capacity to serve it grows with the demand for it.
//
// The node serves a bounded amount of each block. Further readers ask it for a
// source and wait until one is free. A reader that has fetched the block reports
// that and becomes a source, so the number of copies triples with each round of
// transfers. Readers that do not serve, and those that have waited long, go to
// storage nodes that act as read-through caches.
//
// Invariants:
//   - A mount is named as a source only after it has reported the whole block. No
//     reader waits for another's fetch, so a slow source delays only its own readers.
//   - A reader whose source fails gets another. Failures add no load to the owner.
//   - All state is a hint: readers verify every byte, and a lost call costs one slot.
//
// journal/hot-blocks.md has the measurements and the alternatives.
package redirect

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

const (
	// minBlockBytes is the size below which serving a block costs about as much
	// as a redirect and a connection to a new peer.
	minBlockBytes = 2 * block.GroupSize

	// A block is hot once whole reads of it exceed directBytes in a window, and
	// for as long as range reads exceed rangeBytesPerSecond with a burst of
	// directBytes. Ranges get more, because a refused one costs a whole block.
	window              = 5 * time.Second
	directBytes         = 2 * block.MaxSize
	rangeBytesPerSecond = 200 * block.GroupSize
	// After largeSwarmTransferCount transfers it stays hot until its swarm expires.
	largeSwarmTransferCount = 16

	// The owner serves the first cacheNodeThreshold readers that need a cache node.
	cacheNodeThreshold = 8
	// maxWait is how long FindSource holds a reader.
	maxWait = time.Second

	// A window ends early at maxBlockCount blocks. All swarms are dropped at
	// maxSwarmCount swarms, or maxHostCount hosts in them.
	maxBlockCount = 1 << 13
	maxSwarmCount = 1 << 12
	maxHostCount  = 1 << 17
)

// Tracker holds the recent readers of each block. The zero value is ready, and
// it is safe for concurrent use.
type Tracker struct {
	mu        sync.Mutex
	windowEnd time.Time
	demands   map[block.Hash]*blockDemand
	swarms    map[block.Hash]*swarm
	// hostCount is the sum of len(swarm.hosts).
	hostCount int
}

// blockDemand measures the direct reads of one block in the current window.
type blockDemand struct {
	wholeBytes  int
	rangeBudget *rate.Limiter
}

// Reader is a client that needs a source.
type Reader struct {
	// Address is where the reader will serve the block, or "".
	Address string
	// HasFailed is set if the reader's previous source has just failed.
	HasFailed bool
	// EvictedAddress is that source if it no longer had the block, or "".
	EvictedAddress string
	// IsOverdue is set if the reader prefers a cache node to waiting.
	IsOverdue bool
}

// AdmitRead records a get of part and reports whether the node should serve it.
// Otherwise the block is hot.
func (t *Tracker) AdmitRead(part block.Range) bool {
	if part.BlockLength < minBlockBytes {
		return true
	}
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expireLocked(now)
	if current := t.swarms[part.Hash]; current != nil && current.transferCount >= largeSwarmTransferCount {
		return false
	}
	demand := t.demands[part.Hash]
	if demand == nil {
		demand = &blockDemand{rangeBudget: rate.NewLimiter(rangeBytesPerSecond, directBytes)}
		t.demands[part.Hash] = demand
	}
	if part.Length < part.BlockLength {
		return demand.rangeBudget.AllowN(now, part.Length)
	}
	demand.wholeBytes += part.Length
	return demand.wholeBytes <= directBytes
}

// FindSource returns the address from which reader should fetch a hot block, or
// "" for this node. It waits for a free source until ctx ends or maxWait passes.
func (t *Tracker) FindSource(
	ctx context.Context, hash block.Hash, reader Reader, clusterMap *placement.Map,
) (address string, isFound bool) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	current := t.getSwarmLocked(hash, now)
	if reader.EvictedAddress != "" {
		current.removeSource(reader.EvictedAddress)
	}
	if reader.Address != "" {
		var pool *slotPool
		if address, pool = current.takeSource(t.getHostLocked(current, reader.Address), reader, now); pool == nil {
			return address, true
		}
		// After an eviction there may be no transfer in progress that would free a slot.
		needsCacheNode := reader.IsOverdue || reader.EvictedAddress != "" && len(pool.waiters) == 0
		if !needsCacheNode || pool != &current.remote {
			return t.waitForSlotLocked(ctx, pool)
		}
	}
	current.cacheNodeReaderCount++
	return selectCacheNode(hash, current.cacheNodeReaderCount, clusterMap), true
}

// RecordTransfer notes that the mount at readerAddress has fetched the block from
// sourceAddress, which FindSource returned.
func (t *Tracker) RecordTransfer(hash block.Hash, readerAddress, sourceAddress string) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	current := t.getSwarmLocked(hash, now)
	current.recordTransfer(t.getHostLocked(current, readerAddress), readerAddress, sourceAddress, now)
}

// waitForSlotLocked releases t.mu while it waits.
func (t *Tracker) waitForSlotLocked(ctx context.Context, pool *slotPool) (address string, isFound bool) {
	waiter := pool.addWaiter()
	t.mu.Unlock()
	select {
	case address = <-waiter:
	case <-time.After(maxWait):
	case <-ctx.Done():
	}
	t.mu.Lock()
	if address == "" {
		address = pool.removeWaiter(waiter)
	}
	return address, address != ""
}

// expireLocked begins a new window if necessary, and drops the unused swarms.
func (t *Tracker) expireLocked(now time.Time) {
	isFull := len(t.swarms) >= maxSwarmCount || t.hostCount >= maxHostCount
	if now.Before(t.windowEnd) && len(t.demands) < maxBlockCount && !isFull {
		return
	}
	t.windowEnd, t.demands = now.Add(window), make(map[block.Hash]*blockDemand)
	if t.swarms == nil || isFull {
		t.swarms, t.hostCount = make(map[block.Hash]*swarm), 0
	}
	maps.DeleteFunc(t.swarms, func(_ block.Hash, unused *swarm) bool {
		isExpired := now.Sub(unused.lastUseTime) >= slotLifetime
		if isExpired {
			t.hostCount -= len(unused.hosts)
		}
		return isExpired
	})
}

func (t *Tracker) getSwarmLocked(hash block.Hash, now time.Time) *swarm {
	t.expireLocked(now)
	current := t.swarms[hash]
	if current == nil {
		current = newSwarm()
		t.swarms[hash] = current
	}
	current.lastUseTime = now
	return current
}

func (t *Tracker) getHostLocked(current *swarm, address string) *host {
	name := getHostName(address)
	if current.hosts[name] == nil {
		current.hosts[name] = new(host)
		t.hostCount++
	}
	return current.hosts[name]
}

// selectCacheNode returns the cache node of the readerNumber-th reader that needs
// one, or "" for the owner. About the square root of all such readers share a
// node. The choice is the same on all owners, so they share the cache nodes.
func selectCacheNode(hash block.Hash, readerNumber int, clusterMap *placement.Map) string {
	nodes := clusterMap.GetStorageNodes()
	cacheNumber := uint64(math.Sqrt(float64(readerNumber)))
	if node := nodes[(hash.Prefix()+cacheNumber)%uint64(len(nodes))]; readerNumber > cacheNodeThreshold && !node.Down {
		return node.Address
	}
	return ""
}
