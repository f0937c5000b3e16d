package namespace

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// scanPage visits up to MaxPageEntries records whose keys are prefix and a
// suffix above cursor. It returns the next cursor, or nil after the last record.
func scanPage[T any, P recordPointer[T]](
	reader pebble.Reader, prefix key, cursor []byte, visit func(k key, value P),
) (next []byte, err error) {
	visitedCount := 0
	err = scanRecords(reader, prefix.getRangeAfter(cursor), func(k key, value P) error {
		visit(k, value)
		if visitedCount++; visitedCount < namespacepb.MaxPageEntries {
			return nil
		}
		next = slices.Clone(k[len(prefix):])
		return errStopScan
	})
	return next, err
}

// ScanInodes implements the call of that name.
func (r Reader) ScanInodes(
	request *namespacepb.ScanInodesRequest,
) (response *namespacepb.ScanInodesResponse, err error) {
	// The record of an inode that a transaction has created does not name that transaction.
	var hasIntent bool
	err = scanValues(r.database, r.makeKey(tableIntent).getPrefixRange(), func(key, []byte) error {
		hasIntent = true
		return errStopScan
	})
	if err != nil {
		return nil, err
	}
	response = &namespacepb.ScanInodesResponse{}
	response.Cursor, err = scanPage(r.database, r.makeKey(tableInode), request.Cursor,
		func(_ key, inode *shardpb.InodeRecord) {
			response.Inodes = append(response.Inodes, &namespacepb.ScannedInode{
				State: makeState(inode, shortPageExtents), EntryCount: inode.EntryCount,
				HasIntent:            hasIntent || r.checkInodeIntents(inode) != nil,
				HasOnlyNewestVersion: inode.RetiredVersionCount == 0, HasRemovedHardLink: inode.HasRemovedHardLink,
			})
		})
	return response, err
}

// ScanEntries implements the call of that name.
func (r Reader) ScanEntries(
	request *namespacepb.ScanEntriesRequest,
) (response *namespacepb.ScanEntriesResponse, err error) {
	response = &namespacepb.ScanEntriesResponse{}
	response.Cursor, err = scanPage(r.database, r.makeKey(tableEntry), request.Cursor,
		func(k key, stored *shardpb.EntryRecord) {
			response.Entries = append(response.Entries, &namespacepb.ScannedEntry{
				Directory: uint64(k.getInode()), Name: slices.Clone(k[inodeKeyLength:]),
				Entry: stored.Entry, HasIntent: stored.Intent != nil,
			})
		})
	return response, err
}

// ListVersions implements the call of that name.
func (r Reader) ListVersions(request *namespacepb.ListVersionsRequest) (*namespacepb.ListVersionsResponse, error) {
	number := ids.Inode(request.Inode)
	if _, err := r.ReadInode(number); err != nil {
		return nil, err
	}
	response := &namespacepb.ListVersionsResponse{End: true}
	versions := r.makeInodeKey(tableVersion, number).getRangeAfter(key{}.addNumber(request.AfterVersion))
	return response, scanRecords(r.database, versions, func(_ key, version *shardpb.VersionRecord) error {
		if version.ReplacedNs == 0 {
			return nil
		}
		if len(response.Versions) == namespacepb.MaxPageEntries {
			response.End = false
			return errStopScan
		}
		response.Versions = append(response.Versions, &namespacepb.RetainedVersion{
			Number: version.Number, Size: version.Size, MtimeNs: version.MtimeNs, ReplacedNs: version.ReplacedNs,
			IsDiscarded: version.IsDiscarded, IsBeforeUpgrade: !version.IsReplacedAfterUpgrade,
			IsUnpublished: version.IsUnpublished,
		})
		return nil
	})
}

// ScanMarks visits every hash in the shard's versions, pages, manifests and holds, with no
// filter (G3) and with duplicates. It fails with the kind Unavailable unless the
// snapshot was taken after the fence reached minimumFence, and with Conflict if the
// fence has passed it. A minimumFence of 0 accepts any fence.
func (m *Machine) ScanMarks(
	snapshot *pebble.Snapshot, minimumFence ids.Epoch, visit func(hash block.Hash) error,
) error {
	shard, err := readRecord[shardpb.ShardRecord](snapshot, m.makeKey(tableShard))
	if err != nil {
		return err
	}
	if shard == nil || ids.Epoch(shard.Fence) < minimumFence {
		return fserr.New(fserr.Unavailable, "this replica of shard %d has fence %d, below %d",
			m.group, shard.GetFence(), minimumFence)
	}
	// A later fence may have reclaimed a version that a series took over after this cycle scanned that series (G6).
	if minimumFence != 0 && ids.Epoch(shard.Fence) > minimumFence {
		return fserr.New(fserr.Conflict, "shard %d has fence %d, above the horizon %d of this GC cycle",
			m.group, shard.Fence, minimumFence)
	}
	visitPage := func(_ key, page *shardpb.Page) error {
		for _, extent := range page.GetExtents() {
			if err := visit(block.Hash(extent.Hash)); err != nil {
				return err
			}
		}
		return nil
	}
	visitVersion := func(k key, version *shardpb.VersionRecord) error { return visitPage(k, version.GetRoot()) }
	visitInode := func(k key, inode *shardpb.InodeRecord) error {
		for _, stored := range inode.SealManifest.GetBlocks() {
			if err := visit(block.Hash(stored.Hash)); err != nil {
				return err
			}
		}
		return visitVersion(k, inode.Newest)
	}
	if err := scanRecords(snapshot, m.makeKey(tableInode).getPrefixRange(), visitInode); err != nil {
		return err
	}
	if err := scanRecords(snapshot, m.makeKey(tableVersion).getPrefixRange(), visitVersion); err != nil {
		return err
	}
	if err := scanRecords(snapshot, m.makeKey(tablePage).getPrefixRange(), visitPage); err != nil {
		return err
	}
	return scanValues(snapshot, m.makeKey(tableHeldBlock).getPrefixRange(), func(k key, _ []byte) error {
		return visit(block.Hash(k[len(k)-block.HashSize:]))
	})
}
