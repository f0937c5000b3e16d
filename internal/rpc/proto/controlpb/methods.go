// Package controlpb defines the cluster map and the RPC methods of the control
// group and the garbage collector. Package controlclient calls them.
package controlpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	clientRoles = pki.RoleClient | pki.RoleAdmin
	allRoles    = pki.RoleClient | pki.RoleAdmin | pki.RoleStorage | pki.RoleMeta
)

// Methods of the control leader. Other metadata nodes answer NotLeader, except
// to a GetMap that is not linearizable. All are idempotent.
var (
	GetMap          = rpc.NewMethod[GetMapRequest, GetMapResponse](400, "control.GetMap", allRoles)
	OpenSession     = rpc.NewMethod[OpenSessionRequest, OpenSessionResponse](401, "control.OpenSession", clientRoles)
	CloseSession    = rpc.NewMethod[CloseSessionRequest, CloseSessionResponse](403, "control.CloseSession", clientRoles)
	RegisterStorage = rpc.NewMethod[RegisterStorageRequest, RegisterStorageResponse](404,
		"control.RegisterStorage", pki.RoleStorage)
	Heartbeat = rpc.NewMethod[HeartbeatRequest, HeartbeatResponse](405, "control.Heartbeat", pki.RoleStorage)
	GetUsage  = rpc.NewMethod[GetUsageRequest, Usage](406, "control.GetUsage", clientRoles)

	// RenewSession tells a client of replaced metadata to stop.
	RenewSession = rpc.NewMethod[RenewSessionRequest, RenewSessionResponse](402, "control.RenewSession", clientRoles).
			CheckingClusterItself()

	MetadataHeartbeat = rpc.NewMethod[MetadataHeartbeatRequest, GetMapResponse](407,
		"control.MetadataHeartbeat", pki.RoleMeta)

	ReportClock   = rpc.NewMethod[ReportClockRequest, nodepb.ClockReading](415, "control.ReportClock", allRoles)
	RelayRenewals = rpc.NewMethod[RelayRenewalsRequest, RelayRenewalsResponse](416,
		"control.RelayRenewals", pki.RoleMeta)

	// The id 418 is reserved: release 0.5.0 calls it before a split, and postpones the split after an error.

	GetStatus    = rpc.NewMethod[GetStatusRequest, Status](420, "control.GetStatus", allRoles)
	SetNodeState = rpc.NewMethod[SetNodeStateRequest, SetNodeStateResponse](421, "control.SetNodeState", pki.RoleAdmin)

	SetReplicaCount = rpc.NewMethod[SetReplicaCountRequest, SetReplicaCountResponse](
		473, "control.SetReplicaCount", pki.RoleAdmin)

	RevokeName   = rpc.NewMethod[RevokeNameRequest, RevokeNameResponse](422, "control.RevokeName", pki.RoleAdmin)
	RunGC        = rpc.NewMethod[RunGCRequest, RunGCResponse](423, "control.RunGC", pki.RoleAdmin)
	ResumeGC     = rpc.NewMethod[ResumeGCRequest, ResumeGCResponse](425, "control.ResumeGC", pki.RoleAdmin)
	AdoptCluster = rpc.NewMethod[AdoptClusterRequest, AdoptClusterResponse](424, "control.AdoptCluster", pki.RoleAdmin)
)

// Methods of the control leader that concern certificates.
var (
	RecordNames = rpc.NewMethod[RecordNamesRequest, RecordNamesResponse](
		431, "control.RecordNames", pki.RoleAdmin|pki.RoleMeta)
	ListCertificates = rpc.NewMethod[ListCertificatesRequest, ListCertificatesResponse](
		440, "control.ListCertificates", pki.RoleAdmin)
	CheckSessionOwner = rpc.NewMethod[CheckSessionOwnerRequest, CheckSessionOwnerResponse](
		441, "control.CheckSessionOwner", pki.RoleMeta)
)

// AllowBootstrap is served by every metadata node. It has no effect on one that has a cluster.
var AllowBootstrap = rpc.NewMethod[AllowBootstrapRequest, AllowBootstrapResponse](
	430, "control.AllowBootstrap", pki.RoleAdmin|pki.RoleMeta)

// AnnounceMap is served by every metadata node. It has no effect on one without a map. Release 0.4.0 lacks it.
var AnnounceMap = rpc.NewMethod[ClusterMap, GetMapResponse](460, "control.AnnounceMap", pki.RoleMeta)

// GetMetadataRecord is served by every storage node, also to callers of another restore. It returns the header and
// the metadata nodes of the newest map that the node has ever had.
var GetMetadataRecord = rpc.NewMethod[GetMapRequest, GetMapResponse](
	463, "control.GetMetadataRecord", pki.RoleAdmin|pki.RoleMeta).CheckingClusterItself()

// BuildMarks is served by the leader of a shard.
var BuildMarks = rpc.NewMethod[BuildMarksRequest, BuildMarksResponse](601, "gc.BuildMarks", pki.RoleMeta)

// GetMarks is served by the metadata node that ShardMarks names. It answers
// NotFound once the node has discarded the cycle's marks.
var GetMarks = rpc.NewBulkMethod[GetMarksRequest, GetMarksResponse](600, "gc.GetMarks", pki.RoleStorage|pki.RoleMeta)
