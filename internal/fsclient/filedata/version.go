package filedata

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxCachedExtents bounds the cached block list of one open version. It covers
// 256 GiB of full blocks in about 6 MiB.
const maxCachedExtents = 1 << 16

// Version identifies an immutable version of a regular file.
type Version struct {
	Inode ids.Inode
	// ID increases with each commit to the inode.
	ID   uint64
	Size int64
	// Epoch is the session's epoch, noted before the call that returned the
	// version was sent.
	Epoch ids.Epoch

	record *namespacepb.Version
	// isUnlinked means that the inode may have retired before Epoch, so that a
	// pin at Epoch does not keep it.
	isUnlinked  bool
	isInProject bool
	// allocatedBytes is Size without holes. A working copy may exceed it by
	// growthGrantBytes without a reservation.
	allocatedBytes, growthGrantBytes int64
}

// NewVersion returns the version in state, which it retains.
func NewVersion(state *namespacepb.InodeState, epoch ids.Epoch) Version {
	record := state.GetVersion()
	isInProject, growthGrantBytes := state.GetAttributes().GetProject() != 0, state.GetGrowthGrantBytes()
	if !isInProject {
		// The grant is finite, because the file can enter a project while it is open.
		growthGrantBytes = namespacepb.MaxGrantBytes
	}
	return Version{
		Inode:      ids.Inode(state.GetAttributes().GetInode()),
		ID:         record.GetNumber(),
		Size:       int64(record.GetSize()),
		Epoch:      epoch,
		record:     record,
		isUnlinked: state.GetAttributes().GetLinkCount() == 0,

		isInProject:      isInProject,
		allocatedBytes:   int64(state.GetAttributes().GetAllocatedBytes()),
		growthGrantBytes: growthGrantBytes,
	}
}

// Extends reports whether v is older, or a later version that has all the bytes
// of older at the same offsets.
func (v Version) Extends(older Version) bool {
	return v.Inode == older.Inode && v.record.Extends(older.ID)
}

// openVersion is a version that handles use: its block list, fetched page by
// page, and its protection from garbage collection.
type openVersion struct {
	Version
	store      *Store
	protection *protection
	// inodeHolder, if not nil, is a retained earlier version whose protection
	// keeps the unlinked inode.
	inodeHolder *openVersion
	// referenceCount counts contents and layouts. At 0 the protection ends.
	referenceCount atomic.Int32

	// fetchPermit merges concurrent misses. It is acquired before mu.
	fetchPermit *semaphore.Weighted
	mu          struct {
		sync.RWMutex
		// pages are disjoint and ordered by offset.
		pages       []page
		extentCount int
	}
}

// page lists, in order, every extent that overlaps [start, end). It is immutable.
type page struct {
	start, end int64
	extents    []extent
}

// openVersionAtEpoch opens a version that the caller did not pin beforehand.
func (s *Store) openVersionAtEpoch(ctx context.Context, version Version) (*openVersion, error) {
	pin := s.session.pinEpoch(version.Epoch)
	opened := s.openPinnedVersion(version, pin)
	if pin == nil || version.isUnlinked {
		if err := opened.protection.recordHold(ctx); err != nil {
			opened.release()
			return nil, describeLostVersion(err, version)
		}
	}
	return opened, nil
}

// openPinnedVersion takes ownership of pin.
func (s *Store) openPinnedVersion(version Version, pin epochPin) *openVersion {
	opened := &openVersion{Version: version, store: s, protection: s.newProtection(version, pin)}
	opened.fetchPermit = semaphore.NewWeighted(1)
	opened.referenceCount.Store(1)
	return opened
}

// openSuccessor opens a version that was committed on top of v under pin, of
// which it takes ownership.
func (v *openVersion) openSuccessor(saved Version, pin epochPin) *openVersion {
	successor := v.store.openPinnedVersion(saved, pin)
	if saved.isUnlinked {
		successor.inodeHolder = cmp.Or(v.inodeHolder, v).retain()
	}
	return successor
}

func (v *openVersion) retain() *openVersion {
	v.referenceCount.Add(1)
	return v
}

func (v *openVersion) release() {
	if v.referenceCount.Add(-1) > 0 {
		return
	}
	v.protection.release()
	if v.inodeHolder != nil {
		v.inodeHolder.release()
	}
}

// visitExtents calls visit for each extent in [start, end), clipped and in
// order. It returns false as soon as visit does.
func (v *openVersion) visitExtents(ctx context.Context, start, end int64, visit func(extent) bool) (bool, error) {
	for start < end {
		current, err := v.getPage(ctx, start)
		if err != nil {
			return false, err
		}
		limit := min(end, current.end)
		first := sort.Search(len(current.extents), func(index int) bool { return current.extents[index].end() > start })
		for _, next := range current.extents[first:] {
			if next.offset >= limit {
				break
			}
			if !visit(next.clip(start, limit)) {
				return false, nil
			}
		}
		start = limit
	}
	return true, nil
}

// getPage returns a page that contains offset, which is below the size.
func (v *openVersion) getPage(ctx context.Context, offset int64) (page, error) {
	if cached, ok := v.findPage(offset); ok {
		return cached, nil
	}
	if err := v.fetchPermit.Acquire(ctx, 1); err != nil {
		return page{}, err
	}
	defer v.fetchPermit.Release(1)
	if cached, ok := v.findPage(offset); ok {
		return cached, nil
	}
	fetched, err := v.fetchPage(ctx, offset)
	if err == nil {
		v.cachePage(fetched)
	}
	return fetched, err
}

func (v *openVersion) searchPagesLocked(offset int64) int {
	return sort.Search(len(v.mu.pages), func(index int) bool { return v.mu.pages[index].end > offset })
}

func (v *openVersion) findPage(offset int64) (page, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if index := v.searchPagesLocked(offset); index < len(v.mu.pages) && v.mu.pages[index].start <= offset {
		return v.mu.pages[index], true
	}
	return page{}, false
}

// chooseFetchStart returns the start of the uncached part of the chunk before
// offset. Starting at offset would cost a backward scan one fetch per read.
func (v *openVersion) chooseFetchStart(offset int64) int64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if index := v.searchPagesLocked(offset); index > 0 {
		return max(getChunkStart(offset), v.mu.pages[index-1].end)
	}
	return getChunkStart(offset)
}

func (v *openVersion) fetchPage(ctx context.Context, offset int64) (page, error) {
	if firstPageEnd := int64(v.record.GetEndOffset()); offset < firstPageEnd {
		extents, err := decodeExtents(v.record.Extents)
		return page{end: firstPageEnd, extents: extents}, err
	}
	for start := v.chooseFetchStart(offset); ; {
		request := &namespacepb.ReadExtentsRequest{Inode: uint64(v.Inode), Version: v.ID, Offset: uint64(start)}
		response, err := retryDuringOutage(ctx, v.store, func() (*namespacepb.ReadExtentsResponse, error) {
			return v.store.options.Metadata.ReadExtents(ctx, request)
		})
		if err != nil {
			return page{}, describeLostVersion(err, v.Version)
		}
		end := int64(response.EndOffset)
		if end <= start {
			return page{}, fserr.New(fserr.Internal, "version %d of inode %d with size %d has no page at offset %d", v.ID, v.Inode, v.Size, start)
		}
		if end > offset {
			extents, err := decodeExtents(response.Extents)
			return page{start: start, end: end, extents: extents}, err
		}
		start = end
	}
}

// cachePage replaces the cached pages that fetched overlaps with their parts
// outside it.
func (v *openVersion) cachePage(fetched page) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.mu.extentCount += len(fetched.extents); v.mu.extentCount > maxCachedExtents {
		v.mu.pages, v.mu.extentCount = nil, len(fetched.extents)
	}
	first := v.searchPagesLocked(fetched.start)
	last := first
	replacement := []page{fetched}
	for ; last < len(v.mu.pages) && v.mu.pages[last].start < fetched.end; last++ {
		old := v.mu.pages[last]
		if old.start < fetched.start {
			replacement = slices.Insert(replacement, 0, page{old.start, fetched.start, old.extents})
		}
		if old.end > fetched.end {
			replacement = append(replacement, page{fetched.end, old.end, old.extents})
		}
	}
	v.mu.pages = slices.Replace(v.mu.pages, first, last, replacement...)
}
