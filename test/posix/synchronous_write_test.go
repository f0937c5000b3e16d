package posix

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestSynchronousWriteOfSeveralRequests(t *testing.T) {
	runCases(t, startCluster(t), testSynchronousWriteSavesOneVersion, testRefusedSynchronousWriteSavesItsLength,
		testFailedSynchronousExtensionSavesItsLength, testFailedSynchronousOverwriteKeepsVersion)
}

// The buffer is aligned, so that the last request of a call can be full.
func testSynchronousWriteSavesOneVersion(t *testing.T, f fixture) {
	buffer, err := unix.Mmap(-1, 0, 3*mebibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(buffer)) }()
	copy(buffer, makeRandomContent(len(buffer)))
	countCommits := func() int { return f.readMetric(t, 0, "vulcan_client_commits_total") }
	for name, write := range map[string]func(descriptor int, data []byte, offset int64) (int, error){
		"pwrite": unix.Pwrite,
		"write":  func(descriptor int, data []byte, _ int64) (int, error) { return unix.Write(descriptor, data) },
		"writev": func(descriptor int, data []byte, _ int64) (int, error) {
			return unix.Writev(descriptor, [][]byte{data[:7], data[7:]})
		},
		"pwritev2": func(descriptor int, data []byte, _ int64) (int, error) {
			return unix.Pwritev2(descriptor, [][]byte{data}, -1, 0)
		},
	} {
		for _, accessMode := range []int{os.O_WRONLY, os.O_RDWR} {
			fileName, expected := fmt.Sprint(name, accessMode), ""
			a, b := f.getPaths(fileName)
			oldContent := strings.Repeat("o", 10+len(buffer)+len(buffer[100:])+mebibyte)
			saveFile(t, a, oldContent)
			file := openFile(t, a, accessMode|unix.O_DSYNC)
			for _, data := range [][]byte{buffer[:10], buffer, buffer[100:], buffer[:mebibyte]} {
				previous := countCommits()
				count, err := write(int(file.Fd()), data, int64(len(expected)))
				require.NoError(t, err)
				require.Equal(t, len(data), count)
				expected += string(data)
				requireSameBytes(t, expected+oldContent[len(expected):], loadFile(t, b))
				require.Equal(t, previous+1, countCommits(), "%s of %d bytes", fileName, count)
			}
		}
	}
}

func testRefusedSynchronousWriteSavesItsLength(t *testing.T, f fixture) {
	for _, flags := range []int{0, os.O_APPEND} {
		a, b := newFixture(t, f.Cluster).createProject(t)
		file := openFile(t, a+"/file", os.O_WRONLY|os.O_CREATE|unix.O_DSYNC|flags)
		content := strings.Repeat("x", 2*projectLimitBytes)
		count, err := unix.Write(int(file.Fd()), []byte(content))
		require.NoError(t, err)
		require.Less(t, count, len(content))
		require.Equal(t, count, len(loadFile(t, b+"/file")), "flags %#o", flags)
	}
}

func testFailedSynchronousExtensionSavesItsLength(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/file", "old")
	file, content := openFile(t, a+"/file", os.O_WRONLY|unix.O_DSYNC), makeRandomContent(2*projectLimitBytes)
	count, err := unix.Write(int(file.Fd()), []byte(content))
	require.NoError(t, err)
	require.Less(t, count, len(content))
	requireSameBytes(t, content[:count], loadFile(t, b+"/file"))
}

func testFailedSynchronousOverwriteKeepsVersion(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/file", "old")
	require.NoError(t, os.Truncate(a+"/file", 2*projectLimitBytes))
	file, content := openFile(t, a+"/file", os.O_WRONLY|unix.O_DSYNC), make([]byte, 2*projectLimitBytes)
	copy(content, makeRandomContent(len(content)))
	count, _ := unix.Write(int(file.Fd()), content)
	require.Less(t, count, len(content))
	_, err := unix.Write(int(file.Fd()), content[max(count, 0):])
	require.ErrorIs(t, err, unix.EDQUOT)
	require.ErrorIs(t, file.Close(), unix.EDQUOT)
	requireSameBytes(t, "old"+string(make([]byte, len(content)-len("old"))), loadFile(t, b+"/file"))
	knownbug.ExpectFailure(t, "short-synchronous-write", count > 0, "the call returns a count of unsaved bytes")
}
