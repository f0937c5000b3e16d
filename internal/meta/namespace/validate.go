package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxCallerGroups is Linux's NGROUPS_MAX.
const maxCallerGroups = 65536

// ValidateMutation makes the checks that do not depend on the state. Apply
// relies on them, so only a mutation that passes may be proposed.
func ValidateMutation(request *namespacepb.MutateRequest) error {
	if id := request.Id; id.GetSession() == 0 || id.Sequence == 0 || id.Channel >= namespacepb.MaxMutationChannels {
		return fserr.New(fserr.Invalid, "mutation id (session %d, channel %d, sequence %d) is out of range",
			id.GetSession(), id.GetChannel(), id.GetSequence())
	}
	if err := validateCount("groups", len(request.Caller.GetGroups()), maxCallerGroups); err != nil {
		return err
	}
	if request.GetRoutingInode() == 0 {
		return fserr.New(fserr.Invalid, "the mutation's operation %T has no inode", request.Operation)
	}
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Create:
		return validateCreate(operation.Create)
	case *namespacepb.MutateRequest_Link:
		return validateLink(operation.Link)
	case *namespacepb.MutateRequest_Remove:
		return namespacepb.ValidateName(operation.Remove.Name)
	case *namespacepb.MutateRequest_Rename:
		return validateRename(operation.Rename)
	case *namespacepb.MutateRequest_SetAttributes:
		if operation.SetAttributes.Changes == nil {
			return fserr.New(fserr.Invalid, "set_attributes has no changes")
		}
		return operation.SetAttributes.Changes.ValidateACLs()
	case *namespacepb.MutateRequest_Commit:
		return validateCommit(operation.Commit)
	case *namespacepb.MutateRequest_UpdateHold:
		return validateHold(operation.UpdateHold)
	case *namespacepb.MutateRequest_SetXattr:
		return validateXattr(operation.SetXattr)
	case *namespacepb.MutateRequest_ChangeSeal:
		return validateSealChange(operation.ChangeSeal)
	case *namespacepb.MutateRequest_SetLock:
		return ValidateLock(operation.SetLock.Lock)
	}
	return nil
}

func validateCount(field string, count, maxCount int) error {
	if count > maxCount {
		return fserr.New(fserr.Invalid, "%s has %d elements, more than the limit of %d", field, count, maxCount)
	}
	return nil
}

func validateCreate(create *namespacepb.Create) error {
	fileType := create.Mode &^ namespacepb.PermissionBits
	switch fileType {
	case syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO,
		syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK:
	default:
		return fserr.New(fserr.Invalid, "mode %#o has no valid file type", create.Mode)
	}
	switch targetLength := len(create.SymlinkTarget); {
	case fileType != syscall.S_IFLNK && targetLength > 0:
		return fserr.New(fserr.Invalid, "symlink_target is set, but mode %#o is not that of a symbolic link",
			create.Mode)
	case fileType == syscall.S_IFLNK && targetLength == 0:
		return fserr.FromErrno(syscall.ENOENT)
	case targetLength > namespacepb.MaxSymlinkLength:
		return fserr.FromErrno(syscall.ENAMETOOLONG)
	case slices.Contains(create.SymlinkTarget, 0):
		return fserr.FromErrno(syscall.EINVAL)
	}
	return namespacepb.ValidateName(create.Name)
}

func validateLink(link *namespacepb.Link) error {
	if link.Entry.GetInode() == 0 {
		return fserr.New(fserr.Invalid, "link has no inode")
	}
	if link.Entry.IsDirectory() {
		return fserr.FromErrno(syscall.EPERM)
	}
	return namespacepb.ValidateName(link.Name)
}

func validateRename(rename *namespacepb.Rename) error {
	switch {
	case rename.NoReplace && rename.Exchange:
		return fserr.FromErrno(syscall.EINVAL)
	case rename.SourceDirectory == 0:
		return fserr.New(fserr.Invalid, "rename has no source_directory")
	case rename.SourceHint != nil && rename.SourceHint.Inode == 0:
		return fserr.New(fserr.Invalid, "source_hint has no inode")
	}
	return cmp.Or(namespacepb.ValidateName(rename.SourceName), namespacepb.ValidateName(rename.DestinationName))
}

func validateCommit(commit *namespacepb.Commit) error {
	switch {
	case namespacepb.CommitMode_name[int32(commit.Mode)] == "":
		return fserr.New(fserr.Invalid, "unknown commit mode %d", commit.Mode)
	case commit.Size > namespacepb.MaxFileSize:
		return fserr.FromErrno(syscall.EFBIG)
	case commit.Draft && commit.Mode != namespacepb.CommitMode_COMMIT_MODE_REPLACE,
		(len(commit.MergedExtents) > 0 || commit.AppendedDraft != 0) &&
			commit.Mode != namespacepb.CommitMode_COMMIT_MODE_APPEND:
		return fserr.New(fserr.Invalid, "commit mode %s excludes draft, merged_extents or appended_draft", commit.Mode)
	case commit.Changes.GetAccessAcl() != nil, commit.Changes.GetDefaultAcl() != nil:
		return fserr.New(fserr.Invalid, "a commit cannot change an ACL")
	case commit.Changes != nil && commit.Changes.Project != nil:
		return fserr.New(fserr.Invalid, "a commit cannot change the project")
	}
	return cmp.Or(validateExtents("extents", commit.Extents, commit.Size),
		validateExtents("merged_extents", commit.MergedExtents, namespacepb.MaxFileSize))
}

func validateExtents(field string, extents []*namespacepb.Extent, size uint64) error {
	var previousEnd uint64
	for index, extent := range extents {
		if extent.GetLength() == 0 || extent.Offset < previousEnd || extent.Offset > size ||
			extent.Length > size-extent.Offset {
			return fserr.New(fserr.Invalid, "%s[%d] (offset %d, length %d) is empty or outside [%d, %d)",
				field, index, extent.GetOffset(), extent.GetLength(), previousEnd, size)
		}
		previousEnd = extent.GetEndOffset()
		if len(extent.Hash) > 0 && (len(extent.Hash) != block.HashSize || extent.BlockLength > block.MaxSize ||
			uint64(extent.BlockOffset)+extent.Length > uint64(extent.BlockLength)) {
			return fserr.New(fserr.Invalid,
				"%s[%d] (hash of %d bytes, block_offset %d, length %d, block_length %d) is not a slice of a block",
				field, index, len(extent.Hash), extent.BlockOffset, extent.Length, extent.BlockLength)
		}
	}
	return validateCount(field, len(extents), namespacepb.MaxCommitExtents)
}

func validateHold(update *namespacepb.UpdateHold) error {
	if update.HoldId == 0 {
		return fserr.New(fserr.Invalid, "hold_id is 0")
	}
	for index, added := range update.AddBlocks {
		if len(added.GetHash()) != block.HashSize {
			return fserr.New(fserr.Invalid, "add_blocks[%d] has a hash of %d bytes, expected %d",
				index, len(added.GetHash()), block.HashSize)
		}
	}
	return cmp.Or(validateCount("versions", len(update.Versions), namespacepb.MaxHeldVersions),
		validateCount("remove_blocks", len(update.RemoveBlocks), namespacepb.MaxCommitExtents),
		validateCount("add_blocks", len(update.AddBlocks), namespacepb.MaxCommitExtents))
}

func validateXattr(set *namespacepb.SetXattr) error {
	switch {
	case len(set.Name) == 0 || len(set.Name) > namespacepb.MaxNameLength:
		return fserr.FromErrno(syscall.ERANGE)
	case len(set.Value) > namespacepb.MaxXattrValueLength:
		return fserr.FromErrno(syscall.E2BIG)
	case slices.Contains(set.Name, 0) && !set.Remove: // Release 0.4.0 stored such names.
		return fserr.FromErrno(syscall.EINVAL)
	default:
		return nil
	}
}

// ValidateLock checks the lock of a SetLock or TestLock call.
func ValidateLock(lock *namespacepb.Lock) error {
	if lock == nil || namespacepb.LockType_name[int32(lock.Type)] == "" ||
		namespacepb.LockClass_name[int32(lock.Class)] == "" ||
		getLockRange(lock).Start > getLockRange(lock).End {
		return fserr.New(fserr.Invalid, "lock (type %d, class %d, start %d, end %d) is absent or out of range",
			lock.GetType(), lock.GetClass(), lock.GetStart(), lock.GetEnd())
	}
	return nil
}
