// Package leasepb defines the keys of leases (N5), and the RPC methods that extend and recall them.
package leasepb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const holderRoles = pki.RoleClient | pki.RoleAdmin

var (
	// Extend goes to a shard's leader.
	Extend = rpc.NewMethod[ExtendRequest, namespacepb.LeaseUpdate](302, "lease.Extend", holderRoles)
	// PollRecalls goes to a metadata node.
	PollRecalls = rpc.NewMethod[PollRecallsRequest, PollRecallsResponse](303, "lease.PollRecalls", holderRoles)
)
