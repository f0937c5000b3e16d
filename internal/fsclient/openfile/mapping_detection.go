package openfile

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// mmap sends no request, so the mount looks for mappings itself. An open that finds none waits, once per view, while
// the view's opener may be on its way to an mmap call. Delays of the mount and of the scheduler do not count.

const (
	// openerTimeout is how long that opener may sleep or compute.
	openerTimeout = time.Second
	// openerIdleTimeout is how long it may sleep without interruption, once it has read, written or locked the file.
	openerIdleTimeout = 50 * time.Millisecond
	// maxOpenerRequestCount is how many requests it may make on the file.
	maxOpenerRequestCount = 256
	// admissionTimeout bounds all waits of one open.
	admissionTimeout = 10 * time.Second
)

// mappingWait is the progress of that wait. File.mu guards it.
type mappingWait struct {
	// first is the first sample, and sampleTime the time of the last.
	first                  openerSample
	sampleTime, activeTime time.Time
	sleepDuration          time.Duration
	isOver                 bool
}

// openerSample describes the users of a view at one time.
type openerSample struct {
	time         time.Time
	requestCount int64
	hasOtherUse  bool
	// A request on the view also sets IsRunnable.
	procfs.Activity
}

func (wait *mappingWait) addSample(sample openerSample) {
	if wait.sampleTime.IsZero() {
		wait.first, wait.sampleTime, wait.activeTime = sample, sample.time, sample.time
	}
	if sample.time.Before(wait.sampleTime) { // Another open has been faster.
		return
	}
	// A user that sleeps now may have been active for most of a long interval between two samples.
	interval := sample.time.Sub(wait.sampleTime)
	hasSlept := !sample.IsRunnable && interval <= openerIdleTimeout
	if hasSlept {
		wait.sleepDuration += interval
	}
	if !hasSlept || sample.WaitsForIO {
		wait.activeTime = sample.time
	}
	wait.sampleTime = sample.time
	wait.isOver = wait.isOver || wait.sleepDuration+sample.CPUTime-wait.first.CPUTime > openerTimeout ||
		sample.hasOtherUse && sample.time.Sub(wait.activeTime) > openerIdleTimeout ||
		sample.requestCount-wait.first.requestCount > maxOpenerRequestCount
}

// BeginRequest and EndRequest must enclose each request on v other than an open.
func (v *View) BeginRequest() { v.begunRequestCount.Add(1) }

// EndRequest ends the request of a BeginRequest.
func (v *View) EndRequest() { v.endedRequestCount.Add(1) }

func (f *File) wakeWaitingOpensLocked() {
	if f.viewEnded != nil {
		close(f.viewEnded)
		f.viewEnded = nil
	}
}

// inspectMappableView looks once for a mapping of the mappable view, for the open of h. It returns that view if no
// mapping is to be expected, and otherwise nil, after a pause if it is undecided. The caller holds no lock.
func (h *Handle) inspectMappableView(ctx context.Context) (*View, error) {
	f := h.file
	f.mu.Lock()
	views := f.listMappableViewsLocked()
	if len(views) == 0 {
		f.mu.Unlock()
		return nil, nil
	}
	if f.viewEnded == nil {
		f.viewEnded = make(chan struct{})
	}
	v, viewEnded := views[0], f.viewEnded
	users, w, wasOver := v.listPossibleMappersLocked(), v.mapping.copy, v.mapping.wait.isOver
	// An open of the same process can be mapped in any case, so it waits briefly, and only for one other thread.
	isSameProcess := v.isOpenedByLocked(h.openerProcess)
	skipsWait := isSameProcess && (len(views) > 1 || v.handles[0].opener == h.opener)
	hasOtherUse := isSameProcess || v.hasLockUsersLocked() || w != nil && w.writer.GetStatus().Used
	f.mu.Unlock()

	// In this order, an opener that has mapped the file before it became idle is found.
	sample := openerSample{time: time.Now(), hasOtherUse: hasOtherUse}
	if !wasOver && !skipsWait {
		isWaitingThread := func(user procfs.ThreadID) bool { return user == h.opener }
		sample.Activity = procfs.ReadActivity(slices.DeleteFunc(users, isWaitingThread))
		sample.requestCount = v.endedRequestCount.Load()
		sample.IsRunnable = sample.IsRunnable || w == nil || v.begunRequestCount.Load() > sample.requestCount
	}
	isMapped := f.detectMapping(ctx, views)

	f.mu.Lock()
	if !skipsWait && v.mapping.copy == w {
		v.mapping.wait.addSample(sample)
	}
	isDecided := (isMapped || skipsWait || v.mapping.wait.isOver) &&
		!slices.ContainsFunc(views, (*View).mayBeOutdatedLocked)
	f.mu.Unlock()
	if isDecided {
		return v, nil
	}
	select {
	case <-ctx.Done():
	case <-viewEnded:
	case <-time.After(releasePollInterval):
	}
	return nil, ctx.Err()
}

func (v *View) isOpenedByLocked(process procfs.ThreadID) bool {
	return process != 0 && slices.ContainsFunc(v.handles, func(h *Handle) bool { return h.openerProcess == process })
}

func (v *View) isMappedLocked() bool { return v.mapping.isShared }

func (v *View) listPossibleMappersLocked() (threads []procfs.ThreadID) {
	for _, h := range v.handles {
		threads = append(threads, h.openerProcess, h.opener, h.getLastUser(), h.getMappingProcessLocked())
		for orphan := range h.orphans.Range {
			threads = append(threads, orphan.(procfs.ThreadID))
		}
	}
	slices.Sort(threads)
	return slices.Compact(threads)
}

// detectMapping reports whether one of views is mapped, and marks the first such view. The caller holds no lock.
func (f *File) detectMapping(ctx context.Context, views []*View) bool {
	if evaluate(f, func() bool { return slices.ContainsFunc(views, (*View).isMappedLocked) }) {
		return true
	}
	var search procfs.MappingSearch // One process may have opened all views.
	return slices.ContainsFunc(views, func(v *View) bool {
		f.mu.Lock()
		w, users := v.mapping.copy, v.listPossibleMappersLocked()
		cached := v.pages.ListCached(toPages(0, appendOffset))
		f.mu.Unlock()
		isMapped, isKnown := f.continueMappingSearch(&search, users)
		if !isMapped && !isKnown && len(cached) > 0 {
			isMapped = f.table.cache.HasMappedPage(ctx, v.ID)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		v.mapping.isShared = v.mapping.isShared || isMapped && v.mapping.copy == w
		return v.mapping.isShared
	})
}

// findWritableMapping is procfs.MappingSearch.FindMappingOfWritableOpen for f.
func (f *File) findWritableMapping(threads ...procfs.ThreadID) (isMapped, isKnown bool) {
	return f.continueMappingSearch(new(procfs.MappingSearch), threads)
}

func (f *File) continueMappingSearch(search *procfs.MappingSearch, threads []procfs.ThreadID) (isMapped, isKnown bool) {
	device, err := f.table.cache.GetDevice()
	if err != nil {
		return false, false
	}
	return search.FindMappingOfWritableOpen(device, uint64(f.number), threads...)
}
