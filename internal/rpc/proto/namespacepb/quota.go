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
