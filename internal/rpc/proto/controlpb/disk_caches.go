package controlpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// These methods go to the control leader, and are idempotent.
var (
	ReportDiskCache = rpc.NewMethod[DiskCache, ReportDiskCacheResponse](
		523, "control.ReportDiskCache", pki.RoleClient|pki.RoleAdmin)
	PurgeDiskCaches = rpc.NewMethod[PurgeDiskCachesRequest, PurgeDiskCachesResponse](
		524, "control.PurgeDiskCaches", pki.RoleAdmin)
)
