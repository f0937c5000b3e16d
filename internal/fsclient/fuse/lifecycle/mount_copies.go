package lifecycle

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Bind mounts and other mount namespaces have copies of a mount. Propagation attaches a successor on top of those
// that show the root directory and are not private. The others stay with the predecessor.

// protectNestedMounts keeps a successor of top from hiding a mount on one of top's directories, whose users would
// then save to the directory beneath. A namespace with such a mount stays with the predecessor.
func protectNestedMounts(top *mountinfo.Info) error {
	ownMounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return err
	}
	if nested := findNestedMount(ownMounts, top); nested != nil {
		return fmt.Errorf("the new mount would hide the mount at %q; unmount that first", nested.Mountpoint)
	}
	if top.Optional == "" {
		return nil
	}
	for process, mounts := range procfs.ListMountTables(func(procfs.ThreadID) bool { return true }) {
		for _, mount := range mounts {
			mayBeCovered := getDevice(mount) == getDevice(top) && mount.Root == top.Root && mount.Optional != ""
			if !mayBeCovered || findNestedMount(mounts, mount) == nil {
				continue
			}
			if err := makePrivate(process, mount); err != nil {
				return fmt.Errorf("the new mount would hide mounts below %q of process %d: %w",
					mount.Mountpoint, process, err)
			}
		}
	}
	return nil
}

func findNestedMount(mounts []*mountinfo.Info, parent *mountinfo.Info) *mountinfo.Info {
	for _, mount := range mounts {
		if mount.Parent == parent.ID && mount.Mountpoint != parent.Mountpoint {
			return mount
		}
	}
	return nil
}

// makePrivate ends the propagation to mount, which is in the table of process.
func makePrivate(process procfs.ThreadID, mount *mountinfo.Info) error {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", process))
	if err != nil {
		return err
	}
	defer namespace.Close()
	root, err := os.OpenFile(fmt.Sprintf("/proc/%d/root%s", process, mount.Mountpoint), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer root.Close()
	if id, err := readMountID(fmt.Sprint("/proc/self/fd/", root.Fd())); err != nil || id != mount.ID {
		return errors.Join(errors.New("that path leads to another mount"), err)
	}
	return runInPrivateMountNamespace(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("setns", err)
		}
		err := unix.MountSetattr(int(root.Fd()), "", unix.AT_EMPTY_PATH, &unix.MountAttr{Propagation: unix.MS_PRIVATE})
		return os.NewSyscallError("mount_setattr", err)
	})
}

// FindUncoveredCopy returns a visible process for which mountPoint still leads into m, or 0. It needs CompleteStart.
func (m *Mount) FindUncoveredCopy() (process procfs.ThreadID, mountPoint string) {
	for process, mounts := range procfs.ListMountTables(func(procfs.ThreadID) bool { return true }) {
		for _, mount := range mounts {
			isCover := func(other *mountinfo.Info) bool {
				return other.Parent == mount.ID && other.Mountpoint == mount.Mountpoint
			}
			if getDevice(mount) == m.device && !slices.ContainsFunc(mounts, isCover) {
				return process, mount.Mountpoint
			}
		}
	}
	return 0, ""
}
