package fuse

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Each mount has its own st_dev, so mv treats the paths of one entry in two mounts as different files.
// It removes the destination before it opens the source, and only its arguments distinguish that from rm.

// selfMoveCheckTimeout bounds the wait for another mount, which may need a directory that the caller has locked.
const selfMoveCheckTimeout = 5 * time.Second

// checkSelfMove returns EBUSY if thread runs mv, and has an argument that names the entry at through another mount.
func (fs *fileSystem) checkSelfMove(ctx context.Context, thread threadID, at dentryKey) error {
	if procfs.ReadCommandName(thread) != "mv" {
		return nil
	}
	result := make(chan []unix.Stat_t, 1)
	go func() { result <- fs.statArgumentsInOtherMounts(thread, at) }()
	select {
	case statuses := <-result:
		for _, status := range statuses {
			state, err := fs.client.Meta.Lookup(ctx, nil, at.parent.inode.number, at.name)
			if err != nil {
				return err
			}
			// The atime distinguishes the inodes of different clusters, and no read or write changes it.
			if ids.Inode(status.Ino) == state.GetInode() && status.Atim.Nano() == state.Attributes.AtimeNs {
				fs.options.Logger.Warn("refused to delete the source of a move between two mounts", "inode", status.Ino)
				return syscall.EBUSY
			}
		}
	case <-time.After(selfMoveCheckTimeout):
	}
	return nil
}

// statArgumentsInOtherMounts describes the arguments of thread that have the name and
// the parent's inode number of at, in another Vulcan mount.
func (fs *fileSystem) statArgumentsInOtherMounts(thread threadID, at dentryKey) (statuses []unix.Stat_t) {
	ownDevice, err := fs.getDevice()
	mountPoints := procfs.ListMountPointsByDevice(thread, "fuse."+fileSystemName)
	ownMountPoints := mountPoints[ownDevice]
	if delete(mountPoints, ownDevice); err != nil || len(mountPoints) == 0 {
		return nil
	}
	for _, argument := range procfs.ReadArguments(thread) {
		directory, name := path.Split(strings.TrimRight(argument, "/"))
		if name != at.name {
			continue
		}
		start := fmt.Sprintf("/proc/%d/cwd", thread)
		if path.IsAbs(directory) {
			start = fmt.Sprintf("/proc/%d/root", thread)
		}
		// A walk through this mount could wait for the directory lock that the caller holds.
		startPath, _ := os.Readlink(start)
		if isWithinAny(path.Join(startPath, directory), ownMountPoints) {
			continue
		}
		directory = start + "/" + directory
		var parent, entry unix.Stat_t
		if device, err := readDeviceNumber(directory); err == nil && mountPoints[device] != nil &&
			unix.Stat(directory, &parent) == nil && ids.Inode(parent.Ino) == at.parent.inode.number &&
			unix.Lstat(directory+name, &entry) == nil {
			statuses = append(statuses, entry)
		}
	}
	return statuses
}

func isWithinAny(name string, ancestors []string) bool {
	return slices.ContainsFunc(ancestors, func(ancestor string) bool { return mountpoint.IsWithin(name, ancestor) })
}
