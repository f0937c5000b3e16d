package client

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// WithCopyProgress returns a client that shares c's session, and whose restores of snapshots call report,
// concurrently, after each file and directory.
func (c *Client) WithCopyProgress(report func(CopyResult)) *Client {
	derived := c.derive()
	derived.reportCopyProgress = report
	return derived
}

// RestoreSnapshot copies a snapshot of path to destination, which must not exist, by the rules of Clone.
// After any error, destination does not exist.
func (c *Client) RestoreSnapshot(ctx context.Context, path, name, destination string) (CopyResult, error) {
	found, err := c.FindSnapshot(ctx, path, name)
	if err != nil {
		return CopyResult{}, err
	}
	return c.restoreSnapshotFrom(ctx, snapshot.NewStore(c.tree.Core).GetSource(), found.record, destination)
}

func (c *Client) restoreSnapshotFrom(
	ctx context.Context, source snapshot.Source, record *snapshotpb.Snapshot, destination string,
) (CopyResult, error) {
	entry, err := c.tree.ResolveNewEntryName(ctx, destination, true)
	if err != nil {
		return CopyResult{}, treeclient.WrapPathError("restore", destination, err)
	}
	copier := c.newSnapshotCopy(source)
	err = copier.PublishEntry(ctx, entry, func(temporary treeclient.EntryName) error {
		err := copier.copyEntry(
			ctx, record.Root, treeclient.Node{Path: treeclient.NewPath(destination), Entry: temporary},
		)
		if err != nil || source.CheckCopy == nil {
			return err
		}
		return source.CheckCopy(uint64(copier.FileCount.Load()), copier.allocatedBytes.Load())
	})
	result := copier.GetResult()
	result.Instant = time.Unix(0, record.TimeNs)
	return result, treeclient.WrapPathError("restore", destination, err)
}

// snapshotCopy is one restore of a snapshot.
type snapshotCopy struct {
	*clone.Copier
	source snapshot.Source
	tasks  *forkjoin.Pool
	api    *Client
	// allocatedBytes counts the bytes of the complete files, without holes.
	allocatedBytes *atomic.Uint64
}

func (c *Client) newSnapshotCopy(source snapshot.Source) snapshotCopy {
	return snapshotCopy{clone.NewCopier(c.tree), source, forkjoin.NewPool(c.tree.Parallelism), c, new(atomic.Uint64)}
}

func (s snapshotCopy) copyEntry(ctx context.Context, entry *snapshotpb.Entry, destination treeclient.Node) (err error) {
	if err := entry.CheckReadable(s.Client.Caller); err != nil {
		return err
	}
	create := &namespacepb.Create{
		Mode: entry.Mode&syscall.S_IFMT | 0o700, Device: entry.Device, SymlinkTarget: entry.SymlinkTarget,
	}
	if entry.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		create.Mode = entry.Mode
	}
	if destination.State, err = s.CreateInode(ctx, destination.Entry, create); err != nil {
		return err
	}
	var allocatedBytes uint64
	if entry.IsDirectory() {
		s.DirectoryCount.Add(1)
		err = destination.Path.Descend(func() error { return s.copyChildren(ctx, entry, destination) })
	} else {
		s.FileCount.Add(1)
		s.ByteCount.Add(int64(entry.Size))
		store := snapshot.NewStore(s.Client.Core)
		allocatedBytes, err = store.RestoreContents(ctx, s.source, s.tasks, entry, destination.State.Attributes)
	}
	if err != nil {
		return err
	}
	if report := s.api.reportCopyProgress; report != nil {
		report(s.GetResult())
	}
	if err = s.copyStoredAttributes(ctx, entry, destination.State); err == nil {
		s.allocatedBytes.Add(allocatedBytes)
	}
	return err
}

func (s snapshotCopy) copyChildren(
	ctx context.Context, directory *snapshotpb.Entry, destination treeclient.Node,
) error {
	readNode := func(ctx context.Context, reference *snapshotpb.BlockReference) (*snapshotpb.Node, error) {
		node, err := s.source.ReadNode(ctx, reference)
		if s.acceptLoss(destination, err) {
			err = snapshottree.ErrSkipNode
		}
		return node, err
	}
	return s.tasks.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for entry, err := range snapshottree.Entries.ReadItems(ctx, readNode, directory, nil) {
			if err != nil {
				return err
			}
			child := destination.GetChild(string(entry.Name))
			group.Go(func() error { return child.Path.WrapError("restore", s.copyChild(ctx, entry, child)) })
		}
		return nil
	})
}

func (s snapshotCopy) acceptLoss(destination treeclient.Node, err error) bool {
	return err != nil && s.source.AcceptLoss != nil && s.source.AcceptLoss(destination.Path.String(), err)
}

// copyChild leaves no part of a file whose loss is accepted. A directory can then have lost only its attributes,
// and stays private with its entries.
func (s snapshotCopy) copyChild(ctx context.Context, entry *snapshotpb.Entry, destination treeclient.Node) error {
	err := s.copyEntry(ctx, entry, destination)
	if !s.acceptLoss(destination, err) {
		return err
	} else if entry.IsDirectory() {
		return nil
	}
	s.FileCount.Add(-1)
	s.ByteCount.Add(-int64(entry.Size))
	return s.DiscardEntry(ctx, destination.Entry)
}

func (s snapshotCopy) copyStoredAttributes(
	ctx context.Context, entry *snapshotpb.Entry, destination metaclient.State,
) error {
	meta, caller := s.Client.Meta, s.Client.Caller
	for xattr, err := range snapshottree.Xattrs.ReadItems(ctx, s.source.ReadNode, entry, nil) {
		if err == nil && s.Client.Caller.ToCredentials().MaySeeXattr(string(xattr.Name)) {
			_, err = meta.SetXattr(ctx, caller, &namespacepb.SetXattr{
				Inode: destination.Attributes.Inode, Name: xattr.Name, Value: xattr.Value,
			})
		}
		if err != nil {
			return err
		}
	}
	stored := metaclient.State{InodeState: &namespacepb.InodeState{Attributes: entry.ToAttributes()}}
	changes := clone.DescribeCopyPermissions(s.Client, treeclient.Node{State: stored}, destination)
	changes.MtimeNs = &entry.MtimeNs
	_, err := meta.SetAttributes(ctx, caller, destination.GetInode(), changes)
	return err
}
