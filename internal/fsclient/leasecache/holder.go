package leasecache

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	// pollLinger is how long a poll outlasts the leases, so that a burst of calls need not start another.
	pollLinger   = 5 * time.Second
	closeTimeout = 500 * time.Millisecond
)

// Holder connects a Cache to the metadata nodes. While it has unexpired leases from a node,
// it keeps one call there that returns only with a recall. It sends nothing periodically.
// A failure of its calls is not reported: the leases expire, and the leader waits for that.
type Holder struct {
	*Cache
	router *leaderclient.Router
	// ctx ends at Close.
	ctx           context.Context
	cancel        context.CancelFunc
	tasks         sync.WaitGroup
	releaseSignal chan struct{}

	// pollMutex is acquired after Cache.mu. It also orders the start of tasks against Close.
	pollMutex sync.Mutex
	// expiries has, for the address of each running poll, when the node's leases expire.
	expiries map[string]time.Duration
}

// NewHolder returns a holder without leases. getShard must not block.
func NewHolder(router *leaderclient.Router, getShard func(ids.Slot) ids.GroupID) *Holder {
	h := &Holder{router: router, releaseSignal: make(chan struct{}, 1), expiries: make(map[string]time.Duration)}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.Cache = NewCache(Options{
		HolderID: rand.Uint64() | 1, GetShard: getShard, ReadClock: ReadLeaseClock,
		RequestExtension: func(group ids.GroupID) { h.startTask(func() { h.extendLeases(group) }) },
		RequestBatch:     func() { h.startTask(h.extendBatch) },
		ObserveExtension: h.observeExtension,
	})
	h.tasks.Go(h.runReleaseHooks)
	return h
}

// Close drops all leases and tells the leaders, so that no mutation waits for them.
func (h *Holder) Close() {
	h.dropAllLeases()
	h.pollMutex.Lock()
	addresses := slices.Collect(maps.Keys(h.expiries))
	h.cancel()
	h.pollMutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	request := &leasepb.PollRecallsRequest{Holder: h.options.HolderID, IsClosing: true}
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() { _, _ = leasepb.PollRecalls.Call(ctx, h.router.GetPool(), address, request) })
	}
	calls.Wait()
	h.tasks.Wait()
}

// runReleaseHooks serves the recalls that arrive with the responses to other calls.
func (h *Holder) runReleaseHooks() {
	for {
		select {
		case <-h.releaseSignal:
			h.ReleaseRecalledKeys()
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *Holder) startTask(task func()) {
	h.pollMutex.Lock()
	defer h.pollMutex.Unlock()
	if h.ctx.Err() == nil {
		h.tasks.Go(task)
	}
}

func (h *Holder) extendLeases(group ids.GroupID) {
	callStart, request := h.BeginExtension(group)
	if update, err := leaderclient.Call(h.ctx, h.router, group, leasepb.Extend, request); err == nil {
		h.FinishCall(callStart, update)
	}
}

func (h *Holder) observeExtension(group ids.GroupID, expiry time.Duration, hasUnreleasedKeys bool) {
	if hasUnreleasedKeys {
		watch.Notify(h.releaseSignal)
	}
	address := h.router.GetLeaderAddress(group)
	h.pollMutex.Lock()
	defer h.pollMutex.Unlock()
	previous, isPolling := h.expiries[address]
	if h.expiries[address] = max(previous, expiry); !isPolling && h.ctx.Err() == nil {
		h.tasks.Go(func() { h.pollWhileLeased(address) })
	}
}

// pollWhileLeased returns when the node's leases have expired, or when a poll has failed.
func (h *Holder) pollWhileLeased(address string) {
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	h.tasks.Go(func() {
		defer cancel()
		h.pollRecalls(ctx, address)
	})
	for remaining := pollLinger; remaining > 0; {
		isPolling := ctxtime.Sleep(ctx, remaining)
		h.pollMutex.Lock()
		if remaining = h.expiries[address] + pollLinger - ReadLeaseClock(); remaining <= 0 || !isPolling {
			delete(h.expiries, address)
			remaining = 0
		}
		h.pollMutex.Unlock()
	}
}

func (h *Holder) pollRecalls(ctx context.Context, address string) {
	for {
		request := &leasepb.PollRecallsRequest{Holder: h.options.HolderID, Acknowledged: h.ReleaseRecalledKeys()}
		response, err := leasepb.PollRecalls.Call(ctx, h.router.GetPool(), address, request)
		if err != nil {
			return
		}
		for group, update := range response.Updates {
			h.ApplyRecalls(ids.GroupID(group), update)
		}
	}
}

// ReadBootClock reads CLOCK_BOOTTIME. Go's monotonic clock stops during a
// suspend, which would stretch a lease.
func ReadBootClock() time.Duration {
	var now unix.Timespec
	// The call never blocks, and each leased lookup makes one, so the runtime need not know of it.
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", errno))
	}
	return time.Duration(now.Nano())
}
