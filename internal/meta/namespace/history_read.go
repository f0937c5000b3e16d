package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// readCompleteSince bypasses the record cache, which may lag the database. Called
// after a scan, it therefore accounts for every record that the scan missed.
func (r Reader) readCompleteSince(number ids.Inode) (int64, error) {
	inode, err := readRecord[shardpb.InodeRecord](r.database, r.makeInodeKey(tableInode, number))
	if err == nil && inode == nil {
		err = fserr.FromErrno(syscall.ESTALE)
	}
	return inode.GetCompleteSinceNs(), err
}

// authorizeFormerEntries checks that caller may list the former entries of a directory,
// or those of name if it is not empty, and returns the prefix of their keys.
func (r Reader) authorizeFormerEntries(
	number ids.Inode, name []byte, caller *namespacepb.Caller, isPartitionRead bool,
) (key, error) {
	directory, err := r.ReadInode(number)
	if err != nil {
		return nil, err
	}
	if !directory.Attributes.IsDirectory() {
		return nil, fserr.FromErrno(syscall.ENOTDIR)
	}
	prefix, access := r.makeInodeKey(tableDeletedEntry, number), namespacepb.AccessRead|namespacepb.AccessExecute
	if len(name) > 0 {
		prefix, access = prefix.addBytes(name...).addBytes(0), namespacepb.AccessExecute
	}
	return prefix, cmp.Or(checkIntent(directory.UpdateIntent), caller.CheckAccess(directory.Attributes, access),
		CheckPartitionSupport(directory.Attributes, isPartitionRead))
}

// ListNameSpans implements the call of that name. A cursor is a table and a position in it.
func (r Reader) ListNameSpans(request *namespacepb.ListNameSpansRequest) (*namespacepb.ListNameSpansResponse, error) {
	directory := ids.Inode(request.Directory)
	prefix, err := r.authorizeFormerEntries(directory, request.Name, request.Caller, request.IsPartitionRead)
	if err != nil {
		return nil, err
	}
	response := &namespacepb.ListNameSpansResponse{UpgradedNs: r.shard.GetUpgradedNs()}
	currentTable, position := tableEntry, []byte(nil)
	if len(request.Cursor) > 0 {
		currentTable, position = table(request.Cursor[0]), request.Cursor[1:]
	}
	if currentTable == tableEntry {
		if response.Spans, position, err = r.listOpenSpans(directory, request.Name, position); err != nil {
			return nil, err
		}
		if position == nil {
			currentTable = tableDeletedEntry
		}
	}
	if currentTable != tableEntry {
		var ended []*namespacepb.NameSpan
		if ended, position, err = r.listEndedSpans(prefix, position); err != nil {
			return nil, err
		}
		response.Spans = append(response.Spans, ended...)
	}
	if position != nil {
		response.Cursor = append([]byte{byte(currentTable)}, position...)
	}
	clock, err := r.ReadHistoryClock()
	if err != nil {
		return nil, err
	}
	response.RepeatedUntilNs = findRepeatedPeriod(clock, request.TimeNs).GetEndNs()
	response.CompleteSinceNs, err = r.readCompleteSince(directory)
	return response, err
}

// listOpenSpans returns a page of the existing entries. A page ends before an intent,
// so a stream of transactions cannot starve the listing.
func (r Reader) listOpenSpans(
	directory ids.Inode, name, afterName []byte,
) (spans []*namespacepb.NameSpan, cursor []byte, err error) {
	keys := r.makeInodeKey(tableEntry, directory).getRangeAfter(afterName)
	if len(name) > 0 {
		keys = keyRange{start: r.makeEntryKey(directory, name), end: r.makeEntryKey(directory, name).addBytes(0)}
	}
	err = scanRecords(r.database, keys, func(k key, stored *shardpb.EntryRecord) error {
		if len(spans) == namespacepb.MaxPageEntries || len(spans) > 0 && stored.Intent != nil {
			cursor = spans[len(spans)-1].Name
			return errStopScan
		}
		spans = append(spans, &namespacepb.NameSpan{
			Name: slices.Clone(k[inodeKeyLength:]), Entry: stored.Entry, StartNs: stored.LinkedNs,
			SourceDirectory: stored.SourceDirectory, IsCopy: stored.IsCopy,
		})
		return checkIntent(stored.Intent)
	})
	return spans, cursor, err
}

func (r Reader) listEndedSpans(prefix key, after []byte) (spans []*namespacepb.NameSpan, cursor []byte, err error) {
	cursor, err = scanPage(r.database, prefix, after, func(k key, span *namespacepb.NameSpan) {
		span.Name = slices.Clone(k[inodeKeyLength : len(k)-numberLength-1])
		spans = append(spans, span)
	})
	return spans, cursor, err
}

// GetPastInode implements the call of that name. The state at an instant is in the
// first record that ended after it, or else in the inode.
func (r Reader) GetPastInode(request *namespacepb.GetPastInodeRequest) (*namespacepb.GetPastInodeResponse, error) {
	number := ids.Inode(request.Inode)
	inode, err := r.ReadInode(number)
	if err != nil {
		return nil, err
	}
	past, pastEndNs, attributesErr := r.findPastAttributes(request)
	overwritten, versionErr := r.findOverwrittenVersion(request)
	if err := errors.Join(attributesErr, versionErr); err != nil {
		return nil, err
	}
	completeSinceNs, err := r.readCompleteSince(number)
	if err != nil {
		return nil, err
	}
	// A directory keeps its oldest retained attributes, so that its remaining entries stay
	// reachable. ListNameSpans reports that it is incomplete.
	if request.TimeNs < completeSinceNs && !inode.Attributes.IsDirectory() {
		return nil, fserr.FromErrno(syscall.ESTALE)
	}
	state, attributes := makeState(inode, shortPageExtents), inode.Attributes.CloneVT()
	state.Attributes = attributes
	if past != nil {
		attributes.Mode, attributes.Uid, attributes.Gid = past.Mode, past.Uid, past.Gid
		attributes.AccessAcl, attributes.DefaultAcl = past.AccessAcl, past.DefaultAcl
		attributes.Size, attributes.MtimeNs = past.Size, past.MtimeNs
	}
	if overwritten != nil {
		state.Version = makeVersion(overwritten, shortPageExtents)
		if past == nil || overwritten.ReplacedNs <= pastEndNs || !overwritten.IsReplacedAfterUpgrade {
			attributes.Size, attributes.MtimeNs = overwritten.Size, overwritten.MtimeNs
		}
	}
	if inode.FirstSavedNs != 0 && (request.TimeNs < inode.FirstSavedNs || request.IsBeforeUpgrade) {
		state.Version, attributes.Size, overwritten = makeVersion(nil, 0), 0, nil
		attributes.MtimeNs = min(attributes.MtimeNs, request.TimeNs) // The first save keeps no earlier mtime.
	}
	return &namespacepb.GetPastInodeResponse{
		State: state, IsOverwritten: overwritten != nil, PermissionsEndNs: cmp.Or(pastEndNs, math.MaxInt64),
		XattrSetNs: inode.XattrSetNs,
	}, nil
}

// findPastAttributes returns the first attributes that ended after the requested instant, or nil.
func (r Reader) findPastAttributes(
	request *namespacepb.GetPastInodeRequest,
) (found *namespacepb.Attributes, endNs int64, err error) {
	keys := r.makeInodeKey(tablePastAttributes, ids.Inode(request.Inode)).getPrefixRange()
	if !request.IsBeforeUpgrade {
		keys.start = r.makePastAttributesKey(ids.Inode(request.Inode), request.TimeNs+1, 0)
	}
	err = scanRecords(r.database, keys, func(k key, attributes *namespacepb.Attributes) error {
		found, endNs = attributes, int64(k.getNumber(inodeKeyLength))
		return errStopScan
	})
	return found, endNs, err
}

// findOverwrittenVersion returns the first version that was overwritten after the requested instant, or nil.
func (r Reader) findOverwrittenVersion(
	request *namespacepb.GetPastInodeRequest,
) (found *shardpb.VersionRecord, err error) {
	instant := namespacepb.Instant{TimeNs: request.TimeNs, IsBeforeUpgrade: request.IsBeforeUpgrade}
	keys := r.makeInodeKey(tableVersion, ids.Inode(request.Inode)).getPrefixRange()
	keys.start = r.makeVersionKey(ids.Inode(request.Inode), request.MinVersion)
	err = scanRecords(r.database, keys, func(_ key, stored *shardpb.VersionRecord) error {
		end := namespacepb.Instant{TimeNs: stored.ReplacedNs, IsBeforeUpgrade: !stored.IsReplacedAfterUpgrade}
		isSkipped := stored.IsUnpublished && stored.Number != request.MinVersion // No instant had that version.
		if stored.ReplacedNs == 0 || !instant.Before(end) || isSkipped {
			return nil
		}
		found = stored
		return errStopScan
	})
	return found, err
}

// CheckHistory implements the call of that name.
func (r Reader) CheckHistory(request *namespacepb.CheckHistoryRequest) (*namespacepb.CheckHistoryResponse, error) {
	if err := r.checkPruned(); err != nil {
		return nil, err
	}
	response, itemCount := &namespacepb.CheckHistoryResponse{}, 0
	keys := r.makeKey(tableHistoryBatch).getRangeAfter(request.Cursor)
	return response, scanRecords(r.database, keys, func(k key, batch *shardpb.HistoryBatch) error {
		for _, item := range batch.Items {
			isDangling, err := r.isDanglingItem(k, item)
			if err != nil {
				return err
			}
			if isDangling {
				response.Problems = append(response.Problems, &namespacepb.HistoryProblem{
					Inode: item.Inode, Description: fmt.Sprintf("the history item {%v} has no record", item),
				})
			}
		}
		if itemCount += len(batch.Items); itemCount < namespacepb.MaxPageEntries {
			return nil
		}
		response.Cursor = slices.Clone(k[tableKeyLength:])
		return errStopScan
	})
}

// isDanglingItem reports whether item has no record although its batch still lists it afterwards.
func (r Reader) isDanglingItem(batchKey key, item *shardpb.RetiredItem) (bool, error) {
	if _, exists, err := readValue(r.database, r.makeItemKey(item)); exists || err != nil {
		return false, err
	}
	batch, err := readRecord[shardpb.HistoryBatch](r.database, batchKey)
	return slices.ContainsFunc(batch.GetItems(), item.EqualVT), err
}
