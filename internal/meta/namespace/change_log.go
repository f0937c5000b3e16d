package namespace

import (
	"cmp"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	maxChangeLogs = 4096
	// maxTotalChanges bounds the sum over all logs.
	maxTotalChanges = 64 * MaxLoggedChanges
	// MaxLoggedChanges bounds the log of one directory. A full log drops its older half.
	MaxLoggedChanges = 8192
)

// changeLogs has the recently changed names of the directories whose changes clients
// read. It is not part of the replicated state.
type changeLogs struct {
	mutex       sync.Mutex
	byDirectory map[uint64]*changeLog
	readCount   uint64
	changeCount int
}

type changeLog struct {
	id uint64
	// changes[i] has the sequence number firstSequence + i.
	firstSequence uint64
	changes       []loggedChange
	// lastRead is the value of changeLogs.readCount at the latest read.
	lastRead uint64
}

// loggedChange is a namespacepb.EntryChange, or an aborted intent.
type loggedChange struct {
	name        string
	oldEntry    *namespacepb.Entry
	mutationID  uint64
	isCommitted bool
}

// logEntryChange records a finished step. intent is nil if the step began in this command.
func (e *execution) logEntryChange(replace *shardpb.ReplaceEntry, intent *shardpb.Transaction, isCommitted bool) {
	const indexBits = 48
	e.machine.changeLogs.recordChange(replace.Directory, loggedChange{
		name: string(replace.Name), oldEntry: replace.OldEntry, isCommitted: isCommitted,
		mutationID: cmp.Or(intent.GetNonce(), e.transaction.GetNonce(), uint64(e.machine.group)<<indexBits|e.index),
	})
}

func (c *changeLogs) recordChange(directory uint64, change loggedChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := c.byDirectory[directory]
	if log == nil {
		return
	}
	if len(log.changes) == MaxLoggedChanges {
		log.changes = slices.Delete(log.changes, 0, MaxLoggedChanges/2)
		log.firstSequence += MaxLoggedChanges / 2
		c.changeCount -= MaxLoggedChanges / 2
	}
	log.changes = append(log.changes, change)
	if c.changeCount++; c.changeCount > maxTotalChanges {
		c.removeOldestLog(1)
	}
}

// removeOldestLog removes the least recently read of the logs with at least minChangeCount changes, of which there
// must be one. The caller holds mutex.
func (c *changeLogs) removeOldestLog(minChangeCount int) {
	var oldest *changeLog
	var oldestDirectory uint64
	for directory, log := range c.byDirectory {
		if len(log.changes) >= minChangeCount && (oldest == nil || log.lastRead < oldest.lastRead) {
			oldest, oldestDirectory = log, directory
		}
	}
	c.changeCount -= len(oldest.changes)
	delete(c.byDirectory, oldestDirectory)
}

func (c *changeLogs) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byDirectory, c.changeCount = make(map[uint64]*changeLog), 0
}

// GetChangeCursor returns the end of the change log of directory. If there is no log,
// it starts one under newLogID, which must be random.
func (m *Machine) GetChangeCursor(directory, newLogID uint64) *namespacepb.ChangeCursor {
	c := &m.changeLogs
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := c.byDirectory[directory]
	if log == nil {
		if len(c.byDirectory) == maxChangeLogs {
			c.removeOldestLog(0)
		}
		log = &changeLog{id: newLogID}
		c.byDirectory[directory] = log
	}
	c.readCount++
	log.lastRead = c.readCount
	return &namespacepb.ChangeCursor{LogId: log.id, Sequence: log.firstSequence + uint64(len(log.changes))}
}

// ListChangedNames returns, in order, the names of directory that have changed since cursor
// or have an intent. A transaction can take effect before its intent is resolved.
func (m *Machine) ListChangedNames(directory uint64, cursor *namespacepb.ChangeCursor) (names []string, isKnown bool) {
	// A resolution logs its names before it drops its intents, so read in this order.
	names, _ = m.ListEntryIntents(directory)
	changes, isKnown := m.changeLogs.listChanges(directory, cursor)
	if !isKnown {
		return nil, false
	}
	for _, change := range changes {
		names = append(names, change.name)
	}
	slices.Sort(names)
	return slices.Compact(names), true
}

// ListHistory returns the committed changes of directory from start to end, oldest first.
func (m *Machine) ListHistory(
	directory uint64, start, end *namespacepb.ChangeCursor,
) (history []*namespacepb.EntryChange, isKnown bool) {
	changes, isKnown := m.changeLogs.listChanges(directory, start)
	for index, change := range changes {
		if change.isCommitted && start.Sequence+uint64(index) < end.Sequence {
			history = append(history, &namespacepb.EntryChange{
				Name: []byte(change.name), OldEntry: change.oldEntry, MutationId: change.mutationID,
			})
		}
	}
	return history, isKnown
}

func (c *changeLogs) listChanges(directory uint64, cursor *namespacepb.ChangeCursor) (_ []loggedChange, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if log := c.byDirectory[directory]; log != nil && cursor != nil && log.id == cursor.LogId {
		// A sequence number below firstSequence wraps around.
		if index := cursor.Sequence - log.firstSequence; index <= uint64(len(log.changes)) {
			return slices.Clone(log.changes[index:]), true
		}
	}
	return nil, false
}

// ListEntryIntents returns the names of directory that have an intent, and the transaction of each.
func (m *Machine) ListEntryIntents(directory uint64) (names []string, transactions []*shardpb.Transaction) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, intents := range m.mu.intents {
		for _, intent := range intents {
			for _, prepared := range intent.Steps {
				if replace := prepared.Step.GetReplaceEntry(); replace != nil && replace.Directory == directory {
					names, transactions = append(names, string(replace.Name)), append(transactions, intent.Transaction)
				}
			}
		}
	}
	return names, transactions
}

// ReadChangedEntries sets the entry of each of changes from its name. The first
// resolvedCount of them had no intent, so a repetition after an error can skip them.
func (r Reader) ReadChangedEntries(
	directory ids.Inode, changes []*namespacepb.DirectoryEntry,
) (resolvedCount int, err error) {
	database := cmp.Or(r.staged.Snapshot, r.database)
	for index, change := range changes {
		stored, err := readRecord[shardpb.EntryRecord](database, r.makeEntryKey(directory, change.Name))
		if err != nil {
			return resolvedCount, err
		}
		var blocker *shardpb.Transaction
		if change.Entry, blocker = r.staged.resolveEntry(cmp.Or(stored, new(shardpb.EntryRecord))); blocker != nil {
			return resolvedCount, &BlockedError{Blocker: blocker, ListedDirectory: directory}
		}
		if index == resolvedCount && stored.GetIntent() == nil {
			resolvedCount++
		}
	}
	return resolvedCount, nil
}

// ReadListedDirectory returns a directory whose entries have just been read. If it is live
// and not split now, it was so during that read.
func (r Reader) ReadListedDirectory(
	number ids.Inode, caller *namespacepb.Caller, isPartitionRead bool,
) (*shardpb.InodeRecord, error) {
	directory, err := r.readDirectory(number, caller, namespacepb.AccessRead)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(checkIntent(directory.RemoveIntent), CheckPartitionSupport(directory.Attributes, isPartitionRead))
	return directory, err
}
