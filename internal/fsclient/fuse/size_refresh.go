package fuse

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The kernel computes the offset after an O_APPEND write from its own size of the node. No notification
// lowers that size, so after a handle has moved to a shorter version, something must stat its descriptor.
//
// A child process does that. A thread of the mount would wait uninterruptibly for its own process, and if
// that were killed meanwhile, it would keep /dev/fuse open and never exit.

const (
	// sizeRefreshProgram is argv[0] of the child. Its arguments are a /proc/TID/fd and an inode number.
	sizeRefreshProgram = "vulcan-size-refresh"
	sizeRefreshTimeout = 5 * time.Second
)

// Any program that can mount must also work as the child.
func init() {
	if len(os.Args) == 3 && os.Args[0] == sizeRefreshProgram {
		statDescriptors(os.Args[1], os.Args[2])
		os.Exit(0)
	}
}

// statDescriptors causes a GETATTR for each descriptor in directory that has the decimal inode number.
// It ignores errors, because the descriptors' process may close them or exit.
func statDescriptors(directory, inode string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		var status unix.Statx_t
		path := filepath.Join(directory, entry.Name())
		err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
		if err == nil && strconv.FormatUint(status.Ino, 10) == inode {
			_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &status)
		}
	}
}

// lowerKernelSize ends a request of thread that may have moved h to another version.
func (fs *fileSystem) lowerKernelSize(ctx context.Context, thread threadID, h *openfile.Handle, previousSize int64) {
	isMapped := !h.UsesDirectIO() && fs.canMapDirectIO
	if !h.IsWritable() || isMapped || h.GetSize() >= previousSize || thread == 0 || !procfs.IsAvailable() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sizeRefreshTimeout)
	child := exec.CommandContext(ctx, "/proc/self/exe",
		fmt.Sprintf("/proc/%d/fd", thread), strconv.FormatUint(uint64(h.GetInode()), 10))
	child.Args[0] = sizeRefreshProgram
	go func() {
		defer cancel()
		if err := child.Run(); err != nil {
			fs.options.Logger.Warn("cannot lower the kernel's size of a file", "inode", h.GetInode(), "error", err)
		}
	}()
	<-ctx.Done() // The child cannot be killed while it waits for a reply.
}
