package fuse

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The kernel gives every caller outside the mount's PID namespace the thread id 0. Hand-offs, shared
// mappings and lost locks all depend on the process of a writer, so such a caller must not write a file.

const (
	// initialPIDNamespaceInode is the kernel's PROC_PID_INIT_INO.
	initialPIDNamespaceInode = 0xEFFFFFFC

	pidNamespaceAdvice = "run the mount in the host's PID namespace (hostPID: true, or --pid=host)"
)

// adaptToPIDNamespace refuses a writable mount whose callers /proc will not show. For a read-only one it
// sets options.KernelPermissions, because only the kernel then knows their groups.
func adaptToPIDNamespace(options *Options) error {
	err := checkCallersAreVisible(options.Path)
	if err != nil && !options.ReadOnly {
		return fmt.Errorf("%q can only be mounted read-only, because its writers cannot be identified: %w",
			options.Path, err)
	}
	if err != nil && !options.KernelPermissions {
		options.KernelPermissions = true
		options.Logger.Info("kernel_permissions is on, which slows path lookups", "reason", err)
	}
	return nil
}

// checkCallersAreVisible fails if a mount at path will serve processes that /proc does not show. That is
// so if the mount propagates out of a container, as that of a Kubernetes mount pod does.
func checkCallersAreVisible(path string) error {
	if !procfs.IsAvailable() {
		return errors.New("/proc does not show the mount's PID namespace: run 'mount -t proc proc /proc' in it")
	}
	var namespace unix.Stat_t
	if unix.Stat("/proc/self/ns/pid", &namespace) == nil && namespace.Ino == initialPIDNamespaceInode {
		return nil
	}
	// In a system container, systemd marks all mounts as shared although they have no peer outside.
	if name, _ := os.ReadFile("/proc/1/comm"); string(name) == "systemd\n" {
		return nil
	}
	// In a chroot, the mount table may not list the parent.
	if parent, err := lifecycle.FindContainingMount(path); err == nil && strings.Contains(parent.Optional, "shared:") {
		return fmt.Errorf("mounts below %q propagate out of this PID namespace: %s, or use 'mount --make-private' "+
			"if all jobs run inside it", parent.Mountpoint, pidNamespaceAdvice)
	}
	return nil
}

// checkOpenerIsVisible refuses a writable open from outside the PID namespace, as after nsenter --mount.
func (fs *fileSystem) checkOpenerIsVisible(header *fuse.InHeader, flags uint32) error {
	if header.Pid != 0 || !openfile.IsWritable(int(flags)) {
		return nil
	}
	fs.options.Logger.Error("refused a writable open from outside the mount's PID namespace: "+pidNamespaceAdvice,
		"uid", header.Uid)
	return syscall.EPERM
}
