package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
)

// createMountPoint also accepts the dead mount of a killed process, which the
// next process replaces.
func (c *Cluster) createMountPoint(node Node) error {
	if err := os.MkdirAll(filepath.Dir(c.GetMountPath(node)), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(c.GetMountPath(node), 0o755); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// isMounted consults the mount table, so a dead or paused mount cannot block it.
func (c *Cluster) isMounted(node Node) (bool, error) {
	directory, err := filepath.EvalSymlinks(c.Directory)
	if err != nil {
		return false, err
	}
	resolved := Cluster{Directory: directory}
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(resolved.GetMountPath(node)))
	return len(mounts) > 0, err
}

func (c *Cluster) detachMount(node Node) error {
	if isMounted, err := c.isMounted(node); !isMounted {
		return err
	}
	return lifecycle.Detach(c.GetMountPath(node))
}
