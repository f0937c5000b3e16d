package control

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// sessionEndTimeout bounds a call to a shard, so that an unavailable shard delays the end
// of further sessions on the other shards by no more than this.
const sessionEndTimeout = 3 * time.Second

// SessionShards calls the leaders of the shards.
type SessionShards interface {
	// ForEach runs step for all shards concurrently, and fails if any step does.
	ForEach(ctx context.Context, step func(context.Context, ids.GroupID) error) error
	EndSessions(context.Context, *namespacepb.EndSessionsRequest) (*namespacepb.EndSessionsResponse, error)
}

// EndSessionsOnShards makes every shard log the end of sessions (N1). A lock can protect files on any
// shard, so none is released before all shards refuse the mutations of its session (F6).
func EndSessionsOnShards(ctx context.Context, shards SessionShards, sessions []uint64, endedBelow ids.SessionID) error {
	var shardsWithLocks sync.Map
	runRound := func(keepsLocks bool) error {
		return shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
			if _, hasLocks := shardsWithLocks.Load(shard); !keepsLocks && !hasLocks {
				return nil
			}
			response, err := shards.EndSessions(ctx, &namespacepb.EndSessionsRequest{
				Group: uint32(shard), Sessions: sessions, EndedBelow: uint64(endedBelow), KeepsLocks: keepsLocks,
			})
			if response.GetHasKeptLocks() {
				shardsWithLocks.Store(shard, nil)
			}
			return err
		})
	}
	if err := runRound(true); err != nil {
		return err
	}
	return runRound(false)
}
