package blockclient

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

const (
	concurrentBlockCount = 60
	// necessaryAttemptCount is that of a put and a get of each block.
	necessaryAttemptCount = concurrentBlockCount * (placement.CopyCount + 1)
)

// countCongestedAttempts puts and gets blocks of blockLength bytes on nodes that
// are slow but answer probes, and returns the attempts that the nodes received.
func (c *fakeCluster) countCongestedAttempts(blockLength int) (attemptCount int) {
	for index, node := range c.nodes {
		node.setFault(func(context.Context) error {
			time.Sleep(time.Duration(1+index%2*4) * 200 * time.Millisecond)
			return nil
		})
	}
	var calls errgroup.Group
	for seed := range byte(concurrentBlockCount) {
		data, whole := makeBlock(seed, blockLength)
		calls.Go(func() error {
			if err := c.client.Put(c.t.Context(), whole.Hash, data, 1); err != nil {
				return err
			}
			_, err := c.client.Get(c.t.Context(), whole)
			return err
		})
	}
	require.NoError(c.t, calls.Wait())
	for _, node := range c.nodes {
		attemptCount += int(node.putCount.Load() + node.getCount.Load())
	}
	c.t.Logf("%d attempts, %d necessary", attemptCount, necessaryAttemptCount)
	return attemptCount
}

// Under the race detector on two cores, these blocks also starve the client of CPU.
func TestCongestionDoesNotMultiplyTransfers(t *testing.T) {
	cluster := newFakeCluster(t, 6, longTimeout)
	require.Less(t, cluster.countCongestedAttempts(1<<20), necessaryAttemptCount*5/4)
}

func TestSlowNodesAreNotHedgedWithoutBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 6, longTimeout)
		cluster.client.hedgeBudget.tokens.SetBurst(0)
		require.Less(t, cluster.countCongestedAttempts(100), necessaryAttemptCount*9/8)
	})
}

// Every call must succeed before minStalledDelay, although the budget for early
// hedges is spent and there are more calls than trials.
func TestCallsPassTwoHungDisksBeforeTheStallDelay(t *testing.T) {
	for _, name := range []string{"put", "stamp", "get"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newSimulatedCluster(t, 6, longTimeout)
				client := cluster.client
				client.hedgeBudget.tokens.SetBurst(0)
				var calls []func() error
				for seed := range byte(concurrentBlockCount) {
					data, whole := makeBlock(seed, 100)
					for _, node := range cluster.nodes {
						node.update(func() { node.blocks[whole.Hash] = data })
					}
					calls = append(calls, map[string]func() error{
						"put":   func() error { return client.Put(t.Context(), whole.Hash, data, 1) },
						"stamp": func() error { return client.Stamp(t.Context(), whole.Hash, len(data), 1) },
						"get":   func() error { _, err := client.Get(t.Context(), whole); return err },
					}[name])
				}
				cluster.nodes[0].setFault(pauseForever)
				cluster.nodes[1].setFault(pauseForever)
				client.options.Timeout = minStalledDelay
				startTime := time.Now()
				var running errgroup.Group
				for _, call := range calls {
					running.Go(call)
				}
				require.NoError(t, running.Wait())
				t.Logf("the slowest call took %v", time.Since(startTime))
				if name == "stamp" {
					for _, node := range cluster.nodes {
						require.Zero(t, node.getCount.Load(), "a stamp timed out and transferred its block")
					}
				}
			})
		})
	}
}

func TestEarlyAcknowledgementDoesNotMakeTypicalOnesLate(t *testing.T) {
	const median = time.Second
	cluster := newFakeCluster(t, placement.CopyCount, longTimeout)
	tracker, clusterMap := cluster.client.puts, cluster.GetMap()
	tracker.medianLatencies[0] = median
	q := &quorum{
		operation: operation{byteCount: 1, requiredCount: placement.CopyCount, tracker: tracker},
		client:    cluster.client, clusterMap: clusterMap,
	}
	q.recordResult(&attempt{
		node: clusterMap.GetStorageNode(1), mapVersion: clusterMap.Version(), startTime: time.Now(),
	})
	require.Greater(t, q.getLateDelay(), median)
}

func TestOneBrieflyLateAttemptStartsNoProbe(t *testing.T) {
	cluster := newFakeCluster(t, placement.CopyCount, longTimeout)
	tracker, prober, node := cluster.client.gets, cluster.client.prober, cluster.GetMap().GetStorageNode(1)
	q := &quorum{operation: operation{tracker: tracker}, client: cluster.client}
	countProbesAtAge := func(age time.Duration) int {
		q.isStalled(&attempt{node: node, observedAge: age}, time.Now())
		tracker.sortByHealth(cluster.GetMap().GetOwners(0))
		prober.mu.Lock()
		defer prober.mu.Unlock()
		return len(prober.probes)
	}
	tracker.recordFailure(node.ID, time.Now(), time.Now())
	require.Zero(t, countProbesAtAge(recheckInterval))
	require.Equal(t, 1, countProbesAtAge(probeDelay))
}

// Nodes that are behind with their handshakes all look paused.
func TestGetAsksOnlyTheOwnersWhileAllAreUnresponsive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 10, minStalledDelay-time.Second)
		_, whole := makeBlock(1, 100)
		for _, node := range cluster.nodes {
			node.pause()
		}
		_, err := cluster.client.Get(t.Context(), whole)
		require.Error(t, err)
		for _, node := range cluster.listCandidates(whole.Hash)[placement.CopyCount:] {
			require.Zero(t, node.getCount.Load())
		}
	})
}

func TestEarlyHedgesAreAShareOfTheCalls(t *testing.T) {
	const callCount = 1000
	budget, hedgeCount := hedgeBudget{tokens: rate.NewLimiter(rate.Inf, 0)}, 0
	for range callCount {
		budget.recordCall()
		if budget.takeHedge(1, time.Now()) {
			hedgeCount++
		}
	}
	require.InDelta(t, callCount/callsPerHedge, hedgeCount, hedgeBurst)
}

func TestHedgeOfWriteSkipsCandidateThatWasFoundHung(t *testing.T) {
	cluster := newFakeCluster(t, 5, longTimeout)
	tracker, nodes := cluster.client.puts, cluster.GetMap().GetCandidates(0)
	q := &quorum{
		operation: operation{requiredCount: placement.CopyCount, tracker: tracker},
		client:    cluster.client, clusterMap: cluster.GetMap(), results: make(chan *attempt),
		succeeded: nodes[:2], inFlight: []*attempt{{node: nodes[2], isHedged: true}}, untried: slices.Clone(nodes[3:]),
	}
	q.call = func(context.Context, ids.MapVersion, *placement.Node) ([]byte, error) { return nil, nil }
	now := time.Now()
	tracker.recordHang(nodes[3].ID, now)
	require.True(t, q.startAttempts(t.Context(), now))
	require.Equal(t, nodes[4].ID, (<-q.results).node.ID)
}

func TestOnlyHedgesThatWinInTimeAreRefunded(t *testing.T) {
	const callCount = 100
	for replacementLatency, expectedCount := range map[time.Duration]int{
		0: callCount, time.Hour: callCount/callsPerHedge + hedgeBurst - 1,
	} {
		cluster := newFakeCluster(t, placement.CopyCount, longTimeout)
		client, owners, hedgeCount := cluster.client, cluster.GetMap().GetOwners(0), 0
		client.hedgeBudget.tokens.SetLimit(rate.Inf)
		for range callCount {
			client.hedgeBudget.recordCall()
			client.gets.medianLatencies[0] = time.Minute
			q := &quorum{
				operation: operation{requiredCount: 1, tracker: client.gets},
				client:    client, clusterMap: cluster.GetMap(),
			}
			late := &attempt{node: owners[0], startTime: time.Now().Add(-2 * time.Hour)}
			if late.isHedged = q.takeHedgeToken(late, time.Now()); late.isHedged {
				hedgeCount++
				q.recordResult(&attempt{
					node: owners[1], startTime: time.Now().Add(-replacementLatency), isHedged: true,
				})
				q.recordAbandonment(late)
			}
		}
		require.Equal(t, expectedCount, hedgeCount)
	}
}
