package posix

import (
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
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
		testSeekToEndWithAMappedLastPage)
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
	knownbug.ExpectFailure(t, "copy-without-lease", missCount > 0, "sendfile missed a saved append")
}

func testSeekToEndWithAMappedLastPage(t *testing.T, f fixture) {
	isMissed := false
	// A poll between the append and the seek hides the symptom.
	for round := 0; round < repetitionCount && !isMissed; round++ {
		a, b := f.getPaths(strconv.Itoa(round))
		saveFile(t, b, "first")
		reader := openFile(t, a, os.O_RDONLY)
		require.Equal(t, "first", string(mapFile(t, reader, len("first"), unix.PROT_READ)))
		appendToFile(t, b, "next")
		size := seekFile(t, reader, io.SeekEnd)
		require.Contains(t, []int{len("first"), len("firstnext")}, size)
		isMissed = size == len("first")
	}
	knownbug.ExpectFailure(t, "reads-3", isMissed, "SEEK_END missed a saved append")
}
