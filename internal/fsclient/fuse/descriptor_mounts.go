package fuse

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A mount through /proc/self/fd sends no request, so any open file can become a mount point, as can any file that an
// uninspected call has looked up. The kernel allows that only in the mount namespace of that open or call.

// openerNamespace is a mount namespace, other than that of this process, that has opened a dentry at openTime.
type openerNamespace struct {
	procfs.MountNamespace
	openTime time.Time
}

// recordOpener notes that thread may get a descriptor of the regular file n.
func (fs *fileSystem) recordOpener(n *kernelNode, thread threadID) {
	namespace := procfs.ReadMountNamespace(thread)
	if thread == 0 || namespace.IsOwn() {
		return
	}
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	for index := range n.inode.dentries {
		dentry := &n.inode.dentries[index]
		if dentry.node != n {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(dentry.openers), func(other openerNamespace) bool {
			return other.ID == namespace.ID
		})
		if len(others) == maxDentryNamespaceCount {
			others, dentry.hasUnlistedOpeners = others[1:], true
		}
		dentry.openers = append(others, openerNamespace{namespace, time.Now()})
		fs.coveredFiles.replace(dentry.dentryKey, n)
	}
}

// isCovered reports whether something is mounted on dentry, in any visible mount namespace.
func (fs *fileSystem) isCovered(dentry fileDentry) bool {
	// A copy of a namespace inherits its mounts without a request, so only hasMounts finds those.
	scan := fs.mountScanner.lastScan.Load()
	mayBeCovered := len(dentry.namespaces) > 0 || dentry.hasUnlistedOpeners ||
		procfs.IsOwnMountPointName(dentry.name) ||
		slices.ContainsFunc(dentry.openers, func(opener openerNamespace) bool {
			return scan.MayHaveMounted(opener.MountNamespace, opener.openTime, dentry.name)
		})
	return mayBeCovered && fs.hasMounts(dentry.dentryKey, time.Now())
}

// moveFileDentry mirrors the kernel's rename of a dentry of the regular file n.
func (fs *fileSystem) moveFileDentry(n *kernelNode, source, destination dentryKey) {
	if n == nil || n.view == nil {
		return
	}
	i := n.inode
	i.mu.Lock()
	defer i.mu.Unlock()
	index := i.findDentryIndex(source)
	if index < 0 || i.findDentryIndex(destination) >= 0 {
		return
	}
	dentry := &i.dentries[index]
	dentry.dentryKey, dentry.isUnconfirmed = destination, true
	if dentry.namespaces != nil || dentry.openers != nil {
		fs.coveredFiles.removeValue(source, dentry.node)
		fs.coveredFiles.replace(destination, dentry.node)
		dentry.openers = slices.Clone(dentry.openers)
		for index := range dentry.openers {
			dentry.openers[index].openTime = time.Now() // Earlier scans have the former name.
		}
	}
}
