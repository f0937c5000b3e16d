package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The model has the type of each owner's lock on each byte. The run includes an upgrade, reloads and ends of sessions.
func TestRangeLocksMatchABytewiseModel(t *testing.T) {
	const ownerCount, byteCount, stepCount = 3, 200, 6000
	const shared, exclusive, unlock = namespacepb.LockType_LOCK_TYPE_SHARED,
		namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, namespacepb.LockType_LOCK_TYPE_UNLOCK
	cluster := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format1)
	shard, random := cluster.Shards[0], cluster.Random
	file := cluster.NewClient().CreateFile(namespacetest.Root, "file")
	var clients [ownerCount]*namespacetest.Client
	var model [ownerCount]map[uint64]namespacepb.LockType
	for step := range stepCount {
		owner := random.IntN(ownerCount)
		switch {
		case step == stepCount/3:
			cluster.RaiseFormat()
		case step%100 == 0:
			shard.ChangeLeader()
		case step%170 == 0:
			end := &namespacepb.EndSessionsRequest{Sessions: []uint64{uint64(clients[owner].Session)}}
			shard.Apply(&shardpb.Command{Action: &shardpb.Command_EndSessions{EndSessions: end}})
			clients[owner] = nil
		}
		if clients[owner] == nil {
			clients[owner], model[owner] = cluster.NewClient(), make(map[uint64]namespacepb.LockType)
		}
		lock := &namespacepb.Lock{Class: namespacepb.LockClass_LOCK_CLASS_FCNTL, Start: random.Uint64N(byteCount)}
		lock.End = lock.Start + random.Uint64N(1<<random.IntN(7))
		lock.Type = []namespacepb.LockType{shared, exclusive, unlock}[random.IntN(3)]
		hasConflict := false
		for other, types := range model {
			for offset := lock.Start; offset <= lock.End && other != owner && lock.Type != unlock; offset++ {
				heldType, isHeld := types[offset]
				hasConflict = hasConflict || isHeld && (heldType == exclusive || lock.Type == exclusive)
			}
		}
		err := clients[owner].TryMutate(&namespacepb.SetLock{Inode: file, Lock: lock})
		if hasConflict {
			require.ErrorIs(t, err, syscall.EAGAIN, "step %d", step)
			continue
		}
		require.NoError(t, err, "step %d", step)
		for offset := lock.Start; offset <= lock.End; offset++ {
			if model[owner][offset] = lock.Type; lock.Type == unlock {
				delete(model[owner], offset)
			}
		}
	}
}
