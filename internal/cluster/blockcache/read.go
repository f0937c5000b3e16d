package blockcache

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// Request asks for any non-empty range of a block. Destination has Length bytes.
type Request struct {
	block.Range
	Destination []byte
}

// BorrowedBytes is bytes that may belong to the cache. They must not be modified, and
// are valid until Release.
type BorrowedBytes struct {
	Data []byte
	// owner is nil if Data belongs to the caller.
	owner *fragment
}

// Release drops the reference to the bytes. It must be called exactly once.
func (b BorrowedBytes) Release() {
	if b.owner != nil {
		b.owner.release()
	}
}

// transfer is the part of a request that one referenced fragment supplies.
type transfer struct {
	from *fragment
	to   *Request
}

// Read fills the destinations of requests. It fetches all misses in parallel.
func (c *Cache) Read(ctx context.Context, requests ...Request) error {
	return c.runTransfers(ctx, c.planTransfers(requests))
}

// Borrow returns the bytes of request. It uses Destination only if they are not
// contiguous in the cache.
func (c *Cache) Borrow(ctx context.Context, request Request) (BorrowedBytes, error) {
	transfers := c.planTransfers([]Request{request})
	if len(transfers) > 1 {
		return BorrowedBytes{Data: request.Destination}, c.runTransfers(ctx, transfers)
	}
	owner := transfers[0].from
	if err := owner.waitUntilLoaded(ctx); err != nil {
		owner.release()
		return BorrowedBytes{}, err
	}
	c.readBytes.Add(float64(request.Length))
	return BorrowedBytes{Data: owner.data[request.Offset-owner.Offset:][:request.Length], owner: owner}, nil
}

func (c *Cache) planTransfers(requests []Request) []transfer {
	transfers := make([]transfer, 0, len(requests))
	c.mu.Lock()
	defer c.mu.Unlock()
	for index := range requests {
		c.coverLocked(requests[index].Range, func(covering *fragment) {
			covering.referenceCount.Add(1)
			c.advanceStreamLocked(covering, requests[index].End())
			transfers = append(transfers, transfer{covering, &requests[index]})
		})
	}
	return transfers
}

// runTransfers copies the bytes and releases the fragments.
func (c *Cache) runTransfers(ctx context.Context, transfers []transfer) (err error) {
	byteCount := 0
	for _, t := range transfers {
		if err == nil {
			err = t.from.waitUntilLoaded(ctx)
		}
		if err == nil {
			start := max(t.from.Offset, t.to.Offset)
			byteCount += copy(t.to.Destination[start-t.to.Offset:], t.from.data[start-t.from.Offset:])
		}
		t.from.release()
	}
	c.readBytes.Add(float64(byteCount))
	return err
}
