// Package accesstime keeps atimes to within a day, as relatime does. A client shows its own reads immediately, and
// reports them to the shards in background batches, so no read waits for a call.
package accesstime

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// A read is reported after urgentDelay if the stored atime is a day old, and otherwise after normalDelay.
	urgentDelay = time.Second
	normalDelay = 30 * time.Second
	// normalCloseTimeout bounds the wait of Close for reads whose stored atimes are correct to within a day anyway.
	normalCloseTimeout = 2 * time.Second
	// A reported read is shown until the leases that lack it have been extended or have expired, unless
	// maxReportedCount later ones displace it.
	reportedRetention = time.Minute
	maxReportedCount  = 1 << 15
)

// Options configures a Tracker.
type Options struct {
	// ReadClock returns the cluster time.
	ReadClock func() int64
	GetShard  func(ids.Slot) ids.GroupID
	// Report calls namespacepb.ReportAccesses.
	Report func(context.Context, *namespacepb.ReportAccessesRequest) error
	// Relay, if not nil, calls namespacepb.RelayAccesses.
	Relay func(context.Context, *namespacepb.ReportAccessesRequest) error
	// CloseTimeout bounds the wait of Close for unavailable shards.
	CloseTimeout time.Duration
	Logger       *slog.Logger
}

type accessMap = map[ids.Inode]*namespacepb.InodeAccess

// Tracker holds the reads of one client. It is safe for concurrent use.
type Tracker struct {
	options Options
	// checkEnabled is the argument of SetEnabledCheck, and isDisabled the negation of its latest result.
	checkEnabled atomic.Pointer[func() bool]
	isDisabled   atomic.Bool
	// delayCtx ends when Close begins, and reportCtx when it times out.
	delayCtx, reportCtx     context.Context
	endDelays, abortReports context.CancelFunc
	senders                 sync.WaitGroup

	mu sync.RWMutex
	// queues has the shards with unreported reads. Each has one running sender.
	queues                     map[ids.GroupID]*shardQueue
	reported, previousReported accessMap
	// expiryTimer is nil until the first report.
	expiryTimer      *time.Timer
	isRelayScheduled bool
}

type shardQueue struct {
	accesses accessMap
	// urgentInodes has those of accesses whose stored atimes are a day old.
	urgentInodes map[ids.Inode]bool
	// expedite shortens the sender's delay, and emptied cancels it. Their buffers have one element.
	expedite, emptied chan struct{}
}

// NewTracker returns a tracker, which runs no goroutine while it has nothing to report.
func NewTracker(options Options) *Tracker {
	t := &Tracker{options: options, queues: make(map[ids.GroupID]*shardQueue)}
	t.delayCtx, t.endDelays = context.WithCancel(context.Background())
	t.reportCtx, t.abortReports = context.WithCancel(context.Background())
	return t
}

// SetEnabledCheck makes the tracker call checkEnabled before each report. While its latest result is false, or
// isEnabled before the first, reads are neither shown nor reported.
func (t *Tracker) SetEnabledCheck(isEnabled bool, checkEnabled func() bool) {
	t.isDisabled.Store(!isEnabled)
	t.checkEnabled.Store(&checkEnabled)
}

// GetAccessTime returns the atime of attributes, or the time of a later read by this client.
func (t *Tracker) GetAccessTime(attributes *namespacepb.Attributes) int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	inode := ids.Inode(attributes.Inode)
	var queued accessMap
	if len(t.queues) > 0 && !t.isDisabled.Load() {
		if queue := t.queues[t.options.GetShard(inode.Slot())]; queue != nil {
			queued = queue.accesses
		}
	}
	for _, accesses := range [...]accessMap{queued, t.reported, t.previousReported} {
		if access := accesses[inode]; access.Supersedes(attributes) {
			return access.TimeNs
		}
	}
	return attributes.AtimeNs
}

// RecordRead records a read of the inode of attributes, and reports whether its atime was a day old.
func (t *Tracker) RecordRead(attributes *namespacepb.Attributes) (isUrgent bool) {
	atimeNs, nowNs := t.GetAccessTime(attributes), t.options.ReadClock()
	if !namespacepb.IsAccessTimeDue(atimeNs, attributes.CtimeNs, nowNs) || attributes.Seal != nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.delayCtx.Err() != nil {
		return false
	}
	inode := ids.Inode(attributes.Inode)
	queue := t.getQueueLocked(t.options.GetShard(inode.Slot()))
	queue.accesses[inode] = &namespacepb.InodeAccess{
		Inode: attributes.Inode, TimeNs: nowNs, KnownAtimeSetNs: attributes.AtimeSetNs,
	}
	t.scheduleRelayLocked()
	if isUrgent = atimeNs <= nowNs-int64(namespacepb.MaxAccessTimeAge) && !t.isDisabled.Load(); isUrgent {
		queue.urgentInodes[inode] = true
	}
	if isUrgent || len(queue.accesses) >= namespacepb.MaxPageEntries {
		select {
		case queue.expedite <- struct{}{}:
		default:
		}
	}
	return isUrgent
}

// ForgetReads drops the reads of an inode whose atime a program on this client has set.
func (t *Tracker) ForgetReads(inode ids.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if queue := t.queues[t.options.GetShard(inode.Slot())]; queue != nil {
		queue.removeAccess(inode)
	}
	delete(t.reported, inode)
	delete(t.previousReported, inode)
}

func (q *shardQueue) removeAccess(inode ids.Inode) {
	delete(q.accesses, inode)
	delete(q.urgentInodes, inode)
}

func (t *Tracker) getQueueLocked(shard ids.GroupID) *shardQueue {
	queue := t.queues[shard]
	if queue == nil {
		queue = &shardQueue{make(accessMap), make(map[ids.Inode]bool), make(chan struct{}, 1), make(chan struct{}, 1)}
		t.queues[shard] = queue
		t.senders.Go(func() { t.runSender(shard, queue) })
	}
	return queue
}

// runSender returns when queue is empty or Close has timed out. An unavailable shard delays no other.
func (t *Tracker) runSender(shard ids.GroupID, queue *shardQueue) {
	for !t.removeQueueIfEmpty(shard) {
		select {
		case <-queue.expedite:
			ctxtime.Sleep(t.delayCtx, urgentDelay)
		case <-queue.emptied:
			continue
		case <-time.After(normalDelay):
		case <-t.delayCtx.Done():
		}
		for err := t.sendQueue(shard, queue); err != nil; err = t.sendQueue(shard, queue) {
			if !ctxtime.Sleep(t.reportCtx, urgentDelay) {
				return
			}
			t.options.Logger.Warn("the report of atimes failed and will be repeated", "shard", shard, "error", err)
		}
	}
}

func (t *Tracker) removeQueueIfEmpty(shard ids.GroupID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.queues[shard].accesses) > 0 {
		return false
	}
	delete(t.queues, shard)
	return true
}

func (t *Tracker) sendQueue(shard ids.GroupID, queue *shardQueue) error {
	t.mu.RLock()
	accesses := slices.Collect(maps.Values(queue.accesses))
	t.mu.RUnlock()
	isEnabled := t.updateEnabled()
	for batch := range slices.Chunk(accesses, namespacepb.MaxPageEntries) {
		if isEnabled {
			request := &namespacepb.ReportAccessesRequest{Group: uint32(shard), Accesses: batch}
			if err := t.options.Report(t.reportCtx, request); err != nil {
				return err
			}
		}
		t.finishBatch(queue, batch, isEnabled)
	}
	return nil
}

func (t *Tracker) updateEnabled() (isEnabled bool) {
	checkEnabled := t.checkEnabled.Load()
	isEnabled = checkEnabled == nil || (*checkEnabled)()
	t.isDisabled.Store(!isEnabled)
	return isEnabled
}

func (t *Tracker) finishBatch(queue *shardQueue, batch []*namespacepb.InodeAccess, isReported bool) (isEmpty bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reported == nil || len(t.reported) >= maxReportedCount {
		t.reported, t.previousReported = make(accessMap), t.reported
	}
	for _, access := range batch {
		if inode := ids.Inode(access.Inode); queue.accesses[inode] == access {
			if queue.removeAccess(inode); isReported {
				t.reported[inode] = access
			}
		}
	}
	if t.expiryTimer == nil {
		t.expiryTimer = time.AfterFunc(reportedRetention, t.forgetReported)
	}
	t.expiryTimer.Reset(reportedRetention)
	return len(queue.accesses) == 0
}

func (t *Tracker) forgetReported() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reported, t.previousReported = nil, nil
}

// Close reports the remaining reads. It logs an error if it times out with an atime that is wrong by over a day.
func (t *Tracker) Close() {
	t.endDelays()
	timeout := normalCloseTimeout
	if t.countUrgentReads() > 0 {
		timeout = t.options.CloseTimeout
	}
	defer t.abortReports()
	defer time.AfterFunc(timeout, t.abortReports).Stop()
	t.senders.Wait()
	if count := t.countUrgentReads(); count > 0 {
		t.options.Logger.Error("files that were read keep their old atimes, because their shards are unavailable; "+
			"read them again before a purge by atime", "file_count", count)
	}
}

func (t *Tracker) countUrgentReads() (count int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, queue := range t.queues {
		count += len(queue.urgentInodes)
	}
	return count
}
