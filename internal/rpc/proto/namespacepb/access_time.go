package namespacepb

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// ReportAccesses goes to the leader of the shard of its inodes.
var ReportAccesses = rpc.NewMethod[ReportAccessesRequest, ReportAccessesResponse](
	228, "namespace.ReportAccesses", clientRoles).WithAdmissionLimit()

// RelayAccesses goes to any metadata node, which passes up to MaxRelayedAccesses of any shards to their leaders.
var RelayAccesses = rpc.NewMethod[ReportAccessesRequest, ReportAccessesResponse](
	236, "namespace.RelayAccesses", clientRoles)

// MaxRelayedAccesses bounds a request of RelayAccesses.
const MaxRelayedAccesses = 4096

// MaxAccessTimeAge is the age from which any read advances an atime.
const MaxAccessTimeAge = 24 * time.Hour

// IsAccessTimeDue is the rule of relatime: a read at readNs advances an atime that is a day old, or not after the
// last change. A ctime in the future does not count, because every read would then be reported.
func IsAccessTimeDue(atimeNs, ctimeNs, readNs int64) bool {
	return atimeNs <= readNs-int64(MaxAccessTimeAge) ||
		atimeNs < readNs && atimeNs <= ctimeNs && ctimeNs < readNs+int64(hlc.MaxLead)
}

// Supersedes reports whether access, which may be nil, is newer than the atime of attributes. An atime that a
// program has set after the read stays, however late the read is reported.
func (access *InodeAccess) Supersedes(attributes *Attributes) bool {
	return access != nil && attributes != nil && access.TimeNs > attributes.AtimeNs &&
		(access.TimeNs > attributes.AtimeSetNs || access.KnownAtimeSetNs == attributes.AtimeSetNs)
}
