package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The close of each process that shares a mapping saves the stores of all. A pool's worker may report its result
// before that close. A process that shares the mapping has then seen the stores, and expects them in its next open.

// saveWorkerStores precedes a read-only open by thread, and reports whether the version of its lookup may lack stores.
func (f *File) saveWorkerStores(ctx context.Context, thread procfs.ThreadID) bool {
	w := evaluate(f, func() *workingCopy {
		for _, v := range f.views {
			if w := v.mapping.copy; v.mapping.hasSeveralProcesses && v.mapping.isShared && w.isCurrentLocked() &&
				!v.hasLockUsersLocked() && v.isOpenedByLocked(procfs.FindProcess(thread)) {
				return w
			}
		}
		return nil
	})
	if w == nil {
		return false
	}
	w.writeBackMappings(ctx)
	f.saveSelected(ctx, []*workingCopy{w}, (*workingCopy).hasMappedStoresLocked)
	return true
}

// recordOpenerLocked runs before the new handle h joins its view.
func (h *Handle) recordOpenerLocked() {
	isOtherProcess := func(other *Handle) bool { return other.openerProcess != h.openerProcess }
	if slices.ContainsFunc(h.view.handles, isOtherProcess) {
		h.view.mapping.hasSeveralProcesses = true
	}
}
