package openfile

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// sendfile, splice and copy_file_range stop at the kernel's size without sending a request. So a file with
// readers keeps a lease, and another client's append returns only after this mount has raised that size.
// An append takes its offset from that size too, so appenders keep the same lease (append_offset.go).
// Polling remains for the periods without a lease, as on an overloaded shard.

const (
	// A file with readers is polled for growth after 1/pollAgeRatio of the time since its
	// last change, within these bounds.
	pollAgeRatio    = 8
	minPollInterval = 250 * time.Millisecond
	maxPollInterval = time.Minute
	// readerLeaseMargin is the remaining time at which a lease is extended.
	readerLeaseMargin = 2 * maintenanceInterval
)

// RegisterReader must follow each Open in a mount. It acts only for a handle that appends or reads saved bytes.
func (h *Handle) RegisterReader(ctx context.Context) {
	f := h.file
	readsSavedBytes := !h.IsWritable() || h.isReadable() && !h.isCreator && h.flags&syscall.O_TRUNC == 0
	if !readsSavedBytes && !h.isAppender() {
		return
	}
	f.mu.Lock()
	h.registerReaderLocked(readsSavedBytes)
	f.mu.Unlock()
	f.beginObservation(ctx)
}

func (h *Handle) registerReaderLocked(readsSavedBytes bool) {
	h.isRegisteredReader, h.observesSize = readsSavedBytes, true
	h.file.table.client.Meta.AddReader(h.file.number, h.file.observeGrowth)
}

// RegisterSealedReaders is RegisterReader for the handles of v, which were opened under a seal that has ended.
func (v *View) RegisterSealedReaders(ctx context.Context) {
	isChanged := false
	v.file.mu.Lock()
	for _, h := range v.handles {
		if h.isReader && !h.observesSize {
			h.registerReaderLocked(true)
			isChanged = true
		}
	}
	v.file.mu.Unlock()
	if isChanged {
		v.invalidateAttributes()
		v.file.beginObservation(ctx)
	}
}

func (f *File) beginObservation(ctx context.Context) {
	meta := f.table.client.Meta
	if meta.NeedsReaderLease(f.number, 0) {
		f.acquireReaderLease(ctx)
	} else if state, isLeased := meta.GetLeasedState(f.number); isLeased {
		f.observeGrowth(ctx, state) // The lease may be later than the lookup of this open.
	}
}

// unregisterReaderLocked undoes RegisterReader.
func (h *Handle) unregisterReaderLocked() {
	if !h.isRegisteredReader {
		if h.observesSize {
			h.file.table.client.Meta.RemoveReader(h.file.number, 0)
		}
		return
	}
	f, now := h.file, h.file.table.client.Clock.Now()
	f.table.client.Meta.RemoveReader(f.number, now)
	if h.readsSavedVersionLocked() && (h.isReader || !h.copy.status.Dirty) {
		f.savedReadTimeNs = now
	}
}

func (h *Handle) readsSavedVersionLocked() bool {
	return h.isRegisteredReader && (!h.isReader || h.view.content.preview == nil)
}

// wasReadSinceLocked reports whether a reader on this mount could miss the unsaved bytes of w after the cluster time
// timeNs.
func (w *workingCopy) wasReadSinceLocked(timeNs int64) bool {
	return w.file.savedReadTimeNs > timeNs || slices.ContainsFunc(w.file.handles, func(h *Handle) bool {
		return h.readsSavedVersionLocked() && h.copy != w && h.view.mapping.copy != w
	})
}

func (f *File) observeGrowth(ctx context.Context, state metaclient.State) {
	f.Observe(state)
	hidesAppendsLocked := func(w *workingCopy) bool {
		return w.hasHiddenAppendsLocked() &&
			slices.ContainsFunc(f.handles, func(h *Handle) bool { return h.isRegisteredReader })
	}
	if len(f.listOtherCopies(nil, hidesAppendsLocked)) > 0 {
		go func() { // The other client's save must not wait for this one.
			ctx := context.WithoutCancel(ctx)
			f.revealAppends(ctx)
			f.SynchronizeViews(ctx)
		}()
	}
	f.catchUpReadableAppenders(ctx)
	_ = f.advanceReaders(ctx) // A reader that cannot advance gets the error when it asks for the size.
}

// acquireReaderLease reports no failure, because startGrowthPollLocked repeats it.
func (f *File) acquireReaderLease(ctx context.Context) {
	meta := f.table.client.Meta
	state, err := meta.AcquireReaderLease(ctx, f.number)
	if err != nil {
		return
	}
	isRefused := meta.NeedsReaderLease(f.number, 0)
	f.observeGrowth(ctx, state)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isReaderLeaseRefused = isRefused
}

// choosePollInterval returns how long readers without a lease may lag behind a file that last changed age ago.
func choosePollInterval(age time.Duration) time.Duration {
	return min(max(age/pollAgeRatio, minPollInterval), maxPollInterval)
}

// startGrowthPollLocked retains the lease of a file with readers, and reads its state if the lease is lost or
// a poll is due.
func (f *File) startGrowthPollLocked(ctx context.Context, now time.Time) {
	if !slices.ContainsFunc(f.handles, func(h *Handle) bool { return h.observesSize }) {
		return
	}
	isLost := f.table.client.Meta.NeedsReaderLease(f.number, readerLeaseMargin)
	f.isReaderLeaseRefused = f.isReaderLeaseRefused && isLost
	age := time.Duration(f.table.client.Clock.Now() - f.newest.Attributes.CtimeNs)
	isDue := isLost && !f.isReaderLeaseRefused || now.Sub(f.observeTime) >= choosePollInterval(age)
	if f.isPolling || !isDue && !slices.ContainsFunc(f.views, (*View).canAdvanceLocked) {
		return
	}
	f.isPolling = true
	go func() {
		if isDue && isLost {
			f.acquireReaderLease(ctx)
		} else if !isDue || f.Refresh(ctx) == nil {
			_ = f.advanceReaders(ctx) // The next poll repeats it.
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.isPolling = false
	}()
}
