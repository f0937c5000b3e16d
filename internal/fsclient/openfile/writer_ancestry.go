package openfile

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// One signal may end a writer and its parent, after which /proc no longer links the writer to a lock's holder. So each
// writable open records the ancestry of its process.

const (
	// ancestryCacheTTL is too short for the reuse of a process id.
	ancestryCacheTTL       = 250 * time.Millisecond
	ancestryCacheSlotCount = 256
)

// writerAncestries has those records. The zero value is ready.
type writerAncestries struct {
	// byHandle maps each writable *Handle of a visible process to procfs.ListAncestry at its open.
	byHandle sync.Map
	// cache is indexed by process id. It spares a process that creates many files most reads of /proc.
	cache [ancestryCacheSlotCount]atomic.Pointer[cachedAncestry]
}

type cachedAncestry struct {
	process  procfs.ThreadID
	ancestry []procfs.ThreadID
	readTime time.Time
}

func (a *writerAncestries) addHandle(h *Handle) {
	if !h.IsWritable() || h.openerProcess == 0 {
		return
	}
	h.openTick.Store(procfs.ReadTick())
	slot := &a.cache[h.openerProcess%ancestryCacheSlotCount]
	cached := slot.Load()
	if cached == nil || cached.process != h.openerProcess || time.Since(cached.readTime) > ancestryCacheTTL {
		cached = &cachedAncestry{h.openerProcess, procfs.ListAncestry(h.openerProcess), time.Now()}
		slot.Store(cached)
	}
	a.byHandle.Store(h, cached.ancestry)
}

// listFormerAncestors returns the ancestors that process had at its writable opens, or that the exit of a parent with
// its descriptor has recorded.
func (a *writerAncestries) listFormerAncestors(process procfs.ThreadID) (ancestors []procfs.ThreadID) {
	if process == 0 {
		return nil
	}
	for key, ancestry := range a.byHandle.Range {
		h := key.(*Handle)
		value, isOrphan := h.orphans.Load(process)
		if isOrphan {
			for _, start := range value.(orphanRecord).ancestorStarts {
				ancestors = append(ancestors, start.LastID)
			}
		}
		if isOrphan || h.openerProcess == process || h.getLastUser() == process {
			ancestors = append(ancestors, ancestry.([]procfs.ThreadID)...)
		}
	}
	slices.Sort(ancestors)
	return slices.Compact(ancestors)
}

// listCopiesOfEndedDescendants returns the working copies with unsaved changes of a descendant of ancestor that is
// killed or has exited. It adds no references.
func (a *writerAncestries) listCopiesOfEndedDescendants(ancestor procfs.ThreadID) (copies []*workingCopy) {
	for key, ancestry := range a.byHandle.Range {
		if h := key.(*Handle); slices.Contains(ancestry.([]procfs.ThreadID), ancestor) {
			hasEnded := func(process procfs.ThreadID) bool {
				return process != ancestor &&
					(h.isClosing.Load() || procfs.HasExited(process) || procfs.IsKilled(process))
			}
			if slices.ContainsFunc(evaluate(h.file, h.listWriterProcessesLocked), hasEnded) {
				copies = append(copies, evaluate(h.file, h.listCopiesLocked)...)
			}
		}
	}
	return copies
}

// listWriterProcessesLocked returns the processes with unsaved changes through h. Stores count as its opener's.
func (h *Handle) listWriterProcessesLocked() (processes []procfs.ThreadID) {
	h.hasWriterLocked(func(writer writerID) bool {
		processes = append(processes, cmp.Or(writer.process, h.openerProcess))
		return false
	})
	return processes
}
