package openfile

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A lock call succeeds only after every handle that its owner uses under the lock has moved to the newest version.
// Otherwise the owner's locks return to what they were before the call.

// lockCall is a running call of SetLock.
type lockCall struct {
	LockRequest
	handle *Handle
	// process made the call. isProcessLock is set if it is also the owner.
	process       procfs.ThreadID
	isProcessLock bool
	// isAbandoned reports whether the caller was killed. done is closed at the end of the call, which may be later.
	isAbandoned func() bool
	done        chan struct{}
	// isWritingBack is set while the call collects stores that it will save before it changes any lock.
	isWritingBack atomic.Bool

	// granted is the owner's record after the grant, or nil. addedRanges were unlocked before it, and
	// upgradedRanges had a shared lock that is now exclusive.
	granted                     *heldLock
	addedRanges, upgradedRanges filedata.RangeSet
	// mayBeUndone is set if another call of the owner has undone its grant. File.lockMu guards these four fields.
	mayBeUndone bool

	// movableHandles may move with another reader of their view, which sets wasMoved. File.mu guards both.
	movableHandles []*Handle
	wasMoved       bool
}

// beginLockCall adds a call to File.lockCalls. The caller must call its finish.
func (h *Handle) beginLockCall(ctx context.Context, request LockRequest) *lockCall {
	call := &lockCall{
		LockRequest: request, handle: h, process: procfs.FindProcess(request.Thread),
		isAbandoned: func() bool { return ctx.Err() != nil }, done: make(chan struct{}),
	}
	call.isProcessLock = request.Lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL && call.process != 0 &&
		(request.IsDescriptionLock == nil || !request.IsDescriptionLock())
	f := h.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lockCalls == nil {
		f.lockCalls = make(map[*lockCall]struct{})
	}
	f.lockCalls[call], f.hasLockUsers = struct{}{}, true
	return call
}

func (c *lockCall) finish() {
	f := c.handle.file
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.lockCalls, c)
	close(c.done)
}

// hasLockCallLocked reports whether isSelected accepts a running call of owner.
func (f *File) hasLockCallLocked(owner lockOwner, isSelected func(*lockCall) bool) bool {
	for call := range f.lockCalls {
		if getOwner(call.Lock) == owner && isSelected(call) {
			return true
		}
	}
	return false
}

func (c *lockCall) setMovableHandles(handles ...*Handle) {
	c.handle.file.mu.Lock()
	defer c.handle.file.mu.Unlock()
	c.movableHandles = handles
}

// takeLock takes or converts a lock.
func (c *lockCall) takeLock(ctx context.Context) error {
	h, f := c.handle, c.handle.file
	if err := c.claimDatabase(ctx); err != nil {
		return err
	}
	// Releasing an exclusive lock publishes what was written under it.
	if c.Lock.Type != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE {
		if err := c.saveWrites(ctx); err != nil {
			return err
		}
	}
	if c.BeginWait != nil {
		c.setMovableHandles(h) // The grant may follow the unlock of another reader of its view.
	}
	result, err := c.acquireLock(ctx)
	if err == nil {
		if err = cmp.Or(c.completeGrant(ctx, result), ctx.Err()); err == nil {
			c.keepGrant()
			return nil
		}
		err = cmp.Or(c.undoGrant(context.WithoutCancel(ctx)), err)
		if !evaluate(f, func() bool { return slices.Contains(f.handles, h) }) {
			f.table.lockHolders.removeHandle(h) // The Go API has closed h after the end of ctx.
		}
	}
	if c.setMovableHandles(); evaluate(f, func() bool { return c.wasMoved }) {
		return syscall.ESTALE
	}
	return err
}

// recordResult applies the shard's answer to the owner's record. The caller holds lockMu.
func (c *lockCall) recordResult(session ids.SessionID, err error) {
	f, owner := c.handle.file, getOwner(c.Lock)
	if err != nil {
		if fserr.Is(err, fserr.Unavailable) { // A call that has timed out may still take the lock.
			f.recordLock(c.handle, c.Lock, false)
		}
		return
	}
	previous := cmp.Or(f.getHeldLock(owner), new(heldLock))
	c.addedRanges = previous.ranges.ListGaps(getLockRange(c.Lock))
	if c.Lock.Type == namespacepb.LockType_LOCK_TYPE_EXCLUSIVE {
		c.upgradedRanges = previous.exclusive.ListGaps(getLockRange(c.Lock))
		c.upgradedRanges.RemoveAll(c.addedRanges)
	}
	f.recordLock(c.handle, c.Lock, true)
	f.updateHeldLock(owner, func(held *heldLock) {
		held.session, c.granted = cmp.Or(held.session, session), held
		held.requester = c.process
		if !c.isProcessLock {
			held.handles, held.process = []*Handle{c.handle}, 0 // Any other belongs to a closed owner with this id.
			return
		}
		held.process = c.process
		for _, h := range f.handles {
			if held.extendsToHandleLocked(h) {
				held.addHandle(h)
			}
		}
	})
}

// extendsToHandleLocked reports whether the owner is a process that uses h under its locks, although h may have
// taken none. Its read-only handles keep their version (F1), except those of SQLite.
func (held *heldLock) extendsToHandleLocked(h *Handle) bool {
	// One process of a gateway serves unrelated opens.
	if held.process == 0 || h.sharesCopy || h.isClosing.Load() {
		return false
	}
	if h.isReader {
		return h.openerProcess == held.process && held.isSQLiteConnectionLocked(h)
	}
	// Under a shared lock of a part of the file, h may be reading the rest.
	isCovered := len(held.exclusive) > 0 || held.ranges.Contains(0, max(h.copy.status.Size, 1)) ||
		h.file.role != roleNone || held.isSQLiteConnectionLocked(h)
	return isCovered && (h.openerProcess == held.process || h.getLastUser() == held.process)
}

// completeGrant checks the lock that the shard has granted with result, and moves the owner's handles.
func (c *lockCall) completeGrant(ctx context.Context, result metaclient.Result) error {
	h, f := c.handle, c.handle.file
	if c.granted.session < result.Session {
		return f.newLostLockError()
	}
	if err := f.table.lockHolders.addLock(h, c.LockRequest, result.Session); err != nil {
		return err
	}
	f.Observe(result.ToState())
	if err := cmp.Or(c.confirmVolatileClaim(ctx), f.checkSQLiteLock(ctx, c.Thread, c.Lock),
		c.checkReadOnlyIndex(ctx), c.checkHotJournal(ctx)); err != nil {
		return err
	}
	handles := evaluate(f, func() []*Handle { return c.granted.handles })
	c.setMovableHandles(handles...)
	isRangeLock := c.Lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL
	if err := h.refreshUnderLock(ctx, result.Session, isRangeLock); err != nil {
		return err
	}
	for _, other := range handles {
		if other == h {
			continue
		}
		if err := other.refreshUnderProcessLock(ctx, result.Session); err != nil && !other.isClosing.Load() {
			return err
		}
	}
	return nil
}

// refreshUnderLock moves h to the newest version after a grant in session.
func (h *Handle) refreshUnderLock(ctx context.Context, session ids.SessionID, isRangeLock bool) error {
	if h.isReader {
		return h.refreshLockedReader(ctx)
	}
	if err := h.checkCoherentMove(ctx); err != nil {
		return err
	}
	if err := h.refreshLockedWriter(ctx, session, isRangeLock); err != nil {
		return err
	}
	return h.LowerKernelSize(ctx)
}

// refreshUnderProcessLock is refreshUnderLock for a lock that the process has taken through another handle. It
// publishes no unsaved changes of a private working copy, and only a handle for updates joins File.lockingCopy.
func (h *Handle) refreshUnderProcessLock(ctx context.Context, session ids.SessionID) error {
	if evaluate(h.file, func() bool { return h.copy != h.file.lockingCopy && h.hasOwnChangesLocked() }) {
		return nil
	}
	return h.refreshUnderLock(ctx, session, needsUpdateView(h.flags))
}

// joinProcessLock puts the new handle h under the fcntl locks that its process already holds.
func (h *Handle) joinProcessLock(ctx context.Context) error {
	f := h.file
	session := evaluate(f, func() ids.SessionID {
		for _, held := range f.locks {
			if held.extendsToHandleLocked(h) {
				held.addHandle(h)
				return held.session
			}
		}
		return 0
	})
	if session == 0 || session < f.table.client.Session.ID() {
		return nil
	}
	return h.refreshUnderProcessLock(ctx, session)
}

// listSiblingCalls returns the other running lock calls of the owner, whose threads or processes share its locks.
func (c *lockCall) listSiblingCalls() (siblings []*lockCall) {
	f := c.handle.file
	f.mu.Lock()
	defer f.mu.Unlock()
	for call := range f.lockCalls {
		if call != c && getOwner(call.Lock) == getOwner(c.Lock) {
			siblings = append(siblings, call)
		}
	}
	return siblings
}

// keepGrant keeps the failure of a sibling call from releasing the range of c.
func (c *lockCall) keepGrant() {
	siblings := c.listSiblingCalls()
	if len(siblings) == 0 {
		return
	}
	c.handle.file.lockMu.Lock()
	defer c.handle.file.lockMu.Unlock()
	for _, sibling := range siblings {
		sibling.excludeFromUndo(c.Lock)
	}
}

// excludeFromUndo makes undoGrant leave lock in force. The caller holds lockMu.
func (c *lockCall) excludeFromUndo(lock *namespacepb.Lock) {
	c.addedRanges.Remove(getLockRange(lock))
	if lock.Type == namespacepb.LockType_LOCK_TYPE_EXCLUSIVE {
		c.upgradedRanges.Remove(getLockRange(lock))
	}
}

// undoGrant releases what the call has added to the owner's locks, unless those have ended.
func (c *lockCall) undoGrant(ctx context.Context) (err error) {
	f, owner := c.handle.file, getOwner(c.Lock)
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	if !f.isLockCurrent(owner, c.granted) {
		return nil
	}
	c.granted = nil
	for _, sibling := range c.listSiblingCalls() {
		if sibling.mayBeUndone = true; sibling.granted != nil {
			c.excludeFromUndo(sibling.Lock)
		}
	}
	for _, upgraded := range c.upgradedRanges {
		shared := owner.newRangeLock(namespacepb.LockType_LOCK_TYPE_SHARED, upgraded)
		_, downgradeErr := f.table.client.Meta.SetLock(ctx, f.number, shared)
		f.recordLock(c.handle, shared, true)
		err = cmp.Or(err, downgradeErr)
	}
	for _, added := range c.addedRanges {
		err = cmp.Or(err, f.unlock(ctx, owner.newRangeLock(namespacepb.LockType_LOCK_TYPE_UNLOCK, added)))
	}
	return err
}
