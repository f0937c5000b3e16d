package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	pathpkg "path"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// Snapshot describes a tree as it was at one instant.
type Snapshot struct {
	Name string `json:"name"`
	// Series is the inode number of the directory, and its name in the snapshot mount.
	Series uint64    `json:"series"`
	Time   time.Time `json:"time"`
	// FileCount includes symbolic links and special files.
	FileCount      int64 `json:"file_count"`
	DirectoryCount int64 `json:"directory_count"`
	// Bytes excludes holes.
	Bytes       int64 `json:"bytes"`
	IsShared    bool  `json:"is_shared"`
	IsScheduled bool  `json:"is_scheduled"`

	record *snapshotpb.Snapshot
}

func newSnapshot(series uint64, record *snapshotpb.Snapshot) Snapshot {
	return Snapshot{
		Name: record.Name, Series: series, Time: time.Unix(0, record.TimeNs), FileCount: int64(record.FileCount),
		DirectoryCount: int64(record.DirectoryCount), Bytes: int64(record.AllocatedBytes),
		IsShared: record.IsShared, IsScheduled: record.IsScheduled, record: record,
	}
}

// SnapshotOptions configures CreateSnapshot. The zero value is valid.
type SnapshotOptions struct {
	// IsShared admits every user who can search the directory, and not only its owner.
	IsShared bool
	// ReportProgress, if set, receives the number of inodes captured so far.
	ReportProgress func(inodeCount uint64)
}

// CreateSnapshot captures the directory at path at one instant. The user must own it, or be root.
func (c *Client) CreateSnapshot(ctx context.Context, path, name string, options SnapshotOptions) (Snapshot, error) {
	root, err := c.resolveOwnedDirectory(ctx, path)
	seriesPath := pathpkg.Join("/", path)
	if err == nil && c.tree.IsMountCall {
		unconfined := c.WithUser(User{})
		unconfined.tree.Root = treeclient.Root{Inode: ids.RootInode}
		seriesPath, err = unconfined.tree.FindDirectoryPath(ctx, root.State.GetInode())
	}
	if err == nil {
		// A deleted directory at path may have the name.
		if _, err = c.FindSnapshot(ctx, path, name); err == nil {
			err = fmt.Errorf("snapshot %q: %w", name, syscall.EEXIST)
		} else if errors.Is(err, syscall.ENOENT) {
			err = nil
		}
	}
	if err != nil {
		return Snapshot{}, treeclient.WrapPathError("snapshot", path, err)
	}
	directory := root.State.Attributes.Inode
	record, err := snapshot.NewStore(c.tree.Core).CreateSnapshot(ctx, snapshot.Request{
		Directory: directory, Path: seriesPath, Name: name,
		IsShared: options.IsShared, ReportProgress: options.ReportProgress,
	})
	if err != nil {
		return Snapshot{}, treeclient.WrapPathError("snapshot", path, err)
	}
	return newSnapshot(directory, record), nil
}

// resolveOwnedDirectory returns EPERM unless the user owns the directory at path, or is root.
func (c *Client) resolveOwnedDirectory(ctx context.Context, path string) (treeclient.Node, error) {
	root, err := project.ResolveProjectRoot(ctx, c.tree, path)
	if err != nil || c.tree.Caller.Uid == 0 {
		return root, err
	}
	if owner := root.State.Attributes.Uid; owner != c.tree.Caller.Uid {
		return root, fmt.Errorf("%w: the directory belongs to user %d, not to user %d",
			syscall.EPERM, owner, c.tree.Caller.Uid)
	}
	return root, c.tree.Caller.CheckAccess(root.State.Attributes, namespacepb.AccessExecute)
}

// ListSnapshots returns the snapshots of the directory at path that the user may enter, oldest first. For root,
// they include those of deleted directories at path. Those of a renamed directory move with it.
func (c *Client) ListSnapshots(ctx context.Context, path string) ([]Snapshot, error) {
	present, found, err := snapshot.NewStore(c.tree.Core).FindSeries(ctx, c.tree, path)
	if present != nil {
		found = append(found, present)
	}
	if err != nil {
		return nil, treeclient.WrapPathError("snapshot", path, err)
	}
	snapshots := []Snapshot{}
	for _, series := range found {
		records, err := snapshot.NewStore(c.tree.Core).ListAccessible(ctx, c.tree.Caller, series)
		if err != nil {
			return nil, treeclient.WrapPathError("snapshot", path, err)
		}
		for _, record := range records {
			snapshots = append(snapshots, newSnapshot(series.Directory, record))
		}
	}
	slices.SortStableFunc(snapshots, func(a, b Snapshot) int { return a.Time.Compare(b.Time) })
	return snapshots, nil
}

// HasSnapshots reports whether the directory at path has a schedule, or a snapshot of any user.
func (c *Client) HasSnapshots(ctx context.Context, path string) (bool, error) {
	hasSnapshots := false
	root, err := project.ResolveProjectRoot(ctx, c.tree, path)
	if err == nil {
		hasSnapshots, err = snapshot.NewStore(c.tree.Core).HasSnapshots(ctx, root.State.Attributes.Inode)
	}
	return hasSnapshots, treeclient.WrapPathError("snapshot", path, err)
}

// FindSnapshot returns the snapshot of path that is called name. If a deleted directory at path has the same name,
// it fails with EINVAL unless name has the form SERIES/NAME. All methods that take an existing name follow this rule.
func (c *Client) FindSnapshot(ctx context.Context, path, name string) (Snapshot, error) {
	snapshots, err := c.ListSnapshots(ctx, path)
	var found Snapshot
	var candidates []string
	for _, listed := range snapshots {
		if fullName := fmt.Sprint(listed.Series, "/", listed.Name); name == listed.Name || name == fullName {
			found, candidates = listed, append(candidates, fullName)
		}
	}
	if len(candidates) > 1 {
		err = fmt.Errorf("%w: %d directories at this path have had a snapshot %q; give one of the names %q",
			syscall.EINVAL, len(candidates), name, candidates)
	} else if len(candidates) == 0 && err == nil {
		err = fmt.Errorf("no snapshot %q is accessible to user %d: %w", name, c.tree.Caller.Uid, syscall.ENOENT)
	}
	if err != nil {
		return Snapshot{}, treeclient.WrapPathError("snapshot", path, err)
	}
	return found, nil
}

// DeleteSnapshot removes a snapshot and releases its blocks. The user must own the directory, or be root.
// Only root, with an administrator's credentials, may delete a scheduled snapshot.
func (c *Client) DeleteSnapshot(ctx context.Context, path, name string) error {
	found, err := c.FindSnapshot(ctx, path, name)
	if err == nil && c.tree.Caller.Uid != 0 {
		_, err = c.resolveOwnedDirectory(ctx, path)
	}
	if err == nil && found.IsScheduled && (c.tree.Caller.Uid != 0 || c.tree.IsMountCall) {
		err = fmt.Errorf("%w: only an administrator may delete the scheduled snapshot %q", syscall.EPERM, name)
	}
	if err == nil {
		err = snapshot.NewStore(c.tree.Core).DeleteSnapshots(ctx, found.Series, found.Name)
	}
	return treeclient.WrapPathError("snapshot", path, err)
}

// SnapshotChange is one difference between two snapshots.
type SnapshotChange = snapshot.Change

// DiffSnapshots reports the paths that differ between two snapshots of path.
func (c *Client) DiffSnapshots(
	ctx context.Context, path, oldName, newName string, report func(SnapshotChange) error,
) error {
	older, oldErr := c.FindSnapshot(ctx, path, oldName)
	newer, newErr := c.FindSnapshot(ctx, path, newName)
	err := cmp.Or(oldErr, newErr)
	if err == nil {
		err = snapshot.NewStore(c.tree.Core).
			CompareTrees(ctx, c.tree.Caller, treeclient.NewPath("."), older.record.Root, newer.record.Root, report)
	}
	return treeclient.WrapPathError("snapshot", path, err)
}

// SnapshotSchedule makes RunSnapshotSchedules keep one snapshot for each of the last RetainedCount intervals in
// which it ran. The zero value is no schedule.
type SnapshotSchedule struct {
	Interval      time.Duration `json:"interval_ns"`
	RetainedCount int           `json:"retained_count"`
	IsShared      bool          `json:"is_shared"`
}

// SetSnapshotSchedule replaces the schedule of the directory at path, and removes those of deleted directories at
// path. It needs an administrator's credentials.
func (c *Client) SetSnapshotSchedule(ctx context.Context, path string, schedule SnapshotSchedule) error {
	store, isRemoval := snapshot.NewStore(c.tree.Core), schedule == SnapshotSchedule{}
	present, deleted, err := store.FindSeries(ctx, c.tree, path)
	deleted = slices.DeleteFunc(deleted, func(series *snapshotpb.Series) bool { return !series.HasSchedule() })
	switch {
	case err != nil:
	case isRemoval && present.HasSchedule() && len(deleted) > 0:
		err = fmt.Errorf("%w: both the present directory (series %d) and a deleted one (series %d) have a schedule; "+
			"set the present one again, which removes the other",
			syscall.EINVAL, present.Directory, deleted[0].Directory)
	case isRemoval:
	case schedule.Interval < time.Second || schedule.RetainedCount < 1 || schedule.RetainedCount > math.MaxInt32:
		err = fmt.Errorf("%w: the interval is %s and the count is %d, expected at least 1s and 1",
			syscall.EINVAL, schedule.Interval, schedule.RetainedCount)
	case present == nil:
		err = syscall.ENOENT
	}
	if err == nil && present != nil {
		err = store.SetSchedule(ctx, present.Directory, pathpkg.Join("/", path), &snapshotpb.Schedule{
			IntervalNs: int64(schedule.Interval), RetainedCount: uint32(schedule.RetainedCount),
			IsShared: schedule.IsShared,
		})
	}
	for _, series := range deleted {
		if err == nil {
			err = store.SetSchedule(ctx, series.Directory, string(series.Path), new(snapshotpb.Schedule))
		}
	}
	return treeclient.WrapPathError("snapshot", path, err)
}

// SnapshotRunResult counts what RunSnapshotSchedules did.
type SnapshotRunResult = snapshot.RunResult

// RunSnapshotSchedules creates the snapshots that are due, and deletes the expired ones.
// It needs an administrator's credentials.
func (c *Client) RunSnapshotSchedules(ctx context.Context) (SnapshotRunResult, error) {
	return snapshot.NewStore(c.tree.Core).RunSchedules(ctx, c.tree)
}
