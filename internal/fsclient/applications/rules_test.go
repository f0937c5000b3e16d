package applications

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestOnlyTheLocksOfADatabaseExcludeOtherMounts(t *testing.T) {
	for _, c := range []struct {
		name     string
		lock     *namespacepb.Lock
		expected bool
	}{
		{"db-shm", &namespacepb.Lock{Start: 128, End: 128}, true},
		{"db-shm", &namespacepb.Lock{End: math.MaxInt64}, false},
		{"lock.mdb", &namespacepb.Lock{}, true},
		{"samples-lock", &namespacepb.Lock{}, true},
		{"lock.mdb", &namespacepb.Lock{Class: namespacepb.LockClass_LOCK_CLASS_FLOCK}, false},
		{"data", &namespacepb.Lock{}, false},
	} {
		rule := FindLockRule(c.name, c.lock)
		require.Equal(t, c.expected, rule != nil && rule.IsVolatile, "%s: %v", c.name, c.lock)
	}
}

// siblingEvidence has the name of the only file that is open and claimed.
type siblingEvidence string

func (siblingEvidence) HasMagic(Magic) bool              { return false }
func (siblingEvidence) IsPostgresProcess() bool          { return false }
func (e siblingEvidence) IsSiblingOpen(name string) bool { return name == string(e) }

func (e siblingEvidence) IsSiblingClaimed(prefix, suffix string) bool {
	return e.HasClaimedSibling(prefix, suffix)
}

func (e siblingEvidence) HasClaimedSibling(prefix, suffix string) bool {
	return prefix+suffix == string(e)
}

func TestSharingNeedsTheOtherFilesOfADatabase(t *testing.T) {
	for _, c := range []struct {
		name     string
		sibling  siblingEvidence
		expected Sharing
	}{
		{"db-wal", "db", SharedAfterLock},
		{"db-wal", "other", NotShared},
		{"db-shm", "other", NotShared},
		{"db-journal", "db", NotShared},
		{"job-lock", "job", NotShared},
		{"text.tdb", "other", NotShared},
		{"data.mdb", "lock.mdb", SharedWithoutClaim},
		{"data.mdb", "other", NotShared},
		{"samples", "samples-lock", SharedWithoutClaim},
		{"data.db", "__db.001", SharedWithoutClaim},
	} {
		open := Open{Evidence: c.sibling, Name: c.name, AccessMode: syscall.O_RDWR, IsUpdate: true}
		require.Equal(t, c.expected, ChooseSharing(open), "%s beside %s", c.name, c.sibling)
	}
}
