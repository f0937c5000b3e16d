package namespace

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/meta/blocklist"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	// MaxDirectoryDepth bounds the ancestors of a moved directory's destination (ELOOP).
	MaxDirectoryDepth = 1 << 16
	// firstPageExtents bounds the extents that a lookup returns. A mount keeps them for every file that it knows.
	firstPageExtents = shortPageExtents
	// shortPageExtents bounds the extents in stored results and listings.
	shortPageExtents = 4
)

// Reader answers reads from a database that commands may be changing. Each key
// is read at its own instant, and the methods are written so that this is
// linearizable, provided that the database was current when the read began. A
// read that meets an intent fails with a BlockedError.
type Reader struct {
	keyspace
	database pebble.Reader
	records  *atomic.Pointer[recordCache]
	shard    *shardpb.ShardRecord
	// ignoredInode is set by IgnoreIntentsOf.
	ignoredInode ids.Inode
	// ignoresLastUnlink is set by IgnoreLastUnlink.
	ignoresLastUnlink bool
	// staged is set by WithStagedView.
	staged StagedView
}

// NewReader returns a reader of the shard's state. database is the live database,
// not a snapshot.
func (m *Machine) NewReader(database pebble.Reader) Reader {
	return Reader{keyspace: m.keyspace, database: database, records: &m.records, shard: m.shard.Load()}
}

// PendingInodeError reports transactions that may have changed an inode's link
// count, parent or mtime.
type PendingInodeError struct {
	Inode        ids.Inode
	Transactions []*shardpb.Transaction
}

func (e *PendingInodeError) Error() string {
	return fmt.Sprintf("inode %d has %d unresolved intents", e.Inode, len(e.Transactions))
}

// IgnoreIntentsOf returns a reader that gives no PendingInodeError for inode.
func (r Reader) IgnoreIntentsOf(inode ids.Inode) Reader {
	r.ignoredInode = inode
	return r
}

// IgnoreLastUnlink returns a reader that implements GetInodeRequest.IgnoresLastUnlink if isIgnored is true. The
// readers of a name that many clients rename over would otherwise wait for each decision, and then start again.
func (r Reader) IgnoreLastUnlink(isIgnored bool) Reader {
	r.ignoresLastUnlink = isIgnored
	return r
}

func listInodeIntents(inode *shardpb.InodeRecord) []*shardpb.Transaction {
	pending := slices.Concat(inode.UnlinkIntents, inode.LinkIntents, inode.MtimeIntents)
	for _, intent := range [...]*shardpb.Transaction{inode.MoveIntent, inode.RemoveIntent, inode.UpdateIntent} {
		if intent != nil {
			pending = append(pending, intent)
		}
	}
	return pending
}

func (r Reader) checkInodeIntents(inode *shardpb.InodeRecord) error {
	pending := listInodeIntents(inode)
	if len(pending) == 0 || getNumber(inode) == r.ignoredInode {
		return nil
	}
	if r.ignoresLastUnlink && inode.Attributes.LinkCount == 1 && len(inode.LinkIntents) == 0 {
		return nil
	}
	return &PendingInodeError{Inode: getNumber(inode), Transactions: pending}
}

// IsLocal reports whether this shard stores the inode's slot.
func (r Reader) IsLocal(inode ids.Inode) bool {
	return r.shard.OwnsSlot(inode.Slot())
}

// ReadInode returns an inode's record, or ESTALE.
func (r Reader) ReadInode(number ids.Inode) (*shardpb.InodeRecord, error) {
	inode, err := readCachedRecord[shardpb.InodeRecord](r, r.makeInodeKey(tableInode, number))
	if err == nil && inode == nil {
		return nil, fserr.FromErrno(syscall.ESTALE)
	}
	return inode, err
}

func isReclaimed(err error) bool {
	refusal := asRefusal(err)
	return refusal != nil && refusal.Errno == syscall.ESTALE
}

// readVersion returns a version of a file: nil for version 0.
func (r Reader) readVersion(inode *shardpb.InodeRecord, number uint64) (*shardpb.VersionRecord, error) {
	switch number {
	case 0:
		return nil, nil
	case inode.Newest.GetNumber():
		return inode.Newest, nil
	}
	version, err := readRecord[shardpb.VersionRecord](r.database, r.makeVersionKey(getNumber(inode), number))
	if err == nil && version == nil {
		return nil, fserr.New(fserr.NotFound, "version %d of inode %d does not exist", number, getNumber(inode))
	}
	return version, err
}

// makeState returns an inode's state with at most extentLimit extents, and none
// that would need another read. It shares the record's attributes.
func makeState(inode *shardpb.InodeRecord, extentLimit int) *namespacepb.InodeState {
	state := &namespacepb.InodeState{
		Attributes: inode.Attributes, SymlinkTarget: inode.SymlinkTarget, Parent: inode.Parent,
	}
	if inode.Attributes.GetType() == syscall.S_IFREG {
		state.Version = makeVersion(inode.Newest, extentLimit)
	}
	return state
}

func makeVersion(stored *shardpb.VersionRecord, extentLimit int) *namespacepb.Version {
	version := &namespacepb.Version{
		Number: stored.GetNumber(), Size: stored.GetSize(), ExtendsFrom: stored.GetExtendsFrom(),
		LastRewrite: stored.GetLastRewrite(), LastOverwrite: stored.GetLastOverwrite(),
		LastExactSize: stored.GetLastExactSize(),
	}
	extents := stored.GetRoot().GetExtents()
	version.Extents = slices.Clip(extents[:min(len(extents), extentLimit)])
	hasMore := len(version.Extents) < len(extents) || len(stored.GetRoot().GetChildren()) > 0
	version.EndOffset = getEndOffset(version.Extents, hasMore, version.Size)
	return version
}

// getEndOffset returns the offset up to which a page of a block list is complete.
func getEndOffset(extents []*namespacepb.Extent, hasMore bool, size uint64) uint64 {
	switch {
	case !hasMore:
		return size
	case len(extents) == 0:
		return 0
	default:
		return extents[len(extents)-1].GetEndOffset()
	}
}

// GetInode returns the state of an inode with the first page of its block list.
func (r Reader) GetInode(number ids.Inode) (*namespacepb.InodeState, error) {
	inode, err := r.ReadInode(number)
	if err != nil {
		return nil, err
	}
	if err := r.checkInodeIntents(inode); err != nil {
		return nil, err
	}
	state := makeState(inode, firstPageExtents)
	if root := inode.Newest.GetRoot(); len(root.GetChildren()) > 0 {
		extents, hasMore, err := blocklist.Read(r.newPageReader(number), root, 0, firstPageExtents)
		if fserr.Is(err, fserr.NotFound) {
			// The version was replaced and reclaimed during this read; an empty page is still true.
			return state, nil
		}
		if err != nil {
			return nil, err
		}
		state.Version.Extents, state.Version.EndOffset = extents, getEndOffset(extents, hasMore, state.Version.Size)
	}
	return state, nil
}

// findListedState returns the state of an inode for a listing, or nil if it was
// reclaimed, has an intent or is split. The client then asks for it alone, and only that call waits.
func (r Reader) findListedState(number ids.Inode, extentLimit int) (*namespacepb.InodeState, error) {
	inode, err := r.ReadInode(number)
	if isReclaimed(err) || (err == nil && (len(listInodeIntents(inode)) > 0 || inode.Attributes.IsSplit())) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return makeState(inode, extentLimit), nil
}

// GetInodes implements the call of that name.
func (r Reader) GetInodes(request *namespacepb.GetInodesRequest) (*namespacepb.GetInodesResponse, error) {
	if err := validateCount("inodes", len(request.Inodes), namespacepb.MaxPageEntries); err != nil {
		return nil, err
	}
	response := &namespacepb.GetInodesResponse{}
	for _, number := range request.Inodes {
		state, err := r.findListedState(ids.Inode(number), 0)
		if err != nil {
			return nil, err
		}
		if state != nil {
			response.States = append(response.States, state)
		}
	}
	return response, nil
}

func clampLimit(limit uint32, maxLimit int) int {
	if limit == 0 {
		return maxLimit
	}
	return min(int(limit), maxLimit)
}

// ReadExtents implements the call of that name.
func (r Reader) ReadExtents(request *namespacepb.ReadExtentsRequest) (*namespacepb.ReadExtentsResponse, error) {
	inode, err := r.ReadInode(ids.Inode(request.Inode))
	if err != nil {
		return nil, err
	}
	version, err := r.readVersion(inode, request.Version)
	if err != nil {
		return nil, err
	}
	pages, size := r.newPageReader(getNumber(inode)), version.GetSize()
	limit := clampLimit(request.Limit, namespacepb.MaxPageExtents)
	base, err := r.readVersion(inode, request.BaseVersion)
	if err != nil && !fserr.Is(err, fserr.NotFound) {
		return nil, err
	}
	if base != nil && request.Offset == 0 {
		edits, isComplete, err := blocklist.ListDifferences(pages, base.Root, version.GetRoot(), limit)
		if isComplete || err != nil {
			edits = slices.DeleteFunc(edits, func(edit *namespacepb.Extent) bool { return len(edit.Hash) == 0 })
			return &namespacepb.ReadExtentsResponse{Extents: edits, EndOffset: size, Size: size}, err
		}
	}
	extents, hasMore, err := blocklist.Read(pages, version.GetRoot(), request.Offset, limit)
	return &namespacepb.ReadExtentsResponse{
		Extents: extents, EndOffset: getEndOffset(extents, hasMore, size), Size: size,
	}, err
}

// GetXattr implements the call of that name.
func (r Reader) GetXattr(request *namespacepb.GetXattrRequest) (*namespacepb.GetXattrResponse, error) {
	inode, err := r.ReadInode(ids.Inode(request.Inode))
	if err != nil {
		return nil, err
	}
	if err := request.Caller.CheckAccess(inode.Attributes, namespacepb.AccessRead); err != nil {
		return nil, err
	}
	value, exists, err := readValue(r.database, r.makeInodeKey(tableXattr, getNumber(inode)).addBytes(request.Name...))
	name := string(request.Name)
	if err == nil && (!exists || posix.IsRootXattr(name) && !request.Caller.ToCredentials().MaySeeXattr(name)) {
		return nil, fserr.FromErrno(syscall.ENODATA)
	}
	return &namespacepb.GetXattrResponse{Value: value}, err
}

// ListXattrs implements the call of that name.
func (r Reader) ListXattrs(request *namespacepb.ListXattrsRequest) (*namespacepb.ListXattrsResponse, error) {
	number := ids.Inode(request.Inode)
	inode, err := r.ReadInode(number)
	if err != nil {
		return nil, err
	}
	response := &namespacepb.ListXattrsResponse{}
	for _, name := range []string{posix.AccessACLXattr, posix.DefaultACLXattr} {
		if len(inode.Attributes.GetACLXattr(name)) > 0 {
			response.Names = append(response.Names, []byte(name))
		}
	}
	return response, scanValues(r.database, r.makeInodeKey(tableXattr, number).getPrefixRange(),
		func(k key, _ []byte) error {
			response.Names = append(response.Names, slices.Clone(k[inodeKeyLength:]))
			return nil
		})
}
