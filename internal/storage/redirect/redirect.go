// Package redirect decides where a storage node sends the readers of a hot
// block, so that the capacity to serve it grows with the demand for it.
//
// A reader that serves its cache becomes a source for the next two, which makes
// a binary tree whose roots read from the node. Only the first reader on each
// machine joins that tree; the later ones form a tree of their own. Other readers go to storage
// nodes that act as read-through caches, about the square root of their number
// to each. A redirect is only a hint: readers verify every byte and come back
// if the source fails. journal/hot-blocks.md compares the two kinds of source.
package redirect

import (
	"math"
	"strings"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/placement"
)

const (
	// MinBlockBytes is the size below which serving a block costs about as much
	// as a redirect and a connection to a new peer.
	MinBlockBytes = 2 * block.GroupSize

	// window is the period over which readers are counted.
	window = 5 * time.Second
	// rootCount readers of a block per window are served directly, and
	// cacheNodeThreshold before any is sent to a cache node.
	rootCount          = 2
	cacheNodeThreshold = 8
	// hotRangeCount range reads of a block per window are 13 MB/s. A few mounts
	// never reach it, since each caches the 64 ranges of a block.
	hotRangeCount = 1024
	fanOut        = 2
	// A source older than sourceLifetime may have evicted the block, so a newer
	// one is preferred.
	sourceLifetime = time.Second

	// A window ends early at these sizes.
	maxBlockCount       = 1 << 13
	maxTotalSourceCount = 1 << 16
)

// Tracker counts the recent readers of each block. The zero value is ready, and
// it is safe for concurrent use.
type Tracker struct {
	mu               sync.Mutex
	windowEnd        time.Time
	blocks           map[block.Hash]*blockDemand
	totalSourceCount int
}

// blockDemand is the state of one block in the current window.
type blockDemand struct {
	readerCount, rangeCount int
	// cacheNodeReaderCount counts the readers that found no peer.
	cacheNodeReaderCount int
	// shared holds the first source of each host, and byHost all of them.
	shared sourceQueue
	byHost map[string]*sourceQueue
}

// sourceQueue is oldest first. A source precedes its readers, so there is no cycle.
type sourceQueue []source

type source struct {
	address     string
	addTime     time.Time
	readerCount int
}

// Route records a reader of a whole block and returns the address that it should
// read from, or "" for this node. peerAddress is where the reader serves its
// cache, or "".
func (tracker *Tracker) Route(hash block.Hash, peerAddress string, clusterMap *placement.Map, now time.Time) string {
	tracker.mu.Lock()
	defer tracker.mu.Unlock()
	current := tracker.getDemandLocked(hash, now)
	current.readerCount++
	if peerAddress != "" {
		tracker.totalSourceCount++
		return current.routePeer(peerAddress, now)
	}
	address := current.takeSource(&current.shared, "", now)
	if address == "" {
		if current.cacheNodeReaderCount++; current.cacheNodeReaderCount > cacheNodeThreshold {
			address = selectCacheNode(hash, current.cacheNodeReaderCount, clusterMap)
		}
	}
	return address
}

// RecordRangeRead records a read of a part of a block and reports whether such
// reads are hot. They are not redirected, because no mount may have the range.
func (tracker *Tracker) RecordRangeRead(hash block.Hash, now time.Time) (isHot bool) {
	tracker.mu.Lock()
	defer tracker.mu.Unlock()
	current := tracker.getDemandLocked(hash, now)
	current.rangeCount++
	return current.rangeCount > hotRangeCount
}

func (tracker *Tracker) getDemandLocked(hash block.Hash, now time.Time) *blockDemand {
	if !now.Before(tracker.windowEnd) || len(tracker.blocks) >= maxBlockCount || tracker.totalSourceCount >= maxTotalSourceCount {
		tracker.windowEnd, tracker.blocks, tracker.totalSourceCount = now.Add(window), make(map[block.Hash]*blockDemand), 0
	}
	current := tracker.blocks[hash]
	if current == nil {
		current = &blockDemand{byHost: make(map[string]*sourceQueue)}
		tracker.blocks[hash] = current
	}
	return current
}

// routePeer returns the source of a reader, which then becomes one.
func (current *blockDemand) routePeer(peerAddress string, now time.Time) string {
	host := peerAddress[:strings.LastIndexByte(peerAddress, ':')+1]
	local := current.byHost[host]
	if local == nil {
		local = new(sourceQueue)
		current.byHost[host] = local
	}
	added := source{address: peerAddress, addTime: now}
	address := current.takeSource(local, peerAddress, now)
	if address == "" {
		address = current.takeSource(&current.shared, peerAddress, now)
		current.shared = append(current.shared, added)
	}
	*local = append(*local, added)
	return address
}

// takeSource returns the oldest usable source, which keeps the tree shallow.
func (current *blockDemand) takeSource(queue *sourceQueue, readerAddress string, now time.Time) string {
	for ; current.readerCount > rootCount && len(*queue) > 0; *queue = (*queue)[1:] {
		oldest := &(*queue)[0]
		isSuperseded := len(*queue) > 1 && now.Sub(oldest.addTime) >= sourceLifetime
		if oldest.readerCount < fanOut && oldest.address != readerAddress && !isSuperseded {
			oldest.readerCount++
			return oldest.address
		}
	}
	return ""
}

// selectCacheNode returns the cache node of a block's readerNumber-th reader.
// The choice is the same on all owners, so they share the cache nodes.
func selectCacheNode(hash block.Hash, readerNumber int, clusterMap *placement.Map) string {
	nodes := clusterMap.GetStorageNodes()
	cacheNumber := uint64(math.Sqrt(float64(readerNumber)))
	if node := nodes[(hash.Prefix()+cacheNumber)%uint64(len(nodes))]; !node.Down {
		return node.Address
	}
	return ""
}
