package metaclient

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ListNameSpans is partition.Router.ListNameSpans.
func (c *Client) ListNameSpans(
	ctx context.Context, request *namespacepb.ListNameSpansRequest,
) (*namespacepb.ListNameSpansResponse, error) {
	return c.partitions.ListNameSpans(ctx, request)
}

// GetPastState returns an inode as it was at instant, or ESTALE. The contents of a file
// were the first Attributes.Size bytes of the state's version.
func (c *Client) GetPastState(
	ctx context.Context, inode ids.Inode, instant namespacepb.Instant,
) (state State, isOverwritten bool, err error) {
	epoch := c.session.Epoch()
	response, err := callShard(ctx, c, inode, namespacepb.GetPastInode, &namespacepb.GetPastInodeRequest{
		Inode: uint64(inode), TimeNs: instant.TimeNs, IsBeforeUpgrade: instant.IsBeforeUpgrade,
	})
	return State{InodeState: response.GetState(), Epoch: epoch}, response.GetIsOverwritten(), err
}

// minRememberedListings is the number of directories after which listingTimes may forget one.
const minRememberedListings = 8192

// listingTimes remembers when the client last began to list each directory. Removals
// carry that time, from which a restore infers where a recursive deletion began.
type listingTimes struct {
	mutex             sync.Mutex
	current, previous map[uint64]time.Time
}

func (l *listingTimes) recordListing(directory uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil || len(l.current) >= minRememberedListings {
		l.current, l.previous = make(map[uint64]time.Time), l.current
	}
	l.current[directory] = time.Now()
}

// getAge returns 0 if no listing of directory is remembered.
func (l *listingTimes) getAge(directory uint64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, times := range [...]map[uint64]time.Time{l.current, l.previous} {
		if start, isListed := times[directory]; isListed {
			return time.Since(start)
		}
	}
	return 0
}
