package metaclient

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// LookUpLeasedDirectory is Lookup if name is a directory and leases give the result. It never waits.
func (c *Client) LookUpLeasedDirectory(
	caller *namespacepb.Caller, directory ids.Inode, name string,
) (_ State, isLeased bool) {
	epoch := c.session.GetEpoch()
	leased := c.leases.Lookup(caller, ids.Inode(c.partitions.LocateName(uint64(directory), []byte(name))), name)
	if leased.Remaining == 0 || leased.Target.Remaining == 0 || !leased.Entry.IsDirectory() {
		return State{}, false
	}
	c.leaseHitCount.Inc()
	return makeLeasedState(leased.Target, epoch), true
}
