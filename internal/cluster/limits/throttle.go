package limits

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// A bucket saves up to burstDuration of its rate.
	burstDuration = 250 * time.Millisecond
	// maxPollInterval bounds the delay with which a waiting call notices a new rate.
	maxPollInterval = 100 * time.Millisecond
	// Until the control leader answers, a process assumes that it is one of unknownProcessCount.
	unknownProcessCount = 16
	// maxCompletionWait bounds the wait of a call that has a deadline on its shard, or that others may be waiting for.
	maxCompletionWait = 2 * time.Second
	// A read of up to maxHeaderBytes never waits, because the mount itself makes those, with a timeout.
	maxHeaderBytes = 128
)

// ThrottleOptions configures a Throttle. Only Registerer may be nil.
type ThrottleOptions struct {
	// Client is the name in the certificate of the process.
	Client      string
	GetLimits   func() []*controlpb.Limit
	GetUser     func(context.Context) fairqueue.User
	ShareLimits func(context.Context, *controlpb.ShareLimitsRequest) (*controlpb.ShareLimitsResponse, error)
	Registerer  prometheus.Registerer
}

// Throttle enforces the caps in one process. Without limits, a call costs only GetLimits.
type Throttle struct {
	options     ThrottleOptions
	processID   uint64
	waitSeconds *prometheus.CounterVec
	// reportDue has an element if a bucket has no share yet.
	reportDue chan struct{}
	// suspensionCount is the number of SuspendCallWaits in effect.
	suspensionCount atomic.Int32

	mu      sync.Mutex
	buckets map[subject]*[resourceCount]bucket
}

// bucket is a token bucket that can go into debt. Throttle.mu guards it.
type bucket struct {
	// turn is held by the first waiting call.
	turn *fairqueue.Semaphore
	// fraction is the process's part of the cap, so that a new cap applies immediately.
	fraction   float64
	tokenCount float64
	updateTime time.Time
	// waitingCount is the number of calls that have not been charged yet.
	waitingCount int

	// These describe the time since the last report.
	reportTime time.Time
	usedAmount float64
	waitTime   time.Duration
}

// NewThrottle returns a throttle whose caller must call RunReports.
func NewThrottle(options ThrottleOptions) *Throttle {
	return &Throttle{
		options: options, processID: rand.Uint64(), reportDue: make(chan struct{}, 1),
		buckets: make(map[subject]*[resourceCount]bucket),
		waitSeconds: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vulcan_client_limit_wait_seconds_total",
			Help: "The time that calls have waited for the cap of a user, or of this client.",
		}, []string{"user", "cap"}),
	}
}

type creditKey struct{}

// WithCredit returns a context whose calls and transfers are charged, but do not wait. It is for work that other users
// depend on. The user's later work waits for the debt.
func WithCredit(ctx context.Context) context.Context {
	return context.WithValue(ctx, creditKey{}, true)
}

// SuspendCallWaits gives credit to all calls, including those that are waiting, until resume is called.
func (t *Throttle) SuspendCallWaits() (resume func()) {
	t.suspensionCount.Add(1)
	return func() { t.suspensionCount.Add(-1) }
}

// WaitForCallDebt returns once the caps would let a call of the user of ctx begin. It charges nothing.
func (t *Throttle) WaitForCallDebt(ctx context.Context) error {
	return t.waitForCaps(ctx, t.options.GetLimits(), resourceCalls, 0)
}

// WaitForCall charges a call to a shard, and waits until the caps allow it. It fails only if ctx ends first.
func (t *Throttle) WaitForCall(ctx context.Context, request rpc.Message) error {
	limits := t.options.GetLimits()
	if len(limits) == 0 || t.useAdmission(ctx, limits) {
		return nil
	}
	mutation, _ := request.(*namespacepb.MutateRequest)
	if mutation.GetCommit() == nil && mutation.GetSetLock() == nil && mutation.GetCancel() == nil &&
		mutation.GetUpdateHold() == nil {
		return t.waitForCaps(ctx, limits, resourceCalls, 1)
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxCompletionWait)
	defer cancel()
	if t.waitForCaps(waitCtx, limits, resourceCalls, 1) != nil {
		t.chargeCaps(ctx, limits, resourceCalls, 1)
	}
	return nil
}

// WaitForBytes is WaitForCall for a read or write of byteCount bytes.
func (t *Throttle) WaitForBytes(ctx context.Context, byteCount int, isRead bool) error {
	limits := t.options.GetLimits()
	switch {
	case len(limits) == 0:
	case isRead && byteCount <= maxHeaderBytes:
		t.chargeCaps(ctx, limits, resourceBytes, float64(byteCount))
	default:
		return t.waitForCaps(ctx, limits, resourceBytes, float64(byteCount))
	}
	return nil
}

// HasCallCap reports whether the calls of the user of ctx may wait for longer than those of others.
func (t *Throttle) HasCallCap(ctx context.Context) bool { return t.hasUserCap(ctx, resourceCalls) }

// HasCallCapOfUID is HasCallCap for a uid.
func (t *Throttle) HasCallCapOfUID(uid uint32) bool {
	limits := t.options.GetLimits()
	return len(limits) > 0 && resourceCalls.getCap(findLimit(limits, subject{uid: uid})) > 0
}

// HasByteCap is HasCallCap for reads and writes.
func (t *Throttle) HasByteCap(ctx context.Context) bool { return t.hasUserCap(ctx, resourceBytes) }

func (t *Throttle) hasUserCap(ctx context.Context, r resource) bool {
	limits := t.options.GetLimits()
	if len(limits) == 0 {
		return false
	}
	user := t.options.GetUser(ctx)
	return user != fairqueue.NoUser && r.getCap(findLimit(limits, subject{uid: user.GetUID()})) > 0
}

// listCappedSubjects returns none for background work, which keeps sessions and leases alive.
func (t *Throttle) listCappedSubjects(ctx context.Context, limits []*controlpb.Limit, r resource) (capped []subject) {
	if user := t.options.GetUser(ctx); user != fairqueue.NoUser {
		for _, s := range [...]subject{{uid: user.GetUID()}, {client: t.options.Client}} {
			if r.getCap(findLimit(limits, s)) > 0 {
				capped = append(capped, s)
			}
		}
	}
	return capped
}

func (t *Throttle) waitForCaps(ctx context.Context, limits []*controlpb.Limit, r resource, amount float64) error {
	if ctx.Value(creditKey{}) != nil {
		t.chargeCaps(ctx, limits, r, amount)
		return nil
	}
	for _, s := range t.listCappedSubjects(ctx, limits, r) {
		if err := t.waitForTokens(ctx, s, r, amount); err != nil {
			return err
		}
	}
	return nil
}

func (t *Throttle) chargeCaps(ctx context.Context, limits []*controlpb.Limit, r resource, amount float64) {
	for _, s := range t.listCappedSubjects(ctx, limits, r) {
		t.mu.Lock()
		b, _ := t.updateBucketLocked(s, r)
		b.chargeAmount(amount)
		t.mu.Unlock()
	}
}

func (b *bucket) chargeAmount(amount float64) {
	b.tokenCount -= amount
	b.usedAmount += amount
}

func (t *Throttle) waitForTokens(ctx context.Context, s subject, r resource, amount float64) error {
	t.mu.Lock()
	b, debtTime := t.updateBucketLocked(s, r)
	if b.waitingCount == 0 && debtTime == 0 {
		b.chargeAmount(amount)
		t.mu.Unlock()
		return nil
	}
	b.waitingCount++
	t.mu.Unlock()
	startTime := time.Now()
	defer func() {
		user := ""
		if s.client == "" {
			user = strconv.FormatUint(uint64(s.uid), 10)
		}
		t.waitSeconds.WithLabelValues(user, r.String()).Add(time.Since(startTime).Seconds())
		t.mu.Lock()
		defer t.mu.Unlock()
		t.updateBucketLocked(s, r)
		b.waitingCount--
	}()
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	for {
		t.mu.Lock()
		_, debtTime = t.updateBucketLocked(s, r)
		if debtTime == 0 || r == resourceCalls && t.suspensionCount.Load() > 0 {
			b.chargeAmount(amount)
			t.mu.Unlock()
			return nil
		}
		t.mu.Unlock()
		if !ctxtime.Sleep(ctx, min(debtTime, maxPollInterval)) {
			return ctx.Err()
		}
	}
}

// updateBucketLocked adds the tokens since the last update, and returns the time until the bucket has no debt.
func (t *Throttle) updateBucketLocked(s subject, r resource) (_ *bucket, debtTime time.Duration) {
	now := time.Now()
	if t.buckets[s] == nil {
		added := new([resourceCount]bucket)
		for index := range added {
			added[index] = bucket{
				turn:     fairqueue.NewSemaphore(fairqueue.SemaphoreOptions{Size: 1}),
				fraction: 1.0 / unknownProcessCount, updateTime: now, reportTime: now,
			}
		}
		t.buckets[s] = added
		select {
		case t.reportDue <- struct{}{}:
		default:
		}
	}
	b := &t.buckets[s][r]
	rate, elapsed := b.fraction*r.getCap(findLimit(t.options.GetLimits(), s)), now.Sub(b.updateTime)
	b.updateTime, b.waitTime = now, b.waitTime+elapsed*time.Duration(b.waitingCount)
	if b.tokenCount = min(b.tokenCount+rate*elapsed.Seconds(), rate*burstDuration.Seconds()); rate == 0 {
		b.tokenCount = 0
	}
	if b.tokenCount >= 0 {
		return b, 0
	}
	return b, time.Duration(-b.tokenCount/rate*float64(time.Second)) + 1
}

// RunReports keeps the shares current until ctx ends. During an outage the last ones apply.
func (t *Throttle) RunReports(ctx context.Context) {
	var next <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.reportDue:
		case <-next:
		}
		request := t.takeReport()
		if next = nil; len(request.Uses) == 0 {
			continue
		}
		next = time.After(reportInterval)
		response, err := t.options.ShareLimits(ctx, request)
		if err == nil && len(response.Shares) == len(request.Uses) {
			t.applyShares(request, response)
		}
	}
}

// takeReport also removes the buckets that have been unused since the last report.
func (t *Throttle) takeReport() *controlpb.ShareLimitsRequest {
	t.mu.Lock()
	defer t.mu.Unlock()
	request := &controlpb.ShareLimitsRequest{Process: t.processID}
	for s := range t.buckets {
		use, isIdle := newUse(s.newLimit()), true
		for r := range resourceCount {
			b, debtTime := t.updateBucketLocked(s, r)
			seconds := max(b.updateTime.Sub(b.reportTime), burstDuration).Seconds()
			r.getUse(use).Rate, r.getUse(use).WaitingCount = b.usedAmount/seconds, b.waitTime.Seconds()/seconds
			isIdle = isIdle && b.usedAmount == 0 && b.waitingCount == 0 && debtTime == 0
			b.reportTime, b.usedAmount, b.waitTime = b.updateTime, 0, 0
		}
		if request.Uses = append(request.Uses, use); isIdle {
			delete(t.buckets, s)
		}
	}
	return request
}

func (t *Throttle) applyShares(request *controlpb.ShareLimitsRequest, response *controlpb.ShareLimitsResponse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for index, use := range request.Uses {
		s := getSubject(use.Limit)
		for r := range resourceCount {
			share, total := r.getUse(response.Shares[index]).GetRate(), r.getCap(response.Shares[index].GetLimit())
			if t.buckets[s] != nil && share > 0 && total > 0 {
				b, _ := t.updateBucketLocked(s, r)
				b.fraction = min(share/total, 1)
			}
		}
	}
}
