// Package lease is the shard leader's side of the lease protocol (N5 in docs/user/guarantees.md). A lease lets a
// client answer a lookup, a stat or a listing without a call. Package leasecache is the client side.
//
// A holder's leases on one shard share one expiry. Each of its reads and mutations extends
// that expiry, and may grant further keys. A holder that makes no call sends nothing: its
// leases expire, but stay recorded, and its next call revalidates all that were not recalled.
// A mutation waits only for the holders whose leases have not expired. The invariants:
//
//   - A client uses a lease only until one duration after it sent its latest answered
//     request, and the leader confirms its leadership after it receives each request.
//   - A response that extends leases carries every unacknowledged recall.
//   - A command is proposed only after each holder of a key that it may change has
//     acknowledged the recall, has suspended the key for this mutation, or has expired.
//   - A key is granted only if no revocation of it overlapped the read of its value, and no
//     intent can change that value. The resolution of an intent therefore recalls nothing,
//     except that an abort recalls the inodes whose times it restores.
//   - A new leader changes no key for the logged duration, and then knows every short lease.
//   - A long lease covers only an inode within the logged stable ctime and filter, or a key
//     whose hash is logged as popular. A new leader waits the long duration for those only.
//
// The package starts no goroutine and reads no clock except through Runtime, so the
// simulator runs it deterministically.
package lease

import (
	"context"
	"time"
)

// DefaultDuration bounds how long a dead holder or a leader change delays a mutation,
// unless it meets a long lease.
const DefaultDuration = time.Second

// MaxDuration caps the configured duration. The longest lease, a shared one of release 0.3.0, lasts eight times as
// long. A mutation must outlast that and an election within leaderclient.DefaultTimeout.
const MaxDuration = 6 * time.Second

// LongDurationFactor is the duration of a long lease over that of a short one. It bounds the delay of a change
// to a popular key after a failure, and a lower value costs more extensions (journal/handover.md).
const LongDurationFactor = 4

// HolderID identifies a client. It is random, and the same on all shards.
type HolderID uint64

// Runtime supplies time.
type Runtime interface {
	// Now returns the cluster time. It affects which leases are granted, but not their safety.
	Now() int64
	// ReadMonotonicClock returns a positive time since an arbitrary instant.
	ReadMonotonicClock() time.Duration
	// WaitForSignal returns nil when signal is closed or after timeout, and an error if ctx ends first.
	WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error
}
