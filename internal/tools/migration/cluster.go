package migration

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// clusterDirectory is a directory of the cluster. The native field of its entries is a metaclient.State.
type clusterDirectory struct {
	client *treeclient.Client
	inode  ids.Inode
}

func openClusterDirectory(ctx context.Context, client *treeclient.Client, path string) (directory, error) {
	state, err := client.ResolvePath(ctx, path+"/", treeclient.FollowLink)
	return clusterDirectory{client, state.GetInode()}, treeclient.WrapPathError("open", path, err)
}

func convertState(name string, state metaclient.State) entry {
	stored := state.GetAttributes()
	return entry{
		name: name, id: fileID{inode: stored.GetInode()}, mode: stored.GetMode(), uid: stored.GetUid(),
		gid: stored.GetGid(), linkCount: uint64(stored.GetLinkCount()), device: uint64(stored.GetDevice()),
		size: int64(stored.GetSize()), accessTimeNs: stored.GetAtimeNs(), modificationNs: stored.GetMtimeNs(),
		changeNs: stored.GetCtimeNs(), symlinkTarget: string(state.GetSymlinkTarget()), native: state,
	}
}

func (d clusterDirectory) Close() error { return nil }

func (d clusterDirectory) getEntryName(name string) treeclient.EntryName {
	return treeclient.EntryName{Directory: d.inode, Name: name}
}

// describeState reads the attributes that the state of a directory may lack.
func (d clusterDirectory) describeState(ctx context.Context, name string, state metaclient.State) (_ entry, err error) {
	if state.IsPartial || state.Attributes.IsSplit() {
		state, err = d.client.Meta.GetState(ctx, state.GetInode())
	}
	return convertState(name, state), err
}

func (d clusterDirectory) listEntries(ctx context.Context, visit func(string, func() (entry, error))) error {
	reader := &treeclient.DirectoryReader{Client: d.client, Directory: d.inode}
	return treeclient.PageWalk[treeclient.Node, struct{}]{
		Pool: forkjoin.NewPool(1), ReadPage: reader.ReadSearchablePage,
		VisitEntry: func(_ context.Context, node treeclient.Node) (struct{}, error) {
			// The description can outlast the listing, and so uses the caller's context.
			visit(node.Entry.Name, func() (entry, error) { return d.describeState(ctx, node.Entry.Name, node.State) })
			return struct{}{}, nil
		},
	}.VisitPages(ctx)
}

func (d clusterDirectory) lookUpEntry(ctx context.Context, name string) (entry, error) {
	if name == "." {
		state, err := d.client.Meta.GetState(ctx, d.inode)
		return convertState(name, state), err
	}
	state, err := d.client.LookupEntry(ctx, d.getEntryName(name))
	if err != nil {
		return entry{}, err
	}
	return d.describeState(ctx, name, state)
}

func (d clusterDirectory) readXattrs(ctx context.Context, existing entry) (xattrs, error) {
	stored, values := existing.native.(metaclient.State).Attributes, make(xattrs)
	for _, name := range []string{posix.AccessACLXattr, posix.DefaultACLXattr} {
		if value := stored.GetACLXattr(name); len(value) > 0 {
			values[name] = string(value)
		}
	}
	if stored.XattrCount == 0 {
		return values, nil
	}
	names, err := d.client.Meta.ListXattrs(ctx, ids.Inode(stored.Inode))
	for _, name := range names {
		if err == nil && d.client.Caller.ToCredentials().MaySeeXattr(string(name)) {
			var value []byte
			value, err = d.client.Meta.GetXattr(ctx, d.client.Caller, ids.Inode(stored.Inode), string(name))
			if values[string(name)] = string(value); errors.Is(err, syscall.ENODATA) { // It was just removed.
				delete(values, string(name))
				err = nil
			}
		}
	}
	return values, err
}

func (d clusterDirectory) openDirectory(_ context.Context, existing entry) (directory, error) {
	return clusterDirectory{d.client, ids.Inode(existing.id.inode)}, nil
}

// clusterFile is a sourceFile, and the destination of a copy.
type clusterFile struct {
	ctx    context.Context
	handle *openfile.Handle
	actor  openfile.Actor
}

func (d clusterDirectory) openFile(ctx context.Context, existing entry) (file sourceFile, opened entry, err error) {
	node := treeclient.Node{Entry: d.getEntryName(existing.name), State: existing.native.(metaclient.State)}
	err = d.client.RetryWhileReclaimed(ctx, node, func(node treeclient.Node) error {
		if !treeclient.IsRegularFile(node.State) {
			return errSourceChanged
		}
		handle, err := d.client.OpenHandle(ctx, node.State, os.O_RDONLY, false)
		if err != nil {
			return err
		}
		// The handle may have a newer version than the listing.
		current, err := handle.Stat(ctx)
		if err != nil {
			return errors.Join(err, handle.Discard(ctx))
		}
		state := metaclient.State{InodeState: &namespacepb.InodeState{Attributes: current.Attributes}}
		file, opened = clusterFile{ctx: ctx, handle: handle}, convertState(existing.name, state)
		opened.size = handle.GetSize()
		return nil
	})
	return file, opened, err
}

func (f clusterFile) ReadAt(buffer []byte, offset int64) (int, error) {
	borrowed, err := f.handle.Read(f.ctx, 0, buffer, offset)
	defer borrowed.Release()
	count := copy(buffer, borrowed.Data)
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f clusterFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.handle.WriteAt(f.ctx, f.actor, data, offset)
}

func (f clusterFile) seekData(start int64, findsHole bool) (int64, error) {
	return f.handle.SeekData(f.ctx, start, findsHole)
}

func (f clusterFile) Close() error { return f.handle.Discard(f.ctx) }

// checkUnchanged never fails, because a handle keeps the bytes of its version.
func (f clusterFile) checkUnchanged() error { return nil }

func (d clusterDirectory) makeDirectory(ctx context.Context, name string) (entry, error) {
	result, err := d.client.CreateEntry(ctx, d.getEntryName(name), &namespacepb.Create{Mode: syscall.S_IFDIR | 0o700})
	return convertState(name, result.ToState()), err
}

func (d clusterDirectory) removeEntry(ctx context.Context, name string, isDirectory bool) error {
	return d.client.RemoveEntry(ctx, d.getEntryName(name), isDirectory)
}

// publishEntry renames what create has made under a temporary name with tag.
func (d clusterDirectory) publishEntry(
	ctx context.Context, name, tag string, run changeRunner, create func(treeclient.EntryName) error,
) error {
	temporary := d.getEntryName(namespacepb.NewTaggedTemporaryName(tag))
	err := create(temporary)
	if err == nil {
		err = run(func() error { return d.client.RenameEntry(ctx, temporary, d.getEntryName(name), true) })
	}
	if err != nil {
		_ = d.client.RemoveEntry(context.WithoutCancel(ctx), temporary, false) // It may not exist.
	}
	return err
}

func (d clusterDirectory) replaceEntry(
	ctx context.Context, expected attributes, fill func(io.WriterAt) error, run changeRunner,
) (created entry, _ error) {
	create := &namespacepb.Create{
		Mode: expected.getType() | 0o600, Device: uint32(expected.device), IsCopy: true,
		SymlinkTarget: []byte(expected.symlinkTarget),
	}
	if expected.isSymlink() {
		create.Mode |= 0o777
	}
	err := d.publishEntry(ctx, expected.name, "", run, func(temporary treeclient.EntryName) error {
		result, err := d.client.CreateEntry(ctx, temporary, create)
		if err == nil && expected.isRegular() && expected.size > 0 {
			err = d.writeFile(ctx, result.ToState(), expected.size, fill)
		}
		if err != nil {
			return err
		}
		created = convertState(expected.name, result.ToState())
		return d.setAttributes(ctx, attributes{entry: created}, expected)
	})
	return created, err
}

func (d clusterDirectory) writeFile(
	ctx context.Context, state metaclient.State, size int64, fill func(io.WriterAt) error,
) error {
	handle, err := d.client.OpenHandle(ctx, state, os.O_WRONLY|os.O_CREATE|os.O_EXCL, true)
	if err != nil {
		return err
	}
	file := clusterFile{ctx, handle, openfile.Actor{Caller: d.client.Caller}}
	if err = fill(file); err == nil && handle.GetSize() < size {
		err = handle.Truncate(ctx, file.actor, size)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return handle.Close(ctx)
}

func (d clusterDirectory) setAttributes(ctx context.Context, present, expected attributes) error {
	meta, caller, inode := d.client.Meta, d.client.Caller, ids.Inode(present.id.inode)
	err := changeXattrs(present.xattrs, expected.xattrs, func(name string, value *string) (err error) {
		set := &namespacepb.SetXattr{Inode: uint64(inode), Name: []byte(name), Remove: value == nil}
		if value != nil {
			set.Value = []byte(*value)
		}
		if !posix.IsACLXattr(name) {
			_, err = meta.SetXattr(ctx, caller, set)
		}
		return err
	})
	if err != nil {
		return err
	}
	changes := &namespacepb.AttributeChanges{AtimeNs: &expected.accessTimeNs, MtimeNs: &expected.modificationNs}
	if present.uid != expected.uid || present.gid != expected.gid {
		changes.Uid, changes.Gid = &expected.uid, &expected.gid
	}
	if !expected.isSymlink() {
		changes.Mode = new(expected.mode & posix.PermissionBits)
		// An empty value removes an ACL that the inode has inherited.
		changes.AccessAcl = &namespacepb.ACLChange{Value: []byte(expected.xattrs[posix.AccessACLXattr])}
		changes.DefaultAcl = &namespacepb.ACLChange{Value: []byte(expected.xattrs[posix.DefaultACLXattr])}
	}
	_, err = meta.SetAttributes(ctx, caller, inode, changes)
	return err
}

func (d clusterDirectory) describeLinkTarget(existing entry) string {
	return strconv.FormatUint(existing.id.inode, 10)
}

func (d clusterDirectory) replaceWithLink(ctx context.Context, target string, expected entry, run changeRunner) error {
	inode, err := strconv.ParseUint(target, 10, 64)
	if err != nil {
		return err
	}
	createLink := func(name treeclient.EntryName) error {
		_, err := d.client.Meta.Link(ctx, d.client.Caller, &namespacepb.Link{
			Directory: uint64(d.inode), Name: []byte(name.Name),
			Entry: &namespacepb.Entry{Inode: inode, Type: expected.getType()},
		})
		return err
	}
	if err = createLink(d.getEntryName(expected.name)); errors.Is(err, syscall.EEXIST) {
		return d.publishEntry(ctx, expected.name, linkTag, run, createLink)
	}
	return err
}
