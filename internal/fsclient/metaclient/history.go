package metaclient

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ListNameSpans is partition.Router.ListNameSpans.
func (c *Client) ListNameSpans(
	ctx context.Context, request *namespacepb.ListNameSpansRequest,
) (*namespacepb.ListNameSpansResponse, error) {
	return c.partitions.ListNameSpans(ctx, request)
}

// PastState is an inode at a past instant. Its fields are those of namespacepb.GetPastInodeResponse.
type PastState struct {
	State
	IsOverwritten    bool
	PermissionsEndNs int64
	XattrSetNs       int64
}

// GetPastState returns an inode as it was at instant, or ESTALE. The contents of a file
// were the first Attributes.Size bytes of the state's version, which is at least minVersion.
func (c *Client) GetPastState(
	ctx context.Context, inode ids.Inode, instant namespacepb.Instant, minVersion uint64,
) (PastState, error) {
	epoch := c.session.GetEpoch()
	response, err := callShard(ctx, c, inode, namespacepb.GetPastInode, &namespacepb.GetPastInodeRequest{
		Inode: uint64(inode), TimeNs: instant.TimeNs, IsBeforeUpgrade: instant.IsBeforeUpgrade, MinVersion: minVersion,
	})
	return PastState{
		State{InodeState: response.GetState(), Epoch: epoch}, response.GetIsOverwritten(),
		response.GetPermissionsEndNs(), response.GetXattrSetNs(),
	}, err
}

// minRememberedListings is the number of directories after which listingTimes may forget one.
const minRememberedListings = 8192

// listingTimes remembers when, by the hybrid clock, the client last began to list each directory. Removals
// carry that time, from which a restore infers where a recursive deletion began.
type listingTimes struct {
	mutex             sync.Mutex
	current, previous map[uint64]int64
}

func (l *listingTimes) recordListing(directory uint64, nowNs int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil || len(l.current) >= minRememberedListings {
		l.current, l.previous = make(map[uint64]int64), l.current
	}
	l.current[directory] = nowNs
}

// getStart returns 0 if no listing of directory is remembered.
func (l *listingTimes) getStart(directory uint64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, times := range [...]map[uint64]int64{l.current, l.previous} {
		if start, isListed := times[directory]; isListed {
			return start
		}
	}
	return 0
}
