package applications

import (
	"strings"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// SQLite locks these bytes of a database. A writer locks SQLiteReservedByte, and every user the bytes after it.
const (
	SQLiteDatabaseLockStart = 1 << 30
	SQLiteReservedByte      = SQLiteDatabaseLockStart + 1
	SQLiteDatabaseLockEnd   = SQLiteDatabaseLockStart + 512
)

// SQLite locks these bytes of an index. Every user holds SQLiteAttachByte.
const (
	SQLiteFirstLockByte  = 120
	SQLiteCheckpointByte = 121
	SQLiteFirstReadByte  = 123
	SQLiteLastReadByte   = 127
	SQLiteAttachByte     = 128
)

// LockRule describes a lock that each user of a database's shared memory takes. The mount claims the file at that lock.
type LockRule struct {
	// Magic, unless it is empty, must be in the file too. MinBytes is the lowest size of such a file.
	Magic    Magic
	MinBytes uint64
	// IsVolatile is set if the file has no durable data, and each user keeps a lock on it for as long as it maps it.
	IsVolatile bool
	// IsInitializedUnderLock is set if a user that fails to get the exclusive lock takes a shared one, and then
	// relies on the file's bytes.
	IsInitializedUnderLock bool
	matches                func(name string, lock *namespacepb.Lock) bool
}

var lockRules = []LockRule{
	{IsVolatile: true, matches: IsSQLiteIndexLock},
	// LMDB's first user stores the magic number under an exclusive lock, whose conversion to a shared lock saves it.
	{Magic: LMDBLockMagic, IsVolatile: true, IsInitializedUnderLock: true, matches: isLMDBUserLock},
	{Magic: TDBMagic, MinBytes: 168, matches: func(_ string, lock *namespacepb.Lock) bool {
		return lock.Start == lock.End && lock.Start < SQLiteDatabaseLockStart
	}},
}

// FindLockRule returns the rule for lock on a file called name, or nil.
func FindLockRule(name string, lock *namespacepb.Lock) *LockRule {
	for index, rule := range lockRules {
		if lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL && rule.matches(name, lock) {
			return &lockRules[index]
		}
	}
	return nil
}

func isLMDBUserLock(name string, lock *namespacepb.Lock) bool {
	_, isLockFile := FindLMDBDataName(name)
	return isLockFile && lock.End == 0
}

// IsSQLiteIndexLock reports whether lock on a file called name is one that SQLite takes on an index.
func IsSQLiteIndexLock(name string, lock *namespacepb.Lock) bool {
	return strings.HasSuffix(name, SQLiteIndexSuffix) &&
		lock.Start >= SQLiteFirstLockByte && lock.End <= SQLiteAttachByte
}
