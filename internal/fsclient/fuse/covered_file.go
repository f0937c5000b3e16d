package fuse

import (
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// If LOOKUP returns another node than the dentry has, the kernel drops the dentry and detaches the mounts
// on it, in every mount namespace. A file that is a mount point must therefore keep its node.

// maxDentryNamespaceCount bounds the namespaces that a dentry remembers. The newest stay.
const maxDentryNamespaceCount = 64

// fileDentry is the last result of a LOOKUP of one name of a regular file. Its zero value means none.
type fileDentry struct {
	dentryKey
	node *kernelNode
	// namespaces may have mounted something on the dentry. The slice is immutable.
	namespaces []procfs.MountNamespace
	// openers is immutable too. hasUnlistedOpeners is set if it has lost an element.
	openers            []openerNamespace
	hasUnlistedOpeners bool
	// isUnconfirmed is set if a CREATE or RENAME has made the dentry, and no LOOKUP has returned it since.
	isUnconfirmed bool
}

// readDeviceNumber returns the device number of the mount at path. It sends no request.
func readDeviceNumber(path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status)
	return unix.Mkdev(status.Dev_major, status.Dev_minor), os.NewSyscallError("statx", err)
}

func (fs *fileSystem) findFileDentry(number ids.Inode, at dentryKey) fileDentry {
	if i := fs.inodes.get(number); i != nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		if index := i.findDentryIndex(at); index >= 0 {
			return i.dentries[index]
		}
	}
	return fileDentry{}
}

func (i *inode) findDentryIndex(at dentryKey) int {
	return slices.IndexFunc(i.dentries, func(dentry fileDentry) bool { return dentry.dentryKey == at })
}

// findMounter returns the mount namespace of thread if its call may change the mounts on a file, or else nil.
func findMounter(thread threadID, call systemcall.Call) *procfs.MountNamespace {
	// cp and mv probe their destination with O_PATH|O_DIRECTORY, which the kernel refuses for a file.
	if flags, _ := call.GetOpenFlags(); call.MayPrepareMount() && flags&unix.O_DIRECTORY == 0 || call.IsUnmount() {
		return new(procfs.ReadMountNamespace(thread))
	}
	return nil
}

// recordDentry notes that the kernel receives n at a dentry key. mounter is nil unless the caller may
// mount something there. The caller holds inode.mu.
func (fs *fileSystem) recordDentry(n *kernelNode, at dentryKey, mounter *procfs.MountNamespace) {
	i := n.inode
	index := i.findDentryIndex(at)
	if index < 0 {
		index, i.dentries = len(i.dentries), append(i.dentries, fileDentry{dentryKey: at})
	}
	dentry := &i.dentries[index]
	if dentry.node != n {
		if dentry.namespaces != nil || dentry.openers != nil {
			fs.coveredFiles.removeValue(at, dentry.node)
		}
		*dentry = fileDentry{dentryKey: at, node: n}
	}
	dentry.isUnconfirmed = false
	if mounter != nil {
		n.mayBeBound = true
		fs.coveredFiles.replace(at, n)
		others := slices.DeleteFunc(slices.Clone(dentry.namespaces), func(other procfs.MountNamespace) bool {
			return other.ID == mounter.ID
		})
		dentry.namespaces = append(others[max(len(others)+1-maxDentryNamespaceCount, 0):], *mounter)
	}
}

// recordCreatedDentry is recordDentry for a CREATE.
func (fs *fileSystem) recordCreatedDentry(n *kernelNode, at dentryKey) {
	fs.recordDentry(n, at, nil)
	n.inode.dentries[n.inode.findDentryIndex(at)].isUnconfirmed = true
}

// getConfirmedNode returns the node of the dentry if a LOOKUP has returned it, or nil.
func (d fileDentry) getConfirmedNode() *kernelNode {
	if d.isUnconfirmed {
		return nil
	}
	return d.node
}

// mustKeepNode reports whether a LOOKUP by thread, which has selected another view of the given kind,
// must return the node of dentry all the same.
//
// A caller whose namespace covers every path of the file does not use it. Any other caller may, so it
// gets the node only if that cannot show it an old version, or show its writes to a reader. Otherwise it gets
// ENOMEM, because a more specific error would detach the mount too.
func (fs *fileSystem) mustKeepNode(
	dentry fileDentry, thread threadID, call systemcall.Call, kind openfile.ViewKind,
) (bool, error) {
	device, err := fs.getDevice()
	if err != nil {
		return false, nil // The mount is detached.
	}
	path := dentry.getPath()
	coverage := procfs.ReadMountNamespace(thread).FindCoverage(device, path, call.ReadWalkStart)
	hasMount := func(namespace procfs.MountNamespace) bool {
		return namespace.FindCoverage(device, path, call.ReadWalkStart) != procfs.NotCovered
	}
	if coverage == procfs.NotCovered && !slices.ContainsFunc(dentry.namespaces, hasMount) && !fs.isCovered(dentry) {
		return false, nil
	}
	isReadOnly := kind == openfile.SharedView || kind == openfile.AnchorView
	if coverage == procfs.FullyCovered || call.IsUnmount() || isReadOnly && dentry.node.view.CanServeNewReader() {
		return true, nil
	}
	fs.options.Logger.Warn("a lookup fails with ENOMEM, because a writer or a new version would detach the mount on "+
		"this file; unmount that, or use another Vulcan mount", "path", path, "pid", thread)
	return false, unix.ENOMEM
}

// replyWithCoveredNode gives the kernel another reference to the node of dentry, unless the kernel has
// forgotten it. An OPEN that follows checks that node, and can still refuse it.
func (fs *fileSystem) replyWithCoveredNode(dentry fileDentry, thread threadID, out *fuse.EntryOut) (isReplied bool) {
	n := dentry.node
	if !n.replyWithAlias(out).Ok() {
		return false
	}
	tracked := fs.threads.get(thread)
	tracked.lookupNode, tracked.lookupPosition, tracked.lookupCall = n.id, dentry.dentryKey, systemcall.Call{}
	fs.threads.set(thread, tracked)
	return true
}

// getPath returns the path of the dentry key from the root of the mount.
func (at *dentryKey) getPath() (path string) {
	// The bound ends a walk that concurrent renames keep in a cycle.
	for ; at != nil && len(path) < unix.PathMax; at = at.parent.dentryKey.Load() {
		path = "/" + at.name + path
	}
	return path
}
