package openfile

import (
	"context"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// An LMDB environment with MDB_RDONLY keeps its version of the data file (F1). With the lock file it would select a
// meta page of that version by the parity of a writer's later transaction, and so go back by one commit. LMDB opens
// the lock file right after the data file, and omits it after EROFS. In a shared directory it is no such reader.

// checkLMDBReader fails with EROFS if h is such an open of a lock file.
func (h *Handle) checkLMDBReader(ctx context.Context) error {
	f := h.file
	dataName, isLockFile := applications.FindLMDBDataName(f.getEntry().name)
	if !h.IsWritable() || !isLockFile {
		return nil
	}
	data, err := f.findSibling(ctx, dataName)
	if data == nil {
		return err
	}
	handles := evaluate(data, func() []*Handle { return slices.Clone(data.handles) })
	isOwnReader := func(other *Handle) bool {
		return other.isReader && other.opener == h.opener && procfs.ThreadID(other.lastCloser.Load()) != h.opener
	}
	// A reader that is already mapped belongs to an earlier environment with MDB_NOLOCK.
	if !slices.ContainsFunc(handles, isOwnReader) || procfs.AreDescriptorsMapped(h.opener, uint64(data.number)) {
		return nil
	}
	if isLMDB, err := data.hasMagic(ctx, applications.LMDBDataMagic); !isLMDB {
		return err
	}
	return syscall.EROFS
}
