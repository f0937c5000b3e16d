package openfile

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A page cache cannot span machines, so a mount claims a file whose writers share one. The claim is an exclusive lock
// of mountOwner, under which the shard refuses the commits of other sessions. It lasts for as long as the file has a
// handle that has made it, or any other lock on this mount.

const maxClaimPollInterval = 5 * time.Second

// mountOwner owns the claim.
var mountOwner = lockOwner{class: namespacepb.LockClass_LOCK_CLASS_MOUNT}

// claimedFiles maps the directoryEntry of each claimed file of a database to its *File.
type claimedFiles struct {
	sync.Map
	count atomic.Int64
}

// isCoordinatingDatabase reports whether the file is in use as a database's shared memory. No other
// mount reads it then, so its frequent unlocks need not save it.
func (f *File) isCoordinatingDatabase() bool {
	return evaluate(f, func() bool { return f.locks[mountOwner] != nil && f.sharing.isVolatile })
}

// hasMountLockLocked reports whether the mount has made a claim in its present session.
func (f *File) hasMountLockLocked() bool {
	held := f.locks[mountOwner]
	return held != nil && held.session >= f.table.client.Session.ID()
}

func (h *Handle) claimsAtOpen() bool {
	return h.IsWritable() && (h.sharing == applications.SharedWithClaim || h.sharing == applications.SharedAfterWait)
}

// claimAtOpen makes the claim that the sharing of the new handle h requires. After any error of that open, the caller
// must call releaseClaimOfFailedOpen.
func (h *Handle) claimAtOpen(ctx context.Context) error {
	for intervals := backoff.New(CloseDelay, maxClaimPollInterval); h.claimsAtOpen(); {
		err := h.claimUntilClose(ctx)
		switch {
		case !errors.Is(err, syscall.ENOLCK):
			return err
		case h.sharing != applications.SharedAfterWait:
			return syscall.EBUSY
		case !ctxtime.Sleep(ctx, intervals.Next()):
			return ctx.Err()
		}
	}
	return nil
}

func (h *Handle) releaseClaimOfFailedOpen(ctx context.Context) {
	if h.hasClaim.Load() { // The client repeats an unlock that fails.
		_ = h.file.releaseLocks(ctx, func(_ lockOwner, held *heldLock) bool { return held.handle == h })
		h.file.table.lockHolders.removeHandle(h)
	}
}

// claimUntilClose holds the claim until the Close of h.
func (h *Handle) claimUntilClose(ctx context.Context) error {
	f := h.file
	h.hasRequestedLock.Store(true)
	// The record of this lock keeps that of mountOwner. The shard has only the latter.
	lock := lockOwner{class: mountOwner.class, id: rand.Uint64() | 1}.newLock(namespacepb.LockType_LOCK_TYPE_SHARED)
	f.lockMu.Lock()
	if _, err := f.acquireClaim(ctx); err != nil {
		defer f.lockMu.Unlock()
		return cmp.Or(f.releaseUnusedClaim(ctx), err)
	}
	f.recordLock(h, lock, true)
	session := f.getHeldLock(mountOwner).session
	f.lockMu.Unlock()
	h.hasClaim.Store(true)
	return f.table.lockHolders.addLock(h, LockRequest{Lock: mountOwner.newLock(lock.Type), Thread: h.opener}, session)
}

// findLockRule returns the rule that the call matches, if its IsVolatile is isVolatile.
func (c *lockCall) findLockRule(isVolatile bool) *applications.LockRule {
	f := c.handle.file
	if rule := applications.FindLockRule(f.getEntry().name, c.Lock); rule != nil && rule.IsVolatile == isVolatile &&
		f.GetState().Attributes.Size >= rule.MinBytes {
		return rule
	}
	return nil
}

// claimDatabase is claimUntilClose before a lock of a database whose stores no lock covers.
func (c *lockCall) claimDatabase(ctx context.Context) error {
	h, f := c.handle, c.handle.file
	rule := c.findLockRule(false)
	if rule == nil || !h.IsWritable() || h.hasClaim.Load() || f.lacksLockRuleMagic.Load() {
		return nil
	}
	// An unreadable header must not fail other programs' locks. The database itself cannot continue without it.
	readCtx, cancel := context.WithTimeout(ctx, optionalMagicTimeout)
	defer cancel()
	if isDatabase, err := f.hasMagic(readCtx, rule.Magic); !isDatabase {
		f.lacksLockRuleMagic.Store(err == nil)
		return nil
	}
	if err := h.joinDatabaseView(); err != nil {
		return err
	}
	return h.claimUntilClose(ctx)
}

// confirmVolatileClaim repeats claimVolatileFile after the grant. A waiting call does not keep the claim, and the
// previous holder of the granted lock may have created a database.
func (c *lockCall) confirmVolatileClaim(ctx context.Context) error {
	if c.findLockRule(true) == nil {
		return nil
	}
	c.handle.file.lockMu.Lock()
	defer c.handle.file.lockMu.Unlock()
	return c.claimVolatileFile(ctx)
}

// claimVolatileFile claims a database's shared memory if the call locks it. It fails with ENOLCK if another mount uses
// that database. The caller holds lockMu.
func (c *lockCall) claimVolatileFile(ctx context.Context) error {
	f, rule := c.handle.file, c.findLockRule(true)
	if rule == nil {
		return nil
	}
	if rule.Magic.Bytes != "" && !f.isCoordinatingDatabase() {
		if isDatabase, err := f.hasMagic(ctx, rule.Magic); !isDatabase {
			return err
		}
	}
	if f.getHeldLock(getOwner(c.Lock)) == nil {
		if err := c.checkEarlierMountAtLock(ctx); err != nil {
			return err
		}
	}
	if rule.IsInitializedUnderLock && c.handle.wasRefusedClaim && c.Lock.Type == namespacepb.LockType_LOCK_TYPE_SHARED {
		return syscall.ENOLCK // The other mount may have ended its claim since, and left an outdated file.
	}
	isNew, err := f.acquireClaim(ctx)
	if c.handle.wasRefusedClaim = err != nil; err != nil {
		return err
	}
	f.mu.Lock()
	f.sharing.isVolatile = true
	f.mu.Unlock()
	if err = c.handle.joinDatabaseView(); err == nil && isNew {
		err = c.takeOverSQLiteDatabase(ctx)
	}
	if err != nil && isNew {
		return cmp.Or(f.releaseClaim(ctx), err)
	}
	return err
}

// joinDatabaseView makes the view of h the one that later opens of the database get. It fails with ESTALE if h could
// map other pages than the database's present users on this mount.
func (h *Handle) joinDatabaseView() error {
	f, v := h.file, h.view
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case h.isReader || h.usesDirectIO || v == f.sharing.view:
		return nil
	case !f.hasCoherentHandlesLocked():
		v.makeCoherentLocked(applications.SharedAfterLock)
		return nil
	default:
		f.table.logger.Warn("refused a descriptor that shares no memory with the database's other users; open it again",
			"inode", f.number, "name", f.getEntry().name)
		return syscall.ESTALE
	}
}

// acquireClaim reports whether it has made a new claim. It fails with ENOLCK if another mount has one, or if that of
// this mount was lost. The caller holds lockMu.
func (f *File) acquireClaim(ctx context.Context) (isNew bool, _ error) {
	if held := f.getHeldLock(mountOwner); held != nil {
		if held.session < f.table.client.Session.ID() {
			return false, f.refuseClaim("other processes opened it before a session expired; close it in those")
		}
		return false, nil
	}
	lock, meta := mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE), f.table.client.Meta
	result, err := meta.SetLock(ctx, f.number, lock)
	if errors.Is(err, syscall.EAGAIN) {
		// The other mount's last user may have closed the file already.
		if _, err = meta.GetConflictAfterCloses(ctx, f.number, lock, releaseTimeout); err == nil {
			result, err = meta.SetLock(ctx, f.number, lock)
		}
	}
	if errors.Is(err, syscall.EAGAIN) {
		return false, f.refuseClaim("another mount uses it; close it there, or run its writers on one machine")
	}
	if err == nil || fserr.Is(err, fserr.Unavailable) {
		f.recordLock(nil, lock, err == nil)
		f.updateHeldLock(mountOwner, func(held *heldLock) { held.session = result.Session })
	}
	if fserr.Is(err, fserr.Unavailable) { // The call may still take the lock. The client repeats an unlock that fails.
		_ = f.releaseClaim(ctx)
	}
	if err == nil {
		f.Observe(result.ToState())
		f.setClaimedEntry(new(f.getEntry()))
	}
	return err == nil, err
}

// setClaimedEntry replaces the key of the file in Table.claimedFiles. entry may be nil.
func (f *File) setClaimedEntry(entry *directoryEntry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	claimed, state := &f.table.claimedFiles, &f.sharing
	if state.claimedEntry != nil {
		claimed.CompareAndDelete(*state.claimedEntry, f)
		claimed.count.Add(-1)
	}
	if state.claimedEntry = nil; entry != nil && !state.isInSharedDirectory {
		state.claimedEntry = entry
		claimed.count.Add(1)
		claimed.Store(*entry, f)
	}
}

func (f *File) refuseClaim(reason string) error {
	f.table.logger.Warn("refused access to a file that one mount at a time may write",
		"inode", f.number, "name", f.getEntry().name, "reason", reason)
	return syscall.ENOLCK
}

// releaseUnusedClaim ends the claim if no other lock remains. The caller holds lockMu.
func (f *File) releaseUnusedClaim(ctx context.Context) error {
	if len(f.locks) != 1 || f.locks[mountOwner] == nil {
		return nil
	}
	f.saveSQLiteLog(context.WithoutCancel(ctx))
	return f.releaseClaim(ctx)
}

func (f *File) releaseClaim(ctx context.Context) error {
	f.setClaimedEntry(nil)
	return f.unlock(ctx, mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK))
}
