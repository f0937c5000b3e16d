package metaclient

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// busyHintDuration is how long reads go to all replicas after a leader's hint.
const busyHintDuration = 5 * time.Second

// slowReadLatency is the latency from which a shard with many clients counts as busy without a hint.
const slowReadLatency = 200 * time.Millisecond

// leaderRetryPeriod is the number of lookups of a name without a lease, of which one must go to a busy leader.
const leaderRetryPeriod = 8

// busyShards remembers the shards whose leaders are overloaded.
type busyShards struct {
	// deadlines maps an ids.GroupID to a time.Time.
	deadlines sync.Map
}

func (b *busyShards) add(group ids.GroupID) {
	b.deadlines.Store(group, time.Now().Add(busyHintDuration))
}

func (b *busyShards) contains(group ids.GroupID) bool {
	deadline, isFound := b.deadlines.Load(group)
	return isFound && time.Now().Before(deadline.(time.Time))
}

type hintedResponse[Response any] interface {
	*Response
	GetHints() *namespacepb.ReadHints
}

// callVoter is callShard for a read that goes to any replica while the leader is
// busy, if the request's options allow a follower. It modifies those options, which must
// not be nil, and follows the response's hints.
func callVoter[Request, Response any, Read namespacepb.VoterRead[Request], Hinted hintedResponse[Response]](
	ctx context.Context, c *Client, inode ids.Inode, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	group, options, call := c.getShard(inode), Read(request).GetOptions(), leaderclient.Call[Request, Response]
	options.SupportsPartitions = true
	// Only the leader extends leases, and that saves the further reads of the whole shard.
	options.AllowsFollower = options.AllowsFollower && c.busyShards.contains(group) && !c.leases.HasExpiredLeases(inode)
	if options.AllowsFollower {
		call = leaderclient.CallAnyVoter
	}
	start := time.Now()
	defer c.observeRead(start)
	if err := c.waitForCancellations(ctx, inode); err != nil {
		return nil, err
	}
	response, err := call(ctx, c.router, group, method, request)
	hints := Hinted(response).GetHints()
	// A leader that is saturated by large replies, or has just been elected, serves too few reads to give the hint.
	if hints.GetIsLeaderBusy() || time.Since(start) >= slowReadLatency && c.leases.HasManyHolders(inode) {
		c.busyShards.add(group)
	}
	return response, err
}
