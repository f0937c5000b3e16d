package fuse

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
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
	if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", header.Pid)); string(name) != "ganesha.nfsd\n" {
		return nil
	}
	fs.options.Logger.Warn("refused nfs-ganesha: an NFS export would serve outdated versions", "pid", header.Pid)
	return syscall.ENOTSUP
}
