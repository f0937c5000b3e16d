package openfile

import (
	"cmp"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// mappingProcesses identifies the users of a handle's mappings for its Close, which names no process. File.mu
// guards it.
type mappingProcesses struct {
	// readerThread has caused the handle's last read of pages, in readerProcess. Each is 0 if it is unknown.
	readerThread, readerProcess procfs.ThreadID
	// hasSeveralUsers is set once a second process is known to have used the mappings.
	hasSeveralUsers bool
	// isUserKilled is the last result of detectKilledMapper.
	isUserKilled bool
}

// trackMappingProcessesLocked returns the record of h, which it creates if necessary.
func (h *Handle) trackMappingProcessesLocked() *mappingProcesses {
	m := &h.view.mapping
	if m.processes == nil {
		m.processes = make(map[*Handle]*mappingProcesses)
	}
	if m.processes[h] == nil {
		m.processes[h] = new(mappingProcesses)
	}
	return m.processes[h]
}

// RecordPageReader must follow each ReadPages of a writable handle that thread has caused.
func (h *Handle) RecordPageReader(thread procfs.ThreadID) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if processes := h.trackMappingProcessesLocked(); processes.readerThread != thread {
		process := procfs.FindProcess(thread)
		if processes.readerThread != 0 && processes.readerProcess != process {
			processes.hasSeveralUsers = true
		}
		processes.readerThread, processes.readerProcess = thread, process
	}
}

// getMappingProcessLocked returns the process that is likeliest to have stored to a mapping of h.
func (h *Handle) getMappingProcessLocked() procfs.ThreadID {
	if processes := h.view.mapping.processes[h]; processes != nil {
		return cmp.Or(processes.readerProcess, h.openerProcess)
	}
	return h.openerProcess
}

// detectKilledMapper runs during a writeback through h, and records whether the user of its mappings is killed.
func (h *Handle) detectKilledMapper() {
	f := h.file
	isKilled := isKilledMapper(evaluate(f, h.getMappingProcessLocked))
	// A parent that terminates its process pool still has the mapping, and will end it normally.
	isMappedByOpener := isKilled && f.mayBeMappedBy(h.openerProcess)
	f.mu.Lock()
	defer f.mu.Unlock()
	if processes := h.view.mapping.processes[h]; processes != nil {
		processes.isUserKilled = isKilled
		processes.hasSeveralUsers = processes.hasSeveralUsers || isMappedByOpener
	}
}

// isMappingKilled reports whether a signal has ended the opener of h, or the only known user of its mappings. If
// the exit status is unknown, lookups wait for the save without a deadline, as after a normal exit.
func (h *Handle) isMappingKilled() bool {
	h.file.mu.Lock()
	processes := h.view.mapping.processes[h]
	isOnlyUserKilled := processes != nil && processes.isUserKilled && !processes.hasSeveralUsers
	h.file.mu.Unlock()
	return isOnlyUserKilled || isKilledMapper(h.openerProcess)
}

// isKilledMapper includes a process that was reaped before its writeback, which is possible before Linux 6.16.
func isKilledMapper(process procfs.ThreadID) bool {
	return procfs.IsKilled(process) || procfs.WasRecentlyKilled(process)
}
