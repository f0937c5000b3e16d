package namespace

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const cutPageBytes = 128 << 10

// CutReader reads one shard's part of a consistent cut. It is never blocked by an intent.
type CutReader struct {
	reader Reader
	// committedSteps has the steps of the intents that commit inside the cut.
	committedSteps map[shardpb.TransactionID][]*shardpb.PreparedStep
}

// ReadShardRecord returns the scalars of a shard in database, or nil if it is not initialized.
func ReadShardRecord(database pebble.Reader, group ids.GroupID) (*shardpb.ShardRecord, error) {
	return readRecord[shardpb.ShardRecord](database, keyspace{statestore.GetKeyPrefix(group)}.makeKey(tableShard))
}

// NewCutReader returns a reader of snapshot in which exactly the intents with committedIndexes have committed.
func NewCutReader(snapshot pebble.Reader, group ids.GroupID, committedIndexes []uint64) (_ *CutReader, err error) {
	// A machine that was never loaded has no record cache, so every read reaches snapshot.
	r := NewMachine(group).NewReader(snapshot)
	if r.shard, err = ReadShardRecord(snapshot, group); err != nil {
		return nil, err
	}
	if r.shard == nil || r.shard.IsUnderRepair {
		return nil, fserr.New(fserr.Unavailable, "shard %d is being initialized or repaired", group)
	}
	committedIndexes = slices.Sorted(slices.Values(committedIndexes))
	steps := make(map[shardpb.TransactionID][]*shardpb.PreparedStep)
	return &CutReader{r, steps}, scanRecords(snapshot, r.makeKey(tableIntent).getPrefixRange(),
		func(_ key, intent *shardpb.IntentRecord) error {
			if _, isCommitted := slices.BinarySearch(committedIndexes, intent.Index); isCommitted {
				id := intent.Transaction.GetID()
				steps[id] = append(steps[id], intent.Steps...)
			}
			return nil
		})
}

// ReadTransactions returns the page of decisions and intents that follows cursor.
func (c *CutReader) ReadTransactions(cursor []byte) (page *snapshotpb.Transactions, err error) {
	if len(cursor) == 0 {
		cursor = []byte{byte(tableDecision)}
	}
	r, page := c.reader, new(snapshotpb.Transactions)
	var next []byte
	if table(cursor[0]) == tableDecision {
		page.Cursor = []byte{byte(tableIntent)}
		next, err = scanPage(r.database, r.makeKey(tableDecision), cursor[1:], func(_ key, stored *shardpb.Decision) {
			page.Decisions = append(page.Decisions, stored)
		})
	} else {
		next, err = scanPage(r.database, r.makeKey(tableIntent), cursor[1:], func(_ key, stored *shardpb.IntentRecord) {
			stored.Steps = nil
			page.Intents = append(page.Intents, stored)
		})
	}
	if next != nil {
		page.Cursor = slices.Concat(cursor[:1], next)
	}
	return page, err
}

// Read implements snapshotpb.ReadCut.
func (c *CutReader) Read(request *snapshotpb.ReadCutRequest) (*snapshotpb.ReadCutResponse, error) {
	switch subject := request.Subject.(type) {
	case *snapshotpb.ReadCutRequest_Inode:
		inode, err := c.readInode(ids.Inode(subject.Inode))
		return &snapshotpb.ReadCutResponse{Inodes: []*snapshotpb.CutInode{inode}}, err
	case *snapshotpb.ReadCutRequest_Directory:
		return c.readDirectory(subject.Directory)
	case *snapshotpb.ReadCutRequest_Xattrs:
		return c.readXattrs(ids.Inode(subject.Xattrs.GetInode()), subject.Xattrs.GetName())
	case *snapshotpb.ReadCutRequest_Extents:
		extents, err := c.reader.ReadExtents(subject.Extents)
		return &snapshotpb.ReadCutResponse{Extents: extents}, err
	}
	return nil, fserr.New(fserr.Invalid, "the request has no subject")
}

func (c *CutReader) readInode(number ids.Inode) (*snapshotpb.CutInode, error) {
	stored, err := c.reader.ReadInode(number)
	if err != nil {
		return nil, err
	}
	attributes, newest := stored.Attributes, makeVersion(stored.Newest, shortPageExtents)
	entry := &snapshotpb.Entry{
		Mode: attributes.Mode, Uid: attributes.Uid, Gid: attributes.Gid, MtimeNs: attributes.MtimeNs,
		Size: newest.Size, Device: attributes.Device, SymlinkTarget: stored.SymlinkTarget,
		AccessAcl: attributes.AccessAcl, DefaultAcl: attributes.DefaultAcl, Extents: newest.Extents,
	}
	if stored.UpdateIntent != nil {
		for _, prepared := range c.committedSteps[stored.UpdateIntent.GetID()] {
			if prepared.Step.GetUpdatePartition().GetClearsMtime() {
				entry.MtimeNs = 0
			}
		}
	}
	inode := &snapshotpb.CutInode{
		Inode: uint64(number), Entry: entry, Version: newest.Number, EndOffset: newest.EndOffset,
		Partitions: attributes.Partitions, Project: attributes.Project, AllocatedBytes: attributes.AllocatedBytes,
		IsUnlinked: attributes.LinkCount == 0,
	}
	if attributes.XattrCount == 0 {
		return inode, nil
	}
	page, err := c.readXattrs(number, nil)
	entry.Xattrs, inode.HasMoreXattrs = page.Xattrs, page.HasMore
	return inode, err
}

func (c *CutReader) readXattrs(number ids.Inode, afterName []byte) (*snapshotpb.ReadCutResponse, error) {
	page, pageBytes := new(snapshotpb.ReadCutResponse), 0
	names := c.reader.makeInodeKey(tableXattr, number).getRangeAfter(afterName)
	return page, scanValues(c.reader.database, names, func(k key, value []byte) error {
		if page.HasMore = pageBytes >= cutPageBytes; page.HasMore {
			return errStopScan
		}
		xattr := &snapshotpb.Xattr{Name: slices.Clone(k[inodeKeyLength:]), Value: slices.Clone(value)}
		page.Xattrs = append(page.Xattrs, xattr)
		pageBytes += xattr.SizeVT()
		return nil
	})
}

// readDirectory bounds a page by its bytes, and by request.Limit unless that is 0.
func (c *CutReader) readDirectory(request *namespacepb.ReadDirectoryRequest) (*snapshotpb.ReadCutResponse, error) {
	directory, afterName, limit := ids.Inode(request.GetDirectory()), request.GetAfterName(), int(request.GetLimit())
	page, pageBytes := new(snapshotpb.ReadCutResponse), 0
	names := c.reader.makeInodeKey(tableEntry, directory).getRangeAfter(afterName)
	return page, scanRecords(c.reader.database, names, func(k key, stored *shardpb.EntryRecord) (err error) {
		name := k[inodeKeyLength:]
		target := c.resolveEntry(directory, name, stored)
		if target == nil {
			return nil
		}
		if page.HasMore = pageBytes >= cutPageBytes || limit > 0 && len(page.Inodes) == limit; page.HasMore {
			return errStopScan
		}
		inode := &snapshotpb.CutInode{Inode: target.Inode, Entry: new(snapshotpb.Entry)}
		if number := ids.Inode(target.Inode); c.reader.IsLocal(number) {
			if inode, err = c.readInode(number); err != nil {
				return err
			}
		}
		inode.Entry.Name = slices.Clone(name)
		page.Inodes = append(page.Inodes, inode)
		pageBytes += inode.SizeVT()
		return nil
	})
}

// resolveEntry returns nil if name is absent at the cut.
func (c *CutReader) resolveEntry(directory ids.Inode, name []byte, stored *shardpb.EntryRecord) *namespacepb.Entry {
	if stored.Intent == nil {
		return stored.Entry
	}
	for _, prepared := range c.committedSteps[stored.Intent.GetID()] {
		replace := prepared.Step.GetReplaceEntry()
		if ids.Inode(replace.GetDirectory()) == directory && bytes.Equal(replace.GetName(), name) {
			return replace.NewEntry
		}
	}
	return stored.Entry
}
