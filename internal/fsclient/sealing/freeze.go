package sealing

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxManifestExtents covers a file of 256 MiB. Readers of a larger one get its other extents from its shard.
const maxManifestExtents = 64

// sealAttempt is one seal from its first mark to its publication.
type sealAttempt struct {
	Sealer
	path *treeclient.Path
	mark *namespacepb.SealMark

	mu           sync.Mutex
	frozenInodes []uint64
}

func (s *sealAttempt) freezeAndPublish(ctx context.Context, root *namespacepb.InodeState) (Result, error) {
	blocks := &manifestBlocks{cluster: s.Cluster}
	defer blocks.releaseBlocks()
	i := s.newInspection(root, nil)
	writer := &sealedtree.ManifestWriter{PutBlock: blocks.putBlock}
	entry, err := s.walkTree(ctx, s.path, root, &walk{
		enter: func(
			ctx context.Context, path *treeclient.Path, state *namespacepb.InodeState,
		) (*namespacepb.InodeState, error) {
			blocks.advanceOldPin(ctx)
			state, err := s.freezeInode(ctx, path, state.Attributes.Inode)
			if err != nil {
				return nil, err
			}
			if err := s.visitPartitions(ctx, state, func(ctx context.Context, partition uint64) error {
				_, err := s.freezeInode(ctx, path, partition)
				return err
			}); err != nil {
				return nil, err
			}
			i.countName(path, state.Attributes)
			return state, i.checkInode(state.Attributes)
		},
		leave: s.completeEntry, manifest: writer,
	})
	if err != nil {
		return Result{}, err
	}
	if err := i.checkLinks(); err != nil {
		return Result{}, err
	}
	// No file can be opened for writing any more.
	writers, err := s.Cluster.ListOpenWriters(ctx)
	if err != nil {
		return Result{}, err
	}
	for _, file := range i.files {
		if client, hasWriter := writers[file]; hasWriter {
			return Result{}, refuse(syscall.EBUSY, "its file with inode %d was opened for writing on %q", file, client)
		}
	}
	publication := &namespacepb.ChangeSeal{
		Inode: s.mark.Root, Action: namespacepb.ChangeSeal_ACTION_PUBLISH, Mark: s.mark,
	}
	if publication.Manifest, err = writer.Finish(ctx, entry); err != nil {
		return Result{}, err
	}
	err = blocks.publishBlocks(ctx, func(stamp ids.Epoch) error {
		publication.Epoch = uint64(stamp)
		_, err := s.Cluster.ChangeSeal(ctx, s.Caller, publication)
		return err
	})
	if errors.Is(err, syscall.ESTALE) {
		err = refuse(syscall.EBUSY, "another command has ended this seal")
	}
	return i.result, err
}

// abortSeal thaws what the attempt has frozen. It gives EEXIST if the seal is complete.
func (s *sealAttempt) abortSeal(ctx context.Context) error {
	root, err := s.Cluster.GetState(ctx, s.mark.Root)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return err
	}
	err = s.endSeal(ctx, s.path, s.mark, namespacepb.ChangeSeal_ACTION_ABORT)
	if err != nil || !isObsolete(s.mark, root) {
		return err
	}
	// Another command has ended the seal, and may have passed a directory before this one froze its entries.
	return s.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, inode := range s.frozenInodes {
			group.Go(func() error { return s.thawInode(ctx, inode, s.mark) })
		}
		return nil
	})
}

// freezeInode replaces an obsolete mark.
func (s *sealAttempt) freezeInode(
	ctx context.Context, path *treeclient.Path, inode uint64,
) (*namespacepb.InodeState, error) {
	s.mu.Lock()
	s.frozenInodes = append(s.frozenInodes, inode)
	s.mu.Unlock()
	for {
		state, err := s.changeSeal(ctx, inode, namespacepb.ChangeSeal_ACTION_FREEZE, s.mark)
		if !errors.Is(err, syscall.EBUSY) {
			return state, err
		}
		if state, err = s.Cluster.GetState(ctx, inode); err != nil {
			return nil, err
		}
		if other := state.Attributes.Seal; other != nil {
			if err := s.checkMarkIsObsolete(ctx, state.Attributes); err != nil {
				return nil, err
			}
			if err := s.thawTree(ctx, path, inode, other); err != nil {
				return nil, err
			}
		}
	}
}

// completeEntry gives entry the final state of its frozen inode.
func (s Sealer) completeEntry(ctx context.Context, entry *namespacepb.ManifestEntry) (err error) {
	attributes, version := entry.State.Attributes, entry.State.Version
	if attributes.IsDirectory() {
		// The listing has waited for the transactions that were changing entries.
		entry.State, err = s.Cluster.GetState(ctx, attributes.Inode)
		return err
	}
	entry.State = &namespacepb.InodeState{
		Attributes: attributes, Version: version.CloneVT(), SymlinkTarget: entry.State.SymlinkTarget,
	}
	if version.GetEndOffset() >= version.GetSize() {
		return nil
	}
	page, err := s.Cluster.ReadExtents(ctx,
		&namespacepb.ReadExtentsRequest{Inode: attributes.Inode, Version: version.Number, Limit: maxManifestExtents})
	if err == nil {
		entry.State.Version.Extents, entry.State.Version.EndOffset = page.Extents, page.EndOffset
	}
	return err
}
