package namespace

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Lookup implements the call of that name, without leases.
func (r Reader) Lookup(request *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
	if err := namespacepb.ValidateName(request.Name); err != nil {
		return nil, err
	}
	if !request.Caller.IsPrivileged() {
		_, err := r.readDirectory(ids.Inode(request.Directory), request.Caller, namespacepb.AccessExecute)
		if err != nil {
			return nil, err
		}
	}
	var unlinked *namespacepb.Entry
	for {
		entry, err := r.readEntry(ids.Inode(request.Directory), request.Name)
		if err != nil {
			return nil, err
		}
		if !r.IsLocal(ids.Inode(entry.Inode)) {
			return &namespacepb.LookupResponse{Entry: entry}, nil
		}
		state, err := r.GetInode(ids.Inode(entry.Inode))
		if err != nil && !isReclaimed(err) {
			return nil, err
		}
		if state.GetAttributes().GetLinkCount() > 0 {
			return &namespacepb.LookupResponse{Entry: entry, State: state}, nil
		}
		// The entry was replaced or removed between the two reads (N2).
		if entry.EqualVT(unlinked) {
			return nil, fserr.New(fserr.Corrupt, "entry %q of directory %d names the unlinked inode %d",
				request.Name, request.Directory, entry.Inode)
		}
		unlinked = entry
	}
}

// readEntry returns the target of a name, ENOENT or ENOTDIR.
func (r Reader) readEntry(directory ids.Inode, name []byte) (*namespacepb.Entry, error) {
	stored, err := readCachedRecord[shardpb.EntryRecord](r, r.makeEntryKey(directory, name))
	if err != nil {
		return nil, err
	}
	if stored.GetIntent() != nil && r.staged.Snapshot != nil {
		return r.readReplacedEntry(directory, name, stored.Intent)
	}
	if stored != nil {
		return stored.Entry, checkIntent(stored.Intent)
	}
	parent, err := r.readDirectory(directory, nil, 0)
	if err != nil {
		return nil, err
	}
	if err := r.checkOwnsName(parent, name); err != nil {
		return nil, err
	}
	return nil, fserr.FromErrno(syscall.ENOENT)
}

func (r Reader) readDirectory(
	number ids.Inode, caller *namespacepb.Caller, access namespacepb.Access,
) (*shardpb.InodeRecord, error) {
	directory, err := r.ReadInode(number)
	return directory, checkDirectory(directory, err, caller, access)
}

// ReadDirectory implements the call of that name. The entries are those of one
// instant.
func (r Reader) ReadDirectory(request *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error) {
	number := ids.Inode(request.Directory)
	response := &namespacepb.ReadDirectoryResponse{End: true}
	limit := clampLimit(request.Limit, namespacepb.MaxPageEntries)
	var blocker *shardpb.Transaction
	names := r.makeInodeKey(tableEntry, number).getRangeAfter(request.AfterName)
	err := scanRecords(cmp.Or(r.staged.Snapshot, r.database), names, func(k key, stored *shardpb.EntryRecord) error {
		if len(response.Entries) < limit {
			var entry *namespacepb.Entry
			if entry, blocker = r.staged.resolveEntry(stored); blocker == nil {
				if entry != nil {
					response.Entries = append(response.Entries, &namespacepb.DirectoryEntry{
						Name: slices.Clone(k[inodeKeyLength:]), Entry: entry,
					})
				}
				return nil
			}
		}
		response.End = false
		return errStopScan
	})
	if err != nil {
		return nil, err
	}
	directory, err := r.ReadListedDirectory(number, request.Caller, request.IsPartitionRead)
	if err == nil && blocker != nil {
		return nil, &BlockedError{Blocker: blocker, ListedDirectory: number}
	}
	if err == nil && request.WithStates &&
		request.Caller.CheckAccess(directory.Attributes, namespacepb.AccessExecute) == nil {
		err = r.addStates(response.Entries)
	}
	if err != nil {
		return nil, err
	}
	response.Directory = makeState(directory, 0)
	return response, nil
}

func (r Reader) addStates(entries []*namespacepb.DirectoryEntry) (err error) {
	for _, entry := range entries {
		if number := ids.Inode(entry.Entry.Inode); r.IsLocal(number) {
			if entry.State, err = r.findListedState(number, shortPageExtents); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadAncestors implements the call of that name. It is blocked by the move
// intents of other transactions.
func (r Reader) ReadAncestors(request *shardpb.ReadAncestorsRequest) (*shardpb.ReadAncestorsResponse, error) {
	response := &shardpb.ReadAncestorsResponse{}
	number := ids.Inode(request.Directory)
	for number != ids.RootInode && r.IsLocal(number) && len(response.Ancestors) < namespacepb.MaxPageEntries {
		directory, err := r.readDirectory(number, nil, 0)
		if errors.Is(err, syscall.ENOENT) {
			return &shardpb.ReadAncestorsResponse{MustYield: true}, nil
		}
		if err != nil {
			return nil, err
		}
		response.Ancestors = append(response.Ancestors,
			&shardpb.Ancestor{Directory: uint64(number), Parent: directory.Parent, MoveCount: directory.MoveCount})
		if intent := directory.MoveIntent; intent != nil {
			if intent.GetID() == request.Transaction.GetID() {
				break
			}
			return nil, checkIntent(intent)
		}
		number = ids.Inode(directory.Parent)
	}
	return response, nil
}
