// Package namespacepb defines the messages and methods of the namespace shards.
// The .proto files state the semantics of each call.
package namespacepb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	clientRoles  = pki.RoleClient | pki.RoleAdmin | pki.RoleMeta
	controlRoles = pki.RoleAdmin | pki.RoleMeta
)

// Calls of clients. A replica that is not the leader answers NotLeader, unless
// the request is a VoterRead that allows a follower.
var (
	Mutate = rpc.NewMethod[MutateRequest, MutateResponse](
		200, "namespace.Mutate", clientRoles).WithAdmissionLimit().WithWork(rpc.WorkMutation)
	Lookup = rpc.NewMethod[LookupRequest, LookupResponse](
		201, "namespace.Lookup", clientRoles).WithAdmissionLimit()
	GetInode = rpc.NewMethod[GetInodeRequest, GetInodeResponse](
		202, "namespace.GetInode", clientRoles).WithAdmissionLimit()
	GetInodes = rpc.NewMethod[GetInodesRequest, GetInodesResponse](
		203, "namespace.GetInodes", clientRoles).WithAdmissionLimit().WithWork(rpc.WorkScan)
	ReadDirectory = rpc.NewMethod[ReadDirectoryRequest, ReadDirectoryResponse](
		204, "namespace.ReadDirectory", clientRoles).WithAdmissionLimit().WithWork(rpc.WorkScan)
	ReadExtents = rpc.NewMethod[ReadExtentsRequest, ReadExtentsResponse](
		205, "namespace.ReadExtents", clientRoles).WithAdmissionLimit()
	GetXattr = rpc.NewMethod[GetXattrRequest, GetXattrResponse](
		206, "namespace.GetXattr", clientRoles).WithAdmissionLimit()
	ListXattrs = rpc.NewMethod[ListXattrsRequest, ListXattrsResponse](
		207, "namespace.ListXattrs", clientRoles).WithAdmissionLimit()
	TestLock     = rpc.NewMethod[TestLockRequest, TestLockResponse](208, "namespace.TestLock", clientRoles)
	ListVersions = rpc.NewMethod[ListVersionsRequest, ListVersionsResponse](
		209, "namespace.ListVersions", clientRoles).WithAdmissionLimit()
	// The id 210 is reserved.
	GetUsage = rpc.NewMethod[GetUsageRequest, GetUsageResponse](211, "namespace.GetUsage", clientRoles)
)

// Calls that read history.
var (
	ListNameSpans = rpc.NewMethod[ListNameSpansRequest, ListNameSpansResponse](
		224, "namespace.ListNameSpans", clientRoles).WithAdmissionLimit().WithWork(rpc.WorkScan)
	GetPastInode = rpc.NewMethod[GetPastInodeRequest, GetPastInodeResponse](
		225, "namespace.GetPastInode", clientRoles).WithAdmissionLimit()
	ListProjectHistories = rpc.NewMethod[ListProjectHistoriesRequest, ListProjectHistoriesResponse](
		226, "namespace.ListProjectHistories", controlRoles)
	CheckHistory = rpc.NewMethod[CheckHistoryRequest, CheckHistoryResponse](
		227, "namespace.CheckHistory", controlRoles)
)

// Calls of the control plane and of administrators.
var (
	AdvanceEpoch = rpc.NewMethod[AdvanceEpochRequest, AdvanceEpochResponse](230, "namespace.AdvanceEpoch", pki.RoleMeta)
	EndSessions  = rpc.NewMethod[EndSessionsRequest, EndSessionsResponse](231, "namespace.EndSessions", pki.RoleMeta)
	Reclaim      = rpc.NewMethod[ReclaimRequest, ReclaimResponse](232, "namespace.Reclaim", pki.RoleMeta)
	ScanInodes   = rpc.NewMethod[ScanInodesRequest, ScanInodesResponse](233, "namespace.ScanInodes", controlRoles)
	ScanEntries  = rpc.NewMethod[ScanEntriesRequest, ScanEntriesResponse](234, "namespace.ScanEntries", controlRoles)
	RaiseFormat  = rpc.NewMethod[RaiseFormatRequest, RaiseFormatResponse](229, "namespace.RaiseFormat", pki.RoleMeta)
	SetQuota     = rpc.NewMethod[SetQuotaRequest, SetQuotaResponse](235, "namespace.SetQuota", controlRoles)
)

// VoterRead is a request that a follower may answer.
type VoterRead[Request any] interface {
	*Request
	GetOptions() *ReadOptions
}
