package mirror

import (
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

// listSeriesRoots returns those of roots that this cluster has pushed for directory.
func (p *pusher) listSeriesRoots(roots []Root, directory uint64) []Root {
	return slices.DeleteFunc(slices.Clone(roots), func(root Root) bool {
		return root.Err != nil || root.ClusterId != p.ClusterID || root.Series != directory
	})
}

// relabelRoot changes both the target and root. Callers change the newest root of a series last, because ListRoots
// applies its values to the others.
func (p *pusher) relabelRoot(ctx context.Context, root Root, path string, isSuperseded bool) error {
	if string(root.Path) == path && root.IsSuperseded == isSuperseded {
		return nil
	}
	root.Path, root.IsSuperseded = []byte(path), isSuperseded
	return putRoot(ctx, p.Target, root)
}

// updateOwnership records p.Path in the roots of the directory that is there, and this cluster in the adopted
// ones. It changes both the target and roots.
func (p *pusher) updateOwnership(ctx context.Context, roots []Root) (adoptedCount int, _ error) {
	for _, root := range p.listSeriesRoots(roots, p.presentDirectory) {
		if err := p.relabelRoot(ctx, root, p.Path, false); err != nil {
			return 0, err
		}
	}
	return p.adoptRoots(ctx, roots)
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
		} else if err := p.relabelRoot(ctx, root, p.Path, true); err != nil {
			return 0, err
		}
	}
	for _, root := range adopted {
		root.ClusterId, root.Series = p.ClusterID, p.presentDirectory
		if err := putRoot(ctx, p.Target, root); err != nil {
			return 0, err
		}
	}
	return len(adopted), nil
}

// supersedeRoots marks the roots that this cluster has pushed from p.Path for other directories than the present
// one, and gives those of a renamed directory its present path.
func (p *pusher) supersedeRoots(ctx context.Context, roots []Root) error {
	paths := make(map[uint64]string)
	for _, root := range roots {
		if root.Err != nil || root.ClusterId != p.ClusterID || string(root.Path) != p.Path ||
			root.Series == p.presentDirectory {
			continue
		}
		if paths[root.Series] == "" {
			path, err := p.findSeriesPath(ctx, root.Series)
			if err != nil {
				return err
			}
			paths[root.Series] = path
		}
		if err := p.relabelRoot(ctx, root, paths[root.Series], true); err != nil {
			return err
		}
	}
	return nil
}
