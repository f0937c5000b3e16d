// Package backuppb defines the messages and methods of metadata backups.
package backuppb

import (
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// Hold and Read go to the node that Prepare named, and the others to the leader
// of the shard. All are idempotent.
var (
	Prepare = rpc.NewMethod[PrepareRequest, PrepareResponse](450, "backup.Prepare", pki.RoleAdmin)
	Hold    = rpc.NewMethod[HoldRequest, HoldResponse](451, "backup.Hold", pki.RoleAdmin)
	Read    = rpc.NewBulkMethod[ReadRequest, Page](452, "backup.Read", pki.RoleAdmin)
	List    = rpc.NewMethod[ListRequest, ListResponse](453, "backup.List", pki.RoleAdmin|pki.RoleMeta)
	Release = rpc.NewMethod[ReleaseRequest, ReleaseResponse](454, "backup.Release", pki.RoleAdmin|pki.RoleMeta)
	Restore = rpc.NewMethod[RestoreStep, RestoreResponse](455, "backup.Restore", pki.RoleAdmin)
	Confirm = rpc.NewMethod[ConfirmRequest, ConfirmResponse](456, "backup.Confirm", pki.RoleAdmin)
)

// FormatID returns the id of a backup as operators see it.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// IsConfirmed reports whether the shard has logged that the backup's file is complete.
func (x *Backup) IsConfirmed() bool { return x.CreatorSession == 0 }
