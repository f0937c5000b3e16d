package session

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A census ends all pending renewals. So that this adds at most 2,000 renewals a second, it begins
// censusDelayPerSession per session after its first request, and serves the requests of that interval too.
const censusDelayPerSession = 500 * time.Microsecond

// Censuses asks the sessions of one control leader for their open writers. It is safe for concurrent use.
type Censuses struct {
	mu sync.Mutex
	// latest is the id of the last census that has begun, and next that of the one after it.
	latest, next uint64
	isScheduled  bool
	// superseded ends when the next census begins.
	superseded context.Context
	supersede  context.CancelFunc
	queries    map[*Query]bool
}

// Query collects the answers for one caller.
type Query struct {
	census  uint64
	pending map[ids.SessionID]bool
	writers map[ids.SessionID][]uint64
}

// NewCensuses returns ids that exceed those of earlier terms.
func NewCensuses(term uint64) *Censuses {
	c := &Censuses{next: term<<32 + 1, queries: make(map[*Query]bool)}
	c.superseded, c.supersede = context.WithCancel(context.Background())
	return c
}

// BeginQuery schedules a census of sessions. The caller must call EndQuery.
func (c *Censuses) BeginQuery(sessions []ids.SessionID) *Query {
	c.mu.Lock()
	defer c.mu.Unlock()
	query := &Query{census: c.next, pending: make(map[ids.SessionID]bool), writers: make(map[ids.SessionID][]uint64)}
	for _, id := range sessions {
		query.pending[id] = true
	}
	if c.queries[query] = true; !c.isScheduled {
		c.isScheduled = true
		time.AfterFunc(time.Duration(len(sessions))*censusDelayPerSession, c.beginCensus)
	}
	return query
}

func (c *Censuses) beginCensus() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest, c.next, c.isScheduled = c.next, c.next+1, false
	c.supersede()
	c.superseded, c.supersede = context.WithCancel(context.Background())
}

// ListPending returns those of sessions that have not answered query.
func (c *Censuses) ListPending(query *Query, sessions []ids.SessionID) (pending []ids.SessionID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range sessions {
		if query.pending[id] {
			pending = append(pending, id)
		}
	}
	return pending
}

// EndQuery returns the inodes of each session that has answered with any.
func (c *Censuses) EndQuery(query *Query) map[ids.SessionID][]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.queries, query)
	return query.writers
}

// GetLatest returns RenewSessionResponse.Census.
func (c *Censuses) GetLatest() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest
}

// ObserveRenewal records the answer in request, if any. It returns a context that also ends when the
// client has a census to learn of.
func (c *Censuses) ObserveRenewal(
	ctx context.Context, request *controlpb.RenewSessionRequest,
) (_ context.Context, release func()) {
	if request.KnownCensus == nil {
		return ctx, func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	id, answer := ids.SessionID(request.SessionId), request.CensusAnswer
	for query := range c.queries {
		if query.pending[id] && query.census <= answer.GetCensus() && answer.Census <= c.latest {
			if delete(query.pending, id); len(answer.Inodes) > 0 {
				query.writers[id] = answer.Inodes
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	if *request.KnownCensus != c.latest {
		cancel()
	}
	stop := context.AfterFunc(c.superseded, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
