// Package multiraftpb defines the messages and log records of multiraft.
package multiraftpb

import (
	"github.com/vulcan-fs/vulcan/internal/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// The methods that metadata nodes call on each other.
var (
	Deliver          = rpc.NewOneWayMethod[Envelope](100, "multiraft.Deliver", pki.RoleMeta)
	SendSnapshotPage = rpc.NewBulkMethod[SnapshotPage, SnapshotPageResponse](101, "multiraft.SendSnapshotPage", pki.RoleMeta).ServedBy(pki.RoleMeta)
)
