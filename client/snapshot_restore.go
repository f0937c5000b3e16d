package client

import (
	"context"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// WithCopyProgress returns a client that shares c's session, and whose restores of snapshots call report,
// concurrently, after each file and directory.
func (c *Client) WithCopyProgress(report func(CopyResult)) *Client {
	derived := *c
	derived.reportCopyProgress = report
	return &derived
}

// RestoreSnapshot copies a snapshot of path to destination, which must not exist, by the rules of Clone.
// After any error, destination does not exist.
func (c *Client) RestoreSnapshot(ctx context.Context, path, name, destination string) (CopyResult, error) {
	found, err := c.findSnapshot(ctx, path, name)
	if err != nil {
		return CopyResult{}, err
	}
	return c.restoreSnapshotFrom(ctx, snapshot.NewStore(c.core).GetSource(), found.record, destination)
}

func (c *Client) restoreSnapshotFrom(
	ctx context.Context, source snapshot.Source, record *snapshotpb.Snapshot, destination string,
) (CopyResult, error) {
	entry, err := c.resolveNewEntryName(ctx, destination, true)
	if err != nil {
		return CopyResult{}, wrapPathError("restore", destination, err)
	}
	copier := snapshotCopy{treeCopy: c.newTreeCopy(), source: source, tasks: forkjoin.NewPool(c.parallelism)}
	err = copier.publishEntry(ctx, entry, func(temporary entryName) error {
		return copier.copyEntry(ctx, record.Root, treeNode{path: newTreePath(destination), entry: temporary})
	})
	result := copier.getResult()
	result.Instant = time.Unix(0, record.TimeNs)
	return result, wrapPathError("restore", destination, err)
}

// snapshotCopy is one restore of a snapshot.
type snapshotCopy struct {
	*treeCopy
	source snapshot.Source
	tasks  *forkjoin.Pool
}

func (s snapshotCopy) copyEntry(ctx context.Context, entry *snapshotpb.Entry, destination treeNode) (err error) {
	if err := entry.CheckReadable(s.client.caller); err != nil {
		return err
	}
	create := &namespacepb.Create{
		Mode: entry.Mode&syscall.S_IFMT | 0o700, Device: entry.Device, SymlinkTarget: entry.SymlinkTarget,
	}
	if entry.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		create.Mode = entry.Mode
	}
	if destination.state, err = s.createInode(ctx, destination.entry, create); err != nil {
		return err
	}
	if entry.IsDirectory() {
		s.directoryCount.Add(1)
		err = s.copyChildren(ctx, entry, destination)
	} else {
		s.fileCount.Add(1)
		s.byteCount.Add(int64(entry.Size))
		store := snapshot.NewStore(s.client.core)
		err = store.RestoreContents(ctx, s.source, s.tasks, entry, destination.state.GetInode())
	}
	if err != nil {
		return err
	}
	if report := s.client.reportCopyProgress; report != nil {
		report(s.getResult())
	}
	return s.copyStoredAttributes(ctx, entry, destination.state)
}

func (s snapshotCopy) copyChildren(ctx context.Context, directory *snapshotpb.Entry, destination treeNode) error {
	return s.tasks.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for entry, err := range snapshottree.Entries.ReadItems(ctx, s.source.ReadNode, directory, nil) {
			if err != nil {
				return err
			}
			child := destination.getChild(string(entry.Name))
			group.Go(func() error { return child.path.wrapError("restore", s.copyEntry(ctx, entry, child)) })
		}
		return nil
	})
}

func (s snapshotCopy) copyStoredAttributes(
	ctx context.Context, entry *snapshotpb.Entry, destination metaclient.State,
) error {
	meta, caller := s.client.meta, s.client.caller
	for xattr, err := range snapshottree.Xattrs.ReadItems(ctx, s.source.ReadNode, entry, nil) {
		if err == nil && posix.IsUserXattr(string(xattr.Name)) {
			_, err = meta.SetXattr(ctx, caller, &namespacepb.SetXattr{
				Inode: destination.Attributes.Inode, Name: xattr.Name, Value: xattr.Value,
			})
		}
		if err != nil {
			return err
		}
	}
	stored := metaclient.State{InodeState: &namespacepb.InodeState{Attributes: entry.ToAttributes()}}
	changes := s.client.describeCopyPermissions(treeNode{state: stored}, destination)
	changes.MtimeNs = &entry.MtimeNs
	_, err := meta.SetAttributes(ctx, caller, destination.GetInode(), changes)
	return err
}
