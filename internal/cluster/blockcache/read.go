package blockcache

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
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
	return c.runTransfers(ctx, c.planTransfers(fairqueue.GetUser(ctx), requests))
}

// Borrow returns the bytes of request. It uses Destination only if they are not
// contiguous in the cache.
func (c *Cache) Borrow(ctx context.Context, request Request) (BorrowedBytes, error) {
	transfers := c.planTransfers(fairqueue.GetUser(ctx), []Request{request})
	owner := transfers[0].from
	if len(transfers) > 1 || owner.waitUntilLoaded(ctx) != nil {
		return BorrowedBytes{Data: request.Destination}, c.runTransfers(ctx, transfers)
	}
	c.readBytes.Add(float64(request.Length))
	return BorrowedBytes{Data: owner.data[request.Offset-owner.Offset:][:request.Length], owner: owner}, nil
}

func (c *Cache) planTransfers(user fairqueue.User, requests []Request) []transfer {
	transfers := make([]transfer, 0, len(requests))
	c.mu.Lock()
	defer c.mu.Unlock()
	for index := range requests {
		c.coverLocked(user, requests[index].Range, func(covering *fragment) {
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
			var count int
			count, err = c.runTransfer(ctx, t)
			byteCount += count
		}
		t.from.release()
	}
	c.readBytes.Add(float64(byteCount))
	return err
}

// runTransfer copies the bytes of t, and returns their count.
func (c *Cache) runTransfer(ctx context.Context, t transfer) (int, error) {
	start := max(t.from.Offset, t.to.Offset)
	destination := t.to.Destination[start-t.to.Offset:]
	err := t.from.waitUntilLoaded(ctx)
	if err == nil {
		return copy(destination, t.from.data[start-t.from.Offset:]), nil
	}
	needed := t.from.Range
	needed.Offset, needed.Length = start, min(t.from.End(), t.to.End())-start
	if needed = needed.Align(); needed == t.from.Range || !fserr.Is(err, fserr.Corrupt) {
		return 0, err
	}
	// The damage may be in a part of the fragment that only the read-ahead has asked for.
	data, err := c.source.Get(block.WithoutRedirect(ctx), needed)
	if err != nil {
		return 0, err
	}
	defer bufpool.Put(data)
	c.missBytes.Add(float64(len(data)))
	return copy(destination, data[start-needed.Offset:]), nil
}
