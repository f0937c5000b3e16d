// Package nodehealth holds the heartbeats and probe results of a cluster's nodes, and decides
// from them which storage nodes, metadata nodes and links are unhealthy. It changes no map.
package nodehealth

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// TickInterval is the period at which faults are evaluated, and by which the clocks advance.
	TickInterval = 250 * time.Millisecond
	// SlowFactor times the typical latency is slow.
	SlowFactor = 10
	// RecoveryDelay is how long an impaired node must show no fault. It also gives a
	// new leader time to collect reports.
	RecoveryDelay = 15 * time.Second
	// MinBusyRate is the number of calls a second up to which no metadata node is busy.
	MinBusyRate = 1000

	stateRemoved = controlpb.NodeState_NODE_STATE_REMOVED
)

// ComputeSlowLimit returns the nanoseconds above which a disk or a transfer is slow.
func ComputeSlowLimit(typicalNanoseconds int64, minLimit time.Duration) int64 {
	return max(SlowFactor*typicalNanoseconds, int64(minLimit))
}

// getMedian sorts values, and returns 0 if there are none.
func getMedian[Number int64 | uint64](values []Number) Number {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// getLowerMedian sorts values, and returns 0 if there are none.
func getLowerMedian(values []int64) int64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
