// Package applications has everything by which the client recognizes a program: command names, file names, magic
// numbers and lock offsets. It does no I/O. New programs belong in a shared directory instead of this package.
package applications

import (
	"regexp"
	"strings"
)

// The names of a database's files.
const (
	SQLiteJournalSuffix = "-journal"
	SQLiteLogSuffix     = "-wal"
	SQLiteIndexSuffix   = "-shm"
	SQLiteDotLockSuffix = ".lock"
	PostgresPIDFileName = "postmaster.pid"

	lmdbDataName     = "data.mdb"
	lmdbLockName     = "lock.mdb"
	lmdbLockSuffix   = "-lock"
	myISAMDataSuffix = ".MYD"
	tdbSuffix        = ".tdb"
	// berkeleyRegionName is the first shared region of an environment.
	berkeleyRegionName   = berkeleyRegionPrefix + "001"
	berkeleyRegionPrefix = "__db."
	berkeleyLogPrefix    = "log.0"
)

// Magic is a sequence of bytes at a fixed offset of a file.
type Magic struct {
	Bytes  string
	Offset int64
}

// The magic numbers of databases. Those at offset 1 omit a byte, because a read at offset 0 prefetches a whole chunk.
var (
	SQLiteDatabaseMagic = Magic{"QLite format 3\x00", 1}
	// SQLiteIndexMagic begins an initialized index on a little-endian machine.
	SQLiteIndexMagic = Magic{"\x18\xe2\x2d\x00", 0}
	// SQLiteHotJournalMagic begins a rollback journal whose transaction has not ended.
	SQLiteHotJournalMagic = Magic{"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7", 0}
	LMDBLockMagic         = Magic{"\xde\xc0\xef\xbe", 0}
	LMDBDataMagic         = Magic{LMDBLockMagic.Bytes, 16}
	TDBMagic              = Magic{"DB file\n", 1}
)

var postgresLogSegmentName = regexp.MustCompile(`^[0-9A-F]{24}$`)

// IsSambaCommand reports whether commandName is that of a process of Samba's file server.
func IsSambaCommand(commandName string) bool { return strings.HasPrefix(commandName, "smbd") }

// IsNFSServerCommand reports whether commandName is that of nfs-ganesha.
func IsNFSServerCommand(commandName string) bool { return commandName == "ganesha.nfsd" }

// IsPostgresCommand reports whether commandName is a default one of PostgreSQL's server.
func IsPostgresCommand(commandName string) bool {
	return commandName == "postgres" || commandName == "postmaster"
}

// CutSQLiteSuffix returns the name of the database whose journal, log or index is called name.
func CutSQLiteSuffix(name string) (databaseName string, isFound bool) {
	for _, suffix := range []string{SQLiteJournalSuffix, SQLiteLogSuffix, SQLiteIndexSuffix} {
		if databaseName, isFound = strings.CutSuffix(name, suffix); isFound {
			return databaseName, databaseName != ""
		}
	}
	return "", false
}

// FindLMDBDataName returns the name of the data file whose lock file is called name.
func FindLMDBDataName(name string) (dataName string, isFound bool) {
	if name == lmdbLockName {
		return lmdbDataName, true
	}
	return strings.CutSuffix(name, lmdbLockSuffix)
}

// hasLMDBDataSuffix reports whether name is usual for a data file. Only such a name justifies a read of the magic
// number at each open.
func hasLMDBDataSuffix(name string) bool {
	return strings.HasSuffix(name, ".mdb") && name != lmdbLockName || strings.HasSuffix(name, ".lmdb")
}

// FindEarlierName returns the name of the file that a database opens before it opens name.
func FindEarlierName(name string, isWritable bool) (earlierName string, isFound bool) {
	if name == lmdbDataName {
		return lmdbLockName, isWritable
	}
	return strings.CutSuffix(name, SQLiteIndexSuffix)
}

// IsCoordinationFileName reports whether name fits a file through which the users of a database communicate.
func IsCoordinationFileName(name string) bool {
	_, isLMDBLock := FindLMDBDataName(name)
	return isLMDBLock || strings.HasSuffix(name, SQLiteLogSuffix) || strings.HasSuffix(name, SQLiteIndexSuffix)
}

// MayBeDatabaseFile reports whether a file with name and size can belong to Berkeley DB, LMDB or SQLite. The size of
// their data files is a multiple of the smallest page.
func MayBeDatabaseFile(name string, size int64) bool {
	const minPageBytes = 512
	return size%minPageBytes == 0 || IsCoordinationFileName(name) ||
		strings.HasPrefix(name, berkeleyRegionPrefix) || strings.HasPrefix(name, berkeleyLogPrefix)
}
