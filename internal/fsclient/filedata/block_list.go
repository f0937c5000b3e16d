package filedata

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// Block lists may use 1/blockListDivisor of the block cache's capacity in addition, and
	// at least minBlockListBytes. The default of 64 MiB describes 4.5 TiB of full blocks.
	blockListDivisor  = 4
	minBlockListBytes = 8 << 20
	// fullPageSpan is the part of a file that a page of full blocks describes.
	fullPageSpan = namespacepb.MaxPageExtents * chunkSize
)

// page lists, in order, every extent that overlaps [start, end). It is immutable.
type page struct {
	start, end int64
	extents    []savedExtent
}

// savedExtent is an extent of a saved version. It has half the size of an extent with its
// source, and no pointer for the garbage collector to follow.
type savedExtent struct {
	offset                           int64
	hash                             block.Hash
	length, blockOffset, blockLength int32
}

func (e *savedExtent) getEnd() int64 { return e.offset + int64(e.length) }

func (e *savedExtent) toExtent() extent {
	source := &blockSource{hash: e.hash, length: int(e.blockLength)}
	return extent{offset: e.offset, length: int64(e.length), source: source, blockOffset: e.blockOffset}
}

// blockList is the cached part of one version's block list, after its first page.
type blockList struct {
	// fetchPermit merges concurrent misses, and guards alignment.
	fetchPermit *semaphore.Weighted
	// A fetch starts at a multiple of alignment, which is at most the span of the last page.
	// Pages that started at the offsets of reads would leave ever smaller gaps between them.
	alignment int64
	// pages are disjoint and ordered by offset. blockListCache.mu guards them.
	pages []*cachedPage
}

func (l *blockList) searchPages(offset int64) int {
	return sort.Search(len(l.pages), func(index int) bool { return l.pages[index].end > offset })
}

type cachedPage struct {
	page
	owner   *blockList
	element *list.Element
}

func (p *cachedPage) getCost() int64 {
	return int64(unsafe.Sizeof(*p)) + int64(len(p.extents))*int64(unsafe.Sizeof(savedExtent{}))
}

// blockListCache bounds the pages of all open versions. The zero value is ready.
type blockListCache struct {
	mu sync.Mutex
	// recency lists *cachedPage, most recently used first.
	recency     list.List
	cachedBytes int64
}

// findPage returns the page that contains offset. Otherwise it returns nil and the end of
// the preceding page, or 0.
func (c *blockListCache) findPage(owner *blockList, offset int64) (found *page, gapStart int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch index := owner.searchPages(offset); {
	case index < len(owner.pages) && owner.pages[index].start <= offset:
		c.recency.MoveToFront(owner.pages[index].element)
		return &owner.pages[index].page, 0
	case index > 0:
		return nil, owner.pages[index-1].end
	default:
		return nil, 0
	}
}

// addPage caches fetched, which starts in a gap, up to the end of that gap. It then evicts
// down to capacityBytes.
func (c *blockListCache) addPage(owner *blockList, fetched page, capacityBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := owner.searchPages(fetched.start)
	if index < len(owner.pages) && owner.pages[index].start < fetched.end {
		fetched.end = owner.pages[index].start
		count := sort.Search(len(fetched.extents), func(index int) bool {
			return fetched.extents[index].offset >= fetched.end
		})
		fetched.extents = slices.Clone(fetched.extents[:count])
	}
	added := &cachedPage{page: fetched, owner: owner}
	added.element = c.recency.PushFront(added)
	owner.pages = slices.Insert(owner.pages, index, added)
	for c.cachedBytes += added.getCost(); c.cachedBytes > capacityBytes; {
		c.removePageLocked(c.recency.Back().Value.(*cachedPage))
	}
}

func (c *blockListCache) removePageLocked(removed *cachedPage) {
	c.recency.Remove(removed.element)
	c.cachedBytes -= removed.getCost()
	index := removed.owner.searchPages(removed.start)
	removed.owner.pages = slices.Delete(removed.owner.pages, index, index+1)
}

func (c *blockListCache) removePages(owner *blockList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(owner.pages) > 0 {
		c.removePageLocked(owner.pages[len(owner.pages)-1])
	}
}

// getPage returns a page that contains offset, which is below the size.
func (v *openVersion) getPage(ctx context.Context, offset int64) (*page, error) {
	if offset < int64(v.record.GetEndOffset()) {
		return v.getFirstPage()
	}
	cache, owner := &v.store.blockLists, &v.shared.blockList
	if cached, _ := cache.findPage(owner, offset); cached != nil {
		return cached, nil
	}
	if err := owner.fetchPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer owner.fetchPermit.Release(1)
	capacityBytes := max(v.store.options.Cache.GetCapacityBytes()/blockListDivisor, minBlockListBytes)
	for fetchedEnd := int64(v.record.GetEndOffset()); ; {
		cached, gapStart := cache.findPage(owner, offset)
		if cached != nil {
			return cached, nil
		}
		fetched, err := v.fetchPage(ctx, max(offset-offset%cmp.Or(owner.alignment, fullPageSpan), gapStart, fetchedEnd))
		if err != nil {
			return nil, err
		}
		if fetched.end < v.Size {
			owner.alignment = roundDownToPowerOfTwo(max(fetched.end-fetched.start, chunkSize))
		}
		cache.addPage(owner, fetched, capacityBytes)
		if fetchedEnd = fetched.end; fetchedEnd > offset {
			return &fetched, nil
		}
	}
}

// getFirstPage returns the page that came with the version.
func (v *openVersion) getFirstPage() (*page, error) {
	if v.firstPage.Load() == nil {
		extents, err := decodeExtents(v.record.Extents)
		if err != nil {
			return nil, err
		}
		v.firstPage.Store(&page{end: int64(v.record.EndOffset), extents: extents})
	}
	return v.firstPage.Load(), nil
}

func (v *openVersion) fetchPage(ctx context.Context, start int64) (page, error) {
	request := &namespacepb.ReadExtentsRequest{Inode: uint64(v.Inode), Version: v.ID, Offset: uint64(start)}
	response, err := retryDuringOutage(ctx, v.store, func() (*namespacepb.ReadExtentsResponse, error) {
		return v.store.options.Metadata.ReadExtents(ctx, request)
	})
	if err != nil {
		return page{}, describeLostVersion(err, v.Version)
	}
	end := int64(response.EndOffset)
	if end <= start {
		return page{}, fserr.New(fserr.Internal, "version %d of inode %d with size %d has no page at offset %d",
			v.ID, v.Inode, v.Size, start)
	}
	extents, err := decodeExtents(response.Extents)
	return page{start: start, end: end, extents: extents}, err
}
