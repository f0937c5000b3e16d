// Package shardleader connects the state machine, the leases and the transaction driver of a shard.
//
// A command goes from txn.Driver through lease.Leader, which recalls the leases that the command
// would make stale, to the log. The package starts no goroutine and reads no clock except through
// its interfaces, so the metadata node and the simulator both run this code.
package shardleader

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
)

// Replica is one node's copy of a shard, with the lease state that outlives a term.
type Replica struct {
	*namespace.Machine
	group               ids.GroupID
	readMonotonicClock  func() time.Duration
	longLeaseSuspension lease.SuspensionTimer
	// servingLeases is not nil while a Leader of this replica may grant leases.
	servingLeases atomic.Pointer[lease.Leader]
	// These serve the shard's splits.
	period atomic.Pointer[servicePeriod]
	// Each attempt at a split undoes only its own changes of these, so the attempts of two terms may overlap.
	drainCount     atomic.Int32
	writeObservers sync.Map // of *func([]byte)
}

// NewReplica returns a replica that is not loaded. readMonotonicClock must be that of its leaders' Runtime.
func NewReplica(group ids.GroupID, readMonotonicClock func() time.Duration) *Replica {
	return &Replica{Machine: namespace.NewMachine(group), group: group, readMonotonicClock: readMonotonicClock}
}

// Load implements multiraft.StateMachine.
func (r *Replica) Load(reader pebble.Reader) error {
	err := r.Machine.Load(reader)
	r.longLeaseSuspension.ObserveRecord(r.GetShardRecord(), r.readMonotonicClock())
	r.endOutdatedPeriod()
	return err
}

// Apply implements multiraft.StateMachine. Its result is a *namespace.Result.
func (r *Replica) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	applied, err := r.Machine.Apply(batch, index, encoded)
	if err != nil {
		return nil, err
	}
	result := applied.(*namespace.Result)
	if result.HasSetLongLeases {
		r.longLeaseSuspension.ObserveRecord(r.GetShardRecord(), r.readMonotonicClock())
	}
	r.endOutdatedPeriod()
	if leases := r.servingLeases.Load(); leases != nil {
		leases.ObserveResult(result)
	}
	return result, nil
}
