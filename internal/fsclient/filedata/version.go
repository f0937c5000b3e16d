package filedata

import (
	"cmp"
	"context"
	"sort"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Version identifies an immutable version of a regular file.
type Version struct {
	Inode ids.Inode
	// ID increases with each commit to the inode.
	ID   uint64
	Size int64
	// Epoch is the session's epoch, noted before the call that returned the
	// version was sent.
	Epoch ids.Epoch

	record *namespacepb.Version
	// isUnlinked means that the inode may have retired before Epoch, so that a
	// pin at Epoch does not keep it.
	isUnlinked  bool
	isInProject bool
	// allocatedBytes is Size without holes. A working copy may exceed it by
	// growthGrantBytes without a reservation.
	allocatedBytes, growthGrantBytes int64
}

// NewVersion returns the version in state, which it retains.
func NewVersion(state *namespacepb.InodeState, epoch ids.Epoch) Version {
	record := state.GetVersion()
	isInProject, growthGrantBytes := state.GetAttributes().GetProject() != 0, state.GetGrowthGrantBytes()
	if !isInProject {
		// The grant is finite, because the file can enter a project while it is open.
		growthGrantBytes = namespacepb.MaxGrantBytes
	}
	return Version{
		Inode:      ids.Inode(state.GetAttributes().GetInode()),
		ID:         record.GetNumber(),
		Size:       int64(record.GetSize()),
		Epoch:      epoch,
		record:     record,
		isUnlinked: state.GetAttributes().GetLinkCount() == 0,

		isInProject:      isInProject,
		allocatedBytes:   int64(state.GetAttributes().GetAllocatedBytes()),
		growthGrantBytes: growthGrantBytes,
	}
}

// Extends reports whether v is older, or a later version that has all the bytes
// of older at the same offsets.
func (v Version) Extends(older Version) bool {
	return v.Inode == older.Inode && v.record.Extends(older.ID)
}

// HasNoRewriteAfter reports whether v is known to derive from no version after older that replaced all bytes.
func (v Version) HasNoRewriteAfter(older Version) bool {
	return v.record.GetLastRewrite() != 0 && v.record.GetLastRewrite() <= older.ID
}

// openVersion is a version that handles use: its block list, fetched page by
// page, and its protection from garbage collection.
type openVersion struct {
	Version
	store      *Store
	protection *protection
	// inodeHolder, if not nil, is a retained earlier version whose protection
	// keeps the unlinked inode.
	inodeHolder *openVersion
	// referenceCount counts contents and layouts. At 0 the protection ends.
	referenceCount atomic.Int32

	shared *sharedVersion
	// firstPage is nil until the extents of record are decoded.
	firstPage atomic.Pointer[page]
}

// NeedsHold reports whether an open of version would have to wait for its shard now.
func (s *Store) NeedsHold(version Version) bool {
	pin := s.session.pinEpoch(version.Epoch)
	if pin != nil {
		pin.Release()
	}
	return pin == nil || version.isUnlinked
}

// openVersionAtEpoch opens a version that the caller did not pin beforehand.
func (s *Store) openVersionAtEpoch(ctx context.Context, version Version) (*openVersion, error) {
	pin := s.session.pinEpoch(version.Epoch)
	opened := s.openPinnedVersion(version, pin)
	if pin == nil || version.isUnlinked {
		if err := opened.protection.recordInitialHold(ctx); err != nil {
			opened.release()
			return nil, describeLostVersion(err, version)
		}
	}
	return opened, nil
}

// openPinnedVersion takes ownership of pin.
func (s *Store) openPinnedVersion(version Version, pin epochPin) *openVersion {
	opened := &openVersion{Version: version, store: s, protection: s.newProtection(version, pin)}
	opened.shared = s.acquireSharedVersion(version)
	opened.referenceCount.Store(1)
	return opened
}

// openSuccessor opens a version that was committed on top of v under pin, of
// which it takes ownership.
func (v *openVersion) openSuccessor(saved Version, pin epochPin) *openVersion {
	successor := v.store.openPinnedVersion(saved, pin)
	if saved.isUnlinked {
		successor.inodeHolder = cmp.Or(v.inodeHolder, v).retain()
	}
	return successor
}

func (v *openVersion) retain() *openVersion {
	v.referenceCount.Add(1)
	return v
}

func (v *openVersion) release() {
	if v.referenceCount.Add(-1) > 0 {
		return
	}
	v.protection.release()
	v.store.releaseSharedVersion(v.shared)
	if v.inodeHolder != nil {
		v.inodeHolder.release()
	}
}

// visitExtents calls visit for each extent in [start, end), clipped and in
// order. It returns false as soon as visit does.
func (v *openVersion) visitExtents(ctx context.Context, start, end int64, visit func(extent) bool) (bool, error) {
	for start < end {
		current, err := v.getPage(ctx, start)
		if err != nil {
			return false, err
		}
		limit := min(end, current.end)
		first := sort.Search(len(current.extents), func(index int) bool {
			return current.extents[index].getEnd() > start
		})
		for _, next := range current.extents[first:] {
			if next.offset >= limit {
				break
			}
			if !visit(next.toExtent().clip(start, limit)) {
				return false, nil
			}
		}
		start = limit
	}
	return true, nil
}
