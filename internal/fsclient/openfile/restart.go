package openfile

import (
	"cmp"
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fence"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// RegisterHolders makes t use the registry of mountPath. Call it before the first request. getDevice returns
// the st_dev of the mount.
func (t *Table) RegisterHolders(mountPath string, getDevice func() (uint64, error)) *fence.Registry {
	t.lockHolders.Registry = fence.NewRegistry(mountPath, getDevice, t.client.Meta, t.logger)
	return t.lockHolders.Registry
}

// MarkStopping records that paths may lead into a successor from now on.
func (t *Table) MarkStopping() {
	if t.lockHolders.Registry == nil {
		return
	}
	t.lockHolders.Registry.MarkStopping()
	for key := range t.writerAncestries.byHandle.Range {
		if err := key.(*Handle).recordWriterForRestart(); err != nil {
			t.logger.Error("a job that spans this restart may miss its unsaved changes", "error", err)
		}
	}
}

// recordWriterForRestart makes the other process of a restarting mount refuse the file of h to its job.
func (h *Handle) recordWriterForRestart() error {
	t := h.file.table
	registry := t.lockHolders.Registry
	needsRecord := func() bool {
		_, isOpenWriter := t.writerAncestries.byHandle.Load(h)
		return isOpenWriter && !h.hasRequestedLock.Load()
	}
	if !registry.IsRestarting() || !needsRecord() {
		return nil
	}
	err := registry.AddWriter(fencedHandle{h}, cmp.Or(procfs.FindProcess(h.openerProcess), h.getLastUser()))
	if !needsRecord() {
		registry.RemoveWriter(fencedHandle{h})
	}
	return err
}

// CheckRestart fails with ESTALE if an open with flags would miss what the job of thread writes to the file through
// another process of the mount.
func (f *File) CheckRestart(ctx context.Context, thread procfs.ThreadID, flags int) error {
	return f.table.lockHolders.Registry.CheckAccess(ctx, thread, f.number, flags)
}
