package openfile

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile/locallocks"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// An LMDB environment with MDB_RDONLY opens the data file and then the lock file. With the CoherentViews of both, it
// works as on a local disk. It must not exclude the writers of other mounts, so on a mount without the claim the lock
// file becomes local: its bytes and fcntl locks stay in this mount. A writer that joins makes the claim.
//
// A lock file that describes another version than the reader's would make it select the wrong meta page. That reader
// gets EROFS, after which LMDB omits the file. It keeps its version, and it and its mount's writers exclude each other.

// lmdbReaderTimeout is how long a writer waits for the end of such a reader, which may be an mdb_stat.
const lmdbReaderTimeout = 2 * time.Second

// localLockFile belongs to a working copy that is never saved or rebased.
type localLockFile struct {
	locks locallocks.Table
	// dataName is the data file, and versionID its version when the lock file became local.
	dataName  string
	versionID uint64
}

// describesNewestLocked reports whether no other mount has saved data since the lock file became local.
func (l *localLockFile) describesNewestLocked(data *File) bool {
	return data.getNewestIDLocked() == max(l.versionID, data.localSavedID) ||
		slices.ContainsFunc(data.copies, func(w *workingCopy) bool {
			return w.isCommitting && w.status.Base.ID == max(l.versionID, data.localSavedID)
		})
}

// admitLMDBReader applies those rules if h is the open of a lock file by such a reader.
func (h *Handle) admitLMDBReader(ctx context.Context) error {
	reader, err := h.findLMDBReader(ctx)
	if reader == nil {
		return err
	}
	var local *localLockFile
	data, canShare := reader.file, reader.view.IsCoherent() && h.view.IsCoherent()
	if canShare {
		if local = h.makeLockFileLocal(ctx, reader); local == nil {
			// The mount's other users have the claim or are making it. Until then another mount can commit.
			if err = h.claimUntilClose(ctx); err == nil {
				err = data.Refresh(ctx)
			}
			if canShare = err == nil; !canShare && !errors.Is(err, syscall.ENOLCK) {
				return err
			}
		}
	}
	data.mu.Lock()
	defer data.mu.Unlock()
	if canShare && reader.view == data.sharing.view && reader.view.acceptsCoherentOpensLocked() &&
		(local == nil || local.describesNewestLocked(data)) {
		h.isLMDBReader = local != nil
		return nil
	}
	if slices.ContainsFunc(data.handles, (*Handle).isLMDBWriter) {
		return data.refuseClaim("an LMDB reader does not share the pages of this mount's writer; open it again")
	}
	reader.omitsLockFile = true
	return syscall.EROFS
}

// makeLockFileLocal returns nil if the lock file h has users whose locks the shard knows.
func (h *Handle) makeLockFileLocal(ctx context.Context, reader *Handle) (local *localLockFile) {
	f := h.file
	dataName := reader.file.getEntry().name
	versionID := evaluate(reader.file, func() uint64 { return reader.view.mapping.copy.status.Base.ID })
	_ = repeatWhileStale(ctx, func() error { // The result is in local.
		f.mu.Lock()
		defer f.mu.Unlock()
		lockers := slices.DeleteFunc(slices.Clone(f.handles), func(other *Handle) bool {
			return !other.hasRequestedLock.Load()
		})
		if len(lockers) == 0 && len(f.locks) == 0 {
			h.copy.local.CompareAndSwap(nil, &localLockFile{dataName: dataName, versionID: versionID})
		}
		local = h.copy.local.Load()
		if local == nil && !slices.ContainsFunc(lockers, func(other *Handle) bool { return !other.isFlushed.Load() }) {
			return syscall.ESTALE // The kernel may have queued their Close.
		}
		return nil
	})
	return local
}

// findLocalLockFile returns nil unless h uses a local lock file. A lock call must first set hasRequestedLock.
func (h *Handle) findLocalLockFile() *localLockFile {
	return evaluate(h.file, func() *localLockFile {
		if h.copy == nil {
			return nil
		}
		return h.copy.local.Load()
	})
}

// setLocalLock is SetLock for a local lock file.
func (h *Handle) setLocalLock(ctx context.Context, local *localLockFile, request LockRequest) error {
	if !h.isLMDBReader && request.Lock.Type != namespacepb.LockType_LOCK_TYPE_UNLOCK {
		if err := h.admitLMDBWriter(ctx, local); err != nil {
			return err
		}
	}
	return local.locks.SetLock(h, request.Lock, request.BeginWait)
}

// admitLMDBWriter claims the local lock file h. It fails with ENOLCK if that describes an outdated version.
func (h *Handle) admitLMDBWriter(ctx context.Context, local *localLockFile) error {
	f := h.file
	if h.isLMDBWriterAdmitted.Load() {
		return nil
	}
	if err := h.claimUntilClose(ctx); err != nil {
		return err
	}
	data, err := f.findSibling(ctx, local.dataName)
	if err != nil {
		return err
	}
	if data == nil || !evaluate(data, func() bool { return local.describesNewestLocked(data) }) {
		return f.refuseClaim("LMDB readers on this mount keep an older version; close them, or write from one machine")
	}
	h.isLMDBWriterAdmitted.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sharing.isVolatile = true
	return nil
}

// isLMDBWriter reports whether h may commit to a data file under the claim of its lock file.
func (h *Handle) isLMDBWriter() bool {
	return needsUpdateView(h.flags) && h.sharing == applications.SharedWithoutClaim && !h.isClosing.Load()
}

// findLMDBReader returns the read-only handle of the data file whose environment is opening the lock file h, or nil.
func (h *Handle) findLMDBReader(ctx context.Context) (*Handle, error) {
	f := h.file
	dataName, isLockFile := applications.FindLMDBDataName(f.getEntry().name)
	if !h.IsWritable() || !isLockFile || h.sharesCopy || h.hasClaim.Load() {
		return nil, nil
	}
	data, err := f.findSibling(ctx, dataName)
	if data == nil {
		return nil, err
	}
	reader := evaluate(data, func() *Handle {
		for _, other := range slices.Backward(data.handles) {
			if !other.IsWritable() && other.opener == h.opener && procfs.ThreadID(other.lastCloser.Load()) != h.opener {
				return other
			}
		}
		return nil
	})
	// A reader that is already mapped belongs to an earlier environment.
	if reader == nil || procfs.AreDescriptorsMapped(h.opener, uint64(data.number)) {
		return nil, nil
	}
	if isLMDB, err := data.hasMagic(ctx, applications.LMDBDataMagic); !isLMDB {
		return nil, err
	}
	return reader, nil
}

// checkLMDBWriter fails with ENOLCK if h could commit beside a reader of its mount that omits the lock file.
func (h *Handle) checkLMDBWriter(ctx context.Context) error {
	if !needsUpdateView(h.flags) {
		return nil
	}
	f, deadline := h.file, time.Now().Add(lmdbReaderTimeout)
	omitsLockFile := func(other *Handle) bool { return other.omitsLockFile && !other.isClosing.Load() }
	for evaluate(f, func() bool { return slices.ContainsFunc(f.handles, omitsLockFile) }) {
		if time.Now().After(deadline) {
			return f.refuseClaim("an LMDB reader on this mount could not see the commits; close it, and start " +
				"the writer first or move the database into a shared directory")
		}
		if !ctxtime.Sleep(ctx, CloseDelay) {
			return ctx.Err()
		}
	}
	return nil
}
