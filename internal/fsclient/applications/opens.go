package applications

import (
	"strings"
	"syscall"
)

// Sharing says whether an open shares one kernel inode with the mount's other such opens of its file, and when the
// mount claims that file, which excludes the writers on other mounts.
type Sharing uint8

const (
	// NotShared opens follow the rules for whole versions.
	NotShared Sharing = iota
	// SharedWithoutClaim opens rely on the claim of another file, or on the program's own exclusion.
	SharedWithoutClaim
	// SharedAfterLock opens use no byte before the lock of a LockRule, on this file or another of their database.
	// Until then they follow the newest version.
	SharedAfterLock
	// SharedWithClaim opens claim the file if they are writable, or fail.
	SharedWithClaim
	// SharedAfterWait opens wait until they can claim the file.
	SharedAfterWait
)

// Evidence answers the questions of a rule about an open. A rule asks only if the name and the flags fit.
type Evidence interface {
	// HasMagic reports whether the saved version of the file has magic.
	HasMagic(magic Magic) bool
	// IsSiblingOpen reports whether the mount has name in the directory of the file open.
	IsSiblingOpen(name string) bool
	// IsSiblingClaimed reports whether the mount has claimed the file in that directory whose name is prefix followed
	// by suffix. It does no I/O.
	IsSiblingClaimed(prefix, suffix string) bool
	// HasClaimedSibling is IsSiblingClaimed for a file that the opener's process has open.
	HasClaimedSibling(prefix, suffix string) bool
	// IsPostgresProcess reports whether the opener belongs to a PostgreSQL server.
	IsPostgresProcess() bool
}

// Open describes an open of a file.
type Open struct {
	Evidence
	Name                string
	IsInSharedDirectory bool
	// CannotJoinWriters is set for a reader on a read-only mount, or through an overlay.
	CannotJoinWriters bool
	// AccessMode is O_RDONLY, O_WRONLY or O_RDWR.
	AccessMode int
	// IsUpdate is set for a read-write or synchronous open that neither truncates nor appends.
	IsUpdate bool
	// CurrentSharing is that of the file's present opens on the mount.
	CurrentSharing Sharing
}

// openRules selects the opens of the databases whose processes read each other's writes without a save.
var openRules = []struct {
	sharing Sharing
	matches func(Open) bool
}{
	// Berkeley DB. db_load takes any error for a missing environment, and then writes without one.
	{SharedAfterWait, func(o Open) bool { return o.AccessMode == syscall.O_RDWR && o.Name == berkeleyRegionName }},
	// A shared directory. The claim of PostgreSQL's pid file belongs to the server, and not to an open.
	{SharedWithClaim, func(o Open) bool { return o.IsInSharedDirectory && o.Name != PostgresPIDFileName }},
	{SharedWithoutClaim, func(o Open) bool { return o.IsInSharedDirectory }},
	// SQLite in WAL mode. The connections share the working copy of the database itself through their fcntl locks.
	{SharedAfterLock, func(o Open) bool {
		databaseName, isFound := CutSQLiteSuffix(o.Name)
		return o.IsUpdate && isFound && !strings.HasSuffix(o.Name, SQLiteJournalSuffix) &&
			o.IsSiblingOpen(databaseName)
	}},
	// LMDB's lock file, and then its data file.
	{SharedAfterLock, func(o Open) bool {
		dataName, isLockFile := FindLMDBDataName(o.Name)
		return o.IsUpdate && isLockFile && (o.Name == lmdbLockName ||
			hasLMDBDataSuffix(dataName) && o.IsSiblingOpen(dataName) || o.HasMagic(LMDBLockMagic))
	}},
	{SharedWithoutClaim, func(o Open) bool {
		return o.IsUpdate && (o.Name == lmdbDataName && o.HasClaimedSibling(lmdbLockName, "") ||
			o.HasClaimedSibling(o.Name, lmdbLockSuffix))
	}},
	// LMDB with MDB_RDONLY opens the data file first, and expects later commits in its mapping.
	{SharedWithoutClaim, func(o Open) bool {
		return o.AccessMode == syscall.O_RDONLY && !o.CannotJoinWriters &&
			(o.Name == lmdbDataName && o.IsSiblingClaimed(lmdbLockName, "") ||
				o.IsSiblingClaimed(o.Name, lmdbLockSuffix) || hasLMDBDataSuffix(o.Name) && o.HasMagic(LMDBDataMagic))
	}},
	// TDB. Its LockRule finds the databases with other names.
	{SharedAfterLock, func(o Open) bool {
		return o.IsUpdate && strings.HasSuffix(o.Name, tdbSuffix) && o.HasMagic(TDBMagic)
	}},
	// The other files of a Berkeley DB environment.
	{SharedWithoutClaim, func(o Open) bool {
		return o.AccessMode != syscall.O_WRONLY && o.HasClaimedSibling(berkeleyRegionName, "")
	}},
	// MyISAM opens a table's data once per session.
	{SharedWithoutClaim, func(o Open) bool { return o.IsUpdate && strings.HasSuffix(o.Name, myISAMDataSuffix) }},
	// PostgreSQL, whose mount claims the pid file. A WAL sender keeps a segment open while others write it.
	{SharedWithoutClaim, func(o Open) bool {
		return (o.AccessMode == syscall.O_RDWR || o.CurrentSharing != NotShared ||
			postgresLogSegmentName.MatchString(o.Name)) && o.IsPostgresProcess()
	}},
}

// ChooseSharing returns the sharing of the first rule that matches open. Any other update joins the present users.
func ChooseSharing(open Open) Sharing {
	for _, rule := range openRules {
		if rule.matches(open) {
			return rule.sharing
		}
	}
	if open.IsUpdate {
		return open.CurrentSharing
	}
	return NotShared
}
