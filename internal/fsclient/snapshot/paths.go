package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	pathpkg "path"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const pathLookupParallelism = 32

// Series.Path is where the directory was at its last snapshot. It identifies a series only once the directory is
// deleted, because a renamed directory may have left that path to another one.

func (s *Store) isDirectoryDeleted(ctx context.Context, directory uint64) (bool, error) {
	state, err := s.core.Meta.GetState(ctx, ids.Inode(directory))
	if errors.Is(err, syscall.ESTALE) {
		return true, nil
	}
	return err == nil && state.Attributes.LinkCount == 0, err
}

// FindSeries returns the series of the directory at path, or nil if there is no directory. For root with credentials,
// it adds those of the deleted directories that were last recorded at path. It fails if it finds none at all.
func (s *Store) FindSeries(
	ctx context.Context, tree *treeclient.Client, path string,
) (present *snapshotpb.Series, deleted []*snapshotpb.Series, err error) {
	root, resolveErr := project.ResolveProjectRoot(ctx, tree, path)
	if resolveErr == nil {
		if present, err = s.ReadSeries(ctx, root.State.Attributes.Inode); err != nil {
			return nil, nil, err
		}
	}
	isAbsent := errors.Is(resolveErr, syscall.ENOENT) || errors.Is(resolveErr, syscall.ENOTDIR)
	if tree.Caller.Uid != 0 || tree.IsMountCall || resolveErr != nil && !isAbsent {
		return present, nil, resolveErr
	}
	all, err := snapshottree.ListAllSeries(ctx, s.core.Control)
	for _, series := range all {
		if err == nil && series.Directory != present.GetDirectory() && string(series.Path) == pathpkg.Join("/", path) {
			var isDeleted bool
			if isDeleted, err = s.isDirectoryDeleted(ctx, series.Directory); isDeleted {
				deleted = append(deleted, series)
			}
		}
	}
	if len(deleted) == 0 {
		err = cmp.Or(err, resolveErr)
	}
	return present, deleted, err
}

// LocatedSeries is a series with the present path of its directory.
type LocatedSeries struct {
	*snapshotpb.Series
	// PresentPath is the last recorded path if IsDeleted is set.
	PresentPath string
	IsDeleted   bool
}

// LocateSeries needs a tree whose root is that of the file system.
func (s *Store) LocateSeries(
	ctx context.Context, tree *treeclient.Client, series *snapshotpb.Series,
) (located LocatedSeries, err error) {
	located, tree = LocatedSeries{Series: series, PresentPath: string(series.Path)}, tree.AsRoot()
	directory := ids.Inode(series.Directory)
	if state, err := tree.ResolvePath(ctx, located.PresentPath, treeclient.FollowLink); err == nil &&
		state.GetInode() == directory {
		return located, nil
	}
	for range maxAttemptCount {
		if located.IsDeleted, err = s.isDirectoryDeleted(ctx, series.Directory); located.IsDeleted || err != nil {
			break
		}
		var path string
		if path, err = tree.FindDirectoryPath(ctx, directory); err == nil {
			located.PresentPath = path
		}
		if !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) { // A concurrent rename causes these.
			break
		}
	}
	if err != nil {
		err = fmt.Errorf("find the directory of series %d, last at %q: %w", series.Directory, series.Path, err)
	}
	return located, err
}

// LocateAllSeries returns the series that are not empty, sorted by their present paths.
// The root of tree must be that of the file system.
func LocateAllSeries(ctx context.Context, tree *treeclient.Client) ([]LocatedSeries, error) {
	all, err := snapshottree.ListAllSeries(ctx, tree.Core.Control)
	if err != nil {
		return nil, err
	}
	store, located := NewStore(tree.Core), make([]LocatedSeries, len(all))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(pathLookupParallelism)
	for index, series := range all {
		lookups.Go(func() (err error) {
			located[index], err = store.LocateSeries(ctx, tree, series)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(located, func(a, b LocatedSeries) int { return cmp.Compare(a.PresentPath, b.PresentPath) })
	return located, nil
}
