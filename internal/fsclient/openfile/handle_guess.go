package openfile

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// FindHandle guesses the descriptor of a request that names none, such as fstat: the one
// that the process of thread used last. It returns nil if there is none, or if the view
// has only readers, which all see the same.
func (v *View) FindHandle(thread procfs.ThreadID) *Handle {
	return v.findHandle(thread, func(_, _ *Handle) bool { return false })
}

// findHandle implements FindHandle. The kernel does not wait for a Close, so the process may have closed the handle
// that it used last, and then means another of its own. Only a timeout shows that it has closed a duplicate instead.
// That wait is needless if canReplace reports that the other handle is right in both cases.
func (v *View) findHandle(thread procfs.ThreadID, canReplace func(other, flushed *Handle) bool) *Handle {
	candidates := evaluate(v.file, func() []*Handle {
		if v.writerCount == 0 {
			return nil
		}
		return slices.Clone(v.handles)
	})
	isCaller := func(user procfs.ThreadID) bool { return user != 0 && user == thread || procfs.HasThread(thread, user) }
	isOwnHandle := func(h *Handle) bool { return h.getUseTime(isCaller) != 0 }
	for len(candidates) > 0 {
		h := evaluate(v.file, func() *Handle { return v.findHandleLocked(thread, candidates) })
		if h == nil || len(candidates) == 1 || !h.isFlushed.Load() {
			return h
		}
		candidates = sliceedit.RemoveElement(candidates, h)
		for _, other := range candidates {
			if canReplace(other, h) && isOwnHandle(other) {
				return other
			}
		}
		if !isCaller(procfs.ThreadID(h.lastCloser.Load())) || !slices.ContainsFunc(candidates, isOwnHandle) {
			return h
		}
		for deadline := time.Now().Add(releaseTimeout); !h.isClosing.Load(); time.Sleep(releasePollInterval) {
			if time.Now().After(deadline) {
				h.lastCloser.Store(0)
				return h
			}
		}
	}
	return nil
}

// canReplaceInStat reports whether a Stat of h moves it to the version that a Stat of flushed shows.
func (h *Handle) canReplaceInStat(flushed *Handle) bool {
	h.file.mu.Lock()
	own, other := h.copy, flushed.copy
	hasCopies := own != nil && other != nil && !h.isClosing.Load()
	adoptsVersion := hasCopies && own.handOff.isSuperseded && !other.status.Dirty
	h.file.mu.Unlock()
	return adoptsVersion || hasCopies && !other.writer.GetStatus().Used && !own.writer.GetStatus().Used
}

func (v *View) findHandleLocked(thread procfs.ThreadID, candidates []*Handle) (found *Handle) {
	if v.writerCount == 0 {
		return nil
	}
	hasOneCopy := !slices.ContainsFunc(candidates, func(h *Handle) bool { return h.copy != candidates[0].copy })
	if hasOneCopy && !v.mayBeBound {
		return candidates[0]
	}
	for _, isCaller := range []func(procfs.ThreadID) bool{
		func(user procfs.ThreadID) bool { return user == thread },
		func(user procfs.ThreadID) bool { return procfs.HasThread(thread, user) },
	} {
		var foundUseTime int64
		for _, h := range candidates {
			if useTime := h.getUseTime(isCaller); useTime > foundUseTime {
				found, foundUseTime = h, useTime
			}
		}
		if found != nil {
			break
		}
	}
	return found
}
