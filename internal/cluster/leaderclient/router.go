// Package leaderclient sends calls to the leader of a Raft group. It is the
// one place that follows redirects, retries and fails over.
//
// A node that stays unresponsive may be dead or merely slow. The call to it is left
// in flight while the other replicas are asked: if one of them has become the
// leader, its answer wins, and otherwise the original call loses no progress.
// A node that answers other calls is not suspected.
// A request may therefore be executed more than once, also concurrently, and
// must be idempotent or carry an identity (N1).
package leaderclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// DefaultTimeout is how long a call keeps trying to reach a leader.
const DefaultTimeout = 60 * time.Second

// Options configures a Router.
type Options struct {
	Pool *rpc.Pool
	// GetReplicas returns the addresses of a group's replicas, the likeliest
	// leader first. It must not block.
	GetReplicas func(ids.GroupID) []string
	// RefreshReplicas, if set, updates what GetReplicas returns. It is called
	// in the background while a group has no reachable leader.
	RefreshReplicas func(context.Context)
	// IsImpaired, if set, reports whether a node is giving up its leaderships. Calls reach
	// such a node only if another replica redirects them or fails. It must not block.
	IsImpaired func(address string) bool
	// Timeout bounds each call, retries included. 0 means DefaultTimeout.
	Timeout time.Duration
}

// Router remembers the leader of each group. It is safe for concurrent use.
type Router struct {
	options Options
	// groups maps a ids.GroupID to a *groupState, and nodes an address to a *nodeState.
	groups, nodes sync.Map
	throttle      atomic.Pointer[Throttle]

	mu struct {
		sync.Mutex
		nextRefresh time.Time
	}
}

// answer records a definite result.
type answer struct {
	address string
	time    time.Time
}

type groupState struct {
	// leader is the latest answer that only a leader could give.
	leader     atomic.Pointer[answer]
	nextProbe  atomic.Pointer[time.Time]
	probeCount atomic.Uint32
	// probeQueue is nil until a call is overdue, and again after each answer of the leader.
	probeQueue atomic.Pointer[probeQueue]
}

type nodeState struct {
	latestAnswer atomic.Pointer[answer]
	// isSuspect is set if the node stayed unresponsive while another replica answered.
	// Calls to it are hedged early, so that a dead node costs one hedge delay
	// instead of one for each group that it led.
	isSuspect atomic.Bool
	// excludedUntil, if not nil, is when the node may be asked to confirm reads again.
	excludedUntil atomic.Pointer[time.Time]
	// termLatency covers the node's confirmations of reads, and callLatency its definite results except long polls.
	termLatency, callLatency latencyAverage
	// retryBudget is nil until the node has refused a call as Overloaded.
	retryBudget atomic.Pointer[retryBudget]
}

// New returns a Router that knows no leader yet.
func New(options Options) *Router {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	if options.IsImpaired == nil {
		options.IsImpaired = func(string) bool { return false }
	}
	return &Router{options: options}
}

// Timeout returns the bound on each call.
func (r *Router) Timeout() time.Duration {
	return r.options.Timeout
}

func (r *Router) getGroup(group ids.GroupID) *groupState {
	return loadOrCreate[groupState](&r.groups, group)
}

func (r *Router) getNode(address string) *nodeState {
	return loadOrCreate[nodeState](&r.nodes, address)
}

func loadOrCreate[State any, Key comparable](states *sync.Map, key Key) *State {
	state, isFound := states.Load(key)
	if !isFound {
		state, _ = states.LoadOrStore(key, new(State))
	}
	return state.(*State)
}

// chooseLeader returns the likeliest leader of group, or "" if no replica is known.
func (r *Router) chooseLeader(group ids.GroupID) string {
	if state, isKnown := r.groups.Load(group); isKnown { // An invalid group must leave no state.
		if leader := state.(*groupState).leader.Load(); leader != nil && !r.options.IsImpaired(leader.address) {
			return leader.address
		}
	}
	for _, address := range r.options.GetReplicas(group) {
		if !r.options.IsImpaired(address) {
			return address
		}
	}
	return r.chooseReplica(group, 0, nil)
}

// chooseVoter returns a random replica of group, or its leader instead of a suspect.
func (r *Router) chooseVoter(group ids.GroupID) string {
	if address := r.chooseReplica(group, int(rand.Int32()), nil); address != "" && !r.isSuspect(address) {
		return address
	}
	return r.chooseLeader(group)
}

func (r *Router) isSuspect(address string) bool {
	return r.getNode(address).isSuspect.Load() || r.options.IsImpaired(address)
}

// chooseReplicaAfter returns the replica that follows previous in cyclic order.
func (r *Router) chooseReplicaAfter(group ids.GroupID, previous string) string {
	return r.chooseReplica(group, slices.Index(r.options.GetReplicas(group), previous)+1, nil)
}

// chooseReplica returns the first replica from index on, in cyclic order, that is
// not in excluded, or "" if there is none.
func (r *Router) chooseReplica(group ids.GroupID, index int, excluded []string) string {
	replicas := r.options.GetReplicas(group)
	for offset := range replicas {
		if address := replicas[(index+offset)%len(replicas)]; !slices.Contains(excluded, address) {
			return address
		}
	}
	return ""
}

func (r *Router) recordAnswer(group ids.GroupID, address string, isLeader bool) {
	node, latest := r.getNode(address), &answer{address: address, time: time.Now()}
	node.latestAnswer.Store(latest)
	node.isSuspect.Store(false)
	if isLeader {
		state := r.getGroup(group)
		state.leader.Store(latest)
		state.releaseProbeQueue()
	}
}

// refreshReplicas starts RefreshReplicas in the background, at most once per
// refreshInterval. The interval also bounds the refresh.
func (r *Router) refreshReplicas() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.options.RefreshReplicas == nil || now.Before(r.mu.nextRefresh) {
		return
	}
	r.mu.nextRefresh = now.Add(refreshInterval)
	ctx, cancel := context.WithDeadline(context.Background(), r.mu.nextRefresh)
	go func() {
		defer cancel()
		r.options.RefreshReplicas(ctx)
	}()
}
