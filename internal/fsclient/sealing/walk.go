package sealing

import (
	"context"
	"errors"
	"path"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// walk is one pass over a tree. Its functions are called concurrently.
type walk struct {
	// enter precedes the listing of a directory. It returns the inode's state, or nil to skip the inode.
	enter func(ctx context.Context, path string, state *namespacepb.InodeState) (*namespacepb.InodeState, error)
	// leave, if not nil, follows the inodes below entry.
	leave func(ctx context.Context, entry *namespacepb.ManifestEntry) error
	// manifest is nil unless the walk writes one. Such a walk skips nothing.
	manifest *sealedtree.ManifestWriter
}

func (s Sealer) walkTree(
	ctx context.Context, inodePath string, state *namespacepb.InodeState, w *walk,
) (*namespacepb.ManifestEntry, error) {
	state, err := w.enter(ctx, inodePath, state)
	if err != nil || state == nil {
		return nil, wrapPathError(inodePath, err)
	}
	entry := &namespacepb.ManifestEntry{State: state}
	if state.Attributes.IsDirectory() {
		entry.Pages, err = s.walkChildren(ctx, inodePath, state.Attributes.Inode, w)
	}
	if err == nil && w.leave != nil {
		err = w.leave(ctx, entry)
	}
	// Only an inode that is not frozen can be removed meanwhile.
	if w.manifest == nil && (errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE)) {
		return nil, nil
	}
	return entry, wrapPathError(inodePath, err)
}

func (s Sealer) walkChildren(
	ctx context.Context, directoryPath string, directory uint64, w *walk,
) (pages []*namespacepb.ManifestPage, _ error) {
	for afterName := []byte(nil); ; {
		listing, err := s.Cluster.ReadDirectory(ctx,
			&namespacepb.ReadDirectoryRequest{Directory: directory, AfterName: afterName, WithStates: true})
		if err != nil {
			return nil, err
		}
		names, entries := make([][]byte, len(listing.Entries)), make([]*namespacepb.ManifestEntry, len(listing.Entries))
		err = s.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
			for index, child := range listing.Entries {
				if names[index] = child.Name; child.State == nil && w.manifest != nil {
					return syscall.ESTALE
				} else if child.State != nil {
					childPath := path.Join(directoryPath, string(child.Name))
					group.Go(func() (err error) {
						entries[index], err = s.walkTree(ctx, childPath, child.State, w)
						return err
					})
				}
			}
			return nil
		})
		if err == nil && w.manifest != nil {
			var written []*namespacepb.ManifestPage
			written, err = w.manifest.WriteEntries(ctx, names, entries)
			pages = append(pages, written...)
		}
		if err != nil || listing.End {
			return pages, err
		}
		afterName = names[len(names)-1]
	}
}

func (s Sealer) visitPartitions(
	ctx context.Context, state *namespacepb.InodeState, visit func(ctx context.Context, partition uint64) error,
) error {
	if !state.Attributes.IsSplit() {
		return nil
	}
	return s.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, partition := range state.Attributes.Partitions {
			group.Go(func() error { return visit(ctx, partition) })
		}
		return nil
	})
}
