package blockclient

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

func TestLargePutSendsNoPayloadToStalledOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newStalledPut(t, longTimeout)
		pool, clusterMap := p.client.options.Pool, p.GetMap()
		for _, node := range clusterMap.GetStorageNodes() {
			require.NoError(t, pool.PingBulk(t.Context(), node.Address))
		}
		data, whole := makeBlock(2, 1<<20)
		owners, stalled := clusterMap.GetOwners(placement.GetGroup(whole.Hash))[:2], []*proxiedNode{}
		for _, owner := range owners {
			isOwner := func(n *proxiedNode) bool { return n.fakeNode == p.nodes[owner.ID-1] }
			index := slices.IndexFunc(p.candidates, isOwner)
			stalled = append(stalled, p.candidates[index])
			p.candidates[index].isStalled.Store(true)
		}
		require.NoError(t, p.client.Put(t.Context(), whole.Hash, data, 1))
		require.GreaterOrEqual(t, len(p.listStampedIndexes(whole.Hash, 1)), placement.CopyCount)
		for index, node := range stalled {
			node.isStalled.Store(false)
			require.NoError(t, pool.PingBulk(t.Context(), owners[index].Address)) // It follows what the put has sent.
			require.Less(t, node.byteCount.Load(), int64(minLateBoundBytes))
		}
	})
}

// newPingingPut returns a large put whose owners have pings in flight that never end.
func newPingingPut(t *testing.T, nodeCount int) (*quorum, time.Time) {
	cluster := newFakeCluster(t, nodeCount, longTimeout)
	client, now := cluster.client, time.Now()
	for _, node := range cluster.GetMap().GetStorageNodes() {
		client.machines.pings[node.ID] = &ping{done: make(chan struct{})}
	}
	for _, node := range cluster.nodes {
		node.pause()
	}
	data, whole := makeBlock(1, minLateBoundBytes)
	q := &quorum{
		operation: client.newPutOperation(whole.Hash, data, 1, 0), client: client,
		results: make(chan *attempt, 2*nodeCount),
	}
	q.beginPass(cluster.GetMap())
	require.True(t, q.startAttempts(t.Context(), now))
	return q, now
}

func (q *quorum) listPayloadNodes() (nodes []*placement.Node) {
	for _, running := range q.inFlight {
		if !running.isPing {
			nodes = append(nodes, running.node)
		}
	}
	return nodes
}

func TestPayloadsGoToTheFirstThreeNodesThatAnswer(t *testing.T) {
	q, now := newPingingPut(t, placement.CandidateCount)
	candidates := q.clusterMap.GetCandidates(placement.GetGroup(q.hash))
	answerPing := func(index int) {
		q.recordPingAnswer(q.takeAttempt(candidates[index]), now)
		require.True(t, q.startAttempts(t.Context(), now))
	}
	require.Empty(t, q.listPayloadNodes())
	answerPing(0)
	now = now.Add(time.Second)
	q.bypassLatePings(now)
	require.True(t, q.startAttempts(t.Context(), now))
	for _, index := range []int{4, 1, 2, 3} {
		answerPing(index)
	}
	require.Equal(t, []*placement.Node{candidates[0], candidates[4], candidates[1]}, q.listPayloadNodes())
	require.Len(t, q.inFlight, placement.CopyCount)
}

func (q *quorum) takeAttempt(node *placement.Node) *attempt {
	index := slices.IndexFunc(q.inFlight, func(running *attempt) bool { return running.node == node })
	taken := q.inFlight[index]
	q.inFlight = slices.Delete(q.inFlight, index, index+1)
	return taken
}

func TestPutPingsOneFurtherNodeWhileNoneAnswers(t *testing.T) {
	q, now := newPingingPut(t, placement.CandidateCount)
	for range placement.CandidateCount {
		now = now.Add(time.Second)
		q.bypassLatePings(now)
		require.True(t, q.startAttempts(t.Context(), now))
	}
	require.Len(t, q.inFlight, placement.CopyCount+1)
}

func TestPutOmitsUselessPings(t *testing.T) {
	q, _ := newPingingPut(t, placement.CopyCount)
	require.Len(t, q.listPayloadNodes(), placement.CopyCount, "there is no other candidate")

	q, now := newPingingPut(t, placement.CandidateCount)
	answered, busy, other := q.untried[0], q.untried[1], q.untried[2]
	q.client.machines.recordAnswer(answered, now)
	q.client.gets.beginAttempt(busy.ID, now)
	require.False(t, q.needsPing(answered, now))
	require.True(t, q.needsPing(answered, now.Add(answerLifetime)))
	require.False(t, q.needsPing(busy, now))
	require.True(t, q.needsPing(other, now))
	q.byteCount = minLateBoundBytes - 1
	require.False(t, q.needsPing(other, now))
}
