package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/placeholder"
)

// A stopped or killed process leaves a dead mount, which fails every call with ENOTCONN.
// Its successor must not uncover the directory beneath even briefly: jobs would miss
// their files and save new ones to the local disk. See mountAsRoot and package placeholder.

// Detach removes the mount at path from the directory tree, even if it is busy
// or its process has died, and any dead mount that it covered.
func Detach(path string) error {
	if err := detachTopMount(path); err != nil {
		return err
	}
	defer ReleaseBareDirectory(path)
	return detachDeadMounts(path)
}

func detachDeadMounts(path string) error {
	for isDeadMount(path) {
		// Another process may be removing the same mount.
		if err := detachTopMount(path); err != nil && isDeadMount(path) {
			return err
		}
	}
	return nil
}

func detachTopMount(path string) error {
	if os.Geteuid() == 0 {
		if err := unix.Unmount(path, unix.MNT_DETACH); err != nil {
			return fmt.Errorf("unmount %q: %w", path, err)
		}
		return nil
	}
	if output, err := exec.Command(fusermountProgram, "-u", "-z", path).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %q: %w: %s", path, err, strings.TrimSpace(string(output)))
	}
	return nil
}

func isDeadMount(path string) bool {
	// A request in flight gets ECONNABORTED or EIO if the process dies. A running mount gives EIO in an outage.
	deadline := time.Now().Add(time.Second)
	_, err := os.Stat(path)
	for errors.Is(err, syscall.EIO) && time.Now().Before(deadline) {
		time.Sleep(10 * time.Millisecond)
		_, err = os.Stat(path)
	}
	return errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED)
}

// checkMountPoint checks that path is a directory that no running mount serves.
func checkMountPoint(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return fmt.Errorf("mount point: %w", err)
	}
	if !info.IsDir() {
		return fmt.Errorf("mount point %q is not a directory", path)
	}
	if countVulcanMounts(path) > 0 {
		return fmt.Errorf("mount point %q already has a running Vulcan mount", path)
	}
	return nil
}

// FindContainingMount returns the top mount that has path. It works on a dead mount too.
func FindContainingMount(path string) (*mountinfo.Info, error) {
	id, err := readMountID(path)
	if err != nil {
		return nil, err
	}
	return findMount(id)
}

func readMountID(path string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	description, err := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", descriptor))
	if err != nil {
		return 0, err
	}
	_, field, _ := strings.Cut(string(description), "\nmnt_id:\t")
	field, _, _ = strings.Cut(field, "\n")
	return strconv.Atoi(field)
}

func findMount(id int) (*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (isSkipped, isLast bool) {
		return mount.ID != id, mount.ID == id
	})
	if len(mounts) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the mount table has no mount %d", id))
	}
	return mounts[0], nil
}

// countVulcanMounts returns the number of Vulcan mounts that are stacked directly on each
// other at path, or 0 without a mount table.
func countVulcanMounts(path string) (count int) {
	outsideID, err := readMountID(filepath.Dir(path)) // The mount table of a chroot may not list it.
	if err != nil {
		return 0
	}
	mount, err := FindContainingMount(path)
	for ; err == nil && mount.ID != outsideID && mount.FSType == "fuse."+FileSystemName; count++ {
		mount, err = findMount(mount.Parent)
	}
	return count
}

// mountWithPlaceholder is mountOnBareDirectory, but replaces a dead mount at a staging path if it can.
func mountWithPlaceholder(
	path string, logger *slog.Logger, mount func(mountPoint string) error,
) (hiddenNames []string, err error) {
	if isDeadMount(path) || isWriteProtected(path) {
		resolvedPath, stagingPath, err := placeholder.Install(path)
		if err == nil {
			hiddenNames, err = mountOnBareDirectory(stagingPath, func() error { return mount(stagingPath) })
			return hiddenNames, errors.Join(err, placeholder.Remove(resolvedPath))
		}
		logger.Warn("jobs can save to the local directory during this restart", "path", path, "error", err)
	}
	return mountOnBareDirectory(path, func() error { return mount(path) })
}

// isWriteProtected reports whether path has the mode that a user's failed or killed restart leaves.
func isWriteProtected(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.Getuid() != 0 && info.Mode()&unix.S_IWUSR == 0
}

// mountOnBareDirectory detaches any dead mounts at path and calls mount. It returns some of
// the local names that the mount hides, which jobs may have saved while path was uncovered.
//
// A user's directory is left read-only, so that it refuses saves once a successor has uncovered
// it. It is writable only during mount, because fusermount3 requires that.
func mountOnBareDirectory(path string, mount func() error) (hiddenNames []string, _ error) {
	const maxNameCount = 10
	isRestart := isDeadMount(path)
	if err := detachDeadMounts(path); err != nil {
		return nil, err
	}
	directory, openErr := os.Open(path)
	if openErr != nil {
		return nil, mount() // A mount point need not be readable.
	}
	defer directory.Close()
	setOwnerWritePermission(directory, true)
	err := mount()
	if err == nil || isRestart {
		setOwnerWritePermission(directory, false)
	}
	if err == nil {
		hiddenNames, _ = directory.Readdirnames(maxNameCount) // An empty directory gives io.EOF.
	}
	return hiddenNames, err
}

// setOwnerWritePermission does nothing for root, whom no mode stops, or if another user owns directory.
func setOwnerWritePermission(directory *os.File, isWritable bool) {
	info, err := directory.Stat()
	if err == nil && os.Getuid() != 0 && isWritable != (info.Mode()&unix.S_IWUSR != 0) {
		_ = directory.Chmod(info.Mode() ^ unix.S_IWUSR)
	}
}

// ReleaseBareDirectory makes path writable again if its last mount is gone.
func ReleaseBareDirectory(path string) {
	if isMounted, err := mountinfo.Mounted(path); isMounted || err != nil {
		return
	}
	if directory, err := os.Open(path); err == nil {
		defer directory.Close()
		setOwnerWritePermission(directory, true)
	}
}

// runInPrivateMountNamespace calls run on a thread that exits afterwards, with its namespace.
func runInPrivateMountNamespace(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The main thread never exits, and /proc/self shows its namespace.
			defer runtime.UnlockOSThread()
			result <- runInPrivateMountNamespace(run)
			return
		}
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
		}
		if err != nil {
			result <- fmt.Errorf("create a private mount namespace: %w", err)
			return
		}
		result <- run()
	}()
	return <-result
}
