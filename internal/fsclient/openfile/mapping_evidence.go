package openfile

import (
	"context"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// mmap sends no request, and the kernel writes back all stores to a view through the handle that has mapped it last.
// So which handles have mappings follows only from these facts:
//
//   - The handle of a writeback or of a page fault has one.
//   - The mmap of a handle with direct I/O drops the view's pages, so that its first access reads one.
//   - /proc lists the mappings of a process, but not their descriptors.

// mappingEvidence says what is known about the mappings of a handle. It never decreases.
type mappingEvidence uint8

const (
	noKnownMapping mappingEvidence = iota
	possibleMapping
	// writableMapping is set only for a handle with a private copy, by a fault in a shared mapping that allows stores.
	writableMapping
)

// recordPossibleMapping must follow each of those facts.
func (h *Handle) recordPossibleMapping() {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if h.mappingEvidence != noKnownMapping {
		return
	}
	// The stores of a handle that has mapped cached pages before h did are written back through h.
	for _, other := range h.view.handles {
		if !other.usesDirectIO && other.canMapForWriting() {
			other.mappingEvidence = max(other.mappingEvidence, possibleMapping)
		}
	}
	h.mappingEvidence = possibleMapping
}

// PreparePageRead must precede each ReadPages that a program has caused. isReadCall inspects that program.
func (h *Handle) PreparePageRead(isReadCall func() bool) error {
	if h.isReader || !h.usesDirectIO {
		return nil
	}
	if evaluate(h.file, h.hasLargerSiblingLocked) && isReadCall() {
		return syscall.EINVAL
	}
	h.recordPossibleMapping()
	return nil
}

// hasPrivateCopyLocked reports whether the pages of h's view show another working copy than that of h.
func (h *Handle) hasPrivateCopyLocked() bool {
	return h.copy != nil && h.view.mapping.copy != nil && h.copy != h.view.mapping.copy
}

// attributeStoresAfterFailure runs after an edit by thread has failed. If the process of thread maps the file, the
// unsaved stores may be part of the rewrite that is now incomplete. The caller holds no lock, because /proc waits
// for a munmap, which waits for its writeback.
func (h *Handle) attributeStoresAfterFailure(ctx context.Context, thread procfs.ThreadID) {
	hasUnattributedStores := func() bool {
		return h.mappingEvidence == noKnownMapping && h.copy != nil && h.copy.hasMappedStoresLocked()
	}
	if !h.canMapForWriting() || !evaluate(h.file, hasUnattributedStores) ||
		!procfs.HasWritableMapping(thread, uint64(h.file.number)) {
		return
	}
	h.recordPossibleMapping()
	// It fails only if the caller was killed.
	_ = h.useCopy(ctx, false, func(w *workingCopy) error { w.updateSharing(h); return nil })
}

// inspectMappings reports whether the process of thread has a shared mapping that none of its other handles accounts
// for, and if so, whether one of its mappings allows stores. The caller holds no lock.
func (h *Handle) inspectMappings(thread procfs.ThreadID) (isMapped, allowsStores bool) {
	mappingCount, readOnlyCount, allowsStores := procfs.CountSharedMappings(thread, uint64(h.file.number))
	process := procfs.FindProcess(thread)
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	for _, other := range h.file.handles {
		switch {
		case other == h || other.isClosing.Load() || other.getMappingProcessLocked() != process:
		case other.isReader && readOnlyCount > 0: // A read-only open accounts for no writable mapping.
			readOnlyCount--
			mappingCount--
		case other.mappingEvidence != noKnownMapping:
			mappingCount--
		}
	}
	return mappingCount > 0, mappingCount > 0 && allowsStores
}

// InspectPrivateFault sets writableMapping if h has a private copy, and thread reads pages for such a mapping.
// It must follow ReadPages, during which another handle's copy can become the mapped one.
func (h *Handle) InspectPrivateFault(thread procfs.ThreadID, isReadCall func() bool) {
	if h.isReader || !h.usesDirectIO {
		return
	}
	f := h.file
	needsInspection := evaluate(f, func() bool {
		h.joinMappingLocked()
		return h.hasPrivateCopyLocked() && h.mappingEvidence != writableMapping
	})
	if !needsInspection || isReadCall() {
		return
	}
	if _, allowsStores := h.inspectMappings(thread); allowsStores {
		f.mu.Lock()
		defer f.mu.Unlock()
		h.mappingEvidence = writableMapping
	}
}

// mayHaveStored reports whether h, which has a private copy, is likely to have had a writable shared mapping. The
// caller holds no lock.
func (h *Handle) mayHaveStored() bool {
	h.file.mu.Lock()
	evidence, process, processes := h.mappingEvidence, h.getMappingProcessLocked(), h.view.mapping.processes[h]
	hasOnlyWritebacks := evidence == possibleMapping && (processes == nil || processes.readerThread == 0)
	h.file.mu.Unlock()
	if evidence == writableMapping {
		return true
	}
	isMapped, allowsStores := h.inspectMappings(process)
	return allowsStores || hasOnlyWritebacks && !isMapped
}
