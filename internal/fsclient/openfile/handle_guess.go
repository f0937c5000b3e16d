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
	return v.findHandleAmong(thread, evaluate(v.file, func() []*Handle {
		if v.writerCount == 0 {
			return nil
		}
		return slices.Clone(v.handles)
	}))
}

// findHandleAmong is FindHandle for candidates, which it modifies. The kernel does not wait for a Close, so
// the process may have closed the handle that it used last, and then means another of its own.
func (v *View) findHandleAmong(thread procfs.ThreadID, candidates []*Handle) *Handle {
	h := evaluate(v.file, func() *Handle { return v.findHandleLocked(thread, candidates) })
	isCaller := func(user procfs.ThreadID) bool { return user != 0 && user == thread || procfs.HasThread(thread, user) }
	if h == nil || len(candidates) == 1 || !isCaller(procfs.ThreadID(h.lastCloser.Load())) {
		return h
	}
	others := sliceedit.RemoveElement(candidates, h)
	if !slices.ContainsFunc(others, func(other *Handle) bool { return other.getUseTime(isCaller) != 0 }) {
		return h
	}
	for deadline := time.Now().Add(releaseTimeout); !h.isClosing.Load(); time.Sleep(releasePollInterval) {
		if time.Now().After(deadline) {
			h.lastCloser.Store(0) // It has closed a duplicate.
			return h
		}
	}
	return v.findHandleAmong(thread, others)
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
