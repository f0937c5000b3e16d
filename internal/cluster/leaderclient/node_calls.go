package leaderclient

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// GetPool returns the router's connections, for a call that concerns a node and not a group.
func (r *Router) GetPool() *rpc.Pool {
	return r.options.Pool
}

// GetLeaderAddress returns the node that last answered as the leader of group.
func (r *Router) GetLeaderAddress(group ids.GroupID) string {
	return r.chooseLeader(group)
}
