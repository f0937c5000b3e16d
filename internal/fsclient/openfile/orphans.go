package openfile

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Linux does not record an orphan's first parent. But an exiting process closes its descriptors before its children
// are adopted, so the Flush of an inherited descriptor can. Hand-offs and the fence of a lost lock use that record.
// Unlike procfs.WatchForks, it needs no privilege.

// orphanRecord is a value of Handle.orphans.
type orphanRecord struct {
	// recordInstant follows the orphan's start, and precedes that of a later process with its id.
	recordInstant procfs.Instant
	// ancestorStarts has procfs.ReadStart of its former parent, and so on.
	ancestorStarts []procfs.Instant
}

// RecordOrphans must precede each Flush by thread.
func (h *Handle) RecordOrphans(thread procfs.ThreadID) {
	hasLock := h.hasRequestedLock.Load()
	if !hasLock && !h.IsWritable() {
		return
	}
	process := procfs.FindProcess(thread)
	if !hasLock && process == h.openerProcess || !procfs.IsExiting(thread) {
		return
	}
	children := procfs.ListChildren(process)
	if len(children) == 0 {
		return
	}
	record := orphanRecord{recordInstant: procfs.ReadInstant()}
	ancestry, getStart := h.restoreAncestry(procfs.ListAncestry(thread))
	for index := range ancestry[:min(len(ancestry), maxFormerAncestors)] {
		record.ancestorStarts = append(record.ancestorStarts, getStart(index))
	}
	for orphan := range h.orphans.Range {
		if procfs.HasExited(orphan.(procfs.ThreadID)) {
			h.orphans.Delete(orphan)
		}
	}
	for _, child := range children {
		h.orphans.Store(child, record)
	}
}

// maxFormerAncestors bounds the record of a process that replaces itself by a child again and again.
const maxFormerAncestors = 256

// restoreAncestry returns ancestry, a result of procfs.ListAncestry, as it was before the recorded adoptions. getStart
// returns the start of the process at an index. Both take exec locks.
func (h *Handle) restoreAncestry(
	ancestry []procfs.ThreadID,
) (_ []procfs.ThreadID, getStart func(index int) procfs.Instant) {
	var formerStarts []procfs.Instant
	for index, process := range ancestry {
		value, isRecorded := h.orphans.Load(process)
		if isRecorded && !procfs.ReadStart(process).IsAfter(value.(orphanRecord).recordInstant) {
			ancestry, formerStarts = slices.Clip(ancestry[:index+1]), value.(orphanRecord).ancestorStarts
			break
		}
	}
	presentCount := len(ancestry)
	for _, start := range formerStarts {
		ancestry = append(ancestry, start.LastID)
	}
	return ancestry, func(index int) procfs.Instant {
		if index < presentCount {
			return procfs.ReadStart(ancestry[index])
		}
		return formerStarts[index-presentCount]
	}
}

// isRecordedOrphan reports whether thread belongs to a recorded orphan of ancestor, or to its descendants. It takes no
// exec lock, so it cannot exclude a later process with the same id.
func (h *Handle) isRecordedOrphan(thread procfs.ThreadID, ancestor procfs.Ancestor) bool {
	return ancestor.Process != 0 && slices.ContainsFunc(procfs.ListAncestry(thread), func(id procfs.ThreadID) bool {
		value, isRecorded := h.orphans.Load(id)
		return isRecorded && slices.Contains(value.(orphanRecord).ancestorStarts, ancestor.Start)
	})
}
