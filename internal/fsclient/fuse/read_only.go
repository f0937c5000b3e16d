package fuse

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/cachehelper"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
)

// Root's read-only mount has a writable superblock, because package cachehelper must write the last page of a growing
// file. So the kernel would allow changes through a bind mount without the flag, such as a container's volume.

// violatesReadOnly reports whether request would change a file system that Options.ReadOnly protects.
func (d *dispatcher) violatesReadOnly(request requestloop.Request) bool {
	if !d.fs.options.ReadOnly || d.wasRemountedWritable.Load() || !d.fs.isChangeRequest(request) {
		return false
	}
	if !d.fs.isMountPointWritable() {
		return true
	}
	d.wasRemountedWritable.Store(true) // A later remount with "ro" changes the superblock too.
	return false
}

// isChangeRequest omits the requests that need a writable handle.
func (fs *fileSystem) isChangeRequest(request requestloop.Request) bool {
	switch requestloop.GetInput[fuse.InHeader](request).Opcode {
	case requestloop.OpcodeOpen:
		return openfile.IsWritable(int(requestloop.GetInput[fuse.OpenIn](request).Flags))
	case requestloop.OpcodeAccess: // FIFOs, sockets and devices stay writable.
		input := requestloop.GetInput[fuse.AccessIn](request)
		n := fs.nodes.get(nodeID(input.NodeId))
		return input.Mask&unix.W_OK != 0 && n != nil && (n.inode.isDirectory() || n.inode.fileType == unix.S_IFREG)
	case requestloop.OpcodeSetAttr, requestloop.OpcodeSetXattr, requestloop.OpcodeRemoveXattr,
		requestloop.OpcodeCreate, requestloop.OpcodeMknod, requestloop.OpcodeMkdir, requestloop.OpcodeSymlink,
		requestloop.OpcodeLink, requestloop.OpcodeUnlink, requestloop.OpcodeRmdir,
		requestloop.OpcodeRename, requestloop.OpcodeRename2:
		return true
	default:
		return false
	}
}

// isMountPointWritable reports whether Options.Path has this file system, with the option "rw".
func (fs *fileSystem) isMountPointWritable() bool {
	mount, err := lifecycle.FindContainingMount(fs.options.Path)
	if err != nil {
		return false
	}
	device, err := fs.getDevice()
	return err == nil && device == unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) &&
		slices.Contains(strings.Split(mount.Options, ","), "rw")
}

// retainHelperMount keeps a writable copy of a read-only mount for package cachehelper, until the process exits. It
// runs when the mount stops, because the kernel copies no mount that a successor has detached.
func (fs *fileSystem) retainHelperMount() {
	if !fs.options.ReadOnly || fs.mountCopy.Load() != nil {
		return
	}
	// After an error the helper uses the descriptors of programs.
	descriptor, err := cachehelper.CloneWritableMount(unix.AT_FDCWD, fs.options.Path)
	if err == nil && !fs.mountCopy.CompareAndSwap(nil, &descriptor) {
		unix.Close(descriptor)
	}
}

// getRootPath returns a path by which this process and its children reach the root of the file system.
func (fs *fileSystem) getRootPath() string {
	if descriptor := fs.mountCopy.Load(); descriptor != nil {
		return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), *descriptor)
	}
	return fs.options.Path
}
