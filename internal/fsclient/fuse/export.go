package fuse

import (
	"math/rand/v2"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// An NFS server keeps descriptors open across the opens of its clients, so it would
// serve and save outdated versions (F1, F2). A mount therefore cannot be exported.
// With CAP_NO_EXPORT_SUPPORT the kernel issues no file handles, without which no
// NFS server starts an export. This file covers kernels before Linux 6.9.

// chooseFirstNodeID returns a start for node ids that no earlier process of the mount
// has come near. A kernel file handle contains a node id, so an old one gives ESTALE.
func chooseFirstNodeID() uint64 {
	return fuse.FUSE_ROOT_ID + rand.Uint64N(1<<63)
}

// refuseNFSExport fails the opendir of the root with which nfs-ganesha starts an export.
func (fs *fileSystem) refuseNFSExport(header *fuse.InHeader) error {
	if header.NodeId != fuse.FUSE_ROOT_ID {
		return nil
	}
	if !applications.IsNFSServerCommand(procfs.ReadCommandName(threadID(header.Pid))) {
		return nil
	}
	fs.options.Logger.Warn("refused nfs-ganesha: an NFS export would serve outdated versions", "pid", header.Pid)
	return syscall.ENOTSUP
}
