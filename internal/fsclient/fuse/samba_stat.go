package fuse

import (
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// sambaStat is the result of an fstat. Samba answers an SMB open with the size from its first fstat of an O_PATH
// descriptor, which it opens and reopens during that one call. So the reopen must get the same version.
type sambaStat struct {
	node  nodeID
	state *metaclient.State
}

// recordSambaStat follows a GETATTR of n. state may be nil.
func (fs *fileSystem) recordSambaStat(thread threadID, n *kernelNode, state *metaclient.State) {
	if !fs.options.IsGateway || !applications.IsSambaCommand(procfs.ReadCommandName(thread)) {
		return
	}
	if tracked := fs.threads.get(thread); tracked.sambaStat.node != n.id {
		tracked.sambaStat = sambaStat{n.id, state}
		fs.threads.set(thread, tracked)
	}
}
