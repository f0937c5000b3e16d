package posix

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// TestCachedDirectoryEntries covers N5 for the entries that the kernel caches.
func TestCachedDirectoryEntries(t *testing.T) {
	enableEntryCache := func(_ localcluster.Node, file *config.File) { file.Mount.EntryCache = true }
	runCases(t, testcluster.Start(t, testcluster.Options{MountCount: 2, Configure: enableEntryCache}),
		testCachedPathIsNeverStale,
		testRenameOfBusyDirectoryOnAnotherShard,
		testCachedPathObeysChmod,
		testRenamesUnderOneParentOnBothMounts,
		testPausedMountResolvesNoStalePath,
	)
}

// waitUntilPathIsCached repeats a walk until it sends only the LOOKUP of its
// last component.
func (f fixture) waitUntilPathIsCached(t *testing.T, mountIndex int, path string) {
	const walkCount = 20
	waitUntil(t, "the kernel has cached the directories of "+path, func() bool {
		lookupCount := f.countRequests(t, mountIndex, "lookup")
		for range walkCount {
			statPath(t, path)
		}
		return f.countRequests(t, mountIndex, "lookup")-lookupCount == walkCount
	})
}

// resetRecallHistory restarts the second mount, which makes it a new lease holder. A mount acknowledges a recall
// only after the kernel's timeout, so after three recalls a shard leases it no changed directory for 30 s.
func (f fixture) resetRecallHistory(t *testing.T) {
	restartMount(t, f, f.getMountNode(1), unix.SIGTERM)
	waitUntil(t, "the second mount serves", func() bool { return unix.Access(f.b, unix.F_OK) == nil })
}

func testCachedPathIsNeverStale(t *testing.T, f fixture) {
	for index, renamer := range []string{f.a, f.b} {
		runShell(t, f.a, "mkdir -p tool/lib; echo old > tool/lib/module")
		f.waitUntilPathIsCached(t, 1, f.b+"/tool/lib/module")
		movedName := fmt.Sprintf("/moved%d", index)
		require.NoError(t, os.Rename(renamer+"/tool", renamer+movedName))
		// O_PATH sends no request for a cached entry.
		_, err := unix.Open(f.b+"/tool", unix.O_PATH, 0)
		require.ErrorIs(t, err, unix.ENOENT)
		require.ErrorIs(t, unix.Access(f.b+"/tool/lib/module", unix.F_OK), unix.ENOENT)

		// After its own rename, the kernel must not keep the timeout under the new name.
		require.NoError(t, os.Rename(f.a+movedName, f.a+movedName+".again"))
		require.ErrorIs(t, unix.Access(f.b+movedName+"/lib/module", unix.F_OK), unix.ENOENT)
	}
}

// While a rename waits for recalls, lookups get no lease on the entry but keep
// the one on the subdirectory's mode, if that is on another shard.
func testRenameOfBusyDirectoryOnAnotherShard(t *testing.T, f fixture) {
	for round := range 8 {
		f.resetRecallHistory(t)
		// A child of the root is placed on any shard, and stays there when it moves.
		name := fmt.Sprintf("/busy%d", round)
		runShell(t, f.Mounts[0], `mkdir ".$1"; touch ".$1/file"; mv ".$1" "$2"`, name, f.a)
		f.waitUntilPathIsCached(t, 1, f.b+name+"/file")
		requireRenameHidesBusyPath(t, f.b+name+"/file", f.a+name, func(rename func()) { rename() })
	}
}

// requireRenameHidesBusyPath walks path in several threads while injectFault
// runs the rename of directory, and checks each thread's first walk after it.
func requireRenameHidesBusyPath(t *testing.T, path, directory string, injectFault func(rename func())) {
	var isRenamed atomic.Bool
	var group errgroup.Group
	for range 4 {
		group.Go(func() error {
			for !isRenamed.Load() {
				_ = unix.Access(path, unix.F_OK) // Either result is right during the rename.
			}
			if unix.Access(path, unix.F_OK) == nil {
				return fmt.Errorf("%s still resolves", path)
			}
			return nil
		})
	}
	injectFault(func() {
		defer isRenamed.Store(true)
		require.NoError(t, os.Rename(directory, directory+".moved"))
	})
	require.NoError(t, group.Wait())
}

func testCachedPathObeysChmod(t *testing.T, f fixture) {
	requireRoot(t)
	runShell(t, f.a, "mkdir -p home/public/deep; echo content > home/public/deep/file")
	path := f.b + "/home/public/deep/file"
	for _, directory := range []string{f.a, f.b} {
		f.resetRecallHistory(t)
		require.NoError(t, os.Chmod(directory+"/home", 0o755))
		f.waitUntilPathIsCached(t, 1, path)
		require.NoError(t, os.Chmod(directory+"/home", 0o700))
		require.ErrorIs(t, otherUser.open(path, os.O_RDONLY), unix.EACCES)
	}
}

// Each rename holds the parent's kernel lock while it recalls the other mount's
// lease. An entry notification would need that lock.
func testRenamesUnderOneParentOnBothMounts(t *testing.T, f fixture) {
	f.resetRecallHistory(t)
	runShell(t, f.a, "mkdir first second; touch first/file second/file")
	f.waitUntilPathIsCached(t, 0, f.a+"/second/file")
	f.waitUntilPathIsCached(t, 1, f.b+"/first/file")
	var group errgroup.Group
	group.Go(func() error { return os.Rename(f.a+"/first", f.a+"/third") })
	group.Go(func() error { return os.Rename(f.b+"/second", f.b+"/fourth") })
	require.NoError(t, group.Wait())
	require.ErrorIs(t, unix.Access(f.a+"/second/file", unix.F_OK), unix.ENOENT)
	require.ErrorIs(t, unix.Access(f.b+"/first/file", unix.F_OK), unix.ENOENT)
}

func testPausedMountResolvesNoStalePath(t *testing.T, f fixture) {
	for round := range 3 {
		f.resetRecallHistory(t)
		name := fmt.Sprintf("/tool%d", round)
		path := f.b + name + "/lib/module"
		runShell(t, f.a, `mkdir -p ".$1/lib"; touch ".$1/lib/module"`, name)
		f.waitUntilPathIsCached(t, 1, path)
		requireRenameHidesBusyPath(t, path, f.a+name, func(rename func()) { runWhilePaused(t, f, 1, rename) })
	}
}
