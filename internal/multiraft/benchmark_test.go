package multiraft_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
)

// nopMachine leaves only the cost of replication.
type nopMachine struct{}

func (nopMachine) Load(pebble.Reader) error                         { return nil }
func (nopMachine) Apply(*pebble.Batch, uint64, []byte) (any, error) { return nil, nil }

func BenchmarkPropose(b *testing.B) {
	command := make([]byte, 150)
	runBenchmarks(b, func(ctx context.Context, group *multiraft.Group) error {
		_, err := group.Propose(ctx, command)
		return err
	})
}

func BenchmarkReadIndex(b *testing.B) {
	runBenchmarks(b, func(ctx context.Context, group *multiraft.Group) error {
		_, err := group.ReadIndex(ctx)
		return err
	})
}

const groupCount = 12

func startBenchmarkCluster(b *testing.B, machine multiraft.StateMachine) *multirafttest.Cluster {
	return multirafttest.Start(b, multirafttest.Options{
		NodeCount: 3, GroupCount: groupCount,
		NewStateMachine: func(int, *multiraft.Group) multiraft.StateMachine { return machine },
		Configure: func(_ int, _ *multirafttest.Node, options *multiraft.Options) {
			options.TickInterval, options.LogRetentionBytes = 0, 0
		},
	})
}

// runBenchmarks reports latency percentiles and the CPU time of all three nodes.
func runBenchmarks(b *testing.B, call func(context.Context, *multiraft.Group) error) {
	cluster := startBenchmarkCluster(b, nopMachine{})
	var leaders []*multiraft.Group
	for group := range ids.GroupID(groupCount) {
		leaders = append(leaders, cluster.WaitForLeader(group))
	}
	for _, callerCount := range []int{1, 16, 128, 1024} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			latencies := make([]time.Duration, b.N)
			var nextIndex atomic.Int64
			var callers sync.WaitGroup
			initialCPUTime := getCPUTime(b)
			for range callerCount {
				callers.Go(func() {
					for i := nextIndex.Add(1) - 1; i < int64(b.N); i = nextIndex.Add(1) - 1 {
						start := time.Now()
						assert.NoError(b, call(b.Context(), leaders[i%groupCount]))
						latencies[i] = time.Since(start)
					}
				})
			}
			callers.Wait()
			b.StopTimer()
			b.ReportMetric(float64((getCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkFailover measures the time from the stop of a leader's process to the
// first read on its successor.
func BenchmarkFailover(b *testing.B) {
	cluster := startBenchmarkCluster(b, nopMachine{})
	for b.Loop() {
		index := cluster.WaitForLeaderIndex(0)
		cluster.StopNode(index)
		_, err := cluster.WaitForLeader(0).ReadIndex(b.Context())
		require.NoError(b, err)
		b.StopTimer()
		cluster.StartNode(index)
		require.Eventually(b, func() bool {
			return cluster.WaitForLeaderIndex(0) == 0
		}, time.Minute, 10*time.Millisecond)
		b.StartTimer()
	}
}

const recordBytes = 100

// recordMachine stores each recordBytes of a command as one key of group 0.
type recordMachine struct{ nopMachine }

func (recordMachine) Apply(batch *pebble.Batch, index uint64, command []byte) (_ any, err error) {
	for offset := 0; offset < len(command) && err == nil; offset += recordBytes {
		key := binary.BigEndian.AppendUint64(multiraft.GetKeyPrefix(0), index<<32|uint64(offset))
		err = batch.Set(key, command[offset:offset+recordBytes], nil)
	}
	return nil, err
}

// BenchmarkDiskReplacement measures the time from the start of an emptied node
// until it votes again in a group with two million incompressible keys.
func BenchmarkDiskReplacement(b *testing.B) {
	cluster := startBenchmarkCluster(b, recordMachine{})
	for range 200 {
		command := make([]byte, 10_000*recordBytes)
		rand.Read(command)
		_, err := cluster.WaitForLeader(0).Propose(b.Context(), command)
		require.NoError(b, err)
	}
	for b.Loop() {
		b.StopTimer()
		cluster.StopNode(2)
		require.NoError(b, os.RemoveAll(cluster.Nodes[2].Directory))
		b.StartTimer()
		cluster.StartNode(2)
		require.Eventually(b, func() bool {
			group := cluster.Nodes[2].Host.GetGroup(0)
			return group != nil && group.GetStatus().IsSettled
		}, time.Minute, 10*time.Millisecond)
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
