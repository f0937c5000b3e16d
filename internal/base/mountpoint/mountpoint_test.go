package mountpoint

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindFollowsLinksToTheMountPoint(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/proc/1", link))
	resolved, mountPoint, err := Find(link)
	require.NoError(t, err)
	require.Equal(t, []string{"/proc/1", "/proc"}, []string{resolved, mountPoint})

	_, mountPoint, err = Find("/")
	require.NoError(t, err)
	require.Equal(t, "/", mountPoint)
}

func TestIsUnmounted(t *testing.T) {
	require.True(t, IsUnmounted("/srv/disk", "/srv/disk", "/"))
	require.True(t, IsUnmounted("/srv/disk", "/srv/disk/vulcan", "/srv"))
	require.False(t, IsUnmounted("/srv/disk", "/srv/disk/vulcan", "/srv/disk"))
	require.False(t, IsUnmounted("/", "/srv/disk", "/srv/disk"), "the directory got a disk of its own")
	require.False(t, IsUnmounted("/srv/disk", "/srv/disk2", "/"), "the directory was moved")
	require.False(t, IsUnmounted("", "/srv/disk", "/"), "no mount point was recorded")
}
