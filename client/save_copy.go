package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filecopy"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// copySave is one SaveCopy.
type copySave struct {
	filecopy.File
	client *Client
	entry  treeclient.EntryName
}

// SaveCopy is for Vulcan's put command; other programs use Create. It resolves file.Path once and then
// works by inode, so a rename or a symbolic link cannot redirect it. An existing file gets a new version,
// and keeps its owner and its history.
func (c *Client) SaveCopy(ctx context.Context, file filecopy.File, contents io.Reader) (byteCount int64, err error) {
	if file.Path == "" {
		return 0, treeclient.WrapPathError("save", file.Path, syscall.ENOENT)
	}
	save := copySave{File: file, client: c}
	writeContents := func(output *File) (err error) {
		byteCount, err = filecopy.CopyStream(output, contents)
		return err
	}
	existing, err := c.tree.NewPathWalk(file.Path).WalkToEnd(ctx, treeclient.LinkPolicy(file.IsArgument),
		func(ctx context.Context, entry treeclient.EntryName) (metaclient.State, error) {
			save.entry = entry
			return save.lookupExisting(ctx)
		})
	if err == nil {
		err = save.checkReplaceable(existing)
	}
	switch {
	case err != nil:
	case save.needsNewInode(existing):
		err = save.saveNewFile(ctx, existing, writeContents)
	default:
		err = save.overwriteFile(ctx, existing, writeContents)
	}
	return byteCount, treeclient.WrapPathError("save", file.Path, err)
}

// lookupExisting returns the zero state if the entry does not exist.
func (s *copySave) lookupExisting(ctx context.Context) (metaclient.State, error) {
	state, err := s.client.tree.LookupEntry(ctx, s.entry)
	if errors.Is(err, syscall.ENOENT) {
		return metaclient.State{}, nil
	}
	return state, err
}

func (s *copySave) getModificationTimeNs() int64 {
	return posix.ToNanoseconds(s.ModificationTime.Unix(), uint32(s.ModificationTime.Nanosecond()))
}

// checkReplaceable respects write protection, except on the user's own earlier copy of a read-only source.
func (s *copySave) checkReplaceable(existing metaclient.State) error {
	if existing.InodeState == nil || treeclient.IsSymlink(existing) {
		return nil
	}
	isEarlierCopy := !s.IsStream && s.Permissions&0o200 == 0 && existing.Attributes.Uid == s.client.tree.Caller.Uid &&
		existing.Attributes.MtimeNs == s.getModificationTimeNs()
	if err := treeclient.CheckRegularFile(existing); err != nil || isEarlierCopy {
		return err
	}
	return s.client.tree.CheckAccess(existing, namespacepb.AccessWrite)
}

// needsNewInode reports whether a write to existing is impossible, or would change another path.
func (s *copySave) needsNewInode(existing metaclient.State) bool {
	switch {
	case !treeclient.IsRegularFile(existing):
		return true
	case existing.Attributes.LinkCount > 1:
		return !s.IsArgument
	default:
		return s.client.tree.CheckAccess(existing, namespacepb.AccessWrite) != nil
	}
}

// describeCopy returns the permissions for the copy in directory, given its present owner and group.
func (s *copySave) describeCopy(directory *namespacepb.Attributes, uid, gid uint32) posix.File {
	file := posix.File{UID: uid, GID: gid}
	permissions, restricted := s.Permissions, filecopy.RestrictToAnyGroup(s.Permissions)
	switch {
	case s.IsStream, permissions == restricted, gid == s.GID:
	case directory.Mode&syscall.S_ISGID != 0 && gid == directory.Gid:
	case s.client.tree.Caller.ToCredentials().MayChown(file, uid, s.GID):
		file.GID = s.GID
	default:
		permissions = restricted
	}
	create := &namespacepb.Create{Mode: syscall.S_IFREG | treeclient.EncodePermissions(permissions)}
	inherited := s.client.tree.Caller.DescribeNewFile(directory, create)
	file.Mode, file.ACL = inherited.Mode, inherited.ACL
	return file
}

// saveNewFile gives the file its name only when it is complete, so a failure has no final name to remove.
func (s *copySave) saveNewFile(ctx context.Context, replaced metaclient.State, writeContents func(*File) error) error {
	c := s.client
	directory, err := c.tree.Meta.GetDirectoryPermissions(ctx, s.entry.Directory)
	if err != nil {
		return err
	}
	create := &namespacepb.Create{Mode: syscall.S_IFREG | 0o600, IsCopy: true}
	entry, isRenamed := treeclient.EntryName{Directory: s.entry.Directory, Name: namespacepb.NewTemporaryName()}, false
	defer func() {
		if !isRenamed {
			_ = c.tree.RemoveEntry(
				context.WithoutCancel(ctx), entry, false,
			) // A failure only leaves the temporary name.
		}
	}()
	result, err := c.tree.CreateEntry(ctx, entry, create)
	if err != nil {
		return err
	}
	created := result.ToState()
	temporary, err := c.openState(ctx, s.Path, created, os.O_RDWR|os.O_CREATE|os.O_EXCL, true)
	if err != nil {
		return err
	}
	defer temporary.Discard()
	if err = writeContents(temporary); err == nil {
		err = temporary.Sync()
	}
	if err == nil {
		present := created.Attributes.ToFile()
		final := s.describeCopy(directory.Attributes, present.UID, present.GID)
		allowed := posix.File{Mode: syscall.S_IRWXG}
		if treeclient.IsRegularFile(replaced) && !s.IsReadableByAll() {
			allowed = s.readAllowedPermissions(ctx, replaced)
			final = final.KeepACLRestrictions(allowed)
		}
		err = s.finishAttributes(ctx, created, final, allowed.Mode)
	}
	if err != nil {
		return err
	}
	if err = c.tree.RenameEntry(ctx, entry, s.entry, false); errors.Is(err, syscall.EEXIST) {
		existing, lookupErr := s.lookupExisting(ctx)
		if err := cmp.Or(lookupErr, s.checkReplaceable(existing)); err != nil {
			return err
		}
		if !s.needsNewInode(existing) {
			// Another writer has created the file, and may have it open. Its save must not lose the name.
			return s.overwriteFile(ctx, existing, func(output *File) error {
				_, err := output.CopyRange(temporary, 0, 0, temporary.getSize())
				return err
			})
		}
		err = c.tree.RenameEntry(ctx, entry, s.entry, true)
	}
	isRenamed = err == nil
	return err
}

func (s *copySave) overwriteFile(
	ctx context.Context, existing metaclient.State, writeContents func(*File) error,
) error {
	var output *File
	node := treeclient.Node{Entry: s.entry, State: existing}
	err := s.client.tree.RetryWhileReclaimed(ctx, node, func(node treeclient.Node) (err error) {
		output, err = s.client.openState(ctx, s.Path, node.State, os.O_WRONLY|os.O_TRUNC, false)
		return err
	})
	if err != nil {
		return err
	}
	defer output.Discard()
	if err := writeContents(output); err != nil {
		return err
	}
	if s.IsStream {
		return output.Close()
	}
	return s.closeWithAttributes(ctx, output)
}

// closeWithAttributes narrows the permissions of an existing file before the save and widens them after it,
// so that neither its old contents nor its new ones gain a reader.
func (s *copySave) closeWithAttributes(ctx context.Context, output *File) error {
	c := s.client
	directory, directoryErr := c.tree.Meta.GetDirectoryPermissions(ctx, s.entry.Directory)
	existing, err := c.tree.Meta.GetState(ctx, output.inode)
	if err := cmp.Or(directoryErr, err); err != nil {
		return err
	}
	present := existing.Attributes.ToFile()
	final := s.describeCopy(directory.Attributes, present.UID, present.GID)
	if s.IsReadableByAll() {
		// Everyone can read the source, so the file keeps its ACL and its readers.
		final.ACL, final.Mode = present.ACL, final.Mode|present.Mode&0o044
	}
	if !c.tree.IsOwnerOrRoot(existing) {
		if present.RestrictReaders(final).Mode != present.Mode {
			return fmt.Errorf("%w: the file has another owner, and more readers than the source", syscall.EPERM)
		}
		return output.Close()
	}
	allowed := s.readAllowedPermissions(ctx, existing)
	if !s.IsReadableByAll() {
		final = final.KeepACLRestrictions(allowed)
	} else if final.Mode&^allowed.Mode&syscall.S_IWGRP != 0 {
		final.ACL = final.ACL.RevokeNamedAccess(posix.Write) // The present mask withholds it.
	}
	if err := clone.RestrictReaders(ctx, c.tree, final, existing); err != nil {
		return err
	}
	if err := output.Close(); err != nil {
		return err // The save may have taken effect, so the narrower mode stays.
	}
	return s.finishAttributes(ctx, existing, final, allowed.Mode)
}

// readAllowedPermissions is filecopy.ApplyMaskRecord. Without a readable record, the present mask is kept.
func (s *copySave) readAllowedPermissions(ctx context.Context, existing metaclient.State) posix.File {
	var record []byte
	if mayHaveMaskRecord(existing) {
		record, _ = s.client.tree.Meta.GetXattr(ctx, s.client.tree.Caller, existing.GetInode(), filecopy.MaskXattr)
	}
	return filecopy.ApplyMaskRecord(existing.Attributes.ToFile(), record)
}

func mayHaveMaskRecord(state metaclient.State) bool {
	return state.Attributes.XattrCount > 0 && len(state.Attributes.AccessAcl) > 0
}

func (s *copySave) finishAttributes(
	ctx context.Context, state metaclient.State, final posix.File, allowedMode uint32,
) error {
	if record := filecopy.EncodeMaskRecord(final, allowedMode); record != nil || mayHaveMaskRecord(state) {
		// A failure, as at the limit of a quota, only makes the next copy keep this mask.
		_, _ = s.client.tree.Meta.SetXattr(ctx, s.client.tree.Caller, &namespacepb.SetXattr{
			Inode: state.Attributes.Inode, Name: []byte(filecopy.MaskXattr), Value: record, Remove: record == nil,
		})
	}
	changes := clone.DescribeModeAndACL(final)
	if final.GID != state.Attributes.Gid {
		changes.Gid = &final.GID
	}
	if !s.IsStream {
		changes.MtimeNs = new(s.getModificationTimeNs())
	}
	_, err := s.client.tree.Meta.SetAttributes(ctx, s.client.tree.Caller, state.GetInode(), changes)
	return err
}
