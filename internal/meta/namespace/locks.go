package namespace

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxCombinedLockRanges is namespacepb.MaxLockRanges under format 1.
const maxCombinedLockRanges = 4096

var heldLockTypes = [...]namespacepb.LockType{
	namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, namespacepb.LockType_LOCK_TYPE_SHARED,
}

// makeLockKey returns the key of the row that has the range of holder at start.
func (space keyspace) makeLockKey(holder lockHolder, start uint64, isCombined bool) key {
	row := space.makeInodeKey(tableLock, holder.inode).addBytes(byte(holder.class), byte(holder.lockType))
	if row = row.addNumber(holder.session).addNumber(holder.owner); isCombined {
		return row
	}
	return row.addNumber(start)
}

func decodeLockRow(row key, stored *shardpb.LockRecord) (ranges []*lockedRange) {
	const sessionOffset = inodeKeyLength + 2
	class, lockType := namespacepb.LockClass(row[inodeKeyLength]), namespacepb.LockType(row[inodeKeyLength+1])
	holder := lockHolder{
		lockSet: lockSet{row.getInode(), class, lockType},
		session: row.getNumber(sessionOffset), owner: row.getNumber(sessionOffset + numberLength),
	}
	for _, held := range stored.GetRanges() {
		ranges = append(ranges, &lockedRange{
			lockHolder: holder, start: held.Start, end: held.End, lengthBits: bits.Len64(held.End - held.Start),
			pid: stored.Pid, isInCombinedRow: len(row) == sessionOffset+2*numberLength,
		})
	}
	return ranges
}

func (m *Machine) loadLocks(reader pebble.Reader) error {
	m.locks.mutex.Lock()
	defer m.locks.mutex.Unlock()
	m.locks.removeAll()
	return scanRecords(reader, m.makeKey(tableLock).getPrefixRange(), func(row key, stored *shardpb.LockRecord) error {
		m.locks.addRow(row, stored)
		return nil
	})
}

func getLockRange(lock *namespacepb.Lock) *shardpb.LockRange {
	if lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL {
		return &shardpb.LockRange{Start: lock.Start, End: lock.End}
	}
	return &shardpb.LockRange{End: math.MaxUint64}
}

func makeLockHolder(inode ids.Inode, lock *namespacepb.Lock, heldType namespacepb.LockType) lockHolder {
	return lockHolder{lockSet: lockSet{inode, lock.Class, heldType}, session: lock.Session, owner: lock.Owner}
}

func areTypesInConflict(a, b namespacepb.LockType) bool {
	const exclusive, unlock = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, namespacepb.LockType_LOCK_TYPE_UNLOCK
	return a != unlock && b != unlock && (a == exclusive || b == exclusive)
}

// AreLocksInConflict reports whether two locks on one file exclude each other.
func AreLocksInConflict(a, b *namespacepb.Lock) bool {
	return a.Class == b.Class && areTypesInConflict(a.Type, b.Type) &&
		(a.Session != b.Session || a.Owner != b.Owner) && overlaps(getLockRange(a), getLockRange(b))
}

// FindLockConflict returns a lock of another owner that excludes lock, or nil.
func (m *Machine) FindLockConflict(inode ids.Inode, lock *namespacepb.Lock) *namespacepb.Lock {
	m.locks.mutex.RLock()
	defer m.locks.mutex.RUnlock()
	for _, heldType := range heldLockTypes {
		if !areTypesInConflict(heldType, lock.Type) {
			continue
		}
		if held := m.locks.findOverlap(makeLockHolder(inode, lock, heldType), getLockRange(lock)); held != nil {
			return &namespacepb.Lock{
				Session: held.session, Owner: held.owner, Type: heldType, Class: lock.Class, Pid: held.pid,
				Start: held.start, End: held.end,
			}
		}
	}
	return nil
}

// IsLockHeld reports whether the owner of lock holds any lock of its class and type on inode.
func (m *Machine) IsLockHeld(inode ids.Inode, lock *namespacepb.Lock) bool {
	m.locks.mutex.RLock()
	defer m.locks.mutex.RUnlock()
	return m.locks.rangeCounts[makeLockHolder(inode, lock, lock.Type)] > 0
}

// lockUpdate replaces some ranges of a holder.
type lockUpdate struct {
	holder  lockHolder
	removed []*lockedRange
	added   []*shardpb.LockRange
	pid     uint32
}

func (e *execution) setLock(inode ids.Inode, lock *namespacepb.Lock) error {
	lock.Session = uint64(e.session)
	if e.machine.FindLockConflict(inode, lock) != nil {
		return fserr.FromErrno(syscall.EAGAIN)
	}
	index, maxRanges := &e.machine.locks, maxCombinedLockRanges
	if e.isAtLeast(version.Format2) {
		maxRanges = namespacepb.MaxLockRanges
	}
	var updates [len(heldLockTypes)]lockUpdate
	for typeIndex, heldType := range heldLockTypes {
		update := e.planLockUpdate(makeLockHolder(inode, lock, heldType), lock)
		if index.rangeCounts[update.holder]-len(update.removed)+len(update.added) > maxRanges {
			return fserr.FromErrno(syscall.ENOLCK)
		}
		updates[typeIndex] = update
	}
	// A reader must not see the file unlocked in the middle of a conversion.
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return errors.Join(e.applyLockUpdate(updates[0]), e.applyLockUpdate(updates[1]))
}

func (e *execution) planLockUpdate(holder lockHolder, lock *namespacepb.Lock) lockUpdate {
	requested := getLockRange(lock)
	start, end := requested.Start, requested.End
	if e.machine.locks.hasCombinedRow(holder) {
		start, end = 0, math.MaxUint64
	}
	update := lockUpdate{holder: holder, removed: e.machine.locks.listHeldRanges(holder, start, end)}
	var held []*shardpb.LockRange
	for _, locked := range update.removed {
		held, update.pid = append(held, &shardpb.LockRange{Start: locked.start, End: locked.end}), locked.pid
	}
	if holder.lockType == lock.Type {
		update.added, update.pid = addRange(held, requested), lock.Pid
	} else {
		update.added = subtractRange(held, requested)
	}
	return update
}

// applyLockUpdate requires the index's mutex.
func (e *execution) applyLockUpdate(update lockUpdate) (err error) {
	e.machine.locks.removeRanges(update.removed)
	for index, locked := range update.removed {
		if index == 0 || !locked.isInCombinedRow {
			row := e.makeLockKey(update.holder, locked.start, locked.isInCombinedRow)
			err = errors.Join(err, e.batch.Delete(row, nil), e.batch.Delete(e.makeOwnedKey(e.session, row), nil))
		}
	}
	isCombined, rangesPerRow := !e.isAtLeast(version.Format2), 1
	if isCombined {
		rangesPerRow = maxCombinedLockRanges
	}
	for ranges := range slices.Chunk(update.added, rangesPerRow) {
		row := e.makeLockKey(update.holder, ranges[0].Start, isCombined)
		stored := &shardpb.LockRecord{Ranges: ranges, Pid: update.pid}
		e.machine.locks.addRow(row, stored)
		err = errors.Join(err, writeRecord(e.batch, row, stored), e.batch.Set(e.makeOwnedKey(e.session, row), nil, nil))
	}
	return err
}

// deleteLockRow releases a row's locks at the end of their session.
func (e *execution) deleteLockRow(row key) error {
	stored, err := readRecord[shardpb.LockRecord](e.batch, row)
	if err != nil {
		return err
	}
	e.machine.locks.mutex.Lock()
	defer e.machine.locks.mutex.Unlock()
	e.machine.locks.removeRanges(decodeLockRow(row, stored))
	return e.batch.Delete(row, nil)
}

func overlaps(a, b *shardpb.LockRange) bool {
	return a.Start <= b.End && b.Start <= a.End
}

func subtractRange(ranges []*shardpb.LockRange, removed *shardpb.LockRange) []*shardpb.LockRange {
	var remaining []*shardpb.LockRange
	for _, held := range ranges {
		if held.Start < removed.Start {
			remaining = append(remaining, &shardpb.LockRange{Start: held.Start, End: min(held.End, removed.Start-1)})
		}
		if held.End > removed.End {
			remaining = append(remaining, &shardpb.LockRange{Start: max(held.Start, removed.End+1), End: held.End})
		}
	}
	return remaining
}

func addRange(ranges []*shardpb.LockRange, added *shardpb.LockRange) []*shardpb.LockRange {
	ranges = append(subtractRange(ranges, added), added)
	slices.SortFunc(ranges, func(a, b *shardpb.LockRange) int { return cmp.Compare(a.Start, b.Start) })
	joined := ranges[:1]
	for _, next := range ranges[1:] {
		if last := joined[len(joined)-1]; last.End+1 == next.Start {
			last.End = next.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
