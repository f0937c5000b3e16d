package placeholder

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel refuses to rename a mount point of the caller's mount namespace. So a child process
// does that from a namespace without the mounts, and the mounts of all other namespaces follow.

const programName = "vulcan-exchange"

// Any program that can mount must also work as the child.
func init() {
	if len(os.Args) != 3 || os.Args[0] != programName {
		return
	}
	if err := exchangeWithoutMounts(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// exchangeDirectories atomically exchanges two paths with the same parent, even if they are mount points.
func exchangeDirectories(first, second string) error {
	parent, err := os.OpenFile(filepath.Dir(first), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	runtime.LockOSThread() // The kernel sends Pdeathsig when this thread exits.
	defer runtime.UnlockOSThread()
	child := exec.Command("/proc/self/exe", filepath.Base(first), filepath.Base(second))
	child.Args[0], child.ExtraFiles = programName, []*os.File{parent}
	child.SysProcAttr = &syscall.SysProcAttr{
		// With Unshareflags, package syscall also makes all mounts private.
		Cloneflags: unix.CLONE_NEWUSER, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL, Setpgid: true,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if output, err := child.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s in a user namespace: %w: %s", programName, err, bytes.TrimSpace(output))
	}
	return nil
}

// exchangeWithoutMounts runs in the child. A user namespace can detach its inherited mounts only all at once.
func exchangeWithoutMounts(firstName, secondName string) error {
	const parentDescriptor, newRoot = 3, "/proc"
	if err := unix.Mount("tmpfs", newRoot, "tmpfs", 0, ""); err != nil {
		return os.NewSyscallError("mount", err)
	}
	if err := unix.Chdir(newRoot); err != nil {
		return os.NewSyscallError("chdir", err)
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return os.NewSyscallError("umount", err)
	}
	return os.NewSyscallError("renameat2",
		unix.Renameat2(parentDescriptor, firstName, parentDescriptor, secondName, unix.RENAME_EXCHANGE))
}
