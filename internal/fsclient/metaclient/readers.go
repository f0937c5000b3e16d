package metaclient

import (
	"context"
	"errors"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// This file keeps a state lease or a reader lease on each file that a mount has open for reading.
// readers.go in package lease says what the leader does with them.

// recallAnswerTimeout bounds how long one file delays the acknowledgement of all recalls.
const recallAnswerTimeout = 750 * time.Millisecond

// GrowthObserver makes the readers of a file see state, if that extends their version.
type GrowthObserver func(ctx context.Context, state State)

type fileReaders struct {
	openCount int
	// observe is nil if openCount is 0. closeTimeNs is then the cluster time of the last close.
	observe     GrowthObserver
	closeTimeNs int64
}

// readerTable has the files that were open for reading within leasepb.ReadRetention. The zero value is ready.
type readerTable struct {
	mu          sync.Mutex
	files       map[ids.Inode]fileReaders
	sweepTimeNs int64
}

// AddReader records an open of inode for reading. Only a client with a lease release hook calls observe.
func (c *Client) AddReader(inode ids.Inode, observe GrowthObserver) {
	t := &c.readers
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.files == nil {
		t.files = make(map[ids.Inode]fileReaders)
	}
	readers := t.files[inode]
	readers.openCount, readers.observe = readers.openCount+1, observe
	t.files[inode] = readers
}

// RemoveReader undoes one AddReader, whose last read was not after the cluster time closeTimeNs.
func (c *Client) RemoveReader(inode ids.Inode, closeTimeNs int64) {
	t := &c.readers
	t.mu.Lock()
	defer t.mu.Unlock()
	readers := t.files[inode]
	if readers.openCount--; readers.openCount == 0 {
		readers.observe = nil
	}
	t.storeReadersLocked(inode, readers, closeTimeNs)
}

// RecordRead records a read of inode at the cluster time readTimeNs, by an open without AddReader.
func (c *Client) RecordRead(inode ids.Inode, readTimeNs int64) {
	t := &c.readers
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.files == nil {
		t.files = make(map[ids.Inode]fileReaders)
	}
	t.storeReadersLocked(inode, t.files[inode], readTimeNs)
}

// storeReadersLocked stores readers with a read at closeTimeNs, and deletes the expired records.
func (t *readerTable) storeReadersLocked(inode ids.Inode, readers fileReaders, closeTimeNs int64) {
	readers.closeTimeNs = max(readers.closeTimeNs, closeTimeNs)
	t.files[inode] = readers
	if oldestNs := closeTimeNs - int64(leasepb.ReadRetention); t.sweepTimeNs < oldestNs {
		t.sweepTimeNs = closeTimeNs
		maps.DeleteFunc(t.files, func(_ ids.Inode, r fileReaders) bool {
			return r.openCount == 0 && r.closeTimeNs < oldestNs
		})
	}
}

func (t *readerTable) getReaders(inode ids.Inode) fileReaders {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[inode]
}

// NeedsReaderLease reports whether an open file has no lease, so that AcquireReaderLease is due. A busy shard is
// spared that call. An existing lease that ends within margin is extended in the background.
func (c *Client) NeedsReaderLease(inode ids.Inode, margin time.Duration) bool {
	return !c.leases.RetainReaderLease(inode, margin) && !c.isShardBusy(inode) && c.leases.AreLeasesEnabled()
}

// AcquireReaderLease returns the state of an open file, and asks for a recall at its next growth.
// The link count can be 1 for a file that has just been removed.
func (c *Client) AcquireReaderLease(ctx context.Context, inode ids.Inode) (State, error) {
	return c.reportRead(ctx, inode, c.clock.Now())
}

func (c *Client) reportRead(ctx context.Context, inode ids.Inode, readTimeNs int64) (State, error) {
	callStart := c.leases.BeginCall(c.getShard(inode))
	callStart.Request.ReadTimeNs = readTimeNs
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode), IgnoresLastUnlink: true}
	state, err := c.readInode(ctx, request, callStart)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		c.leases.RecordUnreportedRead(inode, readTimeNs)
	}
	return state, err
}

// renewReaderLease runs after key has left the cache, and before its recall is acknowledged. After a
// failure, NeedsReaderLease reports the loss.
func (c *Client) renewReaderLease(key leasepb.Key) {
	isReaderKey := key.Kind == leasepb.KindReader
	if !isReaderKey && key.Kind != leasepb.KindState && key.Kind != leasepb.KindStable {
		return
	}
	readers := c.readers.getReaders(key.Inode)
	if !isReaderKey && (readers.openCount == 0 || !c.NeedsReaderLease(key.Inode, 0)) {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, recallAnswerTimeout)
	defer cancel()
	if readers.openCount == 0 {
		if time.Duration(c.clock.Now()-readers.closeTimeNs) < leasepb.ReadRetention {
			_, _ = c.reportRead(ctx, key.Inode, readers.closeTimeNs)
		}
		return
	}
	state, err := c.AcquireReaderLease(ctx, key.Inode)
	if err != nil {
		return
	}
	go func() {
		defer cancel()
		readers.observe(c.ctx, state)
	}()
	// Any other key may be suspended by this client's own mutation, whose locks observe can need.
	if isReaderKey {
		<-ctx.Done()
	}
}
