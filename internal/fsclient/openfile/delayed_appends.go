package openfile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A killed job may be resumed on another mount before its orphaned appends are saved. It would then write those bytes
// again. So its exit waits for a lock that announces them, as pending_save.go describes, and other mounts order their
// calls against that save:
//
//   - A lookup waits for it, until pendingSaveTimeout after the kill.
//   - A stat by name waits for up to client.timeout, and then fails. Unlike a lookup, it blocks no directory.
//   - An open without O_TRUNC waits for up to client.timeout.
//   - An open with O_APPEND drops it instead of waiting if the mount has already reported the size without those bytes.
//
// Any other orphaned change of the size counts as an append here.
//
// The announcement ends with any other writer's save, after which no job can resume at the old size. If it ends
// with its session instead, the appends are dropped.

// delayedAppendPollInterval is how often a mount with an announced append looks for another writer's save.
const delayedAppendPollInterval = 500 * time.Millisecond

// delayedAppendState holds the fields of a File for those rules. File.mu guards them.
type delayedAppendState struct {
	// announcementCount is the number of this mount's announcements.
	announcementCount int
	// The next two fields apply to the version versionID, and to the announcement of session unless that is 0.
	versionID, session uint64
	// isSizeReported is set if a call may have returned a size that omits another mount's announced append.
	isSizeReported bool
	// waitStart is when a call first waited for that append, or the zero value.
	waitStart time.Time
}

// mayBeResumedLocked reports whether a job that continues at the file's size would depend on the changes of w.
func (w *workingCopy) mayBeResumedLocked() bool {
	return w.hasOnlyAppendsLocked() || w.status.Dirty && w.failure == nil && w.status.Size != w.status.Base.Size &&
		w.lockSession == 0 && w.file.role == roleNone && !w.hasMappedStoresLocked()
}

// announceDelayedAppend announces such an orphaned save until done is closed. ready is that of holdLock.
func (f *File) announceDelayedAppend(done <-chan struct{}) (ready <-chan struct{}) {
	f.mu.Lock()
	f.delayedAppend.announcementCount++
	f.delayedAppend.waitStart = time.Time{}
	f.mu.Unlock()
	ctx, endAnnouncement := context.WithCancel(context.Background())
	go func() {
		select {
		case <-done:
			endAnnouncement()
		case <-ctx.Done():
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.delayedAppend.announcementCount--
	}()
	endAtRemoteSave := func() {
		defer endAnnouncement()
		f.waitForRemoteSave(ctx, evaluate(f, f.getNewestIDLocked))
	}
	return f.holdLock(ctx, namespacepb.LockClass_LOCK_CLASS_SAVE, delayedAppendPid, func() {
		go endAtRemoteSave()
		select {
		case <-ctx.Done():
		case <-time.After(pendingSaveTimeout):
			<-f.holdLock(ctx, namespacepb.LockClass_LOCK_CLASS_MAPPING, delayedAppendPid, func() { <-ctx.Done() })
		}
	})
}

// waitForRemoteSave returns when ctx ends, or another client has saved a version after knownID.
func (f *File) waitForRemoteSave(ctx context.Context, knownID uint64) {
	for polledID := knownID; ; polledID = evaluate(f, f.getNewestIDLocked) {
		// If polledID is a commit of this mount, its response arrives meanwhile.
		select {
		case <-ctx.Done():
			return
		case <-time.After(delayedAppendPollInterval):
		}
		if evaluate(f, func() bool { return polledID > max(knownID, f.localSavedID) }) {
			return
		}
		_ = f.Refresh(ctx) // The next poll repeats it.
	}
}

// recordReportedSizeLocked runs when a call that returns the size has stopped waiting for pending saves.
func (f *File) recordReportedSizeLocked() {
	f.resetOutdatedAppendWaitLocked()
	f.delayedAppend.isSizeReported = f.pendingSaveState != nil
}

func (f *File) mayHaveRemoteSaveLocked() bool {
	return f.pendingSaveState != nil && f.delayedAppend.announcementCount == 0
}

// hasDelayedRewriteLocked reports whether this mount has announced a save whose size its own stat omits.
func (f *File) hasDelayedRewriteLocked() bool {
	return f.delayedAppend.announcementCount > 0 && slices.ContainsFunc(f.copies, func(w *workingCopy) bool {
		return w.isOrphanedLocked() && w.mayBeResumedLocked() && w.hasCurrentChangesLocked() &&
			w.status.HasPositionalChange && !w.isPreviewedLocked()
	})
}

func (f *File) mayHaveDelayedSizeLocked() bool {
	return f.mayHaveRemoteSaveLocked() || f.hasDelayedRewriteLocked()
}

// MayHaveDelayedSize reports whether a stat by name must call WaitForDelayedSize.
func (f *File) MayHaveDelayedSize() bool { return evaluate(f, f.mayHaveDelayedSizeLocked) }

// WaitForDelayedSize waits until no announced save can change the size. It fails with EIO after client.timeout.
func (f *File) WaitForDelayedSize(ctx context.Context) (hasWaited bool, _ error) {
	for wait := time.Duration(0); ctx.Err() == nil; wait = pendingSaveLongPoll {
		switch {
		case evaluate(f, f.hasDelayedRewriteLocked):
			ctxtime.Sleep(ctx, min(wait, CloseDelay))
		case !evaluate(f, f.mayHaveRemoteSaveLocked):
			return wait > 0, nil
		default:
			if pid, err := f.probeSaveLocks(ctx, wait); err != nil || pid != delayedAppendPid {
				return wait > 0, err
			}
		}
		if time.Since(evaluate(f, f.startAppendWaitLocked)) > f.table.client.Timeout {
			return true, fmt.Errorf("the changes of a killed process to inode %d were not saved within "+
				"client.timeout: %w", f.number, syscall.EIO)
		}
	}
	return false, ctx.Err()
}

// orderOpenAfterDelayedAppend waits for another mount's announced append before an open with flags, or drops it. It
// reports whether it has found a newer version.
func (f *File) orderOpenAfterDelayedAppend(ctx context.Context, flags int) (hasNewerVersion bool, err error) {
	if f.table.cache == nil || flags&syscall.O_TRUNC != 0 || !f.MayHaveDelayedSize() {
		return false, nil
	}
	knownID := evaluate(f, f.getNewestIDLocked)
	if evaluate(f, f.hasDelayedRewriteLocked) {
		_, err = f.WaitForDelayedSize(ctx)
	} else if evaluate(f, f.mayHaveRemoteSaveLocked) {
		err = f.waitForDelayedAppend(ctx, IsWritable(flags) && flags&syscall.O_APPEND != 0)
	}
	return evaluate(f, f.getNewestIDLocked) != knownID, err
}

func (f *File) waitForDelayedAppend(ctx context.Context, isAppender bool) error {
	for wait := time.Duration(0); ; wait = pendingSaveLongPoll {
		pid, err := f.probeSaveLocks(ctx, wait)
		if err != nil {
			return err
		}
		if pid == expiredSavePid && !isAppender {
			f.mu.Lock()
			f.recordReportedSizeLocked()
			f.mu.Unlock()
			return nil
		}
		if pid != delayedAppendPid && pid != expiredSavePid {
			return f.refreshAfterPendingSave(ctx, evaluate(f, f.getPendingSaveStateLocked))
		}
		isOverdue := time.Since(evaluate(f, f.startAppendWaitLocked)) > f.table.client.Timeout
		if isAppender && (isOverdue || evaluate(f, func() bool { return f.delayedAppend.isSizeReported })) {
			return f.fenceDelayedAppend(ctx)
		}
		if isOverdue {
			return nil
		}
	}
}

// resetOutdatedAppendWaitLocked clears the state of an announcement that a newer version has ended.
func (f *File) resetOutdatedAppendWaitLocked() {
	if state := &f.delayedAppend; state.versionID != f.getNewestIDLocked() {
		state.versionID, state.isSizeReported, state.waitStart = f.getNewestIDLocked(), false, time.Time{}
	}
}

// observeAnnouncement takes the result of a probe, which may be nil. It clears the state of an earlier announcement
// that has ended with its session, and so without a newer version.
func (f *File) observeAnnouncement(lock *namespacepb.Lock) {
	if lock.GetPid() != delayedAppendPid {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	state := &f.delayedAppend
	if state.session != lock.Session {
		state.isSizeReported = state.isSizeReported && state.session == 0
		state.session, state.waitStart = lock.Session, time.Time{}
	}
}

// startAppendWaitLocked returns waitStart, which it sets if necessary.
func (f *File) startAppendWaitLocked() time.Time {
	f.resetOutdatedAppendWaitLocked()
	if f.delayedAppend.waitStart.IsZero() {
		f.delayedAppend.waitStart = time.Now()
	}
	return f.delayedAppend.waitStart
}

// fenceDelayedAppend saves the newest known version again. The shard then refuses the orphaned appends, because they
// have missed a commit that is no append.
func (f *File) fenceDelayedAppend(ctx context.Context) error {
	state := f.GetState()
	version := toVersion(state)
	_, err := f.table.client.Meta.Mutate(ctx, &namespacepb.MutateRequest{
		Operation: &namespacepb.MutateRequest_Commit{Commit: &namespacepb.Commit{
			Inode: uint64(f.number), Mode: namespacepb.CommitMode_COMMIT_MODE_REPLACE, Size: uint64(version.Size),
			BaseVersion: version.ID, ExpectedVersion: &version.ID, PreservesBase: true,
			Changes: &namespacepb.AttributeChanges{MtimeNs: new(state.Attributes.MtimeNs)},
		}},
	})
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		return err
	}
	return f.Refresh(ctx)
}

// savedCopyKey has the *workingCopy in the context of the first attempt of its save.
type savedCopyKey struct{}

// checkDelayedAppend refuses the commit in ctx as a conflict if it was orphaned and announced before session.
func checkDelayedAppend(ctx context.Context, session ids.SessionID) error {
	w, isSave := ctx.Value(savedCopyKey{}).(*workingCopy)
	if isSave && evaluate(w.file, func() bool {
		return w.orphan.session < session && w.mayBeResumedLocked() && w.isSaveOrphanedLocked(ctx)
	}) {
		return syscall.EAGAIN
	}
	return nil
}
