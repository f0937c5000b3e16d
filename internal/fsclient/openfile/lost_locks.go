package openfile

import (
	"cmp"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fence"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// lockHolders connects the handles of a table to package fence. The zero value is ready.
type lockHolders struct{ fence.LockHolders }

// fencedHandle implements fence.Handle.
type fencedHandle struct{ *Handle }

func (h fencedHandle) GetFlags() int   { return h.flags }
func (h fencedHandle) IsFlushed() bool { return h.isFlushed.Load() }

func (h fencedHandle) HasRecordedDescendant(ancestor procfs.Ancestor, threads []procfs.ThreadID) bool {
	return slices.ContainsFunc(threads, func(thread procfs.ThreadID) bool {
		return slices.Contains(h.file.table.writerAncestries.listFormerAncestors(thread), ancestor.Process) ||
			h.isRecordedOrphan(thread, ancestor)
	})
}

// addLock records that request was granted through h in session.
func (l *lockHolders) addLock(h *Handle, request LockRequest, session ids.SessionID) error {
	lock := request.Lock
	return l.AddLock(fencedHandle{h}, fence.Grant{
		Owner: fence.Owner{Class: lock.Class, ID: lock.Owner}, Session: session,
		Thread: request.Thread, Opener: h.opener,
		StoredOwnerID: h.file.table.client.Meta.GetStoredOwner(h.file.number, lock),
		IsDescriptionLock: func() bool {
			return lock.Class == namespacepb.LockClass_LOCK_CLASS_FLOCK ||
				request.IsDescriptionLock != nil && request.IsDescriptionLock()
		},
	})
}

func (l *lockHolders) removeOwner(handles []*Handle, owner lockOwner, session ids.SessionID) {
	fenced := make([]fence.Handle, len(handles))
	for index, h := range handles {
		fenced[index] = fencedHandle{h}
	}
	l.RemoveOwner(fenced, fence.Owner{Class: owner.class, ID: owner.id}, session)
}

func (l *lockHolders) removeHandle(h *Handle) {
	l.Registry.RemoveWriter(fencedHandle{h})
	if h.hasRequestedLock.Load() {
		l.RemoveHandle(fencedHandle{h})
	}
}

// admitEditor checks for a lost lock before thread edits w through h. thread is 0 for a writeback. A refusal
// fails the next save too, which would otherwise publish the edits before it, unless that save has only the
// changes of other handles. The caller holds w.mu.
func (w *workingCopy) admitEditor(h *Handle, thread procfs.ThreadID) error {
	f, ctx := w.file, procfs.WithThreads(context.Background(), cmp.Or(thread, h.openerProcess))
	err := f.table.lockHolders.CheckEdit(ctx, f.table.client.Session.ID())
	if err == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	isShared := slices.ContainsFunc(f.handles, func(other *Handle) bool { return other != h && other.copy == w })
	if thread == 0 || !isShared || h.hasOwnChangesLocked() {
		w.failure, w.preview = err, nil
	}
	return err
}
