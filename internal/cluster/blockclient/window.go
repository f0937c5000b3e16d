package blockclient

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

const (
	// Operations below minWindowedBytes bypass the window, so that small files never queue behind large ones.
	minWindowedBytes = 512 << 10
	// The window's size is a number of operations. Two keep a link busy while one waits for its node's disk.
	minWindowSize     = 2
	initialWindowSize = 4
	maxWindowSize     = 1024
	// slowTransferDuration is the least duration of a transfer that shrinks the window.
	slowTransferDuration = 2 * time.Second
	// An upload that has met maxQueueingDelay on the way to each of its nodes shrinks the window too, to its
	// initial size. The client's link is full then, and the window's queue is fair, unlike that of a connection.
	maxQueueingDelay = 2 * time.Millisecond
	// saturationDelay is the age at which a progressing operation shows that the client fills its link.
	saturationDelay = 10 * time.Second
	// maxTransferPause is the longest time without progress that an attempt can attribute to packet loss.
	maxTransferPause = 5 * time.Second
	// On a slow link, one operation in slowOperationsPerTrial may hedge a transfer that is progressing.
	slowOperationsPerTrial = 32
	maxTrialCredit         = maxFailedNodeCount * slowOperationsPerTrial
)

// transferWindow adapts one direction of the client's traffic to its own link (journal/slow-links.md).
//
// It limits the large operations in flight, so that on a slow link they finish one after another, instead of all at
// the end. It also limits hedges of transfers that are progressing. Such a hedge helps if the node's link is slow, and
// wastes the client's if that is, and only a trial shows which.
type transferWindow struct {
	// slots admits the operations, whose users take turns.
	slots *fairqueue.Semaphore

	mu   sync.Mutex
	size int64
	// A trial costs slowOperationsPerTrial of trialCredit.
	trialCredit int
	// wasSlow describes the transfer that finished last.
	wasSlow bool
}

func newTransferWindow(getWeights func() *fairqueue.Weights) *transferWindow {
	return &transferWindow{
		slots: fairqueue.NewSemaphore(fairqueue.SemaphoreOptions{Size: initialWindowSize, GetWeights: getWeights}),
		size:  initialWindowSize, trialCredit: maxTrialCredit,
	}
}

// releaseSlot shrinks the window if the link has delayed the operation, and otherwise enlarges it.
func (w *transferWindow) releaseSlot(isSlow, isCongested bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch usedCount := w.slots.GetUsedCost(); {
	case isSlow:
		w.size = max(min(w.size, usedCount)*3/4, minWindowSize)
	case isCongested:
		w.size = max(min(w.size, usedCount)*3/4, min(w.size, initialWindowSize))
	default:
		w.size = min(w.size+1, maxWindowSize)
	}
	w.slots.SetSize(w.size)
	w.slots.Release(1)
}

// recordTransfer notes a success that shows the link's speed.
func (w *transferWindow) recordTransfer(isSlow bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.trialCredit = min(w.trialCredit+1, maxTrialCredit)
	if w.wasSlow = isSlow; !isSlow {
		w.trialCredit = maxTrialCredit
	}
}

func (w *transferWindow) isLinkSlow() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wasSlow
}

func (w *transferWindow) allowsTrial() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trialCredit >= slowOperationsPerTrial
}

func (w *transferWindow) recordTrial() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.trialCredit = max(w.trialCredit-slowOperationsPerTrial, 0)
}

func (c *Client) recordProgress(operationAge time.Duration) {
	if operationAge >= saturationDelay {
		c.saturationTime.Store(new(time.Now()))
	}
}

// IsLinkSaturated reports whether transfers have been waiting for the client's link for a long time.
func (c *Client) IsLinkSaturated() bool {
	last := c.saturationTime.Load()
	return last != nil && time.Since(*last) < 2*saturationDelay
}

// isTransferring reports whether the attempt has progressed in the second half of its life, and recently.
// The first half does not count, because the kernel of a paused node accepts bytes until its buffer is full.
func (a *attempt) isTransferring(now time.Time) bool {
	return now.Sub(a.progress.GetLastTime()) < min(now.Sub(a.startTime)/2, maxTransferPause)
}

// getLastProgressTime returns when an attempt in flight last progressed, or the zero time.
func (q *quorum) getLastProgressTime() (last time.Time) {
	for _, running := range q.inFlight {
		if progressTime := running.progress.GetLastTime(); progressTime.After(last) {
			last = progressTime
		}
	}
	return last
}

func (q *quorum) enterWindow(ctx context.Context) (err error) {
	if q.window != nil && q.byteCount >= minWindowedBytes {
		err = q.window.slots.Acquire(ctx, 1)
		q.hasSlot = err == nil
	}
	return err
}

// leaveWindow is also called for an operation that waits for something other than the link, such as a missing node.
func (q *quorum) leaveWindow(isSlow bool) {
	if q.hasSlot {
		q.hasSlot = false
		q.window.releaseSlot(isSlow, q.congestedCount >= q.requiredCount)
	}
}

// recordQueueingDelay follows each successful attempt.
func (q *quorum) recordQueueingDelay(finished *attempt) {
	if q.hasSlot && q.isWrite() && finished.progress.MeasureQueueingDelay() >= maxQueueingDelay {
		q.congestedCount++
	}
}

// recordFinalTransfer adapts the window to the attempt that has completed the operation.
func (q *quorum) recordFinalTransfer(final *attempt, now time.Time) {
	if q.window != nil && (q.byteCount >= minWindowedBytes || q.hasHedgedTransfer) {
		isSlow := now.Sub(final.startTime) >= slowTransferDuration && final.isTransferring(now)
		q.window.recordTransfer(isSlow || q.hasHedgedTransfer && final.isHedged)
		q.leaveWindow(isSlow)
	}
}
