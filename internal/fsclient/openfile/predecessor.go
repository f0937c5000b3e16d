package openfile

import (
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// After a reload, these decide which files stay with the earlier process of the mount.

// HasOnlyPlainReaders reports whether no user of f would notice that later opens use another table.
func (f *File) HasOnlyPlainReaders() bool {
	return evaluate(f, func() bool {
		return !slices.ContainsFunc(f.views, func(v *View) bool { return v.kind != SharedView }) &&
			!slices.ContainsFunc(f.handles, func(h *Handle) bool { return !h.isReader || h.mayBeDatabase() })
	})
}

// MayBelongToDatabase reports whether f is a regular file that can change, unless it is open only as an output.
func (f *File) MayBelongToDatabase() bool {
	attributes := f.GetState().Attributes
	return attributes.GetType() == syscall.S_IFREG && attributes.Seal == nil && evaluate(f, func() bool {
		isWriteOnly := func(h *Handle) bool { return h.flags&syscall.O_ACCMODE == syscall.O_WRONLY }
		return slices.ContainsFunc(f.handles, (*Handle).mayBeDatabase) || !slices.ContainsFunc(f.handles, isWriteOnly)
	})
}

// HasDatabaseNameOrSize reports whether f may be part of a closed database. It does no I/O.
func (f *File) HasDatabaseNameOrSize() bool {
	return applications.MayBeDatabaseFile(f.getEntry().name, toVersion(f.GetState()).Size)
}

// O_NOFOLLOW marks a read-only connection of SQLite.
func (h *Handle) mayBeDatabase() bool {
	return h.flags&syscall.O_ACCMODE == syscall.O_RDWR || h.hasRequestedLock.Load() ||
		h.isReader && h.flags&syscall.O_NOFOLLOW != 0
}

// FindDatabaseName returns the name of h's file if that is in directory, and if h may be part of a database, whose
// other files must be in the same table.
func (h *Handle) FindDatabaseName(directory ids.Inode) (name string, isFound bool) {
	if !h.mayBeDatabase() {
		return "", false
	}
	entry := h.file.getEntry()
	return entry.name, entry.directory == directory
}

// HasDatabaseServer reports whether a PostgreSQL server depends on t, even while it has no file open.
func (t *Table) HasDatabaseServer() bool {
	for range t.postgresServers.Range {
		return true
	}
	return false
}

// IsDatabaseServer reports whether thread may belong to such a server.
func (t *Table) IsDatabaseServer(thread procfs.ThreadID) bool {
	return t.HasDatabaseServer() && t.isPostgresProcess(thread)
}
