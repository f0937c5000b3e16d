package metaclient

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// slowReadLatency is the latency from which a shard with many clients counts as busy without a hint.
const slowReadLatency = 200 * time.Millisecond

// leaderRetryPeriod is the number of lookups of a name without a lease, of which one must go to a busy leader.
const leaderRetryPeriod = 8

// hintedShards remembers the shards that a hint has named within leasepb.BusyHintDuration.
type hintedShards struct {
	// deadlines maps an ids.GroupID to a time.Time.
	deadlines sync.Map
}

func (s *hintedShards) add(group ids.GroupID) {
	s.deadlines.Store(group, time.Now().Add(leasepb.BusyHintDuration))
}

func (s *hintedShards) contains(group ids.GroupID) bool {
	deadline, isFound := s.deadlines.Load(group)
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
) (response *Response, err error) {
	group, options := c.getShard(inode), Read(request).GetOptions()
	options.SupportsPartitions, options.CachingSession = true, uint64(c.session.ID())
	// Only the leader extends leases, and that saves the further reads of the whole shard.
	options.AllowsFollower = options.AllowsFollower && c.busyShards.contains(group) && !c.leases.HasExpiredLeases(inode)
	start := time.Now()
	defer c.observeRead(start)
	if err := c.waitForCancellations(ctx, inode); err != nil {
		return nil, err
	}
	switch {
	case options.AllowsFollower:
		response, err = leaderclient.CallAnyVoter(ctx, c.router, group, method, request)
	case c.confirmingShards.contains(group) || c.busyShards.contains(group):
		response, err = leaderclient.Call(ctx, c.router, group, method, request)
	default:
		response, err = leaderclient.ReadWithConfirmation(ctx, c.router, group,
			func(ctx context.Context, confirmsTerm bool) (*Response, *multiraftpb.ReadQuorum, error) {
				options.ConfirmsTerm = confirmsTerm
				response, err := leaderclient.Call(ctx, c.router, group, method, request)
				options.ConfirmsTerm = false
				return response, Hinted(response).GetHints().GetQuorum(), err
			})
	}
	hints := Hinted(response).GetHints()
	if hints.GetSharesConfirmations() {
		c.confirmingShards.add(group)
	}
	// A leader that is saturated by large replies, or has just been elected, serves too few reads to give the hint.
	if hints.GetIsLeaderBusy() || time.Since(start) >= slowReadLatency && c.leases.HasManyHolders(inode) {
		c.busyShards.add(group)
	}
	return response, err
}
