package sealing

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// walk is one pass over a tree. Its functions are called concurrently.
type walk struct {
	// enter precedes the listing of a directory. It returns the inode's state, or nil to skip the inode.
	enter func(
		ctx context.Context, path *treeclient.Path, state *namespacepb.InodeState,
	) (*namespacepb.InodeState, error)
	// leave, if not nil, follows the inodes below entry.
	leave func(ctx context.Context, entry *namespacepb.ManifestEntry) error
	// manifest is nil unless the walk writes one. Such a walk skips nothing.
	manifest *sealedtree.ManifestWriter
}

func (s Sealer) walkTree(
	ctx context.Context, inodePath *treeclient.Path, state *namespacepb.InodeState, w *walk,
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
	ctx context.Context, directoryPath *treeclient.Path, directory uint64, w *walk,
) (pages []*namespacepb.ManifestPage, err error) {
	request := &namespacepb.ReadDirectoryRequest{Directory: directory, WithStates: true}
	err = treeclient.PageWalk[*namespacepb.DirectoryEntry, *namespacepb.ManifestEntry]{
		Pool: s.Pool, Path: directoryPath,
		ReadPage: func(ctx context.Context, maxCount int) ([]*namespacepb.DirectoryEntry, bool, error) {
			request.Limit = uint32(maxCount)
			listing, err := s.Cluster.ReadDirectory(ctx, request.CloneVT())
			if err == nil && !listing.End {
				request.AfterName = listing.Entries[len(listing.Entries)-1].Name
			}
			return listing.GetEntries(), listing.GetEnd(), err
		},
		VisitEntry: func(ctx context.Context, child *namespacepb.DirectoryEntry) (*namespacepb.ManifestEntry, error) {
			switch {
			case child.State != nil:
				return s.walkTree(ctx, directoryPath.JoinName(string(child.Name)), child.State, w)
			case w.manifest != nil:
				return nil, syscall.ESTALE
			default:
				return nil, nil
			}
		},
		FinishPage: func(
			ctx context.Context, children []*namespacepb.DirectoryEntry, entries []*namespacepb.ManifestEntry,
		) error {
			if w.manifest == nil {
				return nil
			}
			names := make([][]byte, len(children))
			for index, child := range children {
				names[index] = child.Name
			}
			written, err := w.manifest.WriteEntries(ctx, names, entries)
			pages = append(pages, written...)
			return err
		},
	}.VisitPages(ctx)
	return pages, err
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
