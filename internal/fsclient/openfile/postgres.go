package openfile

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Each PostgreSQL process opens a table's file itself, and reads the pages that the others have written
// without fsync. Their locks are in shared memory, so their calls are those of independent writers, and
// private working copies would corrupt the database. Its file names are plain numbers, so only the
// command name identifies it.

// isPostgresOpen reports whether request is a read-write open by a PostgreSQL server process.
func isPostgresOpen(request OpenRequest) bool {
	if request.Flags&syscall.O_ACCMODE != syscall.O_RDWR {
		return false
	}
	name := procfs.ReadCommandName(request.Thread)
	return name == "postgres" || name == "postmaster"
}

// hasSharedCopy reports whether all new handles of f share one working copy, as gateway.go describes.
func (f *File) hasSharedCopy() bool {
	return f.table.isGateway || f.isPostgresFile.Load()
}
