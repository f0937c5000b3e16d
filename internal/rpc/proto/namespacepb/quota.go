package namespacepb

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc"
)

const (
	// MaxGrantBytes bounds the growth that a working copy is granted ahead of its writes.
	MaxGrantBytes = 64 << 20
	// ReservationLifetime is how long a leader keeps a reservation that is not renewed.
	ReservationLifetime = 30 * time.Second
	// ProjectChangeLifetime is how long a ProjectChange lasts unless it is repeated.
	ProjectChangeLifetime = 5 * time.Minute
)

// The calls of quota.proto.
var (
	Reserve   = rpc.NewMethod[ReserveRequest, ReserveResponse](220, "namespace.Reserve", clientRoles)
	ListMoves = rpc.NewMethod[ListMovesRequest, ListMovesResponse](221, "namespace.ListMoves", controlRoles)
)

// GetChargedBytes returns the bytes that are saved or reserved on the quota's shard.
func (quota *Quota) GetChargedBytes() int64 {
	return quota.GetLocalUsage().GetBytes() + quota.GetReservedBytes()
}

// GetProjectID returns the number by which a scope names the project whose root has attributes, or 0 if the
// inode is no such root. The generation tells apart the projects that get one inode number across restores.
func (attributes *Attributes) GetProjectID() uint64 {
	if attributes.GetLinkCount() == 0 || attributes.Project != attributes.Inode {
		return 0
	}
	// An odd multiplier spreads close generations over all 64 bits, and keeps 0.
	const hashMultiplier = 0x9e3779b97f4a7c15
	return attributes.Inode ^ attributes.ProjectGeneration*hashMultiplier
}
