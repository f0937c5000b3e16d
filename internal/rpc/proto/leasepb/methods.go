// Package leasepb defines the keys of leases (N5), and the RPC methods that extend and recall them.
package leasepb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const holderRoles = pki.RoleClient | pki.RoleAdmin

// MaxBatchedExtensions bounds ExtendBatchRequest.Extensions. No cluster has more shards.
const MaxBatchedExtensions = 4096

var (
	// Extend goes to a shard's leader.
	Extend = rpc.NewMethod[ExtendRequest, namespacepb.LeaseUpdate](302, "lease.Extend", holderRoles|pki.RoleMeta)
	// ExtendBatch goes to any metadata node, which sends ExtendRelayed to the nodes of the shards' leaders.
	ExtendBatch = rpc.NewMethod[ExtendBatchRequest, ExtendBatchResponse](310, "lease.ExtendBatch", holderRoles)
	// ExtendRelayed extends the leases on those of its shards that the node leads.
	ExtendRelayed = rpc.NewMethod[ExtendBatchRequest, ExtendBatchResponse](311, "lease.ExtendRelayed", pki.RoleMeta)
	// PollRecalls goes to a metadata node.
	PollRecalls = rpc.NewMethod[PollRecallsRequest, PollRecallsResponse](303, "lease.PollRecalls", holderRoles)
)
