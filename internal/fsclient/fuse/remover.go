package fuse

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// lastThreadedRemover is the last process that describeRemover had to look up in /proc.
var lastThreadedRemover atomic.Uint32

// describeRemover names the process of a thread that waits in unlink or rmdir, or
// process 0 if it is not visible. The usual case takes one system call: signal 0
// delivers nothing, and only tests whether a process has the thread.
func describeRemover(thread uint32) *namespacepb.Remover {
	for _, process := range [...]uint32{thread, lastThreadedRemover.Load()} {
		if unix.Tgkill(int(process), int(thread), 0) == nil {
			return &namespacepb.Remover{ProcessId: process}
		}
	}
	remover := new(namespacepb.Remover)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	if err == nil && systemcall.HasOwnProcFileSystem() {
		_, rest, _ := bytes.Cut(status, []byte("\nTgid:"))
		if _, err := fmt.Fscan(bytes.NewReader(rest), &remover.ProcessId); err == nil {
			lastThreadedRemover.Store(remover.ProcessId)
		}
	}
	return remover
}
