// Package snapshotfs is the read-only mount of all snapshots, as SERIES/NAME. Each path through a NAME
// checks the caller against the live tree. Below it nothing changes, so the kernel caches
// everything and checks the stored permissions.
package snapshotfs

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	livemount "github.com/vulcan-fs/vulcan/internal/fsclient/fuse"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

type fileSystem struct {
	core     *fsclient.Client
	store    *snapshot.Store
	blocks   *blockcache.Cache
	readNode snapshottree.NodeReader
}

// ServeMount serves the snapshots at mountPoint until it is unmounted or ctx ends.
func ServeMount(ctx context.Context, core *fsclient.Client, mountPoint string) error {
	if _, err := snapshottree.ListAllSeries(ctx, core.Control); err != nil {
		return err
	}
	system := &fileSystem{
		core: core, store: snapshot.NewStore(core), blocks: blockcache.New(core.Blocks, blockcache.Options{}),
	}
	defer system.blocks.Close()
	system.readNode = (&nodeCache{source: system.store.ReadNode}).readNode
	server, err := fs.Mount(mountPoint, &rootDirectory{indexDirectory{system: system}}, &fs.Options{
		NullPermissions: true,
		MountOptions: fuse.MountOptions{
			Name: "vulcan-snapshots", FsName: "vulcan-snapshots", AllowOther: true, EnableAcl: true,
			DirectMountStrict: true, DirectMountFlags: syscall.MS_RDONLY | syscall.MS_NOSUID | syscall.MS_NODEV,
			Options: []string{"default_permissions"}, MaxWrite: 1 << 20, MaxBackground: maxBackgroundRequests,
			// Replies come from memory, and one of MaxWrite bytes exceeds the largest pipe.
			DisableSplice: true,
		},
	})
	if err != nil {
		return &os.PathError{Op: "mount", Path: mountPoint, Err: err}
	}
	unmounted := make(chan struct{})
	go func() {
		server.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
		return syscall.Unmount(mountPoint, syscall.MNT_DETACH)
	}
}

// convertError logs any error that becomes EIO.
func (s *fileSystem) convertError(inode *fs.Inode, err error) syscall.Errno {
	errno := fserr.ToErrno(err)
	if errno == syscall.EIO {
		s.core.Logger.Error("cannot read a snapshot; run 'vulcan fsck'", "path", inode.Path(nil), "error", err)
	}
	return errno
}

// listAccessible returns the snapshots of series that the caller of a FUSE request may enter.
func (s *fileSystem) listAccessible(
	ctx context.Context, caller *namespacepb.Caller, series *snapshotpb.Series,
) ([]*snapshotpb.Snapshot, error) {
	accessible, err := s.store.ListAccessible(context.WithoutCancel(ctx), caller, series)
	if errors.Is(err, syscall.EACCES) {
		return nil, nil
	}
	return accessible, err
}

// indexDirectory is a directory above the snapshots. The kernel caches nothing of it.
type indexDirectory struct {
	fs.Inode
	system *fileSystem
}

func (*indexDirectory) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Nlink = 0o555, 1
	return 0
}

type rootDirectory struct{ indexDirectory }

func (d *rootDirectory) Readdir(ctx context.Context) (fs.DirStream, syscall.Errno) {
	all, err := snapshottree.ListAllSeries(context.WithoutCancel(ctx), d.system.core.Control)
	if err != nil {
		return nil, d.system.convertError(&d.Inode, err)
	}
	entries, caller := listDotEntries(), livemount.ReadRequestCaller(ctx)
	for _, series := range all {
		accessible, err := d.system.listAccessible(ctx, caller, series)
		if err != nil {
			return nil, d.system.convertError(&d.Inode, err)
		}
		if len(accessible) > 0 {
			name := strconv.FormatUint(series.Directory, 10)
			entries = append(entries, fuse.DirEntry{Name: name, Mode: syscall.S_IFDIR})
		}
	}
	return fs.NewListDirStream(entries), 0
}

func (d *rootDirectory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	directory, _ := strconv.ParseUint(name, 10, 64)
	if directory == 0 || strconv.FormatUint(directory, 10) != name {
		return nil, syscall.ENOENT
	}
	series, err := d.system.store.ReadSeries(context.WithoutCancel(ctx), directory)
	if err != nil {
		return nil, d.system.convertError(&d.Inode, err)
	}
	if len(series.Snapshots) == 0 {
		return nil, syscall.ENOENT
	}
	out.Mode, out.Nlink = 0o555, 1
	child := &seriesDirectory{indexDirectory{system: d.system}, directory}
	return d.NewInode(ctx, child, deriveIdentity(d.StableAttr(), []byte(name), syscall.S_IFDIR)), 0
}

type seriesDirectory struct {
	indexDirectory
	directory uint64
}

func (d *seriesDirectory) readSnapshots(
	ctx context.Context,
) (series *snapshotpb.Series, accessible []*snapshotpb.Snapshot, _ syscall.Errno) {
	series, err := d.system.store.ReadSeries(context.WithoutCancel(ctx), d.directory)
	if err == nil {
		accessible, err = d.system.listAccessible(ctx, livemount.ReadRequestCaller(ctx), series)
	}
	return series, accessible, d.system.convertError(&d.Inode, err)
}

func (d *seriesDirectory) Readdir(ctx context.Context) (fs.DirStream, syscall.Errno) {
	_, accessible, errno := d.readSnapshots(ctx)
	entries := listDotEntries()
	for _, record := range accessible {
		entries = append(entries, fuse.DirEntry{Name: record.Name, Mode: syscall.S_IFDIR})
	}
	return fs.NewListDirStream(entries), errno
}

// Lookup leaves the refusal to the caller's next request if one must follow, because EACCES would make the kernel
// drop the name, and break getcwd for its other users.
func (d *seriesDirectory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	series, err := d.system.store.ReadSeries(context.WithoutCancel(ctx), d.directory)
	if err != nil {
		return nil, d.system.convertError(&d.Inode, err)
	}
	record := series.FindSnapshot(name)
	if record == nil {
		return nil, syscall.ENOENT
	}
	// A name can be reused after its deletion.
	uniqueName := strconv.AppendInt([]byte(name+"/"), record.TimeNs, 10)
	child := &snapshotRoot{storedInode{system: d.system, entry: record.Root}, d, record}
	if mayUseCachedAttributes(ctx) {
		if errno := child.checkAccess(ctx); errno != 0 && d.GetChild(name) != nil {
			return nil, syscall.ENOMEM // The kernel keeps the name only after this error and EINTR.
		} else if errno != 0 {
			return nil, errno
		}
	}
	child.fillAttributes(&out.Attr)
	return d.NewInode(ctx, child, deriveIdentity(d.StableAttr(), uniqueName, syscall.S_IFDIR)), 0
}

// mayUseCachedAttributes reports whether the caller of a LOOKUP could read its reply without a further request, as
// statx with AT_STATX_DONT_SYNC and the holder of an O_PATH descriptor can. It is true if the call is unknown.
func mayUseCachedAttributes(ctx context.Context) bool {
	caller, _ := fuse.FromContext(ctx)
	return caller.Uid != 0 && !systemcall.Wait(int(caller.Pid)).NeedsRequestToSucceed()
}

// snapshotRoot has attributes that are never cached, so the kernel requests them for each permission check.
type snapshotRoot struct {
	storedInode
	series *seriesDirectory
	record *snapshotpb.Snapshot
}

func (r *snapshotRoot) checkAccess(ctx context.Context) syscall.Errno {
	series, accessible, errno := r.series.readSnapshots(ctx)
	switch {
	case errno != 0:
		return errno
	case !slices.ContainsFunc(series.Snapshots, r.record.EqualVT):
		return syscall.ESTALE
	case !slices.ContainsFunc(accessible, r.record.EqualVT):
		return syscall.EACCES
	}
	return 0
}

func (r *snapshotRoot) Getattr(ctx context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	if errno := r.checkAccess(ctx); errno != 0 {
		return errno
	}
	r.fillAttributes(&out.Attr)
	return 0
}

// Getxattr does not check the caller for a missing ACL, which the kernel requests in each permission check.
func (r *snapshotRoot) Getxattr(ctx context.Context, name string, buffer []byte) (uint32, syscall.Errno) {
	if !posix.IsACLXattr(name) || len(r.entry.ToAttributes().GetACLXattr(name)) > 0 {
		if errno := r.checkAccess(ctx); errno != 0 {
			return 0, errno
		}
	}
	return r.storedInode.Getxattr(ctx, name, buffer)
}

func (r *snapshotRoot) Listxattr(ctx context.Context, buffer []byte) (uint32, syscall.Errno) {
	if errno := r.checkAccess(ctx); errno != 0 {
		return 0, errno
	}
	return r.storedInode.Listxattr(ctx, buffer)
}
