package openfile

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A mapping that outlives its descriptor is saved by a Close for which munmap and exit do not wait,
// so the next job can start on another mount before the commit. They do wait for the writeback of
// the dirty pages. That writeback therefore first takes a shared lock of LOCK_CLASS_SAVE, which sets
// Attributes.HasPendingSave, and a lookup that sees this attribute waits for the lock to end.

const (
	// pendingSaveTimeout bounds the wait of a writeback for the lock, and of a lookup for its end.
	// The holder may be dead, or be writing back a mapping that stays in use.
	pendingSaveTimeout      = 5 * time.Second
	pendingSavePollInterval = 5 * time.Millisecond
	// pendingSaveLongPoll is how long one call of a lookup waits on the shard.
	pendingSaveLongPoll = time.Second
)

// saveLock is a lock of LOCK_CLASS_SAVE that this client holds or is taking.
type saveLock struct {
	// ready is closed when the lock call has returned, or after pendingSaveTimeout.
	ready <-chan struct{}
	// File.mu guards these fields.
	runningWritebackCount int
	lastWritebackTime     time.Time
}

// beginWriteback announces a pending save, if necessary, before a writeback to v. The caller must call end
// after the writeback.
func (v *View) beginWriteback(ctx context.Context) (end func()) {
	f := v.file
	held := evaluate(f, func() *saveLock {
		if f.role != roleNone || !slices.ContainsFunc(v.handles, func(h *Handle) bool { return h.isFlushed.Load() }) {
			return nil
		}
		if f.saveLock == nil {
			ctx := context.WithoutCancel(ctx)
			timeoutCtx, markReady := context.WithTimeout(ctx, pendingSaveTimeout)
			f.saveLock = &saveLock{ready: timeoutCtx.Done()}
			go f.holdSaveLock(ctx, markReady)
		}
		f.saveLock.runningWritebackCount++
		return f.saveLock
	})
	if held == nil {
		return func() {}
	}
	<-held.ready
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		held.runningWritebackCount--
		held.lastWritebackTime = time.Now()
	}
}

// holdSaveLock takes the lock that f.saveLock describes, and releases it when no save is imminent.
func (f *File) holdSaveLock(ctx context.Context, markReady func()) {
	// Each lock has its own owner, because its unlock may overlap the next lock call.
	owner := lockOwner{class: namespacepb.LockClass_LOCK_CLASS_SAVE, id: rand.Uint64()}
	meta := f.table.client.Meta
	if _, err := meta.SetLock(ctx, f.number, owner.newLock(namespacepb.LockType_LOCK_TYPE_SHARED)); err != nil {
		f.table.logger.Warn("other mounts will not wait for the save of a mapping", "inode", f.number, "error", err)
	}
	markReady()
	for !evaluate(f, f.expireSaveLockLocked) {
		time.Sleep(pendingSavePollInterval)
	}
	// A lock call that failed may have taken the lock. The client repeats an unlock that fails.
	_, _ = meta.SetLock(ctx, f.number, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK))
}

// expireSaveLockLocked clears f.saveLock, and reports true, if the mappings are saved or are still in use.
func (f *File) expireSaveLockLocked() bool {
	mayBeUnmapped := time.Since(f.saveLock.lastWritebackTime) < releaseTimeout
	isSaveImminent := func(h *Handle) bool {
		w := h.view.mapping.copy
		return w != nil && w.status.Dirty && (mayBeUnmapped || h.isClosing.Load())
	}
	if f.saveLock.runningWritebackCount > 0 || slices.ContainsFunc(f.handles, isSaveImminent) {
		return false
	}
	f.saveLock = nil
	return true
}

// waitForPendingSave observes the state after another mount's save, if a state has announced one.
func (f *File) waitForPendingSave(ctx context.Context) error {
	f.mu.Lock()
	announcingState, isLocal := f.pendingSaveState, f.saveLock != nil
	f.mu.Unlock()
	if announcingState == nil || isLocal { // WaitForReleases waits for this mount's save.
		return nil
	}
	probe, deadline := namespacepb.NewSaveLockProbe(), time.Now().Add(pendingSaveTimeout)
	for isHeld := true; isHeld && time.Now().Before(deadline); {
		conflict, err := f.table.client.Meta.GetLastingConflict(ctx, f.number, probe, pendingSaveLongPoll)
		if err != nil {
			return err
		}
		isHeld = conflict != nil
	}
	if err := f.Refresh(ctx); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pendingSaveState == announcingState {
		f.pendingSaveState = nil
	}
	return nil
}
