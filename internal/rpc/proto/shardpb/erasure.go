package shardpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// These calls of an erasure go to the leader of a shard, and are idempotent.
var (
	ListFileBlocks = rpc.NewMethod[ListFileBlocksRequest, ListFileBlocksResponse](
		490, "shard.ListFileBlocks", pki.RoleAdmin)
	FindReferences = rpc.NewMethod[FindReferencesRequest, FindReferencesResponse](
		491, "shard.FindReferences", pki.RoleAdmin)
	FindHeldMarks = rpc.NewMethod[FindHeldMarksRequest, FindHeldMarksResponse](
		492, "shard.FindHeldMarks", pki.RoleAdmin)
	EraseHistory = rpc.NewMethod[EraseHistoryRequest, EraseHistoryResponse](493, "shard.EraseHistory", pki.RoleAdmin)
)

// PurgeMetadata goes to every metadata node, and can take as long as rewriting its database.
var PurgeMetadata = rpc.NewMethod[PurgeMetadataRequest, PurgeMetadataResponse](
	494, "shard.PurgeMetadata", pki.RoleAdmin)
