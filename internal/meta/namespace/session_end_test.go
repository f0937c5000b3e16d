package namespace_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func countDatabaseKeys(c *namespacetest.Client) (keyCount int) {
	iterator, err := c.Database.NewIter(nil)
	require.NoError(c.T, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		keyCount++
	}
	require.NoError(c.T, iterator.Close())
	return keyCount
}

func TestEachEntryReleasesABoundedNumberOfHolds(t *testing.T) {
	const holdCount, maxKeysPerEntry = 2000, 1024
	c := newClient(t, 1)
	file := c.NewClient().CreateFile(root, "file")
	initialKeyCount := countDatabaseKeys(c)
	for id := range uint64(holdCount) {
		c.Mutate(&namespacepb.UpdateHold{Inode: file, HoldId: id + 1})
	}
	request := &namespacepb.EndSessionsRequest{Sessions: []uint64{uint64(c.Session)}}
	command := &shardpb.Command{Action: &shardpb.Command_EndSessions{EndSessions: request}}
	// A change of the leader loses the first resume key.
	require.NotNil(t, c.Shards[0].Apply(command).ResumeKey)
	for isComplete := false; !isComplete; isComplete = command.ResumeKey == nil {
		fserrtest.RequireKind(t, c.TryMutate(newUnlink(root, "file")), fserr.SessionExpired)
		keyCount := countDatabaseKeys(c)
		command.ResumeKey = c.Shards[0].Apply(command).ResumeKey
		require.LessOrEqual(t, keyCount-countDatabaseKeys(c), maxKeysPerEntry)
	}
	require.Equal(t, initialKeyCount+1, countDatabaseKeys(c))
	endSessions(c, &namespacepb.EndSessionsRequest{EndedBelow: uint64(c.Session) + 1})
	require.Equal(t, initialKeyCount, countDatabaseKeys(c))
}

func TestEndedSessionsLeaveOneKeyPerLiveSession(t *testing.T) {
	const sessionCount, liveIndex = 200, 77
	oldest := newClient(t, 1)
	initialKeyCount := countDatabaseKeys(oldest)
	var clients []*namespacetest.Client
	for range sessionCount {
		clients = append(clients, oldest.NewClient())
	}
	// Each session ends twice, as after a retry.
	for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(2 * sessionCount) {
		if index := number / 2; index != liveIndex {
			endSessions(oldest, &namespacepb.EndSessionsRequest{
				Sessions: []uint64{uint64(clients[index].Session)}, EndedBelow: uint64(oldest.Session),
			})
		}
	}
	require.Equal(t, initialKeyCount+2, countDatabaseKeys(oldest))
	oldest.CreateFile(root, "file")
	for index, c := range clients {
		if index == liveIndex {
			c.CreateFile(root, fmt.Sprint(index))
		} else {
			fserrtest.RequireKind(t, c.TryMutate(newUnlink(root, "file")), fserr.SessionExpired)
		}
	}
}
