// Package leasepb defines the RPC methods that renew and recall directory leases.
package leasepb

import (
	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// The methods that a shard's leader serves.
var (
	Renew   = rpc.NewMethod[RenewRequest, RenewResponse](300, "lease.Renew", pki.RoleClient|pki.RoleAdmin)
	Release = rpc.NewMethod[ReleaseRequest, ReleaseResponse](301, "lease.Release", pki.RoleClient|pki.RoleAdmin)
)

// Key names what one lease covers: the entry Name in Directory or, if Name is
// empty, the mode and owner of Directory itself.
type Key struct {
	Directory base.Inode
	Name      string
}
