package openfile

import "syscall"

// AdvancesAccessTime reports whether a descriptor with the given open flags can advance the atime by reading.
func AdvancesAccessTime(flags int) bool {
	return flags&syscall.O_ACCMODE != syscall.O_WRONLY && flags&syscall.O_NOATIME == 0
}

// RecordAccess counts a read through the handle for the file's atime.
func (h *Handle) RecordAccess() {
	if AdvancesAccessTime(h.flags) {
		h.file.table.client.AccessTimes.RecordRead(h.file.GetState().Attributes)
	}
}
