package posix

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestNamespace(t *testing.T) {
	runCases(t, startCluster(t),
		testSavesAreVisibleInOrder,
		testLoserOfCreateRaceOpensWinner,
		testReplacedNameNeverDisappears,
		testOnlyOneRenameClaimsAFile,
		testLoserOfExclusiveRenameFindsNoSource,
		testRepeatedExclusiveRenameFindsItsSource,
		testMovedDirectoriesNeverGiveESTALE,
		testWorkingDirectorySurvivesRenames,
		testStatOfDirectoryIsCurrent,
		testRenameFlags,
		testDirectoryCannotMoveIntoItself,
		testEveryFileTypeAndStableInodeNumbers,
		testFIFOAndSocketCarryData,
		testListingSurvivesChanges,
		testLimitsGivePOSIXErrors,
		testExtendedAttributes,
		testStatfsIsPlausible,
	)
}

func testSavesAreVisibleInOrder(t *testing.T, f fixture) {
	const outputCount = 20
	var group errgroup.Group
	group.Go(func() error {
		for index := range outputCount {
			if err := os.WriteFile(fmt.Sprintf("%s/%d.bam", f.a, index), []byte("data"), 0o644); err != nil {
				return err
			}
		}
		return os.WriteFile(f.a+"/.exitcode", []byte("0"), 0o644)
	})
	waitUntil(t, ".exitcode exists", func() bool {
		_, err := os.ReadDir(f.b)
		require.NoError(t, err)
		return unix.Access(f.b+"/.exitcode", unix.F_OK) == nil
	})
	outputs, err := filepath.Glob(f.b + "/*.bam")
	require.NoError(t, err)
	require.Len(t, outputs, outputCount)
	for _, output := range outputs {
		require.Equal(t, "data", loadFile(t, output))
	}
	require.NoError(t, group.Wait())
}

func testLoserOfCreateRaceOpensWinner(t *testing.T, f fixture) {
	for round := range 50 {
		var group errgroup.Group
		for _, directory := range []string{f.a, f.b} {
			group.Go(func() error {
				return os.WriteFile(fmt.Sprintf("%s/%d", directory, round), []byte("same"), 0o644)
			})
		}
		require.NoError(t, group.Wait())
		require.Equal(t, "same", loadFile(t, fmt.Sprintf("%s/%d", f.a, round)))
	}
}

func testReplacedNameNeverDisappears(t *testing.T, f fixture) {
	a, b := f.getPaths("current")
	saveFile(t, a, "value")
	var group errgroup.Group
	group.Go(func() (err error) {
		for round := 0; round < 100 && err == nil; round++ {
			if err = os.WriteFile(a+".new", []byte("value"), 0o644); err == nil {
				err = os.Rename(a+".new", a)
			}
		}
		return err
	})
	for range 300 {
		require.Equal(t, "value", loadFile(t, a))
		require.Equal(t, "value", loadFile(t, b))
	}
	require.NoError(t, group.Wait())
}

func testOnlyOneRenameClaimsAFile(t *testing.T, f fixture) {
	for round := range 150 {
		name := fmt.Sprintf("/task%d", round)
		if round%2 == 0 {
			saveFile(t, f.a+name, "")
		} else {
			require.NoError(t, os.Symlink("target", f.a+name))
		}
		results := make(chan error)
		for index, directory := range []string{f.a, f.b} {
			go func() {
				time.Sleep(time.Duration(index*round) * 10 * time.Microsecond)
				results <- unix.Rename(directory+name, directory+name+".claimed")
			}()
		}
		require.ElementsMatch(t, []error{nil, unix.ENOENT}, []error{<-results, <-results})
	}
}

// The source and the destination never exist at once, so EEXIST is wrong.
func testLoserOfExclusiveRenameFindsNoSource(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir queue claimed")
	queues := []*os.File{openFile(t, f.a+"/queue", os.O_RDONLY), openFile(t, f.b+"/queue", os.O_RDONLY)}
	for round := range 300 {
		source, destination := fmt.Sprint("/queue/task", round), fmt.Sprint("/claimed/task", round)
		if round%2 == 0 {
			destination = source + ".claimed"
		}
		switch round % 3 {
		case 0:
			saveFile(t, f.a+source, "")
		case 1:
			require.NoError(t, os.Symlink("target", f.a+source))
		default:
			require.NoError(t, os.Mkdir(f.a+source, 0o755))
		}
		results := make(chan error)
		for index, directory := range []string{f.a, f.b} {
			descriptor, sourcePath := unix.AT_FDCWD, directory+source
			if round%4 == 3 {
				descriptor, sourcePath = int(queues[index].Fd()), filepath.Base(source)
			}
			go func() {
				time.Sleep(time.Duration(index*round) * 10 * time.Microsecond)
				results <- unix.Renameat2(descriptor, sourcePath, unix.AT_FDCWD,
					directory+destination, unix.RENAME_NOREPLACE)
			}()
		}
		require.ElementsMatch(t, []error{nil, unix.ENOENT}, []error{<-results, <-results}, "round %d", round)
	}
}

// The source's directory has the name of the mount point, and the destination's
// path needs no LOOKUP, so the source's LOOKUP resembles that of the destination.
func testRepeatedExclusiveRenameFindsItsSource(t *testing.T, f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sourceDirectory := filepath.Join(f.a, filepath.Base(f.Mounts[0]))
	require.NoError(t, os.Mkdir(sourceDirectory, 0o755))
	descriptor := int(openFile(t, sourceDirectory, os.O_RDONLY).Fd())
	renameSource := func() error {
		return unix.Renameat2(descriptor, "result", unix.AT_FDCWD, f.Mounts[0]+"/result", unix.RENAME_NOREPLACE)
	}
	saveFile(t, f.Mounts[1]+"/result", "")
	for range 10 {
		saveFile(t, sourceDirectory+"/result", "")
		require.ErrorIs(t, renameSource(), unix.EEXIST)
		require.NoError(t, os.Remove(f.Mounts[1]+"/result"))
		require.NoError(t, renameSource())
	}
}

// A rename holds the kernel's rename lock while it looks up its source.
func testMovedDirectoriesNeverGiveESTALE(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir -p 0/moving 1 2")
	for round := range 20 {
		directory := []string{f.a, f.b}[round%2]
		require.NoError(t, unix.Rename(fmt.Sprintf("%s/%d/moving", directory, round%3),
			fmt.Sprintf("%s/%d/moving", directory, (round+1)%3)))
		openFile(t, fmt.Sprintf("%s/%d/moving", directory, (round+1)%3), os.O_RDONLY)
	}
}

func testWorkingDirectorySurvivesRenames(t *testing.T, f fixture) {
	output := runShell(t, f.a, `mkdir first; cd first; mv "$0/first" "$0/second"; ls "$0/second"; /bin/pwd
		mv "$1/second" "$1/third"; ls "$0/third"; echo content > file; cat "$1/third/file"`, f.b)
	require.Equal(t, f.a+"/second\ncontent\n", output)
}

func testStatOfDirectoryIsCurrent(t *testing.T, f fixture) {
	for index := range 20 {
		before := statPath(t, f.b)
		require.NoError(t, os.Mkdir(fmt.Sprintf("%s/%d", f.a, index), 0o755))
		after := statPath(t, f.b)
		require.Equal(t, before.Nlink+1, after.Nlink)
		require.Greater(t, after.Mtim.Nano(), before.Mtim.Nano())
	}
}

func testRenameFlags(t *testing.T, f fixture) {
	require.NoError(t, os.Mkdir(f.a+"/directory", 0o755))
	first, second := f.a+"/first", f.a+"/directory/second"
	saveFile(t, first, "1")
	saveFile(t, second, "2")
	require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_NOREPLACE), unix.EEXIST)
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE))
	require.Equal(t, "21", runShell(t, f.b, "cat first directory/second"))
	require.Equal(t, "21", runShell(t, f.a, "cat first directory/second"))

	// mv first tries RENAME_NOREPLACE onto the directory, which must keep its dentry.
	require.Equal(t, f.a+"/directory\n",
		runShell(t, f.a, `cd directory; mv "$0/first" "$0/directory"; readlink /proc/self/cwd`))
}

func testDirectoryCannotMoveIntoItself(t *testing.T, f fixture) {
	require.NoError(t, os.MkdirAll(f.a+"/outer/inner", 0o755))
	require.ErrorIs(t, unix.Rename(f.b+"/outer", f.b+"/outer/inner/outer"), unix.EINVAL)
	require.ErrorIs(t, unix.Rmdir(f.b+"/outer"), unix.ENOTEMPTY)
}

// readEntries returns the raw entries of a directory by name.
func readEntries(t *testing.T, path string) map[string]fuse.DirEntry {
	directory := openFile(t, path, os.O_RDONLY)
	entries := make(map[string]fuse.DirEntry)
	for buffer := make([]byte, 4096); ; {
		size, err := unix.Getdents(int(directory.Fd()), buffer)
		require.NoError(t, err)
		if size == 0 {
			return entries
		}
		for offset := 0; offset < size; {
			var entry fuse.DirEntry
			offset += entry.Parse(buffer[offset:size])
			entries[entry.Name] = entry
		}
	}
}

func testEveryFileTypeAndStableInodeNumbers(t *testing.T, f fixture) {
	runShell(t, f.a, "echo 1 > file; mkdir directory; ln -s file symlink; mkfifo fifo")
	require.NoError(t, unix.Mknod(f.a+"/socket", unix.S_IFSOCK|0o644, 0))
	entries := readEntries(t, f.b)
	require.Len(t, entries, 7)
	for name, entry := range entries {
		status := statPath(t, f.a+"/"+name)
		require.Equal(t, status.Ino, entry.Ino, name)
		require.Equal(t, status.Mode&unix.S_IFMT, entry.Mode, name)
	}
	runShell(t, f.a, "echo 2 > file; mv file directory/moved")
	require.Equal(t, entries["file"].Ino, statPath(t, f.b+"/directory/moved").Ino)
}

func testFIFOAndSocketCarryData(t *testing.T, f fixture) {
	require.Equal(t, "reads\n", runShell(t, f.a, "mkfifo fifo; echo reads > fifo & cat fifo"))
	listener, err := net.Listen("unix", f.a+"/socket")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("unix", f.a+"/socket")
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

// The directory spans several pages, and loses entries while it is listed.
func testListingSurvivesChanges(t *testing.T, f fixture) {
	const entryCount = 1200
	getName := func(index int) string { return fmt.Sprintf("%04d", index) }
	for index := range entryCount {
		require.NoError(t, unix.Mkfifo(filepath.Join(f.a, getName(index)), 0o644))
	}
	directory := openFile(t, f.b, os.O_RDONLY)
	names, err := directory.Readdirnames(100)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, os.Remove(filepath.Join(f.a, name)))
	}
	rest, err := directory.Readdirnames(-1)
	require.NoError(t, err)
	names = append(names, rest...)
	require.Len(t, names, entryCount)
	for index, name := range names {
		require.Equal(t, getName(index), name)
	}
}

func testLimitsGivePOSIXErrors(t *testing.T, f fixture) {
	saveFile(t, filepath.Join(f.a, strings.Repeat("n", 255)), "")
	saveFile(t, f.a+"/\xff\n not UTF-8", "")
	_, err := os.Create(filepath.Join(f.a, strings.Repeat("n", 256)))
	require.ErrorIs(t, err, unix.ENAMETOOLONG)
	require.NoError(t, os.Symlink(strings.Repeat("t", 4095), f.a+"/symlink"))
	target, err := os.Readlink(f.b + "/symlink")
	require.NoError(t, err)
	require.Len(t, target, 4095)

	const maxFileSize = 1 << 50
	file := openFile(t, f.a+"/huge", os.O_RDWR|os.O_CREATE)
	writeStringAt(t, file, "z", maxFileSize-1)
	_, err = file.WriteAt([]byte("z"), maxFileSize)
	require.ErrorIs(t, err, unix.EFBIG)
	require.ErrorIs(t, file.Truncate(maxFileSize+1), unix.EFBIG)
	require.NoError(t, file.Close())
	require.Equal(t, "z", runShell(t, f.b, "tail -c 1 huge"))
}

func testExtendedAttributes(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "")
	require.NoError(t, unix.Setxattr(a, "user.md5", []byte("sum"), unix.XATTR_CREATE))
	require.ErrorIs(t, unix.Setxattr(b, "user.md5", nil, unix.XATTR_CREATE), unix.EEXIST)
	require.ErrorIs(t, unix.Setxattr(b, "unknown.name", nil, 0), unix.ENOTSUP)
	saveFile(t, a, "a new version keeps them")
	buffer := make([]byte, 100)
	size, err := unix.Getxattr(b, "user.md5", buffer)
	require.NoError(t, err)
	require.Equal(t, "sum", string(buffer[:size]))
	_, err = unix.Getxattr(b, "user.md5", buffer[:2])
	require.ErrorIs(t, err, unix.ERANGE)
	require.NoError(t, unix.Removexattr(b, "user.md5"))
	_, err = unix.Getxattr(a, "user.md5", buffer)
	require.ErrorIs(t, err, unix.ENODATA)
}

func testStatfsIsPlausible(t *testing.T, f fixture) {
	var status unix.Statfs_t
	waitUntil(t, "the storage nodes have reported", func() bool {
		require.NoError(t, unix.Statfs(f.a, &status))
		return status.Bavail > 0
	})
	require.LessOrEqual(t, status.Bavail, status.Bfree)
	require.LessOrEqual(t, status.Bfree, status.Blocks)
	require.EqualValues(t, 255, status.Namelen)
	require.EqualValues(t, unix.ST_NOSUID|unix.ST_NODEV, status.Flags&(unix.ST_NOSUID|unix.ST_NODEV))
}
