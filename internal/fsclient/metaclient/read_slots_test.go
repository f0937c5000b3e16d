package metaclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestReadSlotsAreBoundedPerShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := readSlots{slotCount: maxBusyShardReads}
		var release func()
		start := time.Now()
		for range maxBusyShardReads {
			release = slots.acquireSlot(t.Context(), 1, time.Minute)
		}
		slots.acquireSlot(t.Context(), 2, time.Minute)
		release()
		slots.acquireSlot(t.Context(), 1, time.Minute)
		require.Zero(t, time.Since(start))

		// A caller whose wait has timed out has no slot to release.
		slots.acquireSlot(t.Context(), 1, time.Minute)()
		slots.acquireSlot(t.Context(), 1, time.Minute)
		require.Equal(t, 2*time.Minute, time.Since(start))
	})
}

func TestOnlyReadsOfABusyShardWaitForASlot(t *testing.T) {
	client, server := newScriptedClient(t)
	inode := ids.MakeInode(1, 1)
	getLookups := scriptReplies(server, namespacepb.Lookup, new(namespacepb.LookupResponse))
	getInodeReads := scriptReplies(server, namespacepb.GetInode,
		&namespacepb.GetInodeResponse{Hints: &namespacepb.ReadHints{IsLeaderBusy: true}})
	var release func()
	for range maxBusyShardReads {
		release = client.acquireReadSlot(t.Context(), inode)
	}
	_, err := client.GetState(t.Context(), inode)
	require.NoError(t, err)

	for _, read := range []func(context.Context) (State, error){
		func(ctx context.Context) (State, error) { return client.GetState(ctx, inode) },
		func(ctx context.Context) (State, error) { return client.lookupStoredName(ctx, nil, inode, "name") },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err = read(ctx)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.Empty(t, getLookups())
	require.Len(t, getInodeReads(), 1)

	release()
	_, err = client.GetState(t.Context(), inode)
	require.NoError(t, err)
}
