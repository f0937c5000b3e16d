package openfile

import (
	"context"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// PostgreSQL's processes read each other's pages through separate opens, without fsync or file locks, so private
// working copies would corrupt the database. Its file names are plain numbers, so the command name identifies it.
//
// A server deletes the pid file of another one if no process on its own machine has that id. So the mount of the
// file's creator locks it until that process and its backends have exited, and other mounts refuse the deletion.

const postgresExitPollInterval = 50 * time.Millisecond

// isPostgresProcess reports whether thread belongs to a PostgreSQL server.
func (t *Table) isPostgresProcess(thread procfs.ThreadID) bool {
	name := procfs.ReadCommandName(thread)
	for key, serverName := range t.postgresServers.Range {
		if name == serverName && slices.Contains(procfs.ListAncestry(thread), key.(*Handle).opener) {
			return true
		}
	}
	return applications.IsPostgresCommand(name)
}

// registerPostgresServer locks the pid file that h has created, if it is one, for as long as its server runs.
func (h *Handle) registerPostgresServer(ctx context.Context) error {
	f, t, process := h.file, h.file.table, h.openerProcess
	if !h.isCreator || h.flags&(syscall.O_ACCMODE|syscall.O_EXCL) != syscall.O_RDWR|syscall.O_EXCL ||
		f.getEntry().name != applications.PostgresPIDFileName {
		return nil
	}
	ctx = context.WithoutCancel(ctx)
	owner := lockOwner{class: namespacepb.LockClass_LOCK_CLASS_MOUNT, id: rand.Uint64()}
	lock := owner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	releaseLock := func() { // The client repeats an unlock that fails.
		_, _ = t.client.Meta.SetLock(ctx, f.number, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK))
	}
	result, err := t.client.Meta.SetLock(ctx, f.number, lock)
	if err != nil {
		releaseLock()
		return err
	}
	// The server closes h immediately, so server stands for it in the record that fences the holder of a lost lock.
	server, postmaster := &Handle{file: f, opener: process}, procfs.ReadServer(process)
	server.hasRequestedLock.Store(true)
	err = t.lockHolders.addLock(server, LockRequest{Lock: lock, Thread: process}, result.Session)
	t.postgresServers.Store(server, postmaster.CommandName)
	go func() {
		waitForExits(postmaster.Start)
		waitForExits(postmaster.ListWorkers()...) // The backends of a killed postmaster finish their statements.
		t.postgresServers.Delete(server)
		t.lockHolders.removeHandle(server)
		releaseLock()
	}()
	return err
}

func waitForExits(starts ...procfs.Instant) {
	for slices.ContainsFunc(starts, procfs.IsRunning) {
		time.Sleep(postgresExitPollInterval)
	}
}

// CheckUnlink fails with EBUSY if name in directory is the pid file of a PostgreSQL server on another mount.
func (t *Table) CheckUnlink(ctx context.Context, directory ids.Inode, name string) error {
	if name != applications.PostgresPIDFileName {
		return nil
	}
	state, err := t.client.Meta.Lookup(ctx, nil, directory, name)
	if err != nil {
		return err
	}
	probe := mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	// The second call waits for the unlock of a server that has just exited.
	for _, wait := range []time.Duration{0, time.Second} {
		conflict, err := t.client.Meta.GetLastingConflict(ctx, state.GetInode(), probe, wait)
		if conflict == nil || ids.SessionID(conflict.Session) == t.client.Session.ID() {
			return err
		}
	}
	t.logger.Warn("refused to delete the pid file of a PostgreSQL server that runs on another mount",
		"inode", state.GetInode())
	return syscall.EBUSY
}
