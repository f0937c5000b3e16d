// Package lockqueue orders the calls that wait for a file's locks on a shard's leader.
//
// A release wakes only waiters that can all take their locks, oldest first, so n waiters
// cost n log entries instead of n squared. The queues are no part of the locks' state: a
// woken client still sends SetLock, and loses if another's arrives first.
package lockqueue

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// OfferTimeout is how long a woken client has to take its lock before the next waiter is woken.
const OfferTimeout = 200 * time.Millisecond

// Queues has the waiters of one shard. It is safe for concurrent use.
type Queues struct {
	findConflict func(ids.Inode, *namespacepb.Lock) *namespacepb.Lock

	mu struct {
		sync.Mutex
		files map[ids.Inode]*queue
	}
}

type queue struct {
	// waiters is sorted by Since.
	waiters []*Waiter
	// offers has the locks that woken clients are about to take.
	offers []*namespacepb.Lock
}

// Waiter is one waiting call.
type Waiter struct {
	Inode ids.Inode
	Lock  *namespacepb.Lock
	// TakesLock is false if the client only tests the lock. It then neither waits for offers nor gets one.
	TakesLock bool
	// Since is when the client began to wait, possibly in an earlier call.
	Since time.Time

	woken chan struct{}
}

// New returns empty queues. findConflict returns a held lock that excludes its argument, or nil.
func New(findConflict func(ids.Inode, *namespacepb.Lock) *namespacepb.Lock) *Queues {
	q := &Queues{findConflict: findConflict}
	q.mu.files = make(map[ids.Inode]*queue)
	return q
}

// AddWaiter returns a channel that is closed when waiter may proceed. Call RemoveWaiter afterwards.
func (q *Queues) AddWaiter(waiter *Waiter) <-chan struct{} {
	waiter.woken = make(chan struct{})
	q.updateQueue(waiter.Inode, func(file *queue) {
		if !q.tryWakeLocked(file, waiter) {
			isYounger := func(index int) bool { return file.waiters[index].Since.After(waiter.Since) }
			file.waiters = slices.Insert(file.waiters, sort.Search(len(file.waiters), isYounger), waiter)
		}
	})
	return waiter.woken
}

// RemoveWaiter ends a wait, and reports whether the waiter was woken.
func (q *Queues) RemoveWaiter(waiter *Waiter) (wasWoken bool) {
	q.updateQueue(waiter.Inode, func(file *queue) {
		index := slices.Index(file.waiters, waiter)
		if wasWoken = index < 0; !wasWoken {
			file.waiters = slices.Delete(file.waiters, index, index+1)
		}
	})
	return wasWoken
}

// ObserveSetLock removes the offer for lock, and wakes the waiters that can proceed. Call it after every
// SetLock of session, whatever its result.
func (q *Queues) ObserveSetLock(inode ids.Inode, session ids.SessionID, lock *namespacepb.Lock) {
	q.updateQueue(inode, func(file *queue) {
		file.offers = slices.DeleteFunc(file.offers, func(offer *namespacepb.Lock) bool {
			// A client takes one lock, under another owner, for all its shared flocks.
			isGrouped := offer.Class == namespacepb.LockClass_LOCK_CLASS_FLOCK &&
				offer.Type == namespacepb.LockType_LOCK_TYPE_SHARED
			return offer.Session == uint64(session) && offer.Class == lock.Class &&
				(offer.Owner == lock.Owner || isGrouped)
		})
		q.wakeWaitersLocked(file)
	})
}

// ObserveSessionEnd wakes the waiters that can proceed after the end of a session has released locks on any
// files.
func (q *Queues) ObserveSessionEnd() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, file := range q.mu.files {
		q.wakeWaitersLocked(file)
	}
}

// updateQueue calls update under the mutex, and keeps the queue only if it is not empty.
func (q *Queues) updateQueue(inode ids.Inode, update func(*queue)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	file := q.mu.files[inode]
	if file == nil {
		file = new(queue)
	}
	if update(file); len(file.waiters)+len(file.offers) > 0 {
		q.mu.files[inode] = file
	} else {
		delete(q.mu.files, inode)
	}
}

func (q *Queues) wakeWaitersLocked(file *queue) {
	// One held lock usually blocks every waiter, so it is tried before the shard's index.
	var blocker *namespacepb.Lock
	file.waiters = slices.DeleteFunc(file.waiters, func(waiter *Waiter) bool {
		if blocker != nil && namespace.AreLocksInConflict(blocker, waiter.Lock) || file.hasConflictingOffer(waiter) {
			return false
		}
		blocker = q.findConflict(waiter.Inode, waiter.Lock)
		return blocker == nil && q.tryWakeLocked(file, waiter)
	})
}

func (file *queue) hasConflictingOffer(waiter *Waiter) bool {
	return waiter.TakesLock && slices.ContainsFunc(file.offers, func(offer *namespacepb.Lock) bool {
		return namespace.AreLocksInConflict(offer, waiter.Lock)
	})
}

func (q *Queues) tryWakeLocked(file *queue, waiter *Waiter) bool {
	if file.hasConflictingOffer(waiter) || q.findConflict(waiter.Inode, waiter.Lock) != nil {
		return false
	}
	if close(waiter.woken); waiter.TakesLock {
		file.offers = append(file.offers, waiter.Lock)
		time.AfterFunc(OfferTimeout, func() { q.expireOffer(waiter) })
	}
	return true
}

func (q *Queues) expireOffer(waiter *Waiter) {
	q.updateQueue(waiter.Inode, func(file *queue) {
		if index := slices.Index(file.offers, waiter.Lock); index >= 0 {
			file.offers = slices.Delete(file.offers, index, index+1)
			q.wakeWaitersLocked(file)
		}
	})
}
