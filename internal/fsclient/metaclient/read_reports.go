package metaclient

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// readLeaseMargin is the remaining time at which a read extends its lease, so that the lease lasts until the next one.
const readLeaseMargin = 500 * time.Millisecond

// ReportUnleasedRead tells the leader that this client reads inode now, unless a lease lets the leader ask,
// or the shard is busy. The call runs in the background, and like a lease extension it is not repeated.
func (c *Client) ReportUnleasedRead(inode ids.Inode) {
	if c.leases.RetainReaderLease(inode, readLeaseMargin) || c.isShardBusy(inode) {
		return
	}
	callStart := c.leases.BeginCall(c.getShard(inode))
	callStart.Request.ReadTimeNs = c.clock.Now()
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode), IgnoresLastUnlink: true, Lease: callStart.Request}
	c.readReportMutex.RLock()
	go func() {
		defer c.readReportMutex.RUnlock()
		ctx, cancel := context.WithTimeout(c.ctx, recallAnswerTimeout)
		defer cancel()
		response, _ := leaderclient.Call(ctx, c.router, c.getShard(inode), namespacepb.GetInode, request)
		c.leases.FinishCall(callStart, response.GetLease())
	}()
}
