// Package leaderclient sends calls to the leader of a Raft group. It is the
// one place that follows redirects, retries and fails over.
//
// A node that stays silent may be dead or merely slow. The call to it is left
// in flight while the other replicas are asked: if one of them has become the
// leader, its answer wins, and otherwise the original call loses no progress.
// A request may therefore be executed more than once, also concurrently, and
// must be idempotent or carry an identity (N1).
package leaderclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// DefaultTimeout is how long a call keeps trying to reach a leader.
const DefaultTimeout = 60 * time.Second

// Options configures a Router.
type Options struct {
	Pool *rpc.Pool
	// GetReplicas returns the addresses of a group's replicas, the likeliest
	// leader first. It must not block.
	GetReplicas func(base.GroupID) []string
	// RefreshReplicas, if set, updates what GetReplicas returns. It is called
	// in the background while a group has no reachable leader.
	RefreshReplicas func(context.Context)
	// Timeout bounds each call, retries included. 0 means DefaultTimeout.
	Timeout time.Duration
}

// Router remembers the leader of each group. It is safe for concurrent use.
type Router struct {
	options Options

	mu struct {
		sync.RWMutex
		leaders map[base.GroupID]string
		// suspects holds the nodes that stayed silent while another replica
		// answered. Calls to them are hedged early, so that a dead node costs
		// one hedge delay instead of one for each group that it led.
		suspects    map[string]bool
		nextRefresh time.Time
	}
}

// New returns a Router that knows no leader yet.
func New(options Options) *Router {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	router := &Router{options: options}
	router.mu.leaders = make(map[base.GroupID]string)
	router.mu.suspects = make(map[string]bool)
	return router
}

// Timeout returns the bound on each call.
func (r *Router) Timeout() time.Duration {
	return r.options.Timeout
}

// chooseLeader returns the likeliest leader of group that is not in excluded,
// or "" if there is none.
func (r *Router) chooseLeader(group base.GroupID, excluded []string) string {
	r.mu.RLock()
	leader := r.mu.leaders[group]
	r.mu.RUnlock()
	if leader != "" && !slices.Contains(excluded, leader) {
		return leader
	}
	return r.chooseReplicaAfter(group, "", excluded)
}

// chooseReplicaAfter returns the replica that follows previous in cyclic order
// and is not in excluded, or "" if there is none.
func (r *Router) chooseReplicaAfter(group base.GroupID, previous string, excluded []string) string {
	replicas := r.options.GetReplicas(group)
	start := slices.Index(replicas, previous) + 1
	for offset := range replicas {
		if address := replicas[(start+offset)%len(replicas)]; !slices.Contains(excluded, address) {
			return address
		}
	}
	return ""
}

// chooseRandomReplica returns a replica of group, or "" if it drew a suspect.
func (r *Router) chooseRandomReplica(group base.GroupID) string {
	replicas := r.options.GetReplicas(group)
	if len(replicas) == 0 {
		return ""
	}
	if address := replicas[rand.N(len(replicas))]; !r.isSuspect(address) {
		return address
	}
	return ""
}

func (r *Router) isSuspect(address string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.mu.suspects[address]
}

func (r *Router) recordSuspect(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.suspects[address] = true
}

func (r *Router) recordLeader(group base.GroupID, address string) {
	r.mu.RLock()
	isKnown := r.mu.leaders[group] == address && !r.mu.suspects[address]
	r.mu.RUnlock()
	if isKnown {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.leaders[group] = address
	delete(r.mu.suspects, address)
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
