package metaclient

import (
	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

func (c *Client) LookupCached(caller *namespacepb.Caller, directory base.Inode, name string) (State, bool) {
	return c.lookupCached(caller, leasepb.Key{Directory: directory, Name: name})
}
