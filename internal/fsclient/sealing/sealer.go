// Package sealing makes a tree immutable at its own path, and mutable again (N7).
//
// A seal has a random id, and marks each inode with it. The root's mark moves from PHASE_FREEZING through
// PHASE_SEALED to PHASE_THAWING, never backward. The invariants:
//
//   - A directory is frozen before it is listed, so the listing is final, and the walk reaches every inode.
//   - The root is sealed only after that walk, and only if it has met every link of every file.
//   - A mark is removed only after its root has left the first two phases. Such a mark is obsolete.
//   - A directory's mark is removed after those below it, so a repeated command finishes an interrupted one.
//
// Only a sealed root lets mounts use the manifest and cache entries in the kernel.
package sealing

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Cluster has the calls of a client. Its reads are linearizable, and check no permission.
type Cluster interface {
	GetState(ctx context.Context, inode uint64) (*namespacepb.InodeState, error)
	ReadDirectory(context.Context, *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error)
	ReadExtents(context.Context, *namespacepb.ReadExtentsRequest) (*namespacepb.ReadExtentsResponse, error)
	ChangeSeal(context.Context, *namespacepb.Caller, *namespacepb.ChangeSeal) (*namespacepb.InodeState, error)
	ListOpenWriters(ctx context.Context) (clientNames map[uint64]string, _ error)
	GetEpoch() ids.Epoch
	PinEpoch() (_ ids.Epoch, release func())
	PutBlock(ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error
	StampBlock(ctx context.Context, hash block.Hash, length int, epoch ids.Epoch) error
}

// Sealer runs the commands as one user.
type Sealer struct {
	Cluster Cluster
	Caller  *namespacepb.Caller
	Pool    *forkjoin.Pool
}

// Result counts the names in a tree.
type Result struct {
	// FileCount includes symbolic links and special files.
	FileCount      int64 `json:"file_count"`
	DirectoryCount int64 `json:"directory_count"`
	Bytes          int64 `json:"bytes"`
}

// refusal is an errno with the cause and the remedy as its text.
type refusal struct {
	errno   syscall.Errno
	message string
}

func (r *refusal) Error() string { return r.message }
func (r *refusal) Unwrap() error { return r.errno }

func refuse(errno syscall.Errno, format string, arguments ...any) error {
	return &refusal{errno, fmt.Sprintf(format, arguments...)}
}

var errNotSealed = refuse(syscall.EINVAL, "it is not sealed")

// Seal seals the directory root, whose path is for errors. It changes nothing unless a first walk finds no
// reason to refuse. After a later failure it thaws the tree.
func (s Sealer) Seal(ctx context.Context, rootPath string, root uint64) (Result, error) {
	path := treeclient.NewPath(rootPath)
	state, err := s.prepareRoot(ctx, path, root)
	if err != nil {
		return Result{}, err
	}
	writers, err := s.Cluster.ListOpenWriters(ctx)
	if err != nil {
		return Result{}, err
	}
	if err := s.inspectTree(ctx, path, state, writers); err != nil {
		return Result{}, err
	}
	mark := &namespacepb.SealMark{Root: root, Id: rand.Uint64() | 1, Uid: s.Caller.GetUid()}
	attempt := &sealAttempt{Sealer: s, path: path, mark: mark}
	result, err := attempt.freezeAndPublish(ctx, state)
	if err == nil {
		return result, nil
	}
	switch abortErr := attempt.abortSeal(context.WithoutCancel(ctx)); {
	case errors.Is(abortErr, syscall.EEXIST): // Only the reply to the publication was lost.
		return result, nil
	case abortErr != nil:
		return Result{}, fmt.Errorf("%w; a part of the tree stays immutable until 'vulcan unseal' succeeds: %w",
			err, abortErr)
	default:
		return Result{}, err
	}
}

// prepareRoot ends any unfinished seal of root, and returns its state.
func (s Sealer) prepareRoot(ctx context.Context, path *treeclient.Path, root uint64) (*namespacepb.InodeState, error) {
	state, err := s.Cluster.GetState(ctx, root)
	switch mark := state.GetAttributes().GetSeal(); {
	case err != nil:
		return nil, err
	case !state.Attributes.IsDirectory():
		return nil, syscall.ENOTDIR
	case ids.Inode(root) == ids.RootInode:
		return nil, refuse(syscall.EINVAL, "the root of the file system cannot be sealed")
	case mark.GetRoot() != root:
		return state, nil
	}
	err = s.endSeal(ctx, path, state.Attributes.Seal, namespacepb.ChangeSeal_ACTION_ABORT)
	if errors.Is(err, syscall.EEXIST) {
		return nil, refuse(syscall.EEXIST, "the tree is already sealed")
	} else if err != nil {
		return nil, err
	}
	return s.Cluster.GetState(ctx, root)
}

// Unseal makes a sealed tree mutable. It also removes what an interrupted command has left at and below inode.
func (s Sealer) Unseal(ctx context.Context, inodePath string, inode uint64) error {
	path := treeclient.NewPath(inodePath)
	state, err := s.Cluster.GetState(ctx, inode)
	mark := state.GetAttributes().GetSeal()
	switch {
	case err != nil:
		return err
	case mark == nil:
		return s.thawPartitions(ctx, inodePath, state.Attributes.Partitions)
	case mark.Root == inode:
		return s.endSeal(ctx, path, mark, namespacepb.ChangeSeal_ACTION_REVOKE)
	}
	if err := s.checkMarkIsObsolete(ctx, state.Attributes); err != nil {
		return err
	}
	return s.thawTree(ctx, path, inode, mark)
}

// thawPartitions removes the marks that a killed command has set after another one thawed their directory.
func (s Sealer) thawPartitions(ctx context.Context, path string, partitions []uint64) error {
	result := errNotSealed
	for _, partition := range partitions {
		if err := s.Unseal(ctx, path, partition); err == nil {
			result = nil
		} else if !errors.Is(err, errNotSealed) {
			return err
		}
	}
	return result
}

// endSeal applies action to the root of mark, and thaws the tree.
func (s Sealer) endSeal(
	ctx context.Context, path *treeclient.Path, mark *namespacepb.SealMark, action namespacepb.ChangeSeal_Action,
) error {
	_, err := s.changeSeal(ctx, mark.Root, action, mark)
	switch {
	case errors.Is(err, syscall.ESTALE): // Another command has thawed the tree.
		return nil
	case errors.Is(err, syscall.EPERM):
		return newOtherSealerError(mark)
	case err != nil:
		return err
	}
	return s.thawTree(ctx, path, mark.Root, mark)
}

func newOtherSealerError(mark *namespacepb.SealMark) error {
	return refuse(syscall.EPERM, "user %d has sealed it, and only that user or root can unseal it", mark.Uid)
}

// thawTree removes an obsolete mark from top and from the inodes below it.
func (s Sealer) thawTree(ctx context.Context, path *treeclient.Path, top uint64, mark *namespacepb.SealMark) error {
	if !s.Caller.IsPrivileged() && s.Caller.Uid != mark.Uid {
		return newOtherSealerError(mark)
	}
	state, err := s.Cluster.GetState(ctx, top)
	if err != nil {
		return err
	}
	thawInode := func(ctx context.Context, inode uint64) error { return s.thawInode(ctx, inode, mark) }
	_, err = s.walkTree(ctx, path, state, &walk{
		enter: func(
			_ context.Context, _ *treeclient.Path, state *namespacepb.InodeState,
		) (*namespacepb.InodeState, error) {
			if state.Attributes.Seal.GetId() != mark.Id {
				return nil, nil
			}
			return state, nil
		},
		leave: func(ctx context.Context, entry *namespacepb.ManifestEntry) error {
			if err := s.visitPartitions(ctx, entry.State, thawInode); err != nil {
				return err
			}
			return thawInode(ctx, entry.State.Attributes.Inode)
		},
	})
	return err
}

func (s Sealer) thawInode(ctx context.Context, inode uint64, mark *namespacepb.SealMark) error {
	_, err := s.changeSeal(ctx, inode, namespacepb.ChangeSeal_ACTION_THAW, mark)
	if errors.Is(err, syscall.ESTALE) { // Another command has thawed it, and it is deleted.
		return nil
	}
	return err
}

// isObsolete is final once it is true. root is the state of mark.Root, or nil if that is deleted.
func isObsolete(mark *namespacepb.SealMark, root *namespacepb.InodeState) bool {
	current := root.GetAttributes().GetSeal()
	return current.GetId() != mark.Id || current.Phase == namespacepb.SealMark_PHASE_THAWING
}

// checkMarkIsObsolete returns EBUSY if the seal that has frozen an inode may be, or become, complete.
func (s Sealer) checkMarkIsObsolete(ctx context.Context, attributes *namespacepb.Attributes) error {
	mark := attributes.Seal
	root, err := s.Cluster.GetState(ctx, mark.Root)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return err
	}
	switch {
	case isObsolete(mark, root):
		return nil
	case mark.Root == attributes.Inode:
		return refuse(syscall.EBUSY, "it is sealed by itself; unseal it first")
	default:
		return refuse(syscall.EBUSY, "it is part of the sealed tree whose top directory has inode %d; unseal that",
			mark.Root)
	}
}

// changeSeal ignores a cancellation during the call, so that the caller knows which marks it has set.
func (s Sealer) changeSeal(
	ctx context.Context, inode uint64, action namespacepb.ChangeSeal_Action, mark *namespacepb.SealMark,
) (*namespacepb.InodeState, error) {
	change := &namespacepb.ChangeSeal{Inode: inode, Action: action, Mark: mark}
	return s.Cluster.ChangeSeal(context.WithoutCancel(ctx), s.Caller, change)
}

func wrapPathError(path *treeclient.Path, err error) error {
	if _, hasPath := errors.AsType[*fs.PathError](err); err == nil || hasPath {
		return err
	}
	return &fs.PathError{Path: path.String(), Err: err}
}
