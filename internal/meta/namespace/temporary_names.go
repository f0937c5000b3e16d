package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (space keyspace) makeTemporaryNameKey(replace *shardpb.ReplaceEntry) key {
	return space.makeInodeKey(tableTemporaryName, ids.Inode(replace.Directory)).addBytes(replace.Name...)
}

// recordTemporaryName stores the session of a temporary name that a copy or its cleanup creates.
func (e *execution) recordTemporaryName(directory *shardpb.InodeRecord, replace *shardpb.ReplaceEntry) error {
	isRecordedRename := !e.isAtLeast(version.Format8) &&
		namespacepb.IsTemporaryName(e.plan.mutation.GetRequest().GetRename().GetSourceName())
	if !e.isAtLeast(version.Format5) || !namespacepb.IsTemporaryName(replace.Name) ||
		!replace.IsCopy && !isRecordedRename {
		return nil
	}
	return writeRecord(e.batch, e.makeTemporaryNameKey(replace), &shardpb.TemporaryName{
		Directory: directory.Attributes.GetVisibleInode(), Name: replace.Name, Session: uint64(e.session),
	})
}

// isTakeover reports whether rename keeps EntryRecord.IsCopy. A published copy never regains that, because
// its top entry has lost it, and the entries below have other names.
func (e *execution) isTakeover(rename *namespacepb.Rename) bool {
	return rename.TakesOverCopy && rename.NoReplace && e.isAtLeast(version.Format8) &&
		namespacepb.IsTemporaryName(rename.SourceName) && namespacepb.IsTemporaryName(rename.DestinationName)
}

func (e *execution) checkExpectedCopy(replace *shardpb.ReplaceEntry) error {
	if !replace.ExpectsCopy {
		return nil
	}
	old, err := e.getOldEntryRecord(replace)
	if err == nil && !old.GetIsCopy() {
		return fserr.FromErrno(syscall.EPERM)
	}
	return err
}

// forgetTemporaryName undoes recordTemporaryName for a name that no longer exists.
func (e *execution) forgetTemporaryName(replace *shardpb.ReplaceEntry) error {
	if !e.isAtLeast(version.Format5) || !namespacepb.IsTemporaryName(replace.Name) {
		return nil
	}
	return e.batch.Delete(e.makeTemporaryNameKey(replace), nil)
}

// ListAbandonedNames implements the call of that name.
func (r Reader) ListAbandonedNames(*shardpb.ListAbandonedNamesRequest) (*shardpb.ListAbandonedNamesResponse, error) {
	response, keys := new(shardpb.ListAbandonedNamesResponse), r.makeKey(tableTemporaryName).getPrefixRange()
	return response, scanRecords(r.database, keys, func(_ key, name *shardpb.TemporaryName) error {
		if err := r.checkSessionIsLive(ids.SessionID(name.Session)); !fserr.Is(err, fserr.SessionExpired) {
			return err
		}
		if response.Names = append(response.Names, name); len(response.Names) == namespacepb.MaxPageEntries {
			return errStopScan
		}
		return nil
	})
}
