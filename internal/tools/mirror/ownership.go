package mirror

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// AnyCluster is the value of Push.AdoptedCluster for the only other cluster that has pushed Push.Path.
const AnyCluster = "any"

// listOwnRoots returns those of roots that belong to p.Series and have p.Path. The path alone does not identify them:
// another cluster, or a directory that was renamed since, can have pushed the same one. Nor does the series: the
// cluster knows a deleted directory only by the path of its last snapshot, and the target may have a later path.
func (p *pusher) listOwnRoots(roots []Root) []Root {
	return slices.DeleteFunc(slices.Clone(roots), func(root Root) bool {
		return root.Err != nil || root.ClusterId != p.ClusterID || string(root.Path) != p.Path ||
			!slices.ContainsFunc(p.Series, func(series *snapshotpb.Series) bool {
				return series.Directory == root.Series
			})
	})
}

// listExpirableRoots is listOwnRoots without the deleted directories that may have been renamed first. Their roots can
// be the only copy of an archive.
func (p *pusher) listExpirableRoots(roots []Root) []Root {
	return slices.DeleteFunc(p.listOwnRoots(roots), func(root Root) bool {
		return root.Series != p.presentDirectory && !root.IsDeletedAtPath
	})
}

// listSeriesRoots returns those of roots that this cluster has pushed for directory.
func (p *pusher) listSeriesRoots(roots []Root, directory uint64) []Root {
	return slices.DeleteFunc(slices.Clone(roots), func(root Root) bool {
		return root.Err != nil || root.ClusterId != p.ClusterID || root.Series != directory
	})
}

// relabelRoot changes both the target and root. Callers change the newest root of a series last, because ListRoots
// applies its values to the others.
func (p *pusher) relabelRoot(ctx context.Context, root Root, label seriesLabel) error {
	if root.getLabel() == label {
		return nil
	}
	root.setLabel(label)
	return putRoot(ctx, p.Target, root)
}

// updateLabel returns label with what the cluster knows of directory.
func (p *pusher) updateLabel(ctx context.Context, directory uint64, label seriesLabel) (seriesLabel, error) {
	if directory == p.presentDirectory {
		return seriesLabel{path: p.Path}, nil
	} else if label.isDeletedAtPath {
		return label, nil
	}
	path, isDeleted, err := p.findSeriesPath(ctx, directory)
	if err != nil {
		return label, err
	}
	// A restore selects a deleted directory by the path that was pushed, and not by a later one, such as /trash.
	if !isDeleted || path == p.Path {
		label.path = path
	}
	label.isDeletedAtPath = isDeleted && path == label.path
	return label, nil
}

// relabelSeries updates the label of the roots of directory. isSuperseded can only add that mark.
func (p *pusher) relabelSeries(ctx context.Context, roots []Root, directory uint64, isSuperseded bool) error {
	if roots = p.listSeriesRoots(roots, directory); len(roots) == 0 {
		return nil
	}
	label, err := p.updateLabel(ctx, directory, roots[len(roots)-1].getLabel())
	label.isSuperseded = label.isSuperseded || isSuperseded
	for index := 0; err == nil && index < len(roots); index++ {
		err = p.relabelRoot(ctx, roots[index], label)
	}
	return err
}

// listFormerDirectories returns the series that this cluster has pushed from p.Path, except the present one.
func (p *pusher) listFormerDirectories(roots []Root) (directories []uint64) {
	for _, root := range roots {
		if root.Err == nil && root.ClusterId == p.ClusterID && string(root.Path) == p.Path &&
			root.Series != p.presentDirectory && !slices.Contains(directories, root.Series) {
			directories = append(directories, root.Series)
		}
	}
	return directories
}

// updateOwnership records in the roots of p.Series whether their directory is or was deleted at p.Path, and this
// cluster in the adopted ones. It changes both the target and roots.
func (p *pusher) updateOwnership(ctx context.Context, roots []Root) (adoptedCount int, _ error) {
	for _, series := range p.Series {
		if err := p.detachLostRoots(ctx, roots, series); err != nil {
			return 0, err
		}
		if err := p.relabelSeries(ctx, roots, series.Directory, false); err != nil {
			return 0, err
		}
	}
	return p.adoptRoots(ctx, roots)
}

// hasSameDirectory reports whether roots, which precede the cluster's restore, are snapshots of the directory of
// series. A time that both have proves that. An earlier time does not: a cluster that was restored from an older backup
// can have pushed roots. They then count only as later snapshots of the same path.
func (p *pusher) hasSameDirectory(roots []Root, series *snapshotpb.Series) bool {
	var knownTimesNs []int64
	for _, snapshot := range series.Snapshots {
		knownTimesNs = append(knownTimesNs, snapshot.TimeNs)
	}
	for _, record := range series.Mirrors {
		if record.PushedTimeNs > 0 {
			knownTimesNs = append(knownTimesNs, record.PushedTimeNs)
		}
	}
	newest := roots[len(roots)-1]
	hasSamePath := bytes.Equal(newest.Path, series.Path) ||
		series.Directory == p.presentDirectory && string(newest.Path) == p.Path
	if hasSamePath && len(knownTimesNs) > 0 && slices.Min(knownTimesNs) <= newest.Snapshot.TimeNs {
		return true
	}
	return slices.ContainsFunc(roots, func(root Root) bool {
		return slices.Contains(knownTimesNs, root.Snapshot.TimeNs)
	})
}

// detachLostRoots moves the roots with the inode number of series to a series of their own, unless they are known to
// be of that directory. A restored cluster reuses the inode numbers that its backup lacks.
func (p *pusher) detachLostRoots(ctx context.Context, roots []Root, series *snapshotpb.Series) error {
	if roots = p.listSeriesRoots(roots, series.Directory); len(roots) == 0 {
		return nil
	}
	newestTimeNs := roots[len(roots)-1].Snapshot.TimeNs
	if newestTimeNs >= p.restoredNs || series.Directory == uint64(newestTimeNs) || p.hasSameDirectory(roots, series) {
		return nil
	}
	for _, root := range roots {
		root.Series = uint64(newestTimeNs) // It exceeds every inode number, and a repetition selects it again.
		if err := putRoot(ctx, p.Target, root); err != nil {
			return err
		}
	}
	return nil
}

// adoptRoots takes only the series that a restore of p.Path selects. The others may be the only copies of renamed
// directories, so it marks them as superseded first, which also excludes them from a repeated adoption.
func (p *pusher) adoptRoots(ctx context.Context, roots []Root) (adoptedCount int, _ error) {
	candidates := slices.DeleteFunc(slices.Clone(roots), func(root Root) bool {
		return root.Err != nil || root.ClusterId == p.ClusterID || string(root.Path) != p.Path || root.IsSuperseded ||
			p.AdoptedCluster != AnyCluster && p.AdoptedCluster != root.ClusterId
	})
	newestRoots := listNewestRoots(candidates)
	switch {
	case len(newestRoots) == 0:
		return 0, nil
	case len(newestRoots) > 1:
		return 0, fmt.Errorf("%d other clusters have pushed %s; name the lost one with --adopt=CLUSTER. The newest "+
			"snapshots are:%s", len(newestRoots), p.Path, formatRoots(newestRoots))
	case p.presentDirectory == 0:
		return 0, fmt.Errorf("--adopt needs a directory at %s; run 'vulcan mirror restore' first", p.Path)
	}
	var adopted []Root
	for _, root := range candidates {
		if root.Series == newestRoots[0].Series {
			adopted = append(adopted, root)
		} else if err := p.relabelRoot(ctx, root, seriesLabel{path: p.Path, isSuperseded: true}); err != nil {
			return 0, err
		}
	}
	for _, root := range adopted {
		root.ClusterId, root.Series, root.IsDeletedAtPath = p.ClusterID, p.presentDirectory, false
		if err := putRoot(ctx, p.Target, root); err != nil {
			return 0, err
		}
	}
	return len(adopted), nil
}

// supersedeRoots marks the roots that this cluster has pushed from p.Path for other directories than the present
// one, and gives those of a renamed directory its present path.
func (p *pusher) supersedeRoots(ctx context.Context, roots []Root) error {
	for _, directory := range p.listFormerDirectories(roots) {
		series, err := p.Store.ReadSeries(ctx, directory)
		if err == nil {
			err = p.detachLostRoots(ctx, roots, series)
		}
		if err != nil {
			return err
		}
	}
	for _, directory := range p.listFormerDirectories(roots) {
		if err := p.relabelSeries(ctx, roots, directory, true); err != nil {
			return err
		}
	}
	return nil
}
