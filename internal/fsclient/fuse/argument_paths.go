package fuse

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// maxFollowedLinkCount is the kernel's MAXSYMLINKS.
const maxFollowedLinkCount = 40

// resolveDirectory returns the path of directory from the root of thread, without the readable symbolic links.
// A relative directory starts at startPath. It reads this mount's entries from the metadata service, because the
// kernel's walk could wait for a directory lock that thread holds.
func (fs *fileSystem) resolveDirectory(
	thread threadID, startPath, directory string, mountPoints map[uint64][]string,
) (resolved string, hasLinks bool) {
	root := fmt.Sprintf("/proc/%d/root", thread)
	if !path.IsAbs(directory) {
		rootPath, _ := os.Readlink(root) // After an error, no path below root is readable either.
		directory = strings.TrimPrefix(startPath, rootPath) + "/" + directory
	}
	ownDevice, _ := fs.getDevice() // The caller has read it.
	ownInodes := make(map[string]ids.Inode)
	readLink := func(name string) (target string) {
		parent, hasOwnParent := ownInodes[path.Dir(name)]
		var status unix.Statx_t
		switch {
		case findDeviceOfPath(name, mountPoints) != ownDevice:
			target, _ = os.Readlink(root + name) // The caller's stat reports the errors.
		case slices.Contains(mountPoints[ownDevice], name):
			if unix.Statx(unix.AT_FDCWD, root+name, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) == nil {
				// The kernel has 0 for the root until its first GETATTR.
				ownInodes[name] = cmp.Or(ids.Inode(status.Ino), fs.helperDirectory.node.inode.number)
			}
		case hasOwnParent:
			if state, err := fs.client.Meta.Lookup(fs.requests.Context(), nil, parent, path.Base(name)); err == nil {
				ownInodes[name], target = state.GetInode(), string(state.SymlinkTarget)
			}
		}
		return target
	}
	resolved = "/"
	linkCount := 0
	for names := strings.Split(directory, "/"); len(names) > 0 && linkCount <= maxFollowedLinkCount; {
		next := path.Join(resolved, names[0])
		target := readLink(next)
		if names = names[1:]; target == "" {
			resolved = next
			continue
		}
		linkCount++
		if names = append(strings.Split(target, "/"), names...); path.IsAbs(target) {
			resolved = "/"
		}
	}
	return resolved, linkCount > 0
}
