package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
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
		return fmt.Errorf("mount point %q already has a running Vulcan mount, which --replace would replace", path)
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
