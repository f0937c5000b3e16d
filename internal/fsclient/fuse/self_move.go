package fuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Each mount has its own st_dev, so mv treats the paths of one entry in two mounts as different files.
// It removes the destination before it opens the source, and only its arguments distinguish that from rm.

// selfMoveCheckTimeout bounds the wait for another mount, which may need a directory that the caller has locked.
const selfMoveCheckTimeout = 5 * time.Second

// checkSelfMove returns EBUSY if one of the caller's arguments names the entry at through another mount.
// previous is the caller's state after its LOOKUP of that entry.
func (fs *fileSystem) checkSelfMove(
	ctx context.Context, header *fuse.InHeader, at dentryKey, previous threadState,
) error {
	thread := threadID(header.Pid)
	if fs.isUnexaminedFile(at, previous) {
		return nil
	}
	arguments := fs.findArgumentsWithName(thread, at.name)
	if len(arguments) == 0 {
		return nil
	}
	mountPoints := fs.threads.get(thread).commandLine.readMountPoints()
	if len(mountPoints) < 2 {
		return nil
	}
	result, caller := make(chan []unix.Stat_t, 1), fs.getCaller(header)
	go func() { result <- fs.statArgumentsInOtherMounts(thread, caller, at, arguments, mountPoints) }()
	select {
	case statuses := <-result:
		for _, status := range statuses {
			state, err := fs.client.Meta.Lookup(ctx, nil, at.parent.inode.number, at.name)
			if err != nil {
				return err
			}
			// The times distinguish the inodes of different clusters. A read keeps the ctime, and a write the atime.
			if ids.Inode(status.Ino) == state.GetInode() &&
				(status.Atim.Nano() == state.Attributes.AtimeNs || status.Ctim.Nano() == state.Attributes.CtimeNs) {
				fs.logSelfMove(at)
				return syscall.EBUSY
			}
		}
	case <-time.After(selfMoveCheckTimeout):
		fs.options.Logger.Warn("refused to delete a file, because an argument of the program may name it through a "+
			"mount that does not answer; repeat the call when that mount answers", "path", at.getPath(), "pid", thread)
		return syscall.EBUSY
	}
	return nil
}

// isUnexaminedFile reports whether a file is being removed without the stat with which a move checks its destination.
func (fs *fileSystem) isUnexaminedFile(at dentryKey, previous threadState) bool {
	n := fs.nodes.get(previous.lookupNode)
	return n != nil && previous.lookupPosition == at && n.inode.number != previous.examinedInode &&
		!previous.hasExaminedLink
}

// commandLine has the arguments of a thread by their last components. A long series of removals reads it rarely.
type commandLine struct {
	readTime        time.Time
	argumentsByName map[string][]string
	readMountPoints func() map[uint64][]string
}

// findArgumentsWithName returns the arguments of thread whose last component is name.
func (fs *fileSystem) findArgumentsWithName(thread threadID, name string) []string {
	// A short command line is always read again, because the thread may have called execve.
	const maxAge, minCachedNameCount = time.Second, 64
	tracked := fs.threads.get(thread)
	line := tracked.commandLine
	if line == nil || len(line.argumentsByName) < minCachedNameCount || time.Since(line.readTime) > maxAge {
		line = &commandLine{readTime: time.Now(), argumentsByName: make(map[string][]string)}
		for _, argument := range procfs.ReadArguments(thread) {
			line.argumentsByName[path.Base(argument)] = append(line.argumentsByName[path.Base(argument)], argument)
		}
		line.readMountPoints = sync.OnceValue(func() map[uint64][]string {
			return procfs.ListMountPointsByDevice(thread, "fuse."+fileSystemName)
		})
		tracked.commandLine = line
		fs.threads.set(thread, tracked)
	}
	return line.argumentsByName[name]
}

// statArgumentsInOtherMounts describes the arguments of thread that have the name and
// the parent's inode number of at, in another Vulcan mount.
func (fs *fileSystem) statArgumentsInOtherMounts(
	thread threadID, caller *namespacepb.Caller, at dentryKey, arguments []string, mountPoints map[uint64][]string,
) (statuses []unix.Stat_t) {
	ownDevice, err := fs.getDevice()
	if err != nil {
		return nil
	}
	for _, argument := range arguments {
		directory, name := path.Split(strings.TrimRight(argument, "/"))
		start := fmt.Sprintf("/proc/%d/cwd", thread)
		if path.IsAbs(directory) {
			start = fmt.Sprintf("/proc/%d/root", thread)
		}
		// A walk through this mount could wait for the directory lock that the caller holds.
		startPath, _ := os.Readlink(start)
		if !strings.Contains(directory, "..") && path.Join(startPath, directory, name) == fs.options.Path+at.getPath() {
			continue // The entry's own path needs no read.
		}
		resolved, hasLinks := fs.resolveDirectory(thread, startPath, directory, mountPoints)
		if findDeviceOfPath(resolved, mountPoints) == ownDevice {
			continue
		}
		if hasLinks {
			start, directory = fmt.Sprintf("/proc/%d/root", thread), resolved+"/"
		}
		isOtherMount := func(device uint64) bool { return device != ownDevice && mountPoints[device] != nil }
		parent, entry, err := statWithParent(start, directory, name, isOtherMount)
		if errors.Is(err, syscall.EACCES) && os.Geteuid() == 0 { // The other mount may have root_squash.
			parent, entry, err = statWithParentAsCaller(caller, start+"/"+directory, name)
		}
		if err == nil && isOtherMount(parent.Dev) && ids.Inode(parent.Ino) == at.parent.inode.number {
			statuses = append(statuses, entry)
		}
	}
	return statuses
}

// findDeviceOfPath returns the device of the longest of mountPoints that contains name, or 0.
func findDeviceOfPath(name string, mountPoints map[uint64][]string) (foundDevice uint64) {
	foundLength := 0
	for device, paths := range mountPoints {
		for _, mountPoint := range paths {
			if len(mountPoint) > foundLength && mountpoint.IsWithin(name, mountPoint) {
				foundDevice, foundLength = device, len(mountPoint)
			}
		}
	}
	return foundDevice
}

// statWithParent resolves directory from start, which is the root if directory is absolute.
// It returns zeros unless isSelected accepts the device.
func statWithParent(
	start, directory, name string, isSelected func(device uint64) bool,
) (parent, entry unix.Stat_t, _ error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	startDescriptor, err := unix.Open(start, flags, 0)
	if err != nil {
		return parent, entry, err
	}
	defer unix.Close(startDescriptor)
	descriptor := -1
	if path.IsAbs(directory) {
		how := unix.OpenHow{Flags: flags, Resolve: unix.RESOLVE_IN_ROOT}
		descriptor, _ = unix.Openat2(startDescriptor, directory, &how) // It needs Linux 5.6, and refuses /proc links.
	}
	if descriptor < 0 {
		if descriptor, err = unix.Openat(startDescriptor, "./"+directory, flags, 0); err != nil {
			return parent, entry, err
		}
	}
	defer unix.Close(descriptor)
	device, err := readDeviceNumber(fmt.Sprint("/proc/self/fd/", descriptor))
	if err == nil && isSelected(device) {
		err = cmp.Or(unix.Fstat(descriptor, &parent), unix.Fstatat(descriptor, name, &entry, unix.AT_SYMLINK_NOFOLLOW))
	}
	return parent, entry, err
}

// statWithParentAsCaller sets only the devices, inode numbers, atimes and ctimes. It uses a child process, because
// a change of this process's credentials would close its /proc directory to the mount's helpers.
func statWithParentAsCaller(caller *namespacepb.Caller, directory, name string) (parent, entry unix.Stat_t, _ error) {
	child := exec.Command("/usr/bin/stat", "-c", "%d %i %.9X %.9Z", directory, directory+name)
	credential := &syscall.Credential{Uid: caller.Uid, Gid: caller.Gid, Groups: caller.Groups}
	child.Env, child.Dir, child.SysProcAttr = []string{}, "/", &syscall.SysProcAttr{Credential: credential}
	output, err := child.Output()
	lines := strings.NewReader(string(output))
	for _, status := range []*unix.Stat_t{&parent, &entry} {
		_, scanErr := fmt.Fscanf(lines, "%d %d %d.%d %d.%d\n", &status.Dev, &status.Ino,
			&status.Atim.Sec, &status.Atim.Nsec, &status.Ctim.Sec, &status.Ctim.Nsec)
		err = cmp.Or(err, scanErr)
	}
	return parent, entry, err
}
