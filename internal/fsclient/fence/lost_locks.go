package fence

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A lock ends with its session, and nothing tells the holder. Since a lock file can protect any
// other file, the former holder and its descendants can change nothing until the lock's handle is
// closed (F6). The check needs no knowledge of the expiry: shards refuse the old session, and the
// client sends nothing for those processes under a later one.

// LockHolders records which processes hold locks in which session. The zero value is ready.
type LockHolders struct {
	// No lock belongs to a session below oldestSession. It changes only while mu is held.
	oldestSession atomic.Uint64

	// Registry is nil, except in a writable mount.
	Registry *Registry

	mu      sync.Mutex
	holders map[Handle]*lockHolder
}

// lockHolder describes the locks that were taken through one handle.
type lockHolder struct {
	// sessions has the session in which each owner took the first of its present locks.
	sessions map[Owner]ids.SessionID
	// processes took a lock or share the handle. Its first element is the zero value if the client
	// cannot identify callers, as in the Go API.
	processes []procfs.Ancestor
	// lastThread made the last lock call, so its process is in processes.
	lastThread procfs.ThreadID
	records    map[Owner]storedRecords
}

// storedRecords has the path of the registry's record for each element of lockHolder.processes.
type storedRecords struct {
	storedOwner Owner
	paths       []string
}

// readProcesses returns the processes that hold the lock of grant, or nil if they are recorded already.
// It takes their exec locks, so the caller must not hold mu.
func (l *LockHolders) readProcesses(h Handle, grant Grant) []procfs.Ancestor {
	l.mu.Lock()
	isRecorded := l.holders[h] != nil && l.holders[h].lastThread == grant.Thread
	l.mu.Unlock()
	if isRecorded {
		return nil
	}
	processes := []procfs.Ancestor{procfs.ReadAncestor(grant.Thread)}
	// After `exec 9>file; flock 9` the caller exits, and the shell that opened the file has the lock.
	if grant.Opener != grant.Thread && grant.IsDescriptionLock() {
		processes = append(processes, procfs.ReadAncestor(grant.Opener))
	}
	return processes
}

// AddLock records a grant through h.
func (l *LockHolders) AddLock(h Handle, grant Grant) error {
	processes := l.readProcesses(h, grant)
	l.mu.Lock()
	defer l.mu.Unlock()
	holder := l.holders[h]
	if holder == nil {
		holder = &lockHolder{sessions: make(map[Owner]ids.SessionID), records: make(map[Owner]storedRecords)}
		if l.holders == nil {
			l.holders = make(map[Handle]*lockHolder)
		}
		l.holders[h] = holder
	}
	if holder.lastThread = grant.Thread; processes != nil && len(holder.sessions) == 0 {
		holder.processes = nil
	}
	for _, process := range processes {
		if !slices.Contains(holder.processes, process) {
			holder.processes = append(holder.processes, process)
		}
	}
	owner, session := grant.Owner, grant.Session
	if holder.sessions[owner] == 0 {
		holder.sessions[owner] = session
	}
	l.oldestSession.Store(min(l.oldestSession.Load(), uint64(session)))
	if l.Registry == nil {
		return nil
	}
	records := holder.records[owner]
	defer func() { holder.records[owner] = records }()
	storedOwner := Owner{owner.Class, grant.StoredOwnerID}
	if records.storedOwner != storedOwner {
		defer l.Registry.removeRecords(records.paths...)
		records = storedRecords{storedOwner: storedOwner}
	}
	for _, process := range holder.processes[len(records.paths):] {
		path, err := l.Registry.addRecord(h, storedOwner, session, process)
		if err != nil {
			return err
		}
		records.paths = append(records.paths, path)
	}
	return nil
}

// deleteOwner deletes all that holder has about owner. The caller holds mu.
func (l *LockHolders) deleteOwner(holder *lockHolder, owner Owner) {
	l.Registry.removeRecords(holder.records[owner].paths...)
	delete(holder.records, owner)
	delete(holder.sessions, owner)
}

// RemoveOwner records that owner has released its last lock on the file of handles, in session.
// The record of a lock that was lost before that remains.
func (l *LockHolders) RemoveOwner(handles []Handle, owner Owner, session ids.SessionID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range handles {
		if holder := l.holders[h]; holder != nil && holder.sessions[owner] >= session {
			l.deleteOwner(holder, owner)
		}
	}
}

// RemoveHandle records the close of h.
func (l *LockHolders) RemoveHandle(h Handle) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if holder := l.holders[h]; holder != nil {
		for owner := range holder.sessions {
			l.deleteOwner(holder, owner)
		}
	}
	delete(l.holders, h)
}

// listFormerHolders returns the processes of each handle that has a lock of a session before session.
func (l *LockHolders) listFormerHolders(session ids.SessionID) map[Handle][]procfs.Ancestor {
	if uint64(session) <= l.oldestSession.Load() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	former := make(map[Handle][]procfs.Ancestor)
	for h, holder := range l.holders {
		for _, lockSession := range holder.sessions {
			if lockSession < session {
				former[h] = slices.Clone(holder.processes)
			}
		}
	}
	if len(former) == 0 {
		l.oldestSession.Store(uint64(session))
	}
	return former
}

// findLostLock returns a handle through which a process among the threads of ctx, or a possible ancestor,
// lost a lock before session, and the lock's former holders. It returns nil if there is none.
func (l *LockHolders) findLostLock(ctx context.Context, session ids.SessionID) (Handle, []procfs.Ancestor) {
	former := l.listFormerHolders(session)
	if len(former) == 0 {
		return nil, nil
	}
	threads := procfs.GetThreads(ctx)
	isIdentified := slices.ContainsFunc(threads, func(id procfs.ThreadID) bool { return procfs.HasThread(id, id) })
	for h, processes := range former {
		mayBeAncestor := func(a procfs.Ancestor) bool {
			// An editor that has exited is no longer in /proc.
			if a.Process != 0 && slices.Contains(threads, a.Process) || h.HasRecordedDescendant(a, threads) {
				return true
			}
			return slices.ContainsFunc(threads, a.MayHaveDescendant)
		}
		// An unidentified caller may be an unidentified holder.
		if slices.ContainsFunc(processes, mayBeAncestor) || processes[0].Process == 0 && !isIdentified {
			return h, processes
		}
	}
	return nil, nil
}

// CheckSession is the metaclient.SessionCheck of the holders' client.
func (l *LockHolders) CheckSession(ctx context.Context, session ids.SessionID) error {
	return cmp.Or(l.checkOwnLocks(ctx, session), l.Registry.checkCaller(ctx, true))
}

// checkOwnLocks returns an error if findLostLock finds a lock.
func (l *LockHolders) checkOwnLocks(ctx context.Context, session ids.SessionID) error {
	for waitTime := time.Duration(0); ; waitTime += closePollInterval {
		h, formerHolders := l.findLostLock(ctx, session)
		if h == nil {
			return nil
		}
		// After a Flush, the kernel may already have queued the Close.
		if !h.IsFlushed() || waitTime >= releaseTimeout {
			var processIDs []procfs.ThreadID
			for _, holder := range formerHolders {
				processIDs = append(processIDs, holder.Process)
			}
			return fmt.Errorf("processes %v lost their lock on inode %d when a session expired; they and their "+
				"possible descendants are refused until that file is closed: %w",
				processIDs, h.GetInode(), syscall.EIO)
		}
		time.Sleep(closePollInterval)
	}
}

// CheckEdit is CheckSession without a call to a shard.
func (l *LockHolders) CheckEdit(ctx context.Context, session ids.SessionID) error {
	return cmp.Or(l.checkOwnLocks(ctx, session), l.Registry.checkCaller(ctx, false))
}
