package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/metaclient"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

// releaseDelay is how long a non-blocking lock call waits for a conflict to end.
// The kernel sends the RELEASE that ends a flock lock after close has returned.
const releaseDelay = 25 * time.Millisecond

// lockOwner is a process for an fcntl lock, and an open file description for a
// flock lock or an open file description lock.
type lockOwner struct {
	class namespacepb.LockClass
	id    uint64
}

// mountOwner owns the lock that keeps other mounts off a sharedMemory file.
var mountOwner = lockOwner{class: namespacepb.LockClass_LOCK_CLASS_MOUNT}

// heldLock records that an owner may hold locks. The shard has the exact ranges.
type heldLock struct {
	// handle made the owner's last lock call. Its release ends the locks.
	handle *fileHandle
	// Every locked byte is in [start, end].
	start, end uint64
}

func (owner lockOwner) newLock(lockType namespacepb.LockType) *namespacepb.Lock {
	return &namespacepb.Lock{Owner: owner.id, Class: owner.class, Type: lockType, End: math.MaxInt64}
}

func toLock(input *fuse.LkIn) (lockOwner, *namespacepb.Lock) {
	owner := lockOwner{id: input.Owner}
	if input.LkFlags&fuse.LK_FLOCK != 0 {
		owner.class = namespacepb.LockClass_LOCK_CLASS_FLOCK
	}
	lock := owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)
	lock.Start, lock.End, lock.Pid = input.Lk.Start, input.Lk.End, input.Lk.Pid
	switch input.Lk.Typ {
	case syscall.F_RDLCK:
		lock.Type = namespacepb.LockType_LOCK_TYPE_SHARED
	case syscall.F_WRLCK:
		lock.Type = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	}
	return owner, lock
}

// GetLk serves F_GETLK.
func (fs *fileSystem) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n := fs.beginRequest(&input.InHeader)
	_, lock := toLock(input)
	conflict, err := fs.client.Meta.GetConflictingLock(ctx, n.inode.number, lock)
	switch {
	case err != nil:
		return fs.toStatus(err)
	case conflict == nil:
		out.Lk.Typ = syscall.F_UNLCK
	case conflict.Type == namespacepb.LockType_LOCK_TYPE_SHARED:
		out.Lk = fuse.FileLock{Typ: syscall.F_RDLCK, Start: conflict.Start, End: conflict.End, Pid: conflict.Pid}
	default:
		out.Lk = fuse.FileLock{Typ: syscall.F_WRLCK, Start: conflict.Start, End: conflict.End, Pid: conflict.Pid}
	}
	return fuse.OK
}

// SetLk serves F_SETLK, and flock with LOCK_NB.
func (fs *fileSystem) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	err := fs.setLock(ctx, input, func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(ctx, releaseDelay)
	})
	if errors.Is(err, syscall.EINTR) {
		return fuse.EAGAIN
	}
	return fs.toStatus(err)
}

// SetLkw serves the blocking lock calls, which a signal interrupts.
func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	return fs.toStatus(fs.setLock(ctx, input, func() (context.Context, context.CancelFunc) {
		return context.WithCancel(&fuse.Context{Cancel: interrupt})
	}))
}

// setLock takes, converts or releases a lock (F6). After a conflict it waits
// until the context from beginWait ends, and then fails with EINTR.
func (fs *fileSystem) setLock(ctx context.Context, input *fuse.LkIn, beginWait func() (context.Context, context.CancelFunc)) error {
	h := fs.fileHandles.get(input.Fh)
	i := h.node.inode
	owner, lock := toLock(input)
	// Giving up an exclusive lock publishes what was written under it.
	var saveErr error
	if lock.Type != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE {
		saveErr = fs.saveLockedWrites(ctx, h, owner)
	}
	if lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK {
		saveErr = cmp.Or(saveErr, fs.saveSQLiteCheckpoint(ctx, i, lock))
		i.lockMu.Lock()
		defer i.lockMu.Unlock()
		return cmp.Or(saveErr, fs.unlock(ctx, i, owner, lock))
	}
	if saveErr != nil {
		return saveErr
	}

	result, err := fs.tryLock(ctx, h, owner, lock)
	if errors.Is(err, syscall.EAGAIN) {
		waitCtx, cancel := beginWait()
		defer cancel()
		if result, err = fs.client.Meta.WaitLock(waitCtx, i.number, lock); err == nil || fserr.Is(err, fserr.Unavailable) {
			i.lockMu.Lock()
			i.recordLock(h, owner, lock)
			i.lockMu.Unlock()
		}
	}
	if err == nil {
		err = fs.confirmSQLiteLock(ctx, i, threadID(input.Pid), owner, lock)
	}
	if err != nil {
		return err
	}
	return fs.refreshLockedFile(ctx, h, owner, result)
}

// saveLockedWrites precedes the end of owner's locks, if any, through h. An fcntl
// lock may have been taken through another handle, which is saved too.
func (fs *fileSystem) saveLockedWrites(ctx context.Context, h *fileHandle, owner lockOwner) (err error) {
	i := h.node.inode
	held := i.getHeldLock(owner)
	if held == nil || i.isSharedMemory() {
		return nil
	}
	defer fs.invalidateMovedBytes(i)
	for _, handle := range slices.Compact([]*fileHandle{held.handle, h}) {
		if handle.isWritable {
			// This makes the kernel write back the dirty pages of shared mappings.
			fs.invalidatePages(handle.node, 0, 0)
			err = cmp.Or(err, handle.save(ctx))
		}
	}
	return err
}

// tryLock takes a lock without waiting. It records the lock first, because a
// call that times out may still take it.
func (fs *fileSystem) tryLock(ctx context.Context, h *fileHandle, owner lockOwner, lock *namespacepb.Lock) (metaclient.Result, error) {
	i := h.node.inode
	i.lockMu.Lock()
	defer i.lockMu.Unlock()
	if i.isSharedMemory() && i.getHeldLock(mountOwner) == nil {
		mountLock := mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
		if _, err := fs.client.Meta.SetLock(ctx, i.number, mountLock); errors.Is(err, syscall.EAGAIN) {
			fs.options.Logger.Warn("refused a lock: another mount uses this LMDB database, or SQLite database in WAL mode", "inode", i.number)
			return metaclient.Result{}, syscall.ENOLCK
		} else if err != nil {
			return metaclient.Result{}, err
		}
		i.recordLock(nil, mountOwner, mountLock)
	}
	wasHeld := i.getHeldLock(owner) != nil
	i.recordLock(h, owner, lock)
	result, err := fs.client.Meta.SetLock(ctx, i.number, lock)
	switch {
	case !errors.Is(err, syscall.EAGAIN):
	case !wasHeld:
		i.forgetLock(owner)
	case owner.class == namespacepb.LockClass_LOCK_CLASS_FLOCK:
		// As on Linux, a conversion that fails gives up the old lock. Otherwise
		// two readers that both upgrade would wait forever.
		err = cmp.Or(fs.unlock(ctx, i, owner, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)), err)
	}
	return result, err
}

// unlock releases a range of owner's locks. The caller holds i.lockMu.
func (fs *fileSystem) unlock(ctx context.Context, i *inode, owner lockOwner, lock *namespacepb.Lock) error {
	held := i.getHeldLock(owner)
	if held == nil {
		return nil
	}
	// The client repeats an unlock that times out.
	_, err := fs.client.Meta.SetLock(ctx, i.number, lock)
	if err != nil && !fserr.Is(err, fserr.Unavailable) {
		return err
	}
	if lock.Start <= held.start && held.end <= lock.End {
		i.forgetLock(owner)
	}
	if len(i.locks) == 1 && owner != mountOwner {
		return cmp.Or(err, fs.unlock(ctx, i, mountOwner, mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)))
	}
	return err
}

// releaseLocks releases all locks of the owners that isSelected accepts.
func (fs *fileSystem) releaseLocks(ctx context.Context, i *inode, isSelected func(lockOwner, *heldLock) bool) {
	i.mu.Lock()
	hasLocks := len(i.locks) > 0
	i.mu.Unlock()
	if !hasLocks {
		return
	}
	i.lockMu.Lock()
	defer i.lockMu.Unlock()
	for owner, held := range i.locks {
		if !isSelected(owner, held) {
			continue
		}
		if err := fs.unlock(ctx, i, owner, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)); err != nil {
			fs.options.Logger.Error("unlock at close failed", "inode", i.number, "error", err)
		}
	}
}

// refreshLockedFile moves a writable handle to the version that was the newest
// when it took its lock, and ties its commits to the lock's session. A read-only
// handle moves only if that version extends its own (F1).
func (fs *fileSystem) refreshLockedFile(ctx context.Context, h *fileHandle, owner lockOwner, result metaclient.Result) error {
	n, i := h.node, h.node.inode
	fs.observeState(result.ToState())
	if !h.isOnWriterNode {
		// A GETATTR that extends the node is too late for the read that sent it.
		n.lockContent()
		defer fs.unlockContent(n)
		fs.updateContent(ctx, n)
		fs.invalidateAttributes(n)
		return nil
	}
	if owner.class == namespacepb.LockClass_LOCK_CLASS_FCNTL {
		if err := fs.joinLockingCopy(ctx, n); err != nil {
			return err
		}
	}
	w := n.acquireWorkingCopy()
	defer w.release(ctx)
	w.mu.Lock()
	isChanged, err := w.rebase(ctx)
	w.mu.Unlock()
	i.mu.Lock()
	// An older session means that earlier locks were lost, which must stay visible.
	w.lockSession = cmp.Or(w.lockSession, result.Session)
	nodes := slices.Clone(w.nodes)
	i.mu.Unlock()
	for _, other := range nodes {
		// Writeback from another node's mapping has not invalidated n.
		if isChanged || other == n && !i.isSharedMemory() {
			fs.invalidatePages(other, 0, 0)
		}
	}
	return err
}

// joinLockingCopy makes n use the working copy of the mount's other fcntl lock
// users. They coordinate by byte range, so each needs the writes of the others.
func (fs *fileSystem) joinLockingCopy(ctx context.Context, n *node) error {
	i := n.inode
	own := n.acquireWorkingCopy()
	defer own.release(ctx)
	i.mu.Lock()
	if i.lockingCopy == nil {
		i.lockingCopy = own
	}
	isJoined := i.lockingCopy == own
	i.mu.Unlock()
	if isJoined {
		return nil
	}
	if err := own.save(ctx); err != nil {
		return err
	}
	i.mu.Lock()
	if i.lockingCopy == nil || i.lockingCopy.failure != nil {
		i.lockingCopy = n.workingCopy
	}
	previous := n.workingCopy
	previous.nodes = removeElement(previous.nodes, n)
	n.attachWorkingCopy(i.lockingCopy)
	i.mu.Unlock()
	previous.release(ctx)
	fs.invalidatePages(n, 0, 0)
	return nil
}

func (i *inode) isSharedMemory() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.sharedRole == sharedMemory
}

func (i *inode) getHeldLock(owner lockOwner) *heldLock {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.locks[owner]
}

// recordLock adds lock to the record of owner. The caller holds lockMu.
func (i *inode) recordLock(h *fileHandle, owner lockOwner, lock *namespacepb.Lock) {
	i.mu.Lock()
	defer i.mu.Unlock()
	held := &heldLock{handle: h, start: lock.Start, end: lock.End}
	if previous := i.locks[owner]; previous != nil {
		held.start, held.end = min(held.start, previous.start), max(held.end, previous.end)
	}
	if i.locks == nil {
		i.locks = make(map[lockOwner]*heldLock)
	}
	i.locks[owner] = held
}

// forgetLock deletes the record of owner. The caller holds lockMu.
func (i *inode) forgetLock(owner lockOwner) {
	i.mu.Lock()
	defer i.mu.Unlock()
	delete(i.locks, owner)
	for _, w := range i.copies {
		if !w.status.Dirty && !i.hasLockOn(w) {
			w.lockSession = 0
		}
	}
}

// hasLockOn reports whether a handle of w holds a lock. The caller holds mu.
func (i *inode) hasLockOn(w *workingCopy) bool {
	for _, held := range i.locks {
		if held.handle != nil && held.handle.node.workingCopy == w {
			return true
		}
	}
	return false
}
