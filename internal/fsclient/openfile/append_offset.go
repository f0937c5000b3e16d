package openfile

import (
	"context"
	"slices"
)

// The kernel takes the offset of an append from its own size, before it sends a request. So the views of appenders
// get the size at which their next append will land as soon as another open changes it. A reader lease tells them
// of another mount's save before that returns.

// predictAppendOffsetLocked returns the size that w will have after the saves that precede its next append.
func (w *workingCopy) predictAppendOffsetLocked() int64 {
	f := w.file
	if w.hasOnlyAppendsLocked() && !w.isCommitting && !w.isTruncatingAppend &&
		w.status.Base.ID < f.getNewestIDLocked() {
		return int64(f.newest.Attributes.Size) + w.status.Size - w.status.Base.Size
	}
	if w.status.Dirty && !w.hasOrderedResizesLocked() {
		return w.status.Size
	}
	for _, other := range slices.Backward(f.copies) {
		if other.hasSavableExtensionLocked() || other.hasSavableAppendsLocked() && other.hasNewestBaseLocked() {
			return other.status.Size
		}
	}
	switch {
	case f.hasOtherResizesLocked(w):
		return f.order.resizedSize
	case w.canCatchUpAppendersLocked():
		return int64(f.newest.Attributes.Size)
	default:
		return w.status.Size
	}
}

// getAppendOffsetLocked returns that prediction for a view of write-only appenders, if it differs from the size of
// their working copy. Any other view needs the size of its bytes, at which reads and mappings end.
func (v *View) getAppendOffsetLocked() appendPrediction {
	if len(v.handles) == 0 || slices.ContainsFunc(v.handles, func(h *Handle) bool {
		return !h.isAppender() || h.isReadable() || h.copy != v.handles[0].copy
	}) {
		return appendPrediction{}
	}
	w := v.handles[0].copy
	if offset := w.predictAppendOffsetLocked(); offset != w.status.Size {
		return appendPrediction{offset: offset, isSet: true}
	}
	return appendPrediction{}
}

// appendPrediction is a size that the kernel must have for a view instead of that of its working copy.
type appendPrediction struct {
	offset int64
	isSet  bool
}

// applyTo returns attributes with the predicted size.
func (p appendPrediction) applyTo(attributes Attributes) Attributes {
	if p.isSet {
		attributes.Attributes = attributes.CloneVT()
		attributes.Size = uint64(p.offset)
	}
	return attributes
}

func (v *View) needsAppendOffsetLocked() bool {
	return v.getAppendOffsetLocked() != v.cache.appendPrediction
}

// sendAppendOffset gives the kernel the size of getAttributesLocked, if the prediction has changed.
func (v *View) sendAppendOffset(ctx context.Context) error {
	f := v.file
	if !evaluate(f, v.needsAppendOffsetLocked) {
		return nil
	}
	if err := v.contentMu.lock(ctx); err != nil {
		return err
	}
	f.mu.Lock()
	prediction, size := v.getAppendOffsetLocked(), int64(v.getAttributesLocked().Size)
	if v.writerCount > 0 {
		v.recordKernelSizeLocked(v.findLargestCopyLocked().status.Size)
	}
	f.mu.Unlock()
	err := v.raiseSize(ctx, size)
	if v.contentMu.unlock(); err == nil {
		err = v.lowerToCopySize(ctx)
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		v.cache.appendPrediction = prediction
	}
	return err
}

// catchUpOtherAppenders moves the appenders' copy, unless it is that of h, to a version that its mount has just saved.
// A copy that has been read moves only to an extension of its bytes. The caller must then synchronize the views.
func (f *File) catchUpOtherAppenders(ctx context.Context, h *Handle) {
	for _, w := range f.listOtherCopies(h, func(w *workingCopy) bool {
		followsResize := f.order.lastResize.id == f.getNewestIDLocked() && !w.wasRead
		return w.canCatchUpAppendersLocked() && (followsResize || toVersion(f.newest).Extends(w.status.Base)) &&
			slices.ContainsFunc(f.handles, func(other *Handle) bool { return other.copy == w && other.isAppender() })
	}) {
		w.runForOtherWriter(ctx, w.catchUpAppenders)
	}
}

// catchUpReadableAppenders moves the clean copy of read-write appenders to another mount's version, if that extends
// their bytes or they have read none. Write-only appenders need only a prediction, which waits for no save.
func (f *File) catchUpReadableAppenders(ctx context.Context) {
	canMoveLocked := func(w *workingCopy) bool {
		return !w.status.Dirty && w.isUsableLocked() && !w.hasNewestBaseLocked() &&
			(!w.wasRead || toVersion(f.newest).Extends(w.status.Base)) &&
			slices.ContainsFunc(f.handles, func(h *Handle) bool {
				return h.copy == w && h.isAppender() && h.isReadable()
			})
	}
	for _, w := range f.listOtherCopies(nil, canMoveLocked) {
		w.runForOtherWriter(ctx, func(ctx context.Context) error {
			f.mu.Lock()
			newest, canMove := f.newest, canMoveLocked(w)
			f.mu.Unlock()
			if !canMove {
				return nil
			}
			return w.rebaseOnto(ctx, newest)
		})
	}
}
