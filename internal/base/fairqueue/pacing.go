package fairqueue

import (
	"slices"
	"time"
)

// Even the smallest window lets one flow keep the resource busy, and the background work that it causes there, such as
// garbage collection, delays the slowest calls of the others severalfold. So beside other flows, a flow with more than
// pacedWaiterCount waiters starts them at WindowOptions.PacedCostPerSecond at most. See journal/fair-sharing.md.

// pacedWaiterCount exceeds the concurrent calls of one machine's jobs to one node.
const pacedWaiterCount = 128

func (w *Window) isPacedLocked(leaf *node) bool {
	return w.options.PacedCostPerSecond > 0 && w.controller.isShared && leaf.waiterCount > pacedWaiterCount
}

// suspendIfEarlyLocked takes leaf out of the schedule if its next waiter must not start yet.
func (w *Window) suspendIfEarlyLocked(leaf *node, now time.Time) bool {
	if !w.isPacedLocked(leaf) || !now.Before(leaf.pacedTime) {
		return false
	}
	leaf.isSuspended, w.suspendedLeaves = true, append(w.suspendedLeaves, leaf)
	leaf.deactivate()
	return true
}

// chargePaceLocked delays the next waiter of leaf by cost.
func (w *Window) chargePaceLocked(leaf *node, cost int64, now time.Time) {
	if !w.isPacedLocked(leaf) {
		return
	}
	// The monitor resumes a leaf up to two intervals late.
	if earliest := now.Add(-2 * adjustInterval); leaf.pacedTime.Before(earliest) {
		leaf.pacedTime = earliest
	}
	costPerSecond := float64(w.options.PacedCostPerSecond) * leaf.parent.parent.weight
	leaf.pacedTime = leaf.pacedTime.Add(time.Duration(float64(cost) / costPerSecond * float64(time.Second)))
}

func (w *Window) resumeDueLeavesLocked(now time.Time) {
	w.suspendedLeaves = slices.DeleteFunc(w.suspendedLeaves, func(leaf *node) bool {
		if leaf.isSuspended = w.isPacedLocked(leaf) && now.Before(leaf.pacedTime); !leaf.isSuspended {
			w.scheduler.activateLeaf(leaf)
		}
		return !leaf.isSuspended
	})
}
