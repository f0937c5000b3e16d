package filedata

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The pages are short, so that small files have several.
const (
	fakeFirstPageExtents = 2
	fakePageExtents      = 5
)

// fakeCluster is a block store, a shard, one session and a garbage collector
// that reclaims everything that the protocol allows it to.
type fakeCluster struct {
	// beforePut, if set, may block or fail a put.
	beforePut func() error
	// beforeMutation, if set, may fail a mutation.
	beforeMutation func() error
	// pageExtentCount, if not 0, replaces fakePageExtents.
	pageExtentCount int

	mu        sync.Mutex
	sessionID ids.SessionID
	epoch     ids.Epoch
	fence     ids.Epoch
	pins      map[*fakePin]bool
	blocks    map[block.Hash]*fakeBlock
	files     map[uint64]*fakeFile
	holds     map[uint64]*fakeHold
	counters  fakeCounters

	// quotaBytes, if not 0, puts all files into a project that allows each this size.
	quotaBytes   int64
	reserveError error
	holdError    error
	// reservations has the granted bytes, by id.
	reservations           map[uint64]int64
	isFull, waitsForOutage atomic.Bool
}

type fakeCounters struct {
	putBytes, fetchedBytes, getCount, committedExtents, draftCount, holdUpdates, reserveCount, pageCount int
}

type fakeBlock struct {
	data  []byte
	stamp ids.Epoch
}

type fakeFile struct {
	versions   map[uint64]*fakeVersion
	newest     *fakeVersion
	lastNumber uint64
	mtime      int64
	// unlinkEpoch is 0 while the file is linked.
	unlinkEpoch ids.Epoch
}

type fakeVersion struct {
	number, size, extendsFrom uint64
	extents                   []*namespacepb.Extent
	retiredEpoch              ids.Epoch
}

type fakeHold struct {
	inode    uint64
	versions []uint64
	blocks   map[block.Hash]bool
}

type fakePin struct {
	cluster *fakeCluster
	epoch   ids.Epoch
}

func newFakeCluster() *fakeCluster {
	return &fakeCluster{
		sessionID: 1, epoch: 1, reservations: map[uint64]int64{},
		pins: map[*fakePin]bool{}, blocks: map[block.Hash]*fakeBlock{}, files: map[uint64]*fakeFile{},
		holds: map[uint64]*fakeHold{},
	}
}

// readUnderLock returns the result of get with the cluster locked.
func readUnderLock[T any](c *fakeCluster, get func() T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return get()
}

func (c *fakeCluster) getCounters() fakeCounters {
	return readUnderLock(c, func() fakeCounters { return c.counters })
}

func (p *fakePin) GetEpoch() ids.Epoch { return p.epoch }

func (p *fakePin) Release() {
	p.cluster.mu.Lock()
	defer p.cluster.mu.Unlock()
	delete(p.cluster.pins, p)
}

func (c *fakeCluster) ID() ids.SessionID {
	return readUnderLock(c, func() ids.SessionID { return c.sessionID })
}

// WaitForReplacement returns immediately, because expireSession also opens the next session.
func (c *fakeCluster) WaitForReplacement(context.Context, ids.SessionID) (ids.SessionID, error) {
	return c.ID(), nil
}

func (c *fakeCluster) GetEpoch() ids.Epoch {
	return readUnderLock(c, func() ids.Epoch { return c.epoch })
}

func (c *fakeCluster) pinLatestEpoch() epochPin {
	return readUnderLock(c, func() epochPin { return c.pinLocked(c.epoch) })
}

func (c *fakeCluster) pinEpoch(epoch ids.Epoch) epochPin {
	return readUnderLock(c, func() epochPin { return c.pinLocked(epoch) })
}

func (c *fakeCluster) pinLocked(epoch ids.Epoch) epochPin {
	if epoch < c.fence {
		return nil
	}
	pin := &fakePin{c, epoch}
	c.pins[pin] = true
	return pin
}

func (c *fakeCluster) expireSession() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sessionID++
	clear(c.pins)
	clear(c.holds)
}

// advanceFence runs the first two steps of a GC cycle, and reports whether the
// horizon reached the new epoch.
func (c *fakeCluster) advanceFence() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch++
	c.fence = c.epoch
	for pin := range c.pins {
		c.fence = min(c.fence, pin.epoch)
	}
	return c.fence == c.epoch
}

// collectGarbage runs a whole GC cycle.
func (c *fakeCluster) collectGarbage() {
	c.advanceFence()
	c.mu.Lock()
	defer c.mu.Unlock()
	marks, isHeld, isInodeHeld := map[block.Hash]bool{}, map[[2]uint64]bool{}, map[uint64]bool{}
	for _, hold := range c.holds {
		maps.Copy(marks, hold.blocks)
		isInodeHeld[hold.inode] = true
		for _, number := range hold.versions {
			isHeld[[2]uint64{hold.inode, number}] = true
		}
	}
	for inode, file := range c.files {
		maps.DeleteFunc(file.versions, func(number uint64, version *fakeVersion) bool {
			return number != 0 && version != file.newest && version.retiredEpoch < c.fence &&
				!isHeld[[2]uint64{inode, number}]
		})
		if file.unlinkEpoch != 0 && file.unlinkEpoch < c.fence && !isInodeHeld[inode] {
			clear(file.versions)
		}
		for _, version := range file.versions {
			for _, next := range version.extents {
				marks[block.Hash(next.Hash)] = true
			}
		}
	}
	maps.DeleteFunc(c.blocks, func(hash block.Hash, stored *fakeBlock) bool {
		return stored.stamp < c.fence && !marks[hash]
	})
}

func (c *fakeCluster) Put(_ context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error {
	if c.beforePut != nil {
		if err := c.beforePut(); err != nil {
			return err
		}
	}
	if err := block.Verify(hash, data); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks[hash] == nil {
		c.blocks[hash] = &fakeBlock{data: slices.Clone(data)}
	}
	c.blocks[hash].stamp = max(c.blocks[hash].stamp, epoch)
	c.counters.putBytes += len(data)
	return nil
}

func (c *fakeCluster) Stamp(_ context.Context, hash block.Hash, _ int, epoch ids.Epoch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks[hash] == nil {
		return fserr.New(fserr.NotFound, "block %s", hash)
	}
	c.blocks[hash].stamp = max(c.blocks[hash].stamp, epoch)
	return nil
}

func (c *fakeCluster) ConfirmCopies(
	_ context.Context, request blockclient.CopyRequest,
) (blockclient.CopyResult, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	result := blockclient.CopyResult{CheckTime: time.Now()}
	for _, whole := range request.Blocks {
		result.HasCopies = append(result.HasCopies, c.blocks[whole.Hash] != nil)
	}
	return result, nil
}

func (c *fakeCluster) Get(_ context.Context, part block.Range) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stored := c.blocks[part.Hash]
	if stored == nil || len(stored.data) != part.BlockLength {
		return nil, fserr.New(fserr.NotFound, "block %s of %d bytes", part.Hash, part.BlockLength)
	}
	c.counters.fetchedBytes += part.Length
	c.counters.getCount++
	return append(bufpool.Get(part.Length)[:0], stored.data[part.Offset:part.End()]...), nil
}

func (c *fakeCluster) getFileLocked(inode uint64) *fakeFile {
	if c.files[inode] == nil {
		empty := new(fakeVersion)
		c.files[inode] = &fakeFile{versions: map[uint64]*fakeVersion{0: empty}, newest: empty}
	}
	return c.files[inode]
}

// lookUp returns the newest version of inode, which it creates if necessary.
func (c *fakeCluster) lookUp(inode uint64) Version {
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.getFileLocked(inode)
	return NewVersion(c.addGrantLocked(file.describeVersion(inode, file.newest)), c.epoch)
}

func (c *fakeCluster) unlink(inode uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files[inode].unlinkEpoch = c.epoch
}

func (f *fakeFile) describeVersion(inode uint64, v *fakeVersion) *namespacepb.InodeState {
	linkCount := uint32(1)
	if f.unlinkEpoch != 0 {
		linkCount = 0
	}
	var allocatedBytes uint64
	for _, next := range v.extents {
		allocatedBytes += next.Length
	}
	extents, end := v.getPage(0, fakeFirstPageExtents)
	return &namespacepb.InodeState{
		Attributes: &namespacepb.Attributes{
			Inode: inode, Size: v.size, LinkCount: linkCount, AllocatedBytes: allocatedBytes,
		},
		Version: &namespacepb.Version{
			Number: v.number, Size: v.size, ExtendsFrom: v.extendsFrom, Extents: extents, EndOffset: end,
		},
	}
}

func (v *fakeVersion) getPage(offset uint64, limit int) ([]*namespacepb.Extent, uint64) {
	first, _ := slices.BinarySearchFunc(v.extents, offset+1, func(e *namespacepb.Extent, end uint64) int {
		return cmp.Compare(e.GetEndOffset(), end)
	})
	if first+limit >= len(v.extents) {
		return v.extents[first:], v.size
	}
	return v.extents[first : first+limit], v.extents[first+limit].Offset
}

func (c *fakeCluster) ReadExtents(
	_ context.Context, request *namespacepb.ReadExtentsRequest,
) (*namespacepb.ReadExtentsResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	version := c.files[request.Inode].versions[request.Version]
	if version == nil {
		return nil, fserr.New(fserr.NotFound, "version %d", request.Version)
	}
	c.counters.pageCount++
	extents, end := version.getPage(request.Offset, cmp.Or(c.pageExtentCount, fakePageExtents))
	return &namespacepb.ReadExtentsResponse{Extents: extents, EndOffset: end, Size: version.size}, nil
}
