package multiraft_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
)

func flipFirstBit(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	contents[0] ^= 1
	return os.WriteFile(path, contents, 0o600)
}

func TestN6DamagedDirectoryIsKeptAndRebuilt(t *testing.T) {
	truncateFile := func(path string) error { return os.Truncate(path, 20) }
	for name, damage := range map[string]struct {
		pattern string
		apply   func(path string) error
	}{
		"truncated log":    {"segment-0.log", func(path string) error { return os.Truncate(path, 8192) }},
		"truncated table":  {"state/*.sst", truncateFile},
		"missing table":    {"state/*.sst", os.Remove},
		"damaged table":    {"state/*.sst", flipFirstBit},
		"damaged manifest": {"state/MANIFEST-*", flipFirstBit},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, multirafttest.Options{NodeCount: 3})
			c.appendCommands(30, 8<<10)
			c.waitForVoter(2)
			c.StopNode(2)
			node := c.Nodes[2]
			paths, _ := filepath.Glob(filepath.Join(node.Directory, damage.pattern))
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, damage.apply(path))
			}
			tablePaths, _ := filepath.Glob(filepath.Join(node.Directory, "state/*.sst"))

			c.StartNode(2)
			c.waitForVoter(2)
			renamed := node.Host.GetDiskStatus().DamagedDirectories
			require.Len(t, renamed, 1)
			keptPaths, _ := filepath.Glob(filepath.Join(renamed[0], "state/*.sst"))
			require.Equal(t, len(tablePaths) > 0, len(keptPaths) > 0, "the tables are kept")
		})
	}
}

func TestDamageFoundWhileRunningStopsTheHostAndIsRebuilt(t *testing.T) {
	c := startCluster(t, multirafttest.Options{
		NodeCount: 3,
		Configure: func(_ int, _ *multirafttest.Node, options *multiraft.Options) { options.CacheBytes = 1 },
	})
	c.waitForVoter(2)
	node := c.Nodes[2]
	require.NoError(t, node.Host.GetDB().Flush())
	paths, _ := filepath.Glob(filepath.Join(node.Directory, "state/*.sst"))
	for _, path := range paths {
		require.NoError(t, flipFirstBit(path))
	}
	_, err := countCommands(node.Host.GetDB(), 0)
	require.Error(t, err)
	require.ErrorContains(t, node.Host.Err(), "start the node again")

	c.StopNode(2)
	c.StartNode(2)
	c.waitForVoter(2)
}

func TestHostWaitsForSpaceAndDescriptors(t *testing.T) {
	for errno, kind := range map[syscall.Errno]errorfs.OpKind{
		syscall.EMFILE: errorfs.OpCreate, syscall.ENOSPC: errorfs.OpFileWrite,
	} {
		t.Run(errno.Error(), func(t *testing.T) {
			var remainingFailureCount atomic.Int32
			fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind && remainingFailureCount.Add(-1) >= 0 {
					return errno
				}
				return nil
			}))
			c := startCluster(t, multirafttest.Options{
				Configure: func(_ int, _ *multirafttest.Node, options *multiraft.Options) { options.FS = fileSystem },
			})
			c.appendCommands(1, 1)
			remainingFailureCount.Store(5)
			require.NoError(t, c.Nodes[0].Host.GetDB().Flush())
			require.LessOrEqual(t, remainingFailureCount.Load(), int32(0))
			c.appendCommands(1, 1)
			require.NoError(t, c.Nodes[0].Host.Err())
		})
	}
}

func TestHostStartsOnAFullDiskWithItsReserve(t *testing.T) {
	var isFull atomic.Bool
	hasReserve := func(node *multirafttest.Node) bool {
		_, err := os.Stat(filepath.Join(node.Directory, "reserve"))
		return err == nil
	}
	configure := func(_ int, node *multirafttest.Node, options *multiraft.Options) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemove && filepath.Base(operation.Path) == "reserve" && hasReserve(node) {
				isFull.Store(false)
			} else if operation.Kind == errorfs.OpFileWrite && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	c := startCluster(t, multirafttest.Options{Configure: configure})
	c.appendCommands(1, 1)
	c.waitUntil("the reserve is not allocated", func() bool { return hasReserve(c.Nodes[0]) })
	c.StopNode(0)
	isFull.Store(true)
	c.StartNode(0)
	c.waitForVoter(0)
}
