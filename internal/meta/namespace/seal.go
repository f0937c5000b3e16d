package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A frozen inode refuses every step and every change (N7). An entry's intent from before the freeze can still
// commit, and a listing waits for that. Package sealing drives the marks of a tree.

func validateSealChange(change *namespacepb.ChangeSeal) error {
	if change.Mark.GetId() == 0 || change.Mark.Root == 0 ||
		namespacepb.ChangeSeal_Action_name[int32(change.Action)] == "" {
		return fserr.New(fserr.Invalid, "change_seal (action %d, root %d, id %d) is out of range",
			change.Action, change.Mark.GetRoot(), change.Mark.GetId())
	}
	for index, stored := range change.Manifest.GetBlocks() {
		if len(stored.GetHash()) != block.HashSize {
			return fserr.New(fserr.Invalid, "manifest.blocks[%d] has a hash of %d bytes, expected %d",
				index, len(stored.GetHash()), block.HashSize)
		}
	}
	return validateCount("manifest.blocks", len(change.Manifest.GetBlocks()), namespacepb.MaxCommitExtents)
}

// checkUnfrozen fails if request would change a frozen inode. A draft changes nothing that is visible.
func checkUnfrozen(inode *shardpb.InodeRecord, request *namespacepb.MutateRequest) error {
	if inode.Attributes.Seal == nil || request.GetSetLock() != nil || request.GetChangeSeal() != nil ||
		request.GetCommit().GetDraft() || changesOnlyProject(request.GetSetAttributes().GetChanges()) {
		return nil
	}
	return inode.Attributes.CheckMutable()
}

// changesOnlyProject lets a quota cover a sealed tree.
func changesOnlyProject(changes *namespacepb.AttributeChanges) bool {
	return changes != nil && changes.Project != nil && changes.EqualVT(&namespacepb.AttributeChanges{
		Project: changes.Project, ExpectedProject: changes.ExpectedProject, EndsScopes: changes.EndsScopes,
	})
}

func (e *execution) changeSeal(inode *shardpb.InodeRecord, change *namespacepb.ChangeSeal) error {
	mark := inode.Attributes.Seal
	switch isOwn := mark.GetId() == change.Mark.Id; {
	case !e.isAtLeast(version.Format6):
		return fserr.New(fserr.Invalid, "change_seal needs format version %d", version.Format6)
	case mark == nil && change.Action == namespacepb.ChangeSeal_ACTION_FREEZE:
		return e.freezeInode(inode, change.Mark)
	case !isOwn && change.Action == namespacepb.ChangeSeal_ACTION_FREEZE:
		return fserr.FromErrno(syscall.EBUSY)
	case !isOwn && change.Action == namespacepb.ChangeSeal_ACTION_THAW:
		return nil
	case !isOwn:
		return fserr.FromErrno(syscall.ESTALE)
	case !e.caller.IsPrivileged() && e.caller.Uid != mark.Uid:
		return fserr.FromErrno(syscall.EPERM)
	case change.Action == namespacepb.ChangeSeal_ACTION_FREEZE: // A file with several links is reached again.
		return nil
	case mark.Root == inode.Attributes.Inode:
		return e.advanceSealPhase(inode, change)
	case change.Action == namespacepb.ChangeSeal_ACTION_THAW:
		e.setSealMark(inode, nil)
		return nil
	default:
		return fserr.New(fserr.Invalid, "%s needs the root %d, not inode %d", change.Action, mark.Root, change.Inode)
	}
}

func (e *execution) freezeInode(inode *shardpb.InodeRecord, mark *namespacepb.SealMark) error {
	if pending := listInodeIntents(inode); len(pending) > 0 {
		return checkIntent(pending[0])
	}
	if err := checkIntent(e.findTimeChanger(inode.Attributes.Inode)); err != nil {
		return err
	}
	switch attributes := inode.Attributes; {
	case attributes.LinkCount == 0:
		return fserr.FromErrno(syscall.ENOENT)
	case !e.caller.IsPrivileged() && (e.caller.Uid != attributes.Uid || e.caller.Uid != mark.Uid):
		return fserr.FromErrno(syscall.EPERM)
	}
	e.setSealMark(inode, &namespacepb.SealMark{Root: mark.Root, Id: mark.Id, Uid: mark.Uid})
	return nil
}

// advanceSealPhase applies any action but ACTION_FREEZE to the root of its seal.
func (e *execution) advanceSealPhase(root *shardpb.InodeRecord, change *namespacepb.ChangeSeal) error {
	mark := root.Attributes.Seal.CloneVT()
	switch action := change.Action; {
	case action == namespacepb.ChangeSeal_ACTION_THAW && mark.Phase != namespacepb.SealMark_PHASE_THAWING:
		return fserr.FromErrno(syscall.EBUSY)
	case action == namespacepb.ChangeSeal_ACTION_THAW:
		mark = nil
	case action == namespacepb.ChangeSeal_ACTION_ABORT && mark.Phase == namespacepb.SealMark_PHASE_SEALED:
		return fserr.FromErrno(syscall.EEXIST)
	case action != namespacepb.ChangeSeal_ACTION_PUBLISH:
		mark.Phase, root.SealManifest = namespacepb.SealMark_PHASE_THAWING, nil
	case mark.Phase != namespacepb.SealMark_PHASE_FREEZING:
		return fserr.FromErrno(syscall.ESTALE)
	case change.Epoch < e.shard.Fence:
		return fserr.New(fserr.Fenced, "the manifest has the stamp %d, below the fence %d", change.Epoch, e.shard.Fence)
	default:
		mark.Phase, root.SealManifest = namespacepb.SealMark_PHASE_SEALED, change.Manifest
	}
	e.setSealMark(root, mark)
	return nil
}

func (e *execution) setSealMark(inode *shardpb.InodeRecord, mark *namespacepb.SealMark) {
	inode.Attributes.Seal = mark
	e.countChange(inode.Attributes)
	e.markDirty(inode)
}

// GetSealManifest implements the call of that name.
func (r Reader) GetSealManifest(
	request *namespacepb.GetSealManifestRequest,
) (*namespacepb.GetSealManifestResponse, error) {
	root, err := r.ReadInode(ids.Inode(request.Inode))
	if err == nil && root.Attributes.GetPublishedSeal() != request.SealId {
		err = fserr.FromErrno(syscall.ESTALE)
	}
	return &namespacepb.GetSealManifestResponse{Manifest: root.GetSealManifest()}, err
}
