package snapshot

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	// maxPinAge is the number of epochs after which a restore starts no more transfers under one pin.
	maxPinAge           = 4
	maxFencedRetryCount = 3
	// reservationReleaseTimeout bounds the call that releases a reservation, which otherwise expires.
	reservationReleaseTimeout = time.Second
)

// Source is where a restore finds a tree's blocks.
type Source struct {
	ReadNode snapshottree.NodeReader
	// StoreBlock makes a data block durable in the cluster, with a stamp of at least epoch (G1).
	StoreBlock func(ctx context.Context, hash block.Hash, blockLength int, epoch ids.Epoch) error
	// AcceptLoss, unless it is nil, reports whether the restore continues without the entry at path, or without some
	// entries of that directory, after err. It is called concurrently.
	AcceptLoss func(path string, err error) bool
	// CheckCopy, unless it is nil, gets the totals of the finished copy. Its error prevents the publication.
	CheckCopy func(fileCount, allocatedBytes uint64) error
}

// GetSource returns the source of the cluster's own snapshots, which copies no data.
func (s *Store) GetSource() Source {
	return Source{ReadNode: s.ReadNode, StoreBlock: s.core.Blocks.Stamp}
}

// RestoreContents gives the new, empty file destination the bytes of file. It commits a version for each page of
// extents, and more if their blocks arrive slowly, so destination must not have its final name yet.
// allocatedBytes is the length of the extents.
func (s *Store) RestoreContents(
	ctx context.Context, source Source, pool *forkjoin.Pool, file *snapshotpb.Entry,
	destination *namespacepb.Attributes,
) (allocatedBytes uint64, _ error) {
	w := &contentsWriter{
		store: s, source: source, pool: pool,
		inode: ids.Inode(destination.Inode), isInProject: destination.Project != 0,
	}
	for extent, err := range snapshottree.Extents.ReadItems(ctx, source.ReadNode, file, nil) {
		if err != nil {
			return 0, err
		}
		if len(w.pending) == namespacepb.MaxPageExtents {
			if err := w.commitPending(ctx, extent.Offset); err != nil {
				return 0, err
			}
		}
		w.pending = append(w.pending, extent.CloneVT())
		allocatedBytes += extent.Length
	}
	return allocatedBytes, w.commitPending(ctx, file.Size)
}

// contentsWriter extends a file, whose newest version has the number version and size bytes.
type contentsWriter struct {
	store  *Store
	source Source
	pool   *forkjoin.Pool
	inode  ids.Inode

	isInProject    bool
	allocatedBytes int64
	version, size  uint64
	// pending has the next extents, in order.
	pending []*namespacepb.Extent
}

// commitPending extends the file to size. If the fence has passed a pin, as after a session's expiry, it stores the
// blocks under that pin again (G5).
func (w *contentsWriter) commitPending(ctx context.Context, size uint64) error {
	for fencedCount := 0; w.size < size; {
		switch err := w.commitPrefix(ctx, size); {
		case err == nil:
			fencedCount = 0
		case fserr.Is(err, fserr.Fenced) && fencedCount < maxFencedRetryCount:
			fencedCount++
		default:
			return err
		}
	}
	return nil
}

// commitPrefix stores the blocks of pending extents until its pin has maxPinAge, and commits those extents.
func (w *contentsWriter) commitPrefix(ctx context.Context, size uint64) error {
	session := w.store.core.Session
	pin := session.Pin()
	defer pin.Release()
	commit := &namespacepb.Commit{Inode: uint64(w.inode), BaseVersion: w.version, Size: size, Extents: w.pending}
	err := w.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		isStored := make(map[block.Hash]bool)
		for index, extent := range w.pending {
			if index > 0 && session.GetEpoch() > pin.GetEpoch()+maxPinAge {
				commit.Size, commit.Extents = extent.Offset, w.pending[:index]
				break
			}
			hash, err := block.HashFromBytes(extent.Hash)
			if err != nil {
				return err
			}
			if extent.Stamp = uint64(pin.GetEpoch()); !isStored[hash] {
				isStored[hash] = true
				group.Go(func() error {
					return w.source.StoreBlock(ctx, hash, int(extent.BlockLength), pin.GetEpoch())
				})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	response, err := w.commitWithinQuota(ctx, commit)
	if err == nil {
		w.allocatedBytes = int64(response.GetState().GetAttributes().GetAllocatedBytes())
		w.version, w.size = response.GetState().GetVersion().GetNumber(), commit.Size
		w.pending = w.pending[len(commit.Extents):]
	}
	return err
}

// commitWithinQuota reserves the bytes of commit first. The shard checks a commit without a reservation only against
// the other shards' periodic reports.
func (w *contentsWriter) commitWithinQuota(
	ctx context.Context, commit *namespacepb.Commit,
) (_ *namespacepb.MutateResponse, err error) {
	meta := w.store.core.Meta
	if w.isInProject && len(commit.Extents) > 0 {
		commit.ReservationId = rand.Uint64() | 1
		defer func() {
			if err != nil { // A successful commit ends its reservation.
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reservationReleaseTimeout)
				defer cancel()
				release := &namespacepb.ReserveRequest{Inode: commit.Inode, ReservationId: commit.ReservationId}
				_, _ = meta.Reserve(ctx, release)
			}
		}()
		request := &namespacepb.ReserveRequest{
			Inode: commit.Inode, ReservationId: commit.ReservationId,
			BaseBytes: w.allocatedBytes, AcceptedBytes: w.allocatedBytes, RequiredBytes: w.allocatedBytes,
		}
		for _, extent := range commit.Extents {
			request.RequiredBytes += int64(extent.Length)
		}
		if _, err := meta.Reserve(ctx, request); err != nil {
			return nil, err
		}
	}
	return meta.Mutate(ctx, &namespacepb.MutateRequest{Operation: &namespacepb.MutateRequest_Commit{Commit: commit}})
}
