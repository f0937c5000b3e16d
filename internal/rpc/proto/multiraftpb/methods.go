// Package multiraftpb defines the messages and log records of multiraft.
package multiraftpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// The methods that metadata nodes call on each other. Release 0.1.0, whose nodes must
// not join these groups, uses the ids 100 and 101.
var (
	Deliver          = rpc.NewOneWayMethod[Envelope](102, "multiraft.Deliver", pki.RoleMeta)
	SendSnapshotPage = rpc.NewBulkMethod[SnapshotPage, SnapshotPageResponse](103,
		"multiraft.SendSnapshotPage", pki.RoleMeta).ServedBy(pki.RoleMeta)
)

// GetTerm lets a client confirm a ReadQuorum. Any replica answers immediately.
var GetTerm = rpc.NewMethod[GetTermRequest, GetTermResponse](104, "multiraft.GetTerm",
	pki.RoleClient|pki.RoleAdmin|pki.RoleMeta)

// DeclareLost ends the waits of one node's replicas for disks that will never return.
var DeclareLost = rpc.NewMethod[DeclareLostRequest, DeclareLostResponse](105, "multiraft.DeclareLost", pki.RoleAdmin)

// DescribeWait asks one node why its replicas do not vote. It needs no leader.
var DescribeWait = rpc.NewMethod[DescribeWaitRequest, DescribeWaitResponse](106, "multiraft.DescribeWait",
	pki.RoleAdmin)
