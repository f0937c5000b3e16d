package namespace

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

var heldLockTypes = [...]namespacepb.LockType{namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, namespacepb.LockType_LOCK_TYPE_SHARED}

// makeLockPrefix groups holders by type, so that taking a shared lock never
// reads the other shared locks of a hot file.
func (space keyspace) makeLockPrefix(inode ids.Inode, class namespacepb.LockClass, lockType namespacepb.LockType) key {
	return space.makeInodeKey(tableLock, inode).addBytes(byte(class), byte(lockType))
}

func getLockRange(lock *namespacepb.Lock) *shardpb.LockRange {
	if lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL {
		return &shardpb.LockRange{Start: lock.Start, End: lock.End}
	}
	return &shardpb.LockRange{End: math.MaxUint64}
}

// FindLockConflict returns a lock of another owner that excludes lock, or nil.
func (r Reader) FindLockConflict(inode ids.Inode, lock *namespacepb.Lock) (*namespacepb.Lock, error) {
	var conflict *namespacepb.Lock
	requested := getLockRange(lock)
	for _, heldType := range heldLockTypes {
		if lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK || (lock.Type == heldType && heldType == namespacepb.LockType_LOCK_TYPE_SHARED) {
			break
		}
		prefix := r.makeLockPrefix(inode, lock.Class, heldType)
		err := scanRecords(r.database, prefix.getPrefixRange(), func(k key, held *shardpb.LockRecord) error {
			session, owner := k.getNumber(len(prefix)), k.getNumber(len(prefix)+numberLength)
			index := slices.IndexFunc(held.Ranges, func(other *shardpb.LockRange) bool { return overlaps(other, requested) })
			if index < 0 || (session == lock.Session && owner == lock.Owner) {
				return nil
			}
			conflict = &namespacepb.Lock{
				Session: session, Owner: owner, Type: heldType, Class: lock.Class, Pid: held.Pid,
				Start: held.Ranges[index].Start, End: held.Ranges[index].End,
			}
			return errStopScan
		})
		if err != nil || conflict != nil {
			return conflict, err
		}
	}
	return nil, nil
}

func (e *execution) setLock(inode ids.Inode, lock *namespacepb.Lock) error {
	lock.Session = uint64(e.session)
	conflict, err := e.FindLockConflict(inode, lock)
	if err != nil {
		return err
	}
	if conflict != nil {
		return fserr.FromErrno(syscall.EAGAIN)
	}
	// A nil update leaves its key as it is.
	var keys [len(heldLockTypes)]key
	var updates [len(heldLockTypes)]*shardpb.LockRecord
	for index, heldType := range heldLockTypes {
		keys[index] = e.makeLockPrefix(inode, lock.Class, heldType).addNumber(lock.Session).addNumber(lock.Owner)
		held, err := readRecord[shardpb.LockRecord](e.batch, keys[index])
		if err != nil {
			return err
		}
		if heldType == lock.Type {
			updates[index] = &shardpb.LockRecord{Ranges: addRange(held.GetRanges(), getLockRange(lock)), Pid: lock.Pid}
		} else if held != nil {
			updates[index] = &shardpb.LockRecord{Ranges: subtractRange(held.Ranges, getLockRange(lock)), Pid: held.Pid}
		}
		if len(updates[index].GetRanges()) > namespacepb.MaxLockRanges {
			return fserr.FromErrno(syscall.ENOLCK)
		}
	}
	return errors.Join(e.writeLock(keys[0], updates[0]), e.writeLock(keys[1], updates[1]))
}

func (e *execution) writeLock(lockKey key, update *shardpb.LockRecord) error {
	if update == nil {
		return nil
	}
	ownedKey := e.makeOwnedKey(e.session, lockKey)
	if len(update.Ranges) == 0 {
		return errors.Join(e.batch.Delete(lockKey, nil), e.batch.Delete(ownedKey, nil))
	}
	return errors.Join(writeRecord(e.batch, lockKey, update), e.batch.Set(ownedKey, nil, nil))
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
