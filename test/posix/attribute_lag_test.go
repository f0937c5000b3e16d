package posix

import (
	"io"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestOpenFilesWithoutLeases(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure:  func(_ localcluster.Node, file *config.File) { file.Meta.LeaseDuration = new(config.Duration) },
	})
	runCases(t, cluster, testReaderSeesEachAppendAtOnce, testFstatSeesEachChmodAtOnce, testSendfileAfterAppend,
		testSeekToEndWithAMappedLastPage, testMappingHasTheSizeOfEachStat)
}

// TestUninspectedReadersWithoutLeases uses mounts that may not trace their callers, as under ptrace_scope 1.
func TestUninspectedReadersWithoutLeases(t *testing.T) {
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
	})
	for _, node := range cluster.ListNodes(localcluster.RoleMeta) {
		file, err := config.Load(cluster.GetConfigPath(node))
		require.NoError(t, err)
		file.Meta.LeaseDuration = new(config.Duration)
		require.NoError(t, file.Save(cluster.GetConfigPath(node)))
	}
	prefixMountCommands(t, cluster, "setpriv", "--bounding-set", "-sys_ptrace", "--inh-caps", "-sys_ptrace")
	cluster.StartStoppedNodes()
	runCases(t, cluster, testMappingHasTheSizeOfEachStat, testSharedReaderSeesEachAppendAtOnce,
		testUninspectedReadWithAMappedLastPage)
}

func testSharedReaderSeesEachAppendAtOnce(t *testing.T, f fixture) {
	f.markShared(t)
	testReaderSeesEachAppendAtOnce(t, f)
}

func testMappingHasTheSizeOfEachStat(t *testing.T, f fixture) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for _, prefix := range []string{"plain", "shared"} {
		if prefix == "shared" {
			f.markShared(t)
		}
		for name, getStatus := range map[string]func(*os.File) unix.Stat_t{
			"stat":  func(file *os.File) unix.Stat_t { return statPath(t, file.Name()) },
			"fstat": func(file *os.File) unix.Stat_t { return statFile(t, file) },
		} {
			a, b := f.getPaths(prefix + "-" + name)
			content, line := "first", strings.Repeat("x", 500)
			saveFile(t, b, content)
			reader := openFile(t, a, os.O_RDONLY)
			mapping := mapFile(t, reader, len(content)+repetitionCount*len(line), unix.PROT_READ)
			for range repetitionCount {
				require.EqualValues(t, len(content), getStatus(reader).Size, a)
				requireSameBytes(t, content, string(mapping[:len(content)]))
				appendToFile(t, b, line)
				content += line
			}
		}
	}
}

func testUninspectedReadWithAMappedLastPage(t *testing.T, f fixture) {
	isMissed := missesAppendWithAMappedLastPage(t, f, func(file *os.File) int {
		count, err := unix.Pread(int(file.Fd()), make([]byte, 100), 0)
		require.NoError(t, err)
		return count
	})
	knownbug.ExpectFailure(t, "kernels-5", isMissed, "read missed a saved append")
}

func testReaderSeesEachAppendAtOnce(t *testing.T, f fixture) {
	for name, getSize := range map[string]func(*os.File) int{
		"read":     func(file *os.File) int { return len(readWholeFile(t, file)) },
		"fstat":    func(file *os.File) int { return int(statFile(t, file).Size) },
		"SEEK_END": func(file *os.File) int { return seekFile(t, file, io.SeekEnd) },
	} {
		a, b := f.getPaths(name)
		saveFile(t, b, "")
		reader := openFile(t, a, os.O_RDONLY)
		for size := range repetitionCount {
			require.Equal(t, size, getSize(reader), name)
			statPath(t, a)
			appendToFile(t, b, "x")
		}
	}
}

func testFstatSeesEachChmodAtOnce(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "content")
	for _, flags := range []int{os.O_RDONLY, os.O_RDWR, os.O_WRONLY | os.O_TRUNC} {
		file := openFile(t, a, flags)
		for mode := range uint32(repetitionCount) {
			require.NoError(t, unix.Chmod(b, 0o600|mode))
			require.Equal(t, 0o600|mode, statFile(t, file).Mode&0o777, "open flags %#x", flags)
		}
	}
}

// At the kernel's size, sendfile returns 0 without a request.
func testSendfileAfterAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "")
	reader, missCount := openFile(t, a, os.O_RDONLY), 0
	for size := 1; size <= 3 || missCount == 0 && size <= repetitionCount; size++ {
		appendToFile(t, b, "x")
		waitUntil(t, "sendfile returns the append", func() bool {
			content := copyCalls["sendfile"](t, reader, 0)
			require.Contains(t, []string{strings.Repeat("x", size-1), strings.Repeat("x", size)}, content)
			missCount += size - len(content)
			return len(content) == size
		})
	}
	if !systemcall.IsKernelAtLeast(6, 5) { // sendfile then uses the path of read, which refreshes the size.
		require.Zero(t, missCount)
		return
	}
	knownbug.ExpectFailure(t, "copy-without-lease", missCount > 0, "sendfile missed a saved append")
}

func testSeekToEndWithAMappedLastPage(t *testing.T, f fixture) {
	isMissed := missesAppendWithAMappedLastPage(t, f, func(file *os.File) int { return seekFile(t, file, io.SeekEnd) })
	knownbug.ExpectFailure(t, "reads-3", isMissed, "SEEK_END missed a saved append")
}

func missesAppendWithAMappedLastPage(t *testing.T, f fixture, getSize func(*os.File) int) (isMissed bool) {
	// A poll between the append and the call hides the symptom.
	for round := 0; round < repetitionCount && !isMissed; round++ {
		a, b := f.getPaths(strconv.Itoa(round))
		saveFile(t, b, "first")
		reader := openFile(t, a, os.O_RDONLY)
		require.Equal(t, "first", string(mapFile(t, reader, len("first"), unix.PROT_READ)))
		appendToFile(t, b, "next")
		size := getSize(reader)
		require.Contains(t, []int{len("first"), len("firstnext")}, size)
		isMissed = size == len("first")
	}
	return isMissed
}
