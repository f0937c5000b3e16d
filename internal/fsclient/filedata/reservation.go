package filedata

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	reservationCheckPeriod = time.Second
	// renewalPeriod is also the longest time for which growth under the grant of an
	// open stays unknown to the shard.
	renewalPeriod = namespacepb.ReservationLifetime / 6
	// releaseTimeout bounds the call that releases a reservation, which otherwise expires.
	releaseTimeout = time.Second
)

// reservation is the quota that one working copy may use. Sizes are allocated
// bytes of the whole file, so a rewrite is credited with the size that it replaces.
//
// It starts as the grant that came with the base version, which costs no call and
// which the shard does not track. A working copy that outgrows the grant, or stays
// unsaved for renewalPeriod, has its reservation recorded on the inode's shard. Another client
// can shrink the file at any time, so only a recorded rewrite gets that credit.
type reservation struct {
	store *Store
	inode ids.Inode
	id    uint64

	// callPermit serializes the calls to the shard. It is acquired before mu.
	callPermit *semaphore.Weighted
	mu         struct {
		sync.Mutex
		base Version
		// The working copy has at most acceptedBytes, and may grow to grantedBytes.
		// preallocatedBytes <= acceptedBytes <= grantedBytes.
		acceptedBytes, grantedBytes int64
		// preallocatedBytes is the part of acceptedBytes that outlasts a save.
		preallocatedBytes int64
		// isRewrite is set if a save would replace the newest version, which may be smaller than base.
		isRewrite bool
		// isRewriteAdmitted is set if beginRewrite or a commit has preceded that state. A writeback needs neither.
		isRewriteAdmitted bool
		// isRecorded is set if the shard may have the reservation.
		isRecorded bool
		// renewalTime is zero unless the reservation is in Store.reservations.
		renewalTime time.Time
	}
}

func (s *Store) newReservation(inode ids.Inode) *reservation {
	return &reservation{store: s, inode: inode, id: rand.Uint64() | 1, callPermit: semaphore.NewWeighted(1)}
}

// accept promises that a working copy of byteCount bytes can be saved, or fails with EDQUOT.
func (r *reservation) accept(ctx context.Context, byteCount int64) error {
	if r.acceptWithinGrant(byteCount) {
		return nil
	}
	return r.requestGrant(ctx, byteCount, false)
}

// beginRewrite is accept for the first change since the base that is not an append.
func (r *reservation) beginRewrite(ctx context.Context, byteCount int64) error {
	r.mu.Lock()
	needsCall := !r.mu.isRewrite && r.mu.base.isInProject
	if needsCall && byteCount <= r.mu.base.growthGrantBytes {
		needsCall, r.mu.acceptedBytes = false, min(r.mu.acceptedBytes, max(byteCount, r.mu.preallocatedBytes))
	}
	r.mu.isRewriteAdmitted = !needsCall
	r.mu.Unlock()
	if !needsCall {
		return nil
	}
	return r.requestGrant(ctx, byteCount, true)
}

// admitMappedRewrite precedes a save of mapped stores that may replace another client's version. It fails with EDQUOT
// if that version is smaller than the base, no call has reserved the difference, and the difference does not fit.
func (r *reservation) admitMappedRewrite(ctx context.Context) error {
	r.mu.Lock()
	needsCall := !r.mu.isRewriteAdmitted && r.mu.base.isInProject && !r.mu.base.isUnlinked
	byteCount := r.mu.acceptedBytes
	r.mu.Unlock()
	if !needsCall {
		return nil
	}
	return r.requestGrant(ctx, byteCount, true)
}

func (r *reservation) requestGrant(ctx context.Context, byteCount int64, beginsRewrite bool) error {
	if err := r.callPermit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.callPermit.Release(1)
	r.mu.Lock()
	request, base := r.beginCallLocked(), r.mu.base
	r.mu.Unlock()
	request.IsAppend, request.BeginsRewrite = request.IsAppend && !beginsRewrite, beginsRewrite
	// Doubling the growth keeps the number of calls logarithmic in it.
	request.RequiredBytes, request.ExtraBytes = byteCount, byteCount
	if byteCount > request.BaseBytes {
		request.ExtraBytes -= request.BaseBytes
	}
	response, err := retryDuringOutage(ctx, r.store, func() (*namespacepb.ReserveResponse, error) {
		return r.store.options.Metadata.Reserve(ctx, request)
	})
	if err != nil {
		return describeLostVersion(err, base)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.acceptedBytes, r.mu.grantedBytes, r.mu.isRecorded = byteCount, response.GrantedBytes, response.IsRecorded
	r.mu.isRewrite, r.mu.isRewriteAdmitted = r.mu.isRewrite || beginsRewrite, r.mu.isRewriteAdmitted || beginsRewrite
	r.scheduleRenewalLocked(renewalPeriod)
	return nil
}

func (r *reservation) acceptWithinGrant(byteCount int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if byteCount > r.mu.grantedBytes {
		return false
	}
	r.acceptLocked(byteCount)
	return true
}

// acceptUnconditionally is accept for bytes that can no longer be refused.
func (r *reservation) acceptUnconditionally(byteCount int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.acceptLocked(byteCount)
}

func (r *reservation) acceptLocked(byteCount int64) {
	r.mu.acceptedBytes = max(r.mu.acceptedBytes, byteCount)
	r.mu.grantedBytes = max(r.mu.grantedBytes, byteCount)
	if r.mu.renewalTime.IsZero() && r.needsRecordLocked() {
		r.scheduleRenewalLocked(renewalPeriod)
	}
}

// markRewrite notes the first change since the base that is not an append.
func (r *reservation) markRewrite() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.mu.isRewrite {
		r.mu.isRewrite = true
		r.dropRecordedGrantLocked()
	}
	r.acceptLocked(0)
}

// dropRecordedGrantLocked lowers grantedBytes to what is valid without a record on the shard.
func (r *reservation) dropRecordedGrantLocked() {
	if r.mu.isRewrite && r.mu.base.isInProject {
		r.mu.grantedBytes = max(min(r.mu.grantedBytes, r.mu.base.growthGrantBytes), r.mu.acceptedBytes)
	}
}

// preallocate is like accept, but the promise outlasts saves.
func (r *reservation) preallocate(ctx context.Context, byteCount int64) error {
	if err := r.accept(ctx, byteCount); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.preallocatedBytes = max(r.mu.preallocatedBytes, byteCount)
	return nil
}

func (r *reservation) getPreallocatedBytes() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mu.preallocatedBytes
}

// truncate lets the next renewal return the quota beyond size.
func (r *reservation) truncate(size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	isShrinking := size < r.mu.acceptedBytes
	r.mu.acceptedBytes, r.mu.preallocatedBytes = min(r.mu.acceptedBytes, size), min(r.mu.preallocatedBytes, size)
	if isShrinking {
		r.dropRecordedGrantLocked()
	}
}

// rebase adopts the grant of base, on which a working copy of acceptedBytes is now based.
func (r *reservation) rebase(base Version, acceptedBytes int64, isRewrite bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.base, r.mu.isRewrite, r.mu.isRewriteAdmitted = base, isRewrite, isRewrite && r.mu.isRewriteAdmitted
	r.mu.acceptedBytes = max(acceptedBytes, r.mu.preallocatedBytes)
	r.mu.grantedBytes = max(base.allocatedBytes+base.growthGrantBytes, r.mu.acceptedBytes)
	r.dropRecordedGrantLocked()
	if r.mu.isRecorded || r.needsRecordLocked() {
		r.scheduleRenewalLocked(0)
	}
}

// recordCommit notes that the shard ended the reservation when it published saved.
// A renewal in flight may record it again.
func (r *reservation) recordCommit(saved Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.isRewriteAdmitted = true
	if !saved.isUnlinked && r.callPermit.TryAcquire(1) {
		defer r.callPermit.Release(1)
		r.mu.isRecorded = false
	}
}

// release ends the reservation without blocking.
func (r *reservation) release() {
	r.truncate(0)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.mu.isRecorded {
		r.cancelRenewalLocked()
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		defer cancel()
		r.renew(ctx)
	}()
}

// needsRecordLocked reports whether a project's usage may lack some of acceptedBytes.
func (r *reservation) needsRecordLocked() bool {
	return (r.mu.base.isInProject || r.mu.isRecorded) && r.mu.acceptedBytes > r.getCreditedBytesLocked()
}

// getCreditedBytesLocked returns the size that a save adds nothing for, whatever other clients save meanwhile.
func (r *reservation) getCreditedBytesLocked() int64 {
	if r.mu.base.isUnlinked || r.mu.isRewrite {
		return 0
	}
	return r.mu.base.allocatedBytes
}

func (r *reservation) scheduleRenewalLocked(delay time.Duration) {
	r.mu.renewalTime = time.Now().Add(delay)
	r.store.reservations.Store(r, nil)
}

func (r *reservation) cancelRenewalLocked() {
	if !r.mu.renewalTime.IsZero() {
		r.mu.renewalTime = time.Time{}
		r.store.reservations.Delete(r)
	}
}

// beginCallLocked returns a request that records acceptedBytes and releases the rest of the grant. The caller
// holds callPermit.
func (r *reservation) beginCallLocked() *namespacepb.ReserveRequest {
	r.store.metrics.reservationCalls.Inc()
	r.mu.isRecorded, r.mu.grantedBytes = true, max(r.mu.acceptedBytes, r.getCreditedBytesLocked())
	r.scheduleRenewalLocked(renewalPeriod)
	return &namespacepb.ReserveRequest{
		Inode: uint64(r.inode), ReservationId: r.id,
		BaseBytes: r.mu.base.allocatedBytes, AcceptedBytes: r.mu.acceptedBytes, IsAppend: !r.mu.isRewrite,
	}
}

// renew records the reservation on the shard, or releases it there if it is no
// longer needed. A failed call is repeated after renewalPeriod.
func (r *reservation) renew(ctx context.Context) {
	if r.callPermit.Acquire(ctx, 1) != nil {
		return
	}
	defer r.callPermit.Release(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	request := &namespacepb.ReserveRequest{Inode: uint64(r.inode), ReservationId: r.id}
	if r.needsRecordLocked() {
		request = r.beginCallLocked()
	}
	if r.mu.isRecorded {
		r.mu.Unlock()
		response, err := r.store.options.Metadata.Reserve(ctx, request)
		r.mu.Lock()
		r.mu.isRecorded = response.GetIsRecorded() || err != nil && !isVersionLost(err)
	}
	if !r.mu.isRecorded && !r.needsRecordLocked() {
		r.cancelRenewalLocked()
	}
}

// takeRenewal reports whether a renewal is due at now, and then schedules the next one.
func (r *reservation) takeRenewal(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isDue := !r.mu.renewalTime.IsZero() && !now.Before(r.mu.renewalTime)
	if isDue {
		r.scheduleRenewalLocked(renewalPeriod)
	}
	return isDue
}

// maintainReservations renews the reservations until the store closes, and then
// releases them. No renewal waits for another, whose shard may be unavailable.
func (s *Store) maintainReservations() {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctxtime.SleepUntilTick(s.ctx, reservationCheckPeriod) {
		now := time.Now()
		calls.Go(func() { s.renewReservations(s.ctx, now, renewalPeriod) })
	}
	for r := range s.reservations.Range {
		r.(*reservation).truncate(0)
	}
	s.renewReservations(context.Background(), time.Now().Add(2*renewalPeriod), releaseTimeout)
}

// renewReservations makes the renewals that are due at now, and waits for them up to timeout.
func (s *Store) renewReservations(ctx context.Context, now time.Time, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for element := range s.reservations.Range {
		if r := element.(*reservation); r.takeRenewal(now) {
			calls.Go(func() { r.renew(ctx) })
		}
	}
	calls.Wait()
}
