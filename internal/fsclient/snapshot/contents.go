package snapshot

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// Source is where a restore finds a tree's blocks.
type Source struct {
	ReadNode snapshottree.NodeReader
	// StoreBlock makes a data block durable in the cluster, with a stamp of at least epoch (G1).
	StoreBlock func(ctx context.Context, hash block.Hash, blockLength int, epoch ids.Epoch) error
	// AcceptLoss, unless it is nil, reports whether the restore continues without the entry at path, or without some
	// entries of that directory, after err. It is called concurrently.
	AcceptLoss func(path string, err error) bool
}

// GetSource returns the source of the cluster's own snapshots, which copies no data.
func (s *Store) GetSource() Source {
	return Source{ReadNode: s.ReadNode, StoreBlock: s.core.Blocks.Stamp}
}

// RestoreContents gives the new, empty file destination the bytes of file. It commits one version per
// page of extents, so destination must not have its final name yet.
func (s *Store) RestoreContents(
	ctx context.Context, source Source, pool *forkjoin.Pool, file *snapshotpb.Entry, destination ids.Inode,
) error {
	commit := &namespacepb.Commit{Inode: uint64(destination)}
	for extent, err := range snapshottree.Extents.ReadItems(ctx, source.ReadNode, file, nil) {
		if err != nil {
			return err
		}
		if len(commit.Extents) == namespacepb.MaxPageExtents {
			commit.Size = extent.Offset
			version, err := s.commitExtents(ctx, source, pool, commit)
			if err != nil {
				return err
			}
			commit = &namespacepb.Commit{Inode: uint64(destination), BaseVersion: version}
		}
		commit.Extents = append(commit.Extents, extent.CloneVT())
	}
	if commit.Size = file.Size; commit.Size == 0 {
		return nil
	}
	_, err := s.commitExtents(ctx, source, pool, commit)
	return err
}

func (s *Store) commitExtents(
	ctx context.Context, source Source, pool *forkjoin.Pool, commit *namespacepb.Commit,
) (version uint64, _ error) {
	pin := s.core.Session.Pin()
	defer pin.Release()
	err := pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		isStored := make(map[block.Hash]bool)
		for _, extent := range commit.Extents {
			hash, err := block.HashFromBytes(extent.Hash)
			if err != nil {
				return err
			}
			if extent.Stamp = uint64(pin.GetEpoch()); !isStored[hash] {
				isStored[hash] = true
				group.Go(func() error { return source.StoreBlock(ctx, hash, int(extent.BlockLength), pin.GetEpoch()) })
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	response, err := s.core.Meta.Mutate(ctx, &namespacepb.MutateRequest{
		Operation: &namespacepb.MutateRequest_Commit{Commit: commit},
	})
	return response.GetState().GetVersion().GetNumber(), err
}
