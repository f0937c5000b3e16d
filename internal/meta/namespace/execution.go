package namespace

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The ways in which a command stops without a result. All leave the state unchanged.
var (
	errIncomplete       = errors.New("steps on other shards are not prepared")
	errMustRestart      = errors.New("the transaction cannot commit")
	errAffectsDirectory = errors.New("the mutation excludes directories")
	errDryRunEnd        = errors.New("a dry run reached its first change")
)

// execution is the state of one command during Apply or DryRun.
type execution struct {
	Reader
	machine *Machine
	// batch is nil in a dry run, which must not use the caches that belong to Apply either.
	batch *pebble.Batch
	index uint64
	now   int64
	// decisionNs is the time of the decision that is being resolved, or 0.
	decisionNs int64
	// historyNs is the instant of the command's own changes, or 0 before the first.
	historyNs int64

	caller      *namespacepb.Caller
	session     ids.SessionID
	transaction *shardpb.Transaction
	plan        plan
	// keepsTimestamps is set while steps that will be aborted are prepared.
	keepsTimestamps bool
	// reclaimLimit is the result of getReclaimLimit during a Reclaim command.
	reclaimLimit int

	// entries are the entry records that the command's checks have read.
	entries []loadedEntry
	// flush writes these.
	dirtyInodes []*shardpb.InodeRecord
	dirtySlots  []ids.Slot
	retired     [queueCount][]*shardpb.RetiredItem

	placedIntent            *shardpb.IntentRecord
	timeChanges             []*shardpb.TimeChange
	hasAdvancedHistoryClock bool

	result Result
}

type loadedEntry struct {
	directory ids.Inode
	name      []byte
	record    *shardpb.EntryRecord
}

func (e *execution) isDryRun() bool {
	return e.batch == nil
}

func (e *execution) execute(command *shardpb.Command) error {
	if initialize := command.GetInitialize(); initialize != nil {
		return e.initialize(initialize)
	}
	if split := command.GetSplitShard(); split != nil {
		return e.executeSplitStep(split)
	}
	if e.shard == nil {
		return fserr.New(fserr.Unavailable, "shard %d is not initialized", e.machine.group)
	}
	if err := CheckServing(e.shard, command.FreezeCount); err != nil && !e.isDryRun() {
		return err
	}
	if err := e.checkNotUnderRepair(command); err != nil {
		return err
	}
	switch action := command.Action.(type) {
	case *shardpb.Command_RepairStructure:
		return e.repairStructure(action.RepairStructure)
	case *shardpb.Command_Mutation:
		return e.mutate(action.Mutation)
	case *shardpb.Command_Prepare:
		return e.prepare(action.Prepare)
	case *shardpb.Command_Resolve:
		return e.resolveAll(action.Resolve.Decisions)
	case *shardpb.Command_Abort:
		return e.abort(action.Abort)
	case *shardpb.Command_Decide:
		return e.decide(action.Decide)
	case *shardpb.Command_Forget:
		return e.forgetDecisions(action.Forget.Transactions)
	case *shardpb.Command_AdvanceEpoch:
		return e.advanceEpoch(action.AdvanceEpoch)
	case *shardpb.Command_EndSessions:
		return e.endSessions(action.EndSessions, command.ResumeKey)
	case *shardpb.Command_RepairTimes:
		return e.repairTimes(action.RepairTimes)
	case *shardpb.Command_AdvanceHistoryClock:
		e.advanceHistoryClock(e.now)
		return nil
	case *shardpb.Command_RecordAccesses:
		return e.recordAccesses(action.RecordAccesses.GetAccesses())
	case *shardpb.Command_Reclaim:
		return e.reclaim(action.Reclaim)
	case *shardpb.Command_EraseHistory:
		return e.eraseHistory(action.EraseHistory)
	case *shardpb.Command_SetQuota:
		return e.setQuota(action.SetQuota)
	case *shardpb.Command_RaiseFormat:
		return e.raiseFormat(version.Format(action.RaiseFormat))
	case *shardpb.Command_SetLongLeases:
		e.result.HasSetLongLeases = true
		return e.updateShard(func(shard *shardpb.ShardRecord) { shard.LongLeases = action.SetLongLeases })
	case *shardpb.Command_SetLeases:
		return e.updateShard(func(shard *shardpb.ShardRecord) {
			shard.SharedKeyHashes, shard.LeaseDurationNs = action.SetLeases.SharedKeyHashes,
				action.SetLeases.LeaseDurationNs
		})
	default:
		return fmt.Errorf("unknown action %T", action)
	}
}

// recordOutcome turns the error of execute into the result. What it returns is
// a failure of the database.
func (e *execution) recordOutcome(err error) error {
	if err == nil {
		return nil
	}
	if refusal := asRefusal(err); refusal != nil {
		e.result.Err = refusal
	} else if blocked, ok := errors.AsType[*BlockedError](err); ok {
		e.result.Blocker = blocked.Blocker
	} else if errors.Is(err, errIncomplete) {
		e.result.MissingSteps = e.plan.missing
	} else if errors.Is(err, errMustRestart) {
		e.result.MustRestart = true
	} else if errors.Is(err, errAffectsDirectory) {
		e.result.AffectsDirectory = true
	} else {
		return err
	}
	return nil
}

func (e *execution) flush() error {
	for _, inode := range e.dirtyInodes {
		if err := e.updateOrphanBytes(inode); err != nil {
			return err
		}
		if err := e.writeCachedRecord(e.makeInodeKey(tableInode, getNumber(inode)), inode); err != nil {
			return err
		}
	}
	for _, slot := range e.dirtySlots {
		err := writeRecord(e.batch, e.makeKey(tableSlot).addNumber(uint64(slot)), e.machine.slots[slot])
		if err != nil {
			return err
		}
	}
	return errors.Join(e.flushPlacedIntent(), e.flushHistoryClock(), e.flushRetirements())
}

func (e *execution) initialize(initialize *shardpb.Initialize) error {
	if e.shard != nil {
		return nil
	}
	if imported, err := readRecord[shardpb.ImportState](e.batch, e.makeKey(tableImport)); err != nil {
		return err
	} else if imported.GetSourceRecord() != nil {
		return e.activateTarget(imported.SourceRecord)
	} else if imported != nil {
		// Only a declared loss of disks takes a part of the import from a committed split.
		if err := e.deleteAllKeys(); err != nil {
			return err
		}
	}
	e.shard = &shardpb.ShardRecord{
		FormatVersion: uint32(version.DecodeFormat(initialize.FormatVersion)),
		SlotBitmap:    initialize.SlotBitmap,
		Epoch:         uint64(ids.FirstEpoch),
	}
	if e.IsLocal(ids.RootInode) {
		root := &shardpb.CreateInode{Mode: syscall.S_IFDIR | 0o755, Parent: uint64(ids.RootInode)}
		if err := e.insertInode(ids.RootInode, root); err != nil {
			return err
		}
	}
	return e.updateShard(func(*shardpb.ShardRecord) {})
}

func (e *execution) updateShard(update func(shard *shardpb.ShardRecord)) error {
	e.shard = e.shard.CloneVT()
	update(e.shard)
	e.machine.shard.Store(e.shard)
	return writeRecord(e.batch, e.makeKey(tableShard), e.shard)
}

// getInode returns the one copy of an inode that commands modify. After a
// change, pass it to markDirty or touch.
func (e *execution) getInode(number ids.Inode) (*shardpb.InodeRecord, error) {
	if e.isDryRun() {
		return e.ReadInode(number)
	}
	if inode, found := e.machine.inodes.get(number); found {
		return inode, nil
	}
	// A large command can evict its own unwritten changes from the cache.
	for _, inode := range e.dirtyInodes {
		if getNumber(inode) == number {
			return inode, nil
		}
	}
	inode, err := e.ReadInode(number)
	if err == nil {
		e.machine.inodes.set(number, inode)
	}
	return inode, err
}

func (e *execution) markDirty(inode *shardpb.InodeRecord) {
	if !slices.Contains(e.dirtyInodes, inode) {
		e.dirtyInodes = append(e.dirtyInodes, inode)
	}
}

func (e *execution) deleteInode(inode *shardpb.InodeRecord) error {
	e.dirtyInodes = slices.DeleteFunc(e.dirtyInodes, func(dirty *shardpb.InodeRecord) bool { return dirty == inode })
	e.machine.inodes.remove(getNumber(inode))
	return e.deleteCachedRecord(e.makeInodeKey(tableInode, getNumber(inode)))
}

func (e *execution) getSlot(slot ids.Slot) (*shardpb.SlotRecord, error) {
	if !e.isDryRun() && e.machine.slots[slot] != nil {
		return e.machine.slots[slot], nil
	}
	stored, err := readRecord[shardpb.SlotRecord](e.database, e.makeKey(tableSlot).addNumber(uint64(slot)))
	if err != nil {
		return nil, err
	}
	if stored == nil {
		stored = new(shardpb.SlotRecord)
	}
	if !e.isDryRun() {
		e.machine.slots[slot] = stored
	}
	return stored, nil
}

// getSlotForUpdate is getSlot for a caller that modifies the record.
func (e *execution) getSlotForUpdate(slot ids.Slot) (*shardpb.SlotRecord, error) {
	if !slices.Contains(e.dirtySlots, slot) {
		e.dirtySlots = append(e.dirtySlots, slot)
	}
	return e.getSlot(slot)
}

// getEntry returns the target of a name before the command's changes, or nil.
func (e *execution) getEntry(parent *shardpb.InodeRecord, name []byte) (*namespacepb.Entry, error) {
	directory := getNumber(parent)
	index := slices.IndexFunc(e.entries, func(loaded loadedEntry) bool {
		return loaded.directory == directory && slices.Equal(loaded.name, name)
	})
	if index < 0 {
		stored, err := e.readEntryRecord(e.makeEntryKey(directory, name))
		if err != nil {
			return nil, err
		}
		index = len(e.entries)
		e.entries = append(e.entries, loadedEntry{directory: directory, name: name, record: stored})
	}
	stored := e.entries[index].record
	if stored == nil {
		return nil, e.checkOwnsName(parent, name)
	}
	entry, blocker := e.staged.resolveEntry(stored)
	return entry, checkIntent(blocker)
}

func (e *execution) readEntryRecord(entryKey key) (*shardpb.EntryRecord, error) {
	if !e.isDryRun() && e.machine.names.isAbsent(entryKey) {
		return nil, nil
	}
	return readCachedRecord[shardpb.EntryRecord](e.Reader, entryKey)
}

// copyState returns a state that later commands do not modify.
func (e *execution) copyState(inode *shardpb.InodeRecord) *namespacepb.InodeState {
	state := makeState(inode, shortPageExtents)
	state.Attributes = state.Attributes.CloneVT()
	return state
}

func getNumber(inode *shardpb.InodeRecord) ids.Inode {
	return ids.Inode(inode.Attributes.Inode)
}
