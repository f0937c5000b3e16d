package selfservice

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"

	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
)

const fileSystemType = "fuse.vulcan"

// ErrNoMount means that a path is on another file system.
var ErrNoMount = errors.New("not inside a Vulcan mount")

// resolvePath makes path absolute, and follows the symbolic links in its existing
// ancestors. It follows the last component only before a trailing slash.
func resolvePath(path string) (string, error) {
	if path == "" {
		return "", syscall.ENOENT
	}
	if !filepath.IsAbs(path) {
		workingDirectory, err := syscall.Getwd()
		if err != nil {
			return "", fmt.Errorf("get the working directory: %w", err)
		}
		path = workingDirectory + "/" + path // filepath.Join would apply ".." before symbolic links.
	}
	parent, name := filepath.Split(path)
	resolvedParent, err := filepath.EvalSymlinks(parent)
	if errors.Is(err, fs.ErrNotExist) && name != ".." {
		resolvedParent, err = resolvePath(strings.TrimRight(parent, "/"))
	}
	return filepath.Join(resolvedParent, name), err
}

func listMountPoints() ([]string, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(fileSystemType))
	var mountPoints []string
	for _, mount := range mounts {
		mountPoints = append(mountPoints, mount.Mountpoint)
	}
	slices.Sort(mountPoints)
	return slices.Compact(mountPoints), err
}

// findMountPoint returns the Vulcan mount that has a resolved path, which need not exist.
func findMountPoint(path string) (string, error) {
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return "", err
	}
	deepest := new(mountinfo.Info)
	for _, mount := range mounts {
		if mountpoint.IsWithin(path, mount.Mountpoint) && len(mount.Mountpoint) >= len(deepest.Mountpoint) {
			deepest = mount
		}
	}
	if deepest.FSType != fileSystemType {
		return "", fmt.Errorf("%s is %w", path, ErrNoMount)
	}
	return deepest.Mountpoint, nil
}

// openCommonAncestor opens the highest readable directory of a mount that contains
// one or two resolved paths.
func openCommonAncestor(paths []string) (*os.File, error) {
	source, destination := paths[0], paths[len(paths)-1]
	ancestor, err := findMountPoint(source)
	if err != nil {
		return nil, err
	}
	if other, err := findMountPoint(destination); err != nil {
		return nil, err
	} else if other != ancestor {
		return nil, fmt.Errorf("%s and %s are in different mounts", source, destination)
	}
	const flags = os.O_RDONLY | syscall.O_DIRECTORY | syscall.O_NOFOLLOW
	directory, err := os.OpenFile(ancestor, flags, 0)
	for name := range strings.SplitSeq(strings.TrimPrefix(source, ancestor), "/") {
		ancestor = filepath.Join(ancestor, name)
		if !errors.Is(err, fs.ErrPermission) || !mountpoint.IsWithin(destination, ancestor) {
			break
		}
		directory, err = os.OpenFile(ancestor, flags, 0)
	}
	return directory, err
}
