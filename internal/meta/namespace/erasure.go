package namespace

import (
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file has a shard's part of the erasure of a file, which package erasure drives.

const (
	// maxSearchedRecords bounds the work of a page of FindReferences.
	maxSearchedRecords = 1 << 15
)

// blockTables are in the order in which a hash moves: from the newest version to a retired one.
var blockTables = []table{tableInode, tableVersion, tablePage, tableHeldBlock}

// scanTables visits the keys that consist of one of tables, suffix and anything, until visit returns true.
// It returns the cursor at which to continue, which is nil at the end.
func (space keyspace) scanTables(
	reader pebble.Reader, tables []table, suffix, cursor []byte,
	visit func(k key, value []byte) (isPageFull bool, _ error),
) (next []byte, err error) {
	if len(cursor) > 0 {
		index := slices.Index(tables, table(cursor[0]))
		if index < 0 {
			return nil, fserr.New(fserr.Invalid, "the cursor names the table %q", cursor[0])
		}
		tables = tables[index:]
	}
	for _, current := range tables {
		keys := space.makeKey(current).addBytes(suffix...).getPrefixRange()
		if len(cursor) > 0 {
			keys.start, cursor = slices.Concat(space.prefix, cursor, []byte{0}), nil
		}
		err = scanValues(reader, keys, func(k key, value []byte) error {
			isPageFull, err := visit(k, value)
			if err != nil || !isPageFull {
				return err
			}
			next = slices.Clone(k[len(space.prefix):])
			return errStopScan
		})
		if err != nil || next != nil {
			break
		}
	}
	return next, err
}

func (k key) getTable() table { return table(k[tableKeyLength-1]) }

// listRecordHashes takes a record of one of blockTables.
func listRecordHashes(k key, value []byte) (hashes [][]byte, err error) {
	var page *shardpb.Page
	switch k.getTable() {
	case tableInode:
		inode := new(shardpb.InodeRecord)
		err = inode.UnmarshalVT(value)
		page = inode.Newest.GetRoot()
	case tableVersion:
		retired := new(shardpb.VersionRecord)
		err = retired.UnmarshalVT(value)
		page = retired.Root
	case tablePage:
		page, err = decodeRecord[shardpb.Page](k, value)
	default:
		hashes = append(hashes, slices.Clone(k[len(k)-block.HashSize:]))
	}
	for _, extent := range page.GetExtents() {
		hashes = append(hashes, extent.Hash)
	}
	return hashes, err
}

// ListFileBlocks implements the call of that name.
func (r Reader) ListFileBlocks(request *shardpb.ListFileBlocksRequest) (*shardpb.ListFileBlocksResponse, error) {
	inode, err := r.ReadInode(ids.Inode(request.Inode))
	if err != nil {
		return &shardpb.ListFileBlocksResponse{IsReclaimed: true}, ignoreReclaimed(err)
	}
	if err := r.checkInodeIntents(inode); err != nil {
		return nil, err
	}
	response := &shardpb.ListFileBlocksResponse{LinkCount: inode.Attributes.LinkCount}
	suffix := r.makeInodeKey(tableInode, getNumber(inode))[tableKeyLength:]
	addHashes := func(k key, value []byte) (bool, error) {
		hashes, err := listRecordHashes(k, value)
		response.Hashes = append(response.Hashes, hashes...)
		return len(response.Hashes) >= namespacepb.MaxPageExtents, err
	}
	response.Cursor, err = r.scanTables(r.database, blockTables, suffix, request.Cursor, addHashes)
	return response, err
}

func containsSorted(sorted []uint64, value uint64) bool {
	_, isFound := slices.BinarySearch(sorted, value)
	return isFound
}

// FindReferences implements the call of that name.
func (r Reader) FindReferences(request *shardpb.FindReferencesRequest) (_ *shardpb.FindReferencesResponse, err error) {
	if err := r.checkPruned(); err != nil {
		return nil, err
	}
	var tables []table
	if len(request.Marks) > 0 {
		tables = slices.Clone(blockTables)
	}
	if len(request.Inodes) > 0 {
		tables = append(tables, tableEntry, tableDeletedEntry)
	}
	isSelected := func(hash []byte) bool {
		return containsSorted(request.Marks, uint64(placement.GetMark(block.Hash(hash))))
	}
	response, recordCount := new(shardpb.FindReferencesResponse), 0
	searchRecord := func(k key, value []byte) (bool, error) {
		var err error
		if slices.Contains(blockTables, k.getTable()) {
			var hashes [][]byte
			if hashes, err = listRecordHashes(k, value); slices.ContainsFunc(hashes, isSelected) {
				response.Inodes = append(response.Inodes, uint64(k.getInode()))
			}
		} else {
			var name *shardpb.FoundName
			if name, err = decodeName(k, value); containsSorted(request.Inodes, name.Inode) {
				name.Name = slices.Clone(name.Name)
				response.Names = append(response.Names, name)
			}
		}
		recordCount++
		return recordCount == maxSearchedRecords || len(response.Names) == namespacepb.MaxPageEntries, err
	}
	response.Cursor, err = r.scanTables(r.database, tables, nil, request.Cursor, searchRecord)
	return response, err
}

// decodeName takes a record of tableEntry or tableDeletedEntry. The result references k.
func decodeName(k key, value []byte) (*shardpb.FoundName, error) {
	name := &shardpb.FoundName{Directory: uint64(k.getInode()), Name: k[inodeKeyLength:]}
	if k.getTable() == tableEntry {
		entry, err := decodeRecord[shardpb.EntryRecord](k, value)
		name.Inode = entry.GetEntry().GetInode()
		return name, err
	}
	span, err := decodeRecord[namespacepb.NameSpan](k, value)
	name.Inode, name.Name, name.IsFormer = span.GetEntry().GetInode(), k[inodeKeyLength:len(k)-numberLength-1], true
	name.EndNs = span.GetEndNs()
	return name, err
}

// eraseHistory moves the items of the request's inodes to queueTransient, so Reclaim still deletes them (G3).
// It visits the queue before the batches, because items move in that direction.
func (e *execution) eraseHistory(request *shardpb.EraseHistoryRequest) (err error) {
	if !e.isAtLeast(version.Format6) || e.shard.IsUnderRepair {
		return fserr.New(fserr.Unavailable, "shard %d is being upgraded or repaired", e.machine.group)
	}
	for _, number := range request.Inodes {
		if !e.IsLocal(ids.Inode(number)) {
			continue
		}
		if inode, err := e.getInode(ids.Inode(number)); ignoreReclaimed(err) != nil {
			return err
		} else if inode.GetAttributes().GetLinkCount() > 0 {
			return fserr.FromErrno(syscall.EBUSY)
		}
	}
	cursor := request.Cursor
	if len(cursor) == 0 {
		cursor = e.makeQueueKey(queueHistory)[len(e.prefix):]
	}
	e.result.ResumeKey, err = e.removeRetiredItems(cursor, func(item *shardpb.RetiredItem) (bool, error) {
		return e.eraseItem(request, item)
	})
	return err
}

// eraseItem does not mark a directory as incomplete, so its other entries can still be restored at any instant.
func (e *execution) eraseItem(
	request *shardpb.EraseHistoryRequest, item *shardpb.RetiredItem,
) (isErased bool, _ error) {
	if len(item.Name) == 0 {
		if isErased = containsSorted(request.Inodes, item.Inode); isErased {
			e.retired[queueTransient] = append(e.retired[queueTransient], item)
		}
		return isErased, nil
	}
	if !containsSorted(request.Directories, item.Inode) {
		return false, nil
	}
	span, err := readRecord[namespacepb.NameSpan](e.batch, e.makeItemKey(item))
	if err != nil || !containsSorted(request.Inodes, span.GetEntry().GetInode()) {
		return false, err
	}
	return true, e.batch.Delete(e.makeItemKey(item), nil)
}
