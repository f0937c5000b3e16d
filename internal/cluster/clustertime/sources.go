package clustertime

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	maxSourceCount = 7
	// sourceTimeout bounds the error of a reading, and must be below hlc.MaxLead.
	sourceTimeout = 500 * time.Millisecond
	// checkInterval is the period of all loops, once the process has the cluster time.
	checkInterval = 2 * time.Second
	// firstCheckInterval doubles up to checkInterval.
	firstCheckInterval = 20 * time.Millisecond
)

// ReadClock returns the wall time of this machine and the cluster time of clock.
func ReadClock(clock *hlc.Clock) *nodepb.ClockReading {
	now := time.Now()
	reading := &nodepb.ClockReading{WallTimeNanoseconds: now.UnixNano()}
	if clock.IsSynchronized() {
		reading.ClusterTimeNanoseconds = clock.GetPhysicalAt(now)
	}
	return reading
}

// ServeClock lets the endpoint's process be a time source.
func ServeClock(endpoint *rpc.Endpoint) {
	nodepb.ReadClock.Handle(endpoint.Server,
		func(context.Context, *nodepb.ReadClockRequest) (*nodepb.ClockReading, error) {
			return ReadClock(endpoint.Clock), nil
		})
}

// FollowSources keeps a metadata node's clock at the cluster time until ctx ends.
func FollowSources(ctx context.Context, client *controlclient.Client) {
	for delays := backoff.New(firstCheckInterval, checkInterval); ctx.Err() == nil; {
		current, changed := client.WatchMap()
		if current == nil {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		samples := readSources(ctx, client.Endpoint().Pool, listSources(current.Record()))
		correctClock(client.Endpoint().Clock, samples, countSources(current.Record()))
		delay := delays.Next()
		if !client.Endpoint().Clock.IsSynchronized() {
			// A new shard leader is waiting for the cluster time.
			delay = min(delay, sourceTimeout/4)
			delays.ContinueAfter(delay)
		}
		ctxtime.Sleep(ctx, delay)
	}
}

// listSources returns the addresses of the time sources: the metadata nodes, then
// the storage nodes that are up, one per host. Each loopback address counts as a
// host, since a cluster on one machine has no other.
func listSources(clusterMap *controlpb.ClusterMap) []string {
	return selectSources(clusterMap, func(node *controlpb.StorageNode) bool { return !node.Down })
}

// countSources includes the storage nodes that are down but expected to return.
func countSources(clusterMap *controlpb.ClusterMap) int {
	return len(selectSources(clusterMap, func(node *controlpb.StorageNode) bool { return !node.Down || !node.Out }))
}

func selectSources(clusterMap *controlpb.ClusterMap, isSource func(*controlpb.StorageNode) bool) (addresses []string) {
	var hosts []string
	addSource := func(address string) {
		host, _, _ := net.SplitHostPort(address)
		if len(addresses) < maxSourceCount && (net.ParseIP(host).IsLoopback() || !slices.Contains(hosts, host)) {
			addresses, hosts = append(addresses, address), append(hosts, host)
		}
	}
	for _, node := range clusterMap.GetMetadata().GetNodes() {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			addSource(node.Address)
		}
	}
	for _, node := range clusterMap.GetStorageNodes() {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED && isSource(node) {
			addSource(node.Address)
		}
	}
	return addresses
}

// sample is the answer of one time source.
type sample struct {
	exchange
	reading *nodepb.ClockReading
}

// readSources returns the samples of the sources that answer within sourceTimeout.
func readSources(ctx context.Context, pool *rpc.Pool, addresses []string) []sample {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	samples := make([]sample, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			sent := time.Now()
			if reading, err := nodepb.ReadClock.Call(ctx, pool, address, &nodepb.ReadClockRequest{}); err == nil {
				samples[index] = sample{exchange{sent, time.Now()}, reading}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(samples, func(s sample) bool { return s.reading == nil })
}

// correctClock applies the samples of one round. Of sourceCount sources, those without a sample count as
// having the cluster time, so that failures cannot make a minority of wrong clocks the majority.
func correctClock(clock *hlc.Clock, samples []sample, sourceCount int) {
	local := copyClock(clock)
	var wallCorrections, clusterCorrections []time.Duration
	for _, s := range samples {
		wallCorrections = append(wallCorrections,
			s.computeCorrection(local.GetPhysicalAt, s.reading.WallTimeNanoseconds))
		if clusterNs := s.reading.ClusterTimeNanoseconds; clusterNs != 0 {
			clusterCorrections = append(clusterCorrections, s.computeCorrection(local.GetPhysicalAt, clusterNs))
		}
	}
	if clock.IsSynchronized() || len(clusterCorrections) > 0 {
		var unchanged time.Duration
		if !clock.IsSynchronized() {
			unchanged = clusterCorrections[0]
		}
		for len(wallCorrections) < sourceCount {
			wallCorrections = append(wallCorrections, unchanged)
		}
	}
	correction, isConfirmed := chooseCorrection(wallCorrections)
	switch {
	case clock.IsSynchronized(), isConfirmed && (len(clusterCorrections) == 0 || !isTied(wallCorrections)):
		setClock(clock, local, correction)
	case len(clusterCorrections) > 0:
		// The wall clocks contradict each other, but a source has kept the cluster time.
		setClock(clock, local, clusterCorrections[0])
	case sourceCount == 1:
		setClock(clock, local, 0)
	}
}

// copyClock returns a copy of clock that ignores steps of the wall clock,
// which clock itself follows until it is synchronized.
func copyClock(clock *hlc.Clock) *hlc.Clock {
	copied := new(hlc.Clock)
	setClock(copied, clock, 0)
	return copied
}

// setClock synchronizes clock to the time of base plus correction.
func setClock(clock, base *hlc.Clock, correction time.Duration) {
	now := time.Now()
	clock.Synchronize(now, base.GetPhysicalAt(now)+int64(correction))
}
