// Package shardpb defines what namespace shards store, log and send each other.
package shardpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// Calls between the leaders of shards.
var (
	Prepare       = rpc.NewMethod[PrepareRequest, PrepareResponse](260, "shard.Prepare", pki.RoleMeta)
	Resolve       = rpc.NewMethod[ResolveRequest, ResolveResponse](261, "shard.Resolve", pki.RoleMeta)
	GetDecision   = rpc.NewMethod[GetDecisionRequest, GetDecisionResponse](262, "shard.GetDecision", pki.RoleMeta)
	ReadAncestors = rpc.NewMethod[ReadAncestorsRequest, ReadAncestorsResponse](263, "shard.ReadAncestors", pki.RoleMeta)
)

// Calls of the control leader during a recovery from lost disks.
var (
	RepairStructure = rpc.NewMethod[RepairStructureRequest, RepairStructureResponse](
		264, "shard.RepairStructure", pki.RoleMeta)
	ScanNameSpans = rpc.NewMethod[ScanNameSpansRequest, ScanNameSpansResponse](
		265, "shard.ScanNameSpans", pki.RoleMeta)
)

// ListAbandonedNames is a call of the control leader.
var ListAbandonedNames = rpc.NewMethod[ListAbandonedNamesRequest, ListAbandonedNamesResponse](
	269, "shard.ListAbandonedNames", pki.RoleMeta)
