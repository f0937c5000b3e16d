package leaderclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A linearizable read takes two round trips if the leader asks a majority to confirm its term, and one if the
// client asks them while it calls the leader (N2). Time affects only which of the two is used.

// exclusionDuration is how long a follower that failed to confirm a read in time is not asked again.
const exclusionDuration = 3 * time.Second

// confirmationWaitFactor bounds the further wait for the followers, as a multiple of the leader's latency.
const confirmationWaitFactor = 3

// One of explorationPeriod reads asks random followers, so that their latencies stay current.
const explorationPeriod = 16

// Read calls the leader of a group. If confirmsTerm is true, the leader skips its confirmation of a successful
// read, and the function returns the quorum of the response. Calls do not overlap.
type Read[Response any] func(ctx context.Context, confirmsTerm bool) (*Response, *multiraftpb.ReadQuorum, error)

// ReadWithConfirmation returns the result of a linearizable read. If the followers do not confirm the first call of
// read, it discards that response and makes a second call, which the leader confirms.
func ReadWithConfirmation[Response any](
	ctx context.Context, router *Router, group ids.GroupID, read Read[Response],
) (*Response, error) {
	addresses := router.chooseConfirmers(group)
	if len(addresses) == 0 {
		response, _, err := read(ctx, false)
		return response, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	queries := make([]termQuery, len(addresses))
	for index, address := range addresses {
		queries[index] = termQuery{address: address, done: make(chan struct{})}
		workerpool.Go(func() { queries[index].run(ctx, router, group) })
	}
	unconfirmed, quorum, err := read(ctx, true)
	if err != nil {
		return nil, err
	}
	if waitForConfirmation(queries, quorum, time.After(confirmationWaitFactor*time.Since(start))) {
		return unconfirmed, nil
	}

	// A late confirmation can still precede the second response.
	go func() {
		if waitForConfirmation(queries, quorum, nil) {
			cancel()
		}
	}()
	response, _, err := read(ctx, false)
	if quorum.IsConfirmedBy(listTermResponses(queries)) {
		return unconfirmed, nil
	}
	// A later term excludes a follower too, because the deposed leader's further answers would delay the failover.
	for index := range queries {
		if query := &queries[index]; !quorum.AcceptsResponse(query.getResponse()) {
			node := router.getNode(query.address)
			node.excludedUntil.Store(new(time.Now().Add(exclusionDuration)))
			node.termLatency.addSample(time.Since(start))
		}
	}
	return response, err
}

// termQuery is one GetTerm call.
type termQuery struct {
	address string
	// response is set before done is closed, and is nil if the call failed.
	response *multiraftpb.GetTermResponse
	done     chan struct{}
}

func (q *termQuery) run(ctx context.Context, router *Router, group ids.GroupID) {
	request, start := &multiraftpb.GetTermRequest{Group: uint32(group)}, time.Now()
	q.response, _ = multiraftpb.GetTerm.Call(ctx, router.options.Pool, q.address, request)
	if q.response != nil {
		router.getNode(q.address).termLatency.addSample(time.Since(start))
	}
	close(q.done)
}

// getResponse returns nil unless the call has succeeded.
func (q *termQuery) getResponse() *multiraftpb.GetTermResponse {
	select {
	case <-q.done:
		return q.response
	default:
		return nil
	}
}

func listTermResponses(queries []termQuery) []*multiraftpb.GetTermResponse {
	responses := make([]*multiraftpb.GetTermResponse, len(queries))
	for index := range queries {
		responses[index] = queries[index].getResponse()
	}
	return responses
}

// waitForConfirmation reports whether queries end before timeout, which may be nil, and confirm quorum.
func waitForConfirmation(queries []termQuery, quorum *multiraftpb.ReadQuorum, timeout <-chan time.Time) bool {
	for index := range queries {
		select {
		case <-queries[index].done:
		case <-timeout:
			return false
		}
	}
	return quorum.IsConfirmedBy(listTermResponses(queries))
}

// chooseConfirmers returns followers that are a majority with the leader, or nil if too few are usable.
// They are usually the fastest.
func (r *Router) chooseConfirmers(group ids.GroupID) []string {
	replicas, leader := r.options.GetReplicas(group), r.chooseLeader(group)
	if r.getOverloadDelay(leader) > 0 {
		// The saved round trip is negligible, and the leader confirms all of its queued reads with one message.
		return nil
	}
	usable := slices.DeleteFunc(slices.Clone(replicas), func(address string) bool {
		excludedUntil := r.getNode(address).excludedUntil.Load()
		return address == leader || r.isSuspect(address) || excludedUntil != nil && time.Now().Before(*excludedUntil)
	})
	if len(usable) < len(replicas)/2 {
		return nil
	}
	if rand.N(explorationPeriod) == 0 {
		rand.Shuffle(len(usable), func(i, j int) { usable[i], usable[j] = usable[j], usable[i] })
	} else {
		slices.SortFunc(usable, func(a, b string) int {
			return cmp.Compare(r.getNode(a).termLatency.getAverage(), r.getNode(b).termLatency.getAverage())
		})
	}
	return usable[:len(replicas)/2]
}
