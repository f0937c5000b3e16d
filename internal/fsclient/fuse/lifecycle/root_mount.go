package lifecycle

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Root mounts by itself, because go-fuse and fusermount3 stat the mount point, which fails on a dead mount.

// moveMountBeneath is MOVE_MOUNT_BENEATH of Linux 6.5.
const moveMountBeneath = 0x200

// RootOptions configures MountAsRoot.
type RootOptions struct {
	Path string
	// Flags has options of mount(8), such as "ro".
	Flags        []string
	MaxReadBytes int
}

// MountAsRoot mounts at options.Path, and returns the connection's descriptor of /dev/fuse. A path that has
// a dead mount stays covered at every instant, also after a failure or a kill.
func MountAsRoot(options RootOptions) (device int, _ error) {
	return mountAsRoot(options, moveMountBeneath)
}

// mountAsRoot leaves one dead mount beneath the new one if the kernel rejects beneathFlag, or the calls that
// precede its use.
func mountAsRoot(options RootOptions, beneathFlag int) (device int, _ error) {
	for countVulcanMounts(options.Path) > 1 && isDeadMount(options.Path) {
		if err := detachTopMount(options.Path); err != nil {
			return 0, err
		}
	}
	if isDeadMount(options.Path) {
		device, err := mountNewDevice(options, func(flags int, parameters []string) error {
			return mountBeneath(options.Path, flags, parameters, beneathFlag)
		})
		if err == nil {
			if err = detachTopMount(options.Path); err != nil {
				unix.Close(device)
			}
			return device, err
		}
	}
	if slices.Contains(options.Flags, "ro") { // mount(2) would make the superblock read-only too.
		device, err := mountNewDevice(options, func(flags int, parameters []string) error {
			return mountBeneath(options.Path, flags, parameters, 0)
		})
		if err == nil {
			return device, nil
		}
	}
	return mountNewDevice(options, func(flags int, parameters []string) error {
		data := strings.Join(parameters, ",")
		return unix.Mount(FileSystemName, options.Path, "fuse."+FileSystemName, uintptr(flags), data)
	})
}

// mountNewDevice opens /dev/fuse and calls mount. flags are those of mount(2).
func mountNewDevice(options RootOptions, mount func(flags int, parameters []string) error) (device int, _ error) {
	device, err := unix.Open(fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: fuseDevice, Err: err}
	}
	flags, parameters := unix.MS_NOSUID|unix.MS_NODEV, []string{
		fmt.Sprint("fd=", device), fmt.Sprintf("rootmode=%o", unix.S_IFDIR), "user_id=0", "allow_other",
		fmt.Sprint("group_id=", os.Getegid()), fmt.Sprint("max_read=", options.MaxReadBytes),
	}
	for _, option := range options.Flags {
		switch option {
		case "suid":
			flags &^= unix.MS_NOSUID
		case "dev":
			flags &^= unix.MS_NODEV
		case "noatime":
			flags |= unix.MS_NOATIME
		case "noexec":
			flags |= unix.MS_NOEXEC
		case "ro":
			flags |= unix.MS_RDONLY
		default:
			parameters = append(parameters, option)
		}
	}
	if err = mount(flags, parameters); err != nil {
		unix.Close(device)
	}
	return device, err
}

// mountBeneath creates a mount that is attached nowhere, and moves it beneath the top mount at path, or on top
// if beneathFlag is 0.
func mountBeneath(path string, flags int, parameters []string, beneathFlag int) error {
	configuration, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(configuration)
	for _, parameter := range append(parameters, "source="+FileSystemName, "subtype="+FileSystemName) {
		if key, value, hasValue := strings.Cut(parameter, "="); hasValue {
			err = unix.FsconfigSetString(configuration, key, value)
		} else {
			err = unix.FsconfigSetFlag(configuration, key)
		}
		if err != nil {
			return err
		}
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return err
	}
	if flags&unix.MS_NOATIME != 0 { // The other flags have the same values for fsmount.
		flags = flags&^unix.MS_NOATIME | unix.MOUNT_ATTR_NOATIME
	}
	mount, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, flags)
	if err != nil {
		return err
	}
	defer unix.Close(mount)
	const moveFlags = unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_SYMLINKS
	return unix.MoveMount(mount, "", unix.AT_FDCWD, path, moveFlags|beneathFlag)
}
