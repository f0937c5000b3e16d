package blockcache

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

const (
	// A stream that has not read for streamIdleTimeout loses the protection of its fragments.
	streamIdleTimeout = 10 * time.Second
	idleCheckInterval = time.Second
)

// Stream is one sequential reader. The fragments that it has prefetched are exempt from
// eviction until it reads or passes them: by recency alone they would be evicted before
// the fragments that it has finished with. The zero value is ready. Cache.mu guards it.
type Stream struct {
	// unread has the protected fragments, loaded or not, in the order of their prefetch.
	unread      []*fragment
	lastUseTime time.Time
	isExpired   atomic.Bool
	user        atomic.Uint32
}

// SetUser names the user of the later prefetches.
func (s *Stream) SetUser(user fairqueue.User) { s.user.Store(uint32(user)) }

// IsExpired reports whether s has lost unread fragments by being idle. Its reader should
// continue with a new stream and a smaller window. It needs no lock.
func (s *Stream) IsExpired() bool { return s.isExpired.Load() }

// GetStreamShareBytes returns how far each stream may prefetch, so that the unread
// fragments of all streams and of one more fit the cache.
func (c *Cache) GetStreamShareBytes() int64 {
	return c.GetCapacityBytes() / 8 * 5 / (c.streamCount.Load() + 1)
}

// Prefetch starts to fetch what the cache lacks of part, which stream will read after the
// parts of its earlier calls. It does nothing and returns false while the unread fragments
// fill three quarters of the cache, or so much is in flight that it would delay reads.
func (c *Cache) Prefetch(stream *Stream, part block.Range) bool {
	now, capacityBytes := time.Now(), c.GetCapacityBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	stream.lastUseTime = now
	c.endIdleStreamsLocked(now)
	if c.mu.pendingBytes >= min(maxFetchingBytes*3/4, capacityBytes/8*3) || c.mu.unreadBytes >= capacityBytes/4*3 {
		return false
	}
	c.coverLocked(fairqueue.User(stream.user.Load()), part, func(covering *fragment) {
		c.protectLocked(covering, stream)
	})
	return true
}

// EndStream makes the fragments that stream has not read evictable.
func (c *Cache) EndStream(stream *Stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unprotectLocked(stream, 0, len(stream.unread))
}

// estimateCost approximates getCost before the fragment is loaded.
func (f *fragment) estimateCost() int64 {
	return 1<<bits.Len(uint(f.Length-1)) + fragmentOverheadBytes
}

func (c *Cache) protectLocked(unread *fragment, stream *Stream) {
	if unread.stream != nil {
		return
	}
	if unread.element != nil {
		c.mu.recency.Remove(unread.element)
	}
	unread.stream, unread.element = stream, nil
	stream.unread = append(stream.unread, unread)
	c.mu.unreadBytes += unread.estimateCost()
	c.mu.streams[stream] = struct{}{}
	c.streamCount.Store(int64(len(c.mu.streams)))
}

// unprotectLocked makes stream.unread[start:end] the most recently used fragments.
func (c *Cache) unprotectLocked(stream *Stream, start, end int) {
	for _, released := range stream.unread[start:end] {
		released.stream = nil
		c.mu.unreadBytes -= released.estimateCost()
		if released.isAdmitted {
			released.element = c.mu.recency.PushFront(released)
		}
	}
	if stream.unread = slices.Delete(stream.unread, start, end); len(stream.unread) == 0 {
		delete(c.mu.streams, stream)
		c.streamCount.Store(int64(len(c.mu.streams)))
	}
}

// unprotectFragmentLocked ends the protection of one fragment, if it has any.
func (c *Cache) unprotectFragmentLocked(released *fragment) {
	if stream := released.stream; stream != nil {
		index := slices.Index(stream.unread, released)
		c.unprotectLocked(stream, index, index+1)
	}
}

// advanceStreamLocked records a read of covering up to the block offset readEnd, and allows the eviction of
// the fragments that its stream has passed.
func (c *Cache) advanceStreamLocked(covering *fragment, readEnd int) {
	stream := covering.stream
	if stream == nil {
		return
	}
	stream.lastUseTime = time.Now()
	passedCount := slices.Index(stream.unread, covering)
	if readEnd >= covering.End() {
		passedCount++
	}
	c.unprotectLocked(stream, 0, passedCount)
}

func (c *Cache) endIdleStreamsLocked(now time.Time) {
	if now.Sub(c.mu.idleCheckTime) < idleCheckInterval {
		return
	}
	c.mu.idleCheckTime = now
	for stream := range c.mu.streams {
		if now.Sub(stream.lastUseTime) >= streamIdleTimeout {
			stream.isExpired.Store(true)
			c.unprotectLocked(stream, 0, len(stream.unread))
		}
	}
}

// shortenStreamsLocked makes the fragment that each stream will read last evictable.
func (c *Cache) shortenStreamsLocked() {
	for stream := range c.mu.streams {
		c.unprotectLocked(stream, len(stream.unread)-1, len(stream.unread))
	}
}
