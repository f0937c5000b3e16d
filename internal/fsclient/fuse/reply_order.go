package fuse

import (
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// replyHistory bounds what the kernel may have stored of a node's attributes. Of concurrent replies it keeps
// the one that it processes first, and after an invalidation none that was requested before it.
type replyHistory struct {
	// replyThread last received the node's attributes, at replyTime. It is 0 if that thread has since
	// opened the node.
	replyThread threadID
	replyTime   time.Time
	replyCtime  int64
	// hasNewCtime is set if replyCtime differs from that of the reply before.
	hasNewCtime bool
	// isContended is set if another thread may not have processed a reply since the last invalidation.
	isContended bool
	// hasOutdatedReply is set if such a reply may have another ctime than replyCtime.
	hasOutdatedReply bool
}

// recordReply notes that thread receives attributes. The caller holds inode.mu.
func (h *replyHistory) recordReply(thread threadID, attributes *namespacepb.Attributes, now time.Time) {
	if !h.replyTime.IsZero() {
		// Threads outside the mount's PID namespace all have the id 0.
		isConcurrent := thread == 0 || h.replyThread != 0 && h.replyThread != thread
		// Until the other thread has stored its new ctime, the kernel has the older one, and may discard this reply.
		h.hasOutdatedReply = h.hasOutdatedReply || isConcurrent && !h.isContended && h.hasNewCtime
		h.isContended, h.hasNewCtime = h.isContended || isConcurrent, attributes.CtimeNs != h.replyCtime
		h.hasOutdatedReply = h.hasOutdatedReply || h.isContended && h.hasNewCtime
	}
	h.replyThread, h.replyTime, h.replyCtime = thread, now, attributes.CtimeNs
}

// newReplyCheck runs before the reply to a request of thread. Its result reports whether the kernel has certainly
// processed that reply, because thread has exited, has run for a tick, or waits in another system call. The result
// takes the thread's exec lock, so no request may wait for it.
func newReplyCheck(thread threadID) (isProcessed func() bool) {
	const roundingTicks = 2
	call := systemcall.Wait(int(thread))
	getInitialTicks := sync.OnceValue(func() int64 { return procfs.ReadCPUTicks(thread) })
	return func() bool {
		unknown, current := systemcall.Call{}, systemcall.Read(int(thread))
		return call != unknown && current != unknown && current != call ||
			procfs.HasExited(thread) || procfs.IsZombie(thread) ||
			getInitialTicks()+roundingTicks < procfs.ReadCPUTicks(thread)
	}
}
