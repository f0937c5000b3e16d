package posix

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

var oldAccessTime = time.Now().Add(-60 * 24 * time.Hour).Truncate(time.Second)

func TestAccessTimes(t *testing.T) {
	runCases(t, testcluster.Start(t, testcluster.Options{MountCount: 2}),
		testEveryKindOfReadAdvancesAtimeOnAllMounts,
		testFstatShowsAtimeOfCachedRead,
		testAtimeAdvancesOncePerChange,
		testProgramsPreserveAtimeOfUncachedFile,
		testAtimeThatProgramSetsAfterReadStays,
		testUnmountReportsOnlyReadsThatCount,
	)
}

func setOldTimes(t *testing.T, path string) {
	old := unix.NsecToTimespec(oldAccessTime.UnixNano())
	require.NoError(t, unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{old, old}, unix.AT_SYMLINK_NOFOLLOW))
}

func hasOldAccessTime(t *testing.T, path string) bool {
	var status unix.Stat_t
	require.NoError(t, unix.Lstat(path, &status))
	return status.Atim.Sec == oldAccessTime.Unix()
}

func testEveryKindOfReadAdvancesAtimeOnAllMounts(t *testing.T, f fixture) {
	runShell(t, f.a, "echo data > read; echo data > mapping; cp /bin/true program; mkdir directory; ln -s read link")
	for name, read := range map[string]func(path string) error{
		"read": func(path string) error { _, err := os.ReadFile(path); return err },
		"mapping": func(path string) error {
			require.Equal(t, "data", string(mapFile(t, openFile(t, path, os.O_RDONLY), 4, unix.PROT_READ)))
			return nil
		},
		"program":   func(path string) error { return exec.Command(path).Run() },
		"directory": func(path string) error { _, err := os.ReadDir(path); return err },
		"link":      func(path string) error { _, err := os.Readlink(path); return err },
	} {
		a, b := f.getPaths(name)
		if name != "link" {
			require.NoError(t, read(b)) // The second read then uses the page cache.
		}
		setOldTimes(t, a)
		before := statPath(t, a)
		require.True(t, hasOldAccessTime(t, b), name)
		require.NoError(t, read(b))
		require.False(t, hasOldAccessTime(t, b), name)
		// The polls keep extending a lease that has the old atime.
		waitUntil(t, "the other mount shows the atime of "+name, func() bool { return !hasOldAccessTime(t, a) })
		after := statPath(t, a)
		after.Atim = before.Atim
		require.Equal(t, before, after, name)
	}
}

func testFstatShowsAtimeOfCachedRead(t *testing.T, f fixture) {
	for name, fillCache := range map[string]func(path string){
		"uncached": func(string) {},
		"read":     func(path string) { loadFile(t, path) },
		"updater":  func(string) { runShell(t, f.a, "cat <> updater") },
		"write":    func(string) { runShell(t, f.a, "head -c 8192 /dev/urandom 1<> write") },
	} {
		a, _ := f.getPaths(name)
		saveFile(t, a, "data")
		fillCache(a)
		setOldTimes(t, a)
		reader := openFile(t, a, os.O_RDONLY)
		_, err := reader.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Greater(t, statFile(t, reader).Atim.Sec, oldAccessTime.Unix(), name)
	}
}

// These programs call fstat between their open and their first read, or open a file without reading it.
func testProgramsPreserveAtimeOfUncachedFile(t *testing.T, f fixture) {
	for _, name := range []string{"archived", "compressed", "copied"} {
		a, _ := f.getPaths(name)
		saveFile(t, a, "data")
		setOldTimes(t, a)
	}
	runShell(t, f.b, "tar --atime-preserve -cf archive archived; gzip compressed; : < compressed.gz; cp copied copy")
	for name, expected := range map[string]bool{"archived": true, "compressed.gz": true, "copied": false} {
		_, b := f.getPaths(name)
		require.Equal(t, expected, hasOldAccessTime(t, b), name)
	}
}

func testAtimeAdvancesOncePerChange(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	for range 2 {
		saveFile(t, a, "data")
		require.Equal(t, statPath(t, b).Atim, statFile(t, openFile(t, b, os.O_RDONLY)).Atim, "an open without a read")
		loadFile(t, b)
		status := statPath(t, b)
		require.Greater(t, status.Atim.Nano(), status.Ctim.Nano())
		loadFile(t, b)
		require.Equal(t, status.Atim, statPath(t, b).Atim)
	}
}

// flushAccessTimes restarts a mount, which reports its remaining reads and forgets them.
func flushAccessTimes(t *testing.T, f fixture, index int) {
	require.NoError(t, f.Down([]localcluster.Node{f.getMountNode(index)}))
	f.StartStoppedNodes()
}

func testAtimeThatProgramSetsAfterReadStays(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "data")
	loadFile(t, b)
	setOldTimes(t, a)
	require.True(t, hasOldAccessTime(t, b))
	flushAccessTimes(t, f, 1)
	require.True(t, hasOldAccessTime(t, b))
}

func testUnmountReportsOnlyReadsThatCount(t *testing.T, f fixture) {
	flagsByName := map[string]int{"read": os.O_RDONLY, "noatime": unix.O_NOATIME, "write": os.O_WRONLY}
	for name, flags := range flagsByName {
		a, b := f.getPaths(name)
		saveFile(t, a, "data")
		setOldTimes(t, a)
		file := openFile(t, b, flags)
		if flags != os.O_WRONLY {
			readWholeFile(t, file)
		}
		require.NoError(t, file.Close())
	}
	flushAccessTimes(t, f, 1)
	for name := range flagsByName {
		_, b := f.getPaths(name)
		require.Equal(t, name != "read", hasOldAccessTime(t, b), name)
	}
}

func TestMountFlagsDisableAccessTimes(t *testing.T) {
	requireRoot(t)
	var mountCount int
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		MountCount: 4,
		Configure: func(node localcluster.Node, file *config.File) {
			if node.Role == localcluster.RoleMount {
				file.Mount.ReadOnly, file.Mount.NoAccessTimes = mountCount == 1, mountCount == 2
				mountCount++
			}
		},
	}))
	require.NoError(t, unix.Mount("", f.Mounts[3], "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOATIME, ""))
	saveFile(t, f.Mounts[0]+"/file", "data")
	setOldTimes(t, f.Mounts[0]+"/file")
	for index := 1; index < len(f.Mounts); index++ {
		path := f.Mounts[index] + "/file"
		loadFile(t, path)
		if index == 3 {
			waitUntil(t, "the mount has noticed the remount", func() bool { return hasOldAccessTime(t, path) })
		}
		require.True(t, hasOldAccessTime(t, path), index)
		flushAccessTimes(t, f, index)
		require.True(t, hasOldAccessTime(t, path), index)
	}
}
