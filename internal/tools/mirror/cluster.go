package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// NewPush describes a push of the snapshots of directory, and of deleted directories at that path, without a target.
// It fails if there is none.
func NewPush(ctx context.Context, cluster *client.Client, directory string) (Push, error) {
	core := clientcore.Get(cluster)
	store := snapshot.NewStore(core)
	push := Push{
		ClusterID: core.Control.GetMap().Record().GetClusterId(), Path: path.Join("/", directory),
		Store: store, Blocks: snapshottree.ClusterReader{Blocks: core.Blocks},
	}
	push.restoredNs = core.Control.GetMap().Record().GetRestoredNs()
	push.findSeriesPath = func(ctx context.Context, directory uint64) (string, bool, error) {
		series, err := store.ReadSeries(ctx, directory)
		if err != nil {
			return "", false, err
		}
		located, err := store.LocateSeries(ctx, clientcore.GetTree(cluster), series)
		if err != nil || !located.IsDeleted {
			return located.PresentPath, false, err
		}
		// series.Path is only that of the last snapshot.
		deletionPath, err := history.FindLastPath(ctx, clientcore.GetTree(cluster).AsRoot(), ids.Inode(directory))
		if errors.Is(err, history.ErrHistoryIncomplete) {
			return "", true, nil
		}
		return deletionPath, true, err
	}
	// The shard accepts the record of a push only from an administrator.
	present, deleted, err := store.FindSeries(ctx, clientcore.GetTree(cluster).AsRoot(), directory)
	if err != nil {
		return push, treeclient.WrapPathError("snapshot", directory, err)
	}
	noSnapshotErr := fmt.Errorf("%s has no snapshot; run 'vulcan snapshot create' or 'vulcan snapshot schedule' "+
		"first. The snapshots and the schedule of a renamed directory move with it", push.Path)
	if push.Series = deleted; present != nil {
		push.Series, push.presentDirectory = slices.Insert(deleted, 0, present), present.Directory
		if len(present.Snapshots) == 0 {
			push.directoryErr = noSnapshotErr
		}
	}
	if !slices.ContainsFunc(push.Series, func(series *snapshotpb.Series) bool { return len(series.Snapshots) > 0 }) {
		return push, noSnapshotErr
	}
	all, err := snapshottree.ListAllSeries(ctx, core.Control)
	for _, series := range all {
		for _, record := range series.Mirrors {
			push.UsedLocations = append(push.UsedLocations, record.Location)
		}
	}
	return push, err
}

// CheckNewestRoot fails if cluster has pushed a later snapshot of root's directory to location, and target has lost it.
// Only that cluster can tell such a target from an earlier state of it.
func CheckNewestRoot(ctx context.Context, cluster *client.Client, target Target, location string, root Root) error {
	core := clientcore.Get(cluster)
	if root.ClusterId != core.Control.GetMap().Record().GetClusterId() {
		return nil
	}
	series, err := snapshot.NewStore(core).ReadSeries(ctx, root.Series)
	if errors.Is(treeclient.ConvertError(err), fs.ErrPermission) {
		return nil // A scope hides the records of pushes.
	}
	pushedTimeNs := series.FindMirror(location).GetPushedTimeNs()
	if err != nil || pushedTimeNs <= root.Snapshot.TimeNs {
		return err
	}
	roots, err := ListRoots(ctx, target) // That push may have ended after the selection of root.
	if err != nil || slices.ContainsFunc(roots, func(other Root) bool {
		return other.GetSeries() == root.Series && other.GetSnapshot().GetTimeNs() >= pushedTimeNs
	}) {
		return err
	}
	return fmt.Errorf("the target has lost the snapshot of %s that this cluster has pushed; push again, or select the "+
		"older one with --snapshot %s", time.Unix(0, pushedTimeNs).Format(time.RFC3339), root.ID)
}

// RecordRestoredTarget makes the target at location a mirror of destination, which was restored from it, so that an
// erasure searches it. It does nothing if cluster has a record of that target.
func RecordRestoredTarget(ctx context.Context, cluster *client.Client, destination, location, keyFile string) error {
	core := clientcore.Get(cluster)
	all, err := snapshottree.ListAllSeries(ctx, core.Control)
	isRecorded := func(series *snapshotpb.Series) bool { return series.FindMirror(location) != nil }
	if err != nil || slices.ContainsFunc(all, isRecorded) {
		return treeclient.ConvertError(err)
	}
	state, err := clientcore.GetTree(cluster).AsRoot().ResolvePath(ctx, destination, treeclient.FollowLink)
	if err == nil {
		// PushedTimeNs stays 0, because detachLostRoots takes it as evidence of the directory's age.
		record := &snapshotpb.Mirror{Location: location, KeyFile: keyFile}
		err = snapshot.NewStore(core).AddMirror(ctx, state.Attributes.Inode, path.Join("/", destination), record)
	}
	return treeclient.ConvertError(err)
}

// RecordOutdatedSeries makes the lag that cluster reports for the target at location count from the snapshots that
// remain there.
func RecordOutdatedSeries(
	ctx context.Context, cluster *client.Client, location string, outdated []OutdatedSeries,
) (err error) {
	core := clientcore.Get(cluster)
	for _, series := range outdated {
		if series.ClusterID != core.Control.GetMap().Record().GetClusterId() {
			err = errors.Join(err, fmt.Errorf("the configuration is not that of cluster %s", series.ClusterID))
		} else {
			store := snapshot.NewStore(core)
			err = errors.Join(err, store.LowerPushedTime(ctx, series.Directory, location, series.NewestTimeNs))
		}
	}
	return err
}
