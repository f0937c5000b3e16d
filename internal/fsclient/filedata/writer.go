package filedata

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

// Writer is a working copy (F2). It is safe for concurrent use. After a failed
// upload or save, every mutation and Save fails with the same error (F3).
//
// Lock order: operationMu, mu, and then the locks of the store.
type Writer struct {
	// user is the fairqueue.User of the last write, or else of the open.
	user        atomic.Uint32
	store       *Store
	reservation *reservation
	readAhead   readAhead
	isUsed      atomic.Bool
	// hasReadBase is set by RecordRead, until the next save.
	hasReadBase atomic.Bool

	// operationMu serializes mutations and saves, and is held across I/O.
	operationMu sync.Mutex
	// fullDeadline is zero until a write finds the cluster full, and untrimmedBytes
	// counts the writes since trimOverlay. operationMu guards both.
	fullDeadline   time.Time
	untrimmedBytes int64

	// mu guards the fields below and the blocks of content. It is never held
	// across I/O, so reads, stat and the flushing of buffers by other writers
	// proceed during a save.
	mu      sync.RWMutex
	content content
	// version is content.base.Version, which outlives Close.
	version Version
	changes changeSummary
	history writeHistory
	// reservedRanges has the ranges whose quota is preallocated. A change also needs operationMu.
	reservedRanges RangeSet
	// replacedBaseBytes is a lower bound on the data of the base that changes have replaced or removed.
	replacedBaseBytes int64
	// isShared is the last argument of SetShared.
	isShared bool
	// hasMappedStores is set by the first WriteBack, and outlasts saves.
	hasMappedStores bool
	// liveView is the view of the readers that follow content, or nil.
	liveView *view
	// isMapped is set by MarkMapped. replacedContent is nil, or the result of the next TakeReplacedContent.
	isMapped        bool
	replacedContent *view
	// buffers has the block that is still growing, per chunk start.
	buffers map[int64]*dirtyBuffer
	// lastWriteEnd and isStreaming recognize a sequential writer.
	lastWriteEnd int64
	isStreaming  bool
	// uploadingBytes is the memory of the sealed blocks that are not stored yet.
	uploadingBytes watch.Value[int64]
	err            error
}

// changeSummary describes the changes since the base. The zero value is none.
type changeSummary struct {
	isDirty    bool
	modifyTime int64
	// isInHistory is set from SaveToHistory until the next change.
	isInHistory bool
	// overwritesBase is set if a byte of the base was overwritten or truncated.
	overwritesBase bool
	// hasPositionalChange is set by any change but an Append.
	hasPositionalChange bool
	// truncatedSize is the size of the last truncation that did not extend the file, or 0.
	truncatedSize int64
	// isSizedFirst is set if that truncation preceded all writes since the open.
	isSizedFirst bool
	// repackedRanges are the parts of the overlay that only repeat data of the base.
	repackedRanges RangeSet
	// refusal is the error of a write that was refused among these changes, or nil.
	refusal error
}

// Status is the state of a working copy.
type Status struct {
	// Base is the version that was last opened, followed or saved.
	Base Version
	Size int64
	// ModifyTime is the hybrid clock's reading at the last unsaved change.
	ModifyTime int64
	// Dirty is set if Save has anything to commit.
	Dirty bool
	// Used is set once the working copy was read or changed (F2).
	Used bool
	// ExtendsBase is set if no byte of Base was overwritten or truncated (F5).
	ExtendsBase bool
	// HasPositionalChange is set if Save would replace the newest version instead
	// of appending to it (F4).
	HasPositionalChange bool
	// HasOnlyTruncation is set if the changes leave a shorter prefix of Base, or no byte.
	HasOnlyTruncation bool
	// HasOnlyExtension is set if the changes only add a hole to the end of Base.
	HasOnlyExtension bool
	// HasFailed is set if the changes can no longer be saved.
	HasFailed bool
	// IsTruncator is set if the writer has used O_TRUNC, or truncated a nonempty file to 0.
	IsTruncator bool
}

// OpenWriter returns a clean working copy of version. It fails like OpenReader.
func (s *Store) OpenWriter(ctx context.Context, version Version) (*Writer, error) {
	opened, err := s.openVersionAtEpoch(ctx, version)
	if err != nil {
		return nil, err
	}
	return s.newWriter(ctx, opened), nil
}

// OpenBaseWriter returns a clean working copy of the base of w, without any I/O.
func (w *Writer) OpenBaseWriter(ctx context.Context) *Writer {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.store.newWriter(ctx, w.content.base.retain())
}

// newWriter takes ownership of base.
func (s *Store) newWriter(ctx context.Context, base *openVersion) *Writer {
	w := &Writer{store: s, reservation: s.newReservation(base.Inode), buffers: make(map[int64]*dirtyBuffer)}
	w.recordUser(ctx)
	w.resetLocked(base, false)
	w.history = newWriteHistory(base.Version)
	return w
}

// GetStatus returns the state of the working copy without waiting for I/O.
func (w *Writer) GetStatus() Status {
	w.mu.RLock()
	defer w.mu.RUnlock()
	c := &w.content
	isPrefix := c.size == c.keepSize && c.size < w.version.Size && c.overlay.dataBytes == 0
	return Status{
		Base:                w.version,
		Size:                w.content.size,
		ModifyTime:          w.changes.modifyTime,
		Dirty:               w.changes.isDirty,
		HasFailed:           w.err != nil,
		Used:                w.isUsed.Load(),
		ExtendsBase:         !w.changes.overwritesBase,
		HasPositionalChange: w.changes.hasPositionalChange,
		HasOnlyTruncation:   w.changes.isDirty && (w.content.size == 0 || isPrefix),
		HasOnlyExtension:    !w.changes.overwritesBase && c.size > w.version.Size && c.overlay.dataBytes == 0,
		IsTruncator:         w.history.isTruncator,
	}
}

func (w *Writer) takeLayout(request layoutRequest) (layout, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.content.takeLayout(request)
}

// ReadAt reads the working copy, like Reader.ReadAt.
func (w *Writer) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	borrowed, err := w.BorrowAt(ctx, buffer, offset)
	return copyAndRelease(buffer, borrowed), err
}

// BorrowAt is like Reader.BorrowAt.
func (w *Writer) BorrowAt(ctx context.Context, buffer []byte, offset int64) (BorrowedBytes, error) {
	w.isUsed.Store(true)
	w.readAhead.prefetch(ctx, w.store.options.Cache, w, offset, int64(len(buffer)))
	return w.store.borrowRange(ctx, w, buffer, offset)
}

// SeekData is like Reader.SeekData. Unsaved bytes are data.
func (w *Writer) SeekData(ctx context.Context, offset int64) (int64, error) {
	return seekData(ctx, w, offset)
}

// SeekHole is like Reader.SeekHole.
func (w *Writer) SeekHole(ctx context.Context, offset int64) (int64, error) {
	return seekHole(ctx, w, offset)
}

// WriteAt copies data to offset. It blocks while the store's write buffers are full.
// A lack of quota or space refuses data as a whole, as admission.go describes.
func (w *Writer) WriteAt(ctx context.Context, data []byte, offset int64) error {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	return w.admitAndWrite(ctx, data, offset, changePositional)
}

// Append writes data at the end. If all changes since the last save were
// appends, Save adds them to the newest version, whoever saved it (F4).
func (w *Writer) Append(ctx context.Context, data []byte) error {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	return w.admitAndWrite(ctx, data, w.GetStatus().Size, changeAppend)
}

// Truncate sets the size, and makes the working copy dirty (F3).
func (w *Writer) Truncate(ctx context.Context, size int64) error {
	if err := checkRange(size, 0); err != nil {
		return err
	}
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	if err := w.admitRemoval(ctx, size, w.GetStatus().Size-size, size); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return w.err
	}
	w.recordChangeLocked(size, math.MaxInt64, changePositional)
	if size == 0 && w.version.Size == 0 && !w.history.isTruncator {
		w.history.hasTruncatedEmptyVersion = true
	}
	if size <= w.content.size {
		w.changes.truncatedSize, w.changes.isSizedFirst = size, !w.history.hasWrite
		if size == 0 && w.content.size > 0 {
			w.history.recordTruncationToZero()
		}
		w.history.savedRanges.Remove(size, math.MaxInt64)
	}
	w.content.overlay.removeRange(size, w.content.size)
	w.content.size, w.content.keepSize = size, min(size, w.content.keepSize)
	w.reservation.truncate(size)
	w.reservedRanges.Remove(size, max(size, w.reservedRanges.GetEnd()))
	return nil
}

// PunchHole zeroes a range without changing the size.
func (w *Writer) PunchHole(ctx context.Context, offset, length int64) error {
	if err := checkRange(offset, length); err != nil {
		return err
	}
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	if length = min(length, w.GetStatus().Size-offset); length <= 0 {
		return w.getError()
	}
	return w.insertHole(ctx, offset, length)
}

// insertHole overwrites a range, which may be past the end, with a hole. The caller holds operationMu.
func (w *Writer) insertHole(ctx context.Context, offset, length int64) error {
	if err := w.admitRemoval(ctx, offset, length, math.MaxInt64); err != nil {
		return err
	}
	return w.insertExtent(extent{offset: offset, length: length})
}

// insertExtent overwrites a range with a hole or a stored block. The caller
// holds operationMu.
func (w *Writer) insertExtent(inserted extent) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return w.err
	}
	w.recordChangeLocked(inserted.offset, inserted.end(), changePositional)
	if inserted.source == nil && inserted.offset >= w.content.keepSize {
		w.content.overlay.removeRange(inserted.offset, inserted.end())
	} else {
		w.content.overlay.insertExtent(inserted)
	}
	w.content.size = max(w.content.size, inserted.end())
	return nil
}

// changeKind says why bytes enter the overlay.
type changeKind int

const (
	changePositional changeKind = iota
	changeAppend
)

// recordChangeLocked marks the writer as dirty. Call it before any change of the bytes in [offset, end).
// For a truncation, end is math.MaxInt64.
func (w *Writer) recordChangeLocked(offset, end int64, kind changeKind) {
	w.changes.repackedRanges.Remove(offset, end)
	if offset < w.content.size {
		w.detachLiveViewLocked()
	}
	w.isUsed.Store(true)
	w.history.hasWrite = w.history.hasWrite || end != math.MaxInt64
	w.changes.isDirty, w.changes.isInHistory = true, false
	w.changes.modifyTime = w.store.options.Clock.Now()
	w.changes.overwritesBase = w.changes.overwritesBase || offset < w.version.Size
	if kind == changePositional && !w.changes.hasPositionalChange {
		w.changes.hasPositionalChange = true
		w.reservation.markRewrite()
	}
}

// Rebase moves a clean working copy to newer (F2, F6), and reports whether the
// working copy is now based on newer or on a later version. A dirty working
// copy does not move.
func (w *Writer) Rebase(ctx context.Context, newer Version) (bool, error) {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	status := w.GetStatus()
	if newer.Inode != status.Base.Inode {
		return false, fserr.New(fserr.Invalid, "rebase a working copy of inode %d onto inode %d",
			status.Base.Inode, newer.Inode)
	}
	if isCurrent := newer.ID <= status.Base.ID; isCurrent || status.Dirty {
		return isCurrent, nil
	}
	opened, err := w.store.openVersionAtEpoch(ctx, newer)
	if err != nil {
		return false, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		opened.release()
		return false, w.err
	}
	w.keepReplacedContentLocked()
	w.resetLocked(opened, newer.Extends(status.Base))
	w.history = newWriteHistory(newer)
	return true, nil
}

// resetLocked makes the working copy a clean copy of version. keepsBytes says
// that version has all of the current bytes, so the live view stays attached.
func (w *Writer) resetLocked(version *openVersion, keepsBytes bool) {
	if !keepsBytes {
		w.detachLiveViewLocked()
	}
	w.content.reset(version)
	w.version, w.changes = version.Version, changeSummary{}
	w.rebaseReservationLocked()
}

// OpenReader returns a reader of the working copy that grows with it for as
// long as it is only extended, and never sees a later overwrite (F5). The
// reader may outlive the writer. Unsaved appends move in it if their save follows another client's.
func (w *Writer) OpenReader() *Reader {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.liveView == nil {
		w.liveView = &view{mu: &w.mu, content: &w.content, isLive: true}
	}
	w.liveView.readerCount++
	return &Reader{store: w.store, readAhead: &w.readAhead, view: w.liveView}
}

// detachLiveViewLocked leaves the readers of liveView with a clone of the content.
func (w *Writer) detachLiveViewLocked() {
	if liveView := w.liveView; liveView != nil && liveView.readerCount > 0 && w.content.base != nil {
		w.sealAllBuffersLocked()
		liveView.content, liveView.isLive = w.content.clone(), false
	}
	w.liveView = nil
}

func (w *Writer) getError() error {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.err
}

// failLocked makes err the result of all later mutations. It logs the loss,
// because shells and many programs ignore the result of close.
func (w *Writer) failLocked(err error) {
	if errors.Is(err, syscall.ESTALE) {
		// An expired session loses blocks and versions alike. Both give EIO.
		err = fserr.New(fserr.NotFound, "the base of the changes was reclaimed: %v", err)
	}
	if w.err == nil {
		w.err = err
		w.store.metrics.failedWriters.Inc()
		w.store.options.Logger.Error("changes to a file cannot be saved", "inode", w.version.Inode, "error", err)
	}
}

// Close discards unsaved changes and releases the writer. It waits only for a
// call in progress. Further calls do nothing.
func (w *Writer) Close() {
	w.readAhead.endScans(w.store.options.Cache)
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.detachLiveViewLocked()
	for _, buffer := range w.buffers {
		w.discardBufferLocked(buffer)
	}
	w.content.release()
	w.reservation.release()
	if w.err == nil {
		w.err = fserr.FromErrno(syscall.EBADF)
	}
}
