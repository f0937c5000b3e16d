package posix

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const projectLimitBytes = 10 * mebibyte

func TestQuotas(t *testing.T) {
	runCases(t, startCluster(t),
		testWriteGivesEDQUOTAndAcceptedBytesAreSaved,
		testRefusedCopyReportsTheAcceptedBytes,
		testConcurrentWritersStayWithinOvershootBound,
		testUnlinkedFileCountsUntilItIsClosed,
		testPreallocationReservesQuota,
		testSmallFilesNeedNoReservationAndShowInStatfs,
	)
}

// createProject returns the paths of a new directory with a limit of projectLimitBytes.
func (f fixture) createProject(t *testing.T) (a, b string) {
	a, b = f.getPaths("project")
	require.NoError(t, os.Mkdir(a, 0o755))
	path := "/" + filepath.Base(filepath.Dir(a)) + "/project"
	f.RequireCommand("quota", "set", path, "--bytes", fmt.Sprint(projectLimitBytes))
	f.RequireCommand("quota", "set", path, "--files", "1000") // It must keep the byte limit.
	return a, b
}

func statFileSystem(t *testing.T, path string) (status unix.Statfs_t) {
	require.NoError(t, unix.Statfs(path, &status))
	return status
}

func testWriteGivesEDQUOTAndAcceptedBytesAreSaved(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	writeBeyondLimit := func(content string) (closeErr error) {
		writer := openFile(t, a+"/file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeString(t, writer, content)
		_, err := writer.WriteString("x")
		require.ErrorIs(t, err, unix.EDQUOT)
		return writer.Close()
	}
	content := makeRandomContent(projectLimitBytes)
	require.NoError(t, writeBeyondLimit(content))
	// A rewrite is credited with the old size, and replaces nothing if it is incomplete.
	require.ErrorIs(t, writeBeyondLimit(string(make([]byte, projectLimitBytes))), unix.EDQUOT)
	requireSameBytes(t, content, loadFile(t, b+"/file"))
	require.ErrorIs(t, unix.Setxattr(a+"/file", "user.note", []byte("x"), 0), unix.EDQUOT)

	// Quota that a deletion frees is available immediately, on any shard.
	for index, previous := 0, a+"/file"; index < 4; index++ {
		directory := fmt.Sprint(b, "/", index)
		require.NoError(t, os.Remove(previous))
		require.NoError(t, os.Mkdir(directory, 0o755))
		previous = directory + "/file"
		saveFile(t, previous, makeRandomContent(projectLimitBytes))
	}
}

func testRefusedCopyReportsTheAcceptedBytes(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	sourcePath, _ := f.getPaths("source")
	content := makeRandomContent(projectLimitBytes + mebibyte)
	saveFile(t, sourcePath, content)
	source, target := openFile(t, sourcePath, os.O_RDONLY), openFile(t, a+"/copy", os.O_WRONLY|os.O_CREATE)
	acceptedBytes := 0
	for {
		count, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, len(content), 0)
		if err != nil {
			require.ErrorIs(t, err, unix.EDQUOT)
			break
		}
		require.Positive(t, count)
		acceptedBytes += count
	}
	require.NoError(t, target.Close())
	requireSameBytes(t, content[:acceptedBytes], loadFile(t, b+"/copy"))
}

func testConcurrentWritersStayWithinOvershootBound(t *testing.T, f fixture) {
	const writerCount = 32
	a, b := f.createProject(t)
	files, acceptedBytes := make([]*os.File, writerCount), make([]int, writerCount)
	for index := range files {
		directory := fmt.Sprint([]string{a, b}[index%2], "/", index)
		require.NoError(t, os.Mkdir(directory, 0o755))
		files[index] = openFile(t, directory+"/output", os.O_WRONLY|os.O_CREATE)
	}
	var writers errgroup.Group
	content := makeRandomContent(64 << 10)
	for index, file := range files {
		writers.Go(func() (err error) {
			for count := 0; err == nil && acceptedBytes[index] <= projectLimitBytes; acceptedBytes[index] += count {
				count, err = file.WriteString(content)
			}
			return err
		})
	}
	require.ErrorIs(t, writers.Wait(), unix.EDQUOT)
	totalBytes := 0
	for index, file := range files {
		require.NoError(t, file.Close())
		require.EqualValues(t, acceptedBytes[index], statPath(t, file.Name()).Size)
		totalBytes += acceptedBytes[index]
	}
	require.LessOrEqual(t, totalBytes, projectLimitBytes+writerCount*projectLimitBytes/1024)
	require.Greater(t, totalBytes, projectLimitBytes/2)
}

func testUnlinkedFileCountsUntilItIsClosed(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	content := makeRandomContent(projectLimitBytes * 2 / 3)
	unlinked := openFile(t, a+"/unlinked", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, os.Remove(unlinked.Name()))
	writeString(t, unlinked, content)
	require.NoError(t, unlinked.Sync())
	_, err := unlinked.WriteString(content)
	require.ErrorIs(t, err, unix.EDQUOT)
	saveOtherFile := func() error { return os.WriteFile(b+"/other", []byte(content), 0o644) }
	require.ErrorIs(t, saveOtherFile(), unix.EDQUOT)
	require.NoError(t, unlinked.Close())
	waitUntil(t, "the quota is free", func() bool { return saveOtherFile() == nil })
}

func testPreallocationReservesQuota(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	sparse := openFile(t, a+"/sparse", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, sparse.Truncate(100*projectLimitBytes))
	require.ErrorIs(t, unix.Fallocate(int(sparse.Fd()), 0, 0, projectLimitBytes+1), unix.EDQUOT)

	matrix, content := openFile(t, a+"/matrix", os.O_RDWR|os.O_CREATE), makeRandomContent(projectLimitBytes)
	require.ErrorIs(t, matrix.Truncate(projectLimitBytes+1), unix.EDQUOT)
	require.NoError(t, matrix.Truncate(projectLimitBytes))
	require.ErrorIs(t, os.WriteFile(b+"/other", make([]byte, mebibyte), 0o644), unix.EDQUOT)
	mapping := mapFile(t, matrix, projectLimitBytes, unix.PROT_READ|unix.PROT_WRITE)
	copy(mapping, content)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireSameBytes(t, content, loadFile(t, b+"/matrix"))
}

func testSmallFilesNeedNoReservationAndShowInStatfs(t *testing.T, f fixture) {
	const fileCount, fileBytes, metric = 8, 8 << 10, "vulcan_client_reservation_calls_total"
	a, b := f.createProject(t)
	callCount := f.readMetric(t, 0, metric)
	for index := range 2 * fileCount {
		appendToFile(t, fmt.Sprint(a, "/", index%fileCount), makeRandomContent(fileBytes/2))
	}
	require.Equal(t, callCount, f.readMetric(t, 0, metric))
	waitUntil(t, "statfs shows the project", func() bool {
		status := statFileSystem(t, b)
		blockBytes := uint64(status.Bsize)
		return status.Blocks*blockBytes == projectLimitBytes && status.Files-status.Ffree == fileCount+1 &&
			status.Bavail*blockBytes == projectLimitBytes-fileCount*fileBytes
	})
}

func TestFullClusterRefusesWritesAndSavesAcceptedBytes(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3,
		MountCount:   2,
		Configure:    func(_ localcluster.Node, file *config.File) { file.Storage.Capacity.Bytes = 64 * mebibyte },
	}))
	a, b := f.getPaths("file")
	content := makeRandomContent(256 << 10)
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, content)
	status := statFileSystem(t, a)
	saveFile(t, a+".filler", makeRandomContent(int(status.Bavail)*int(status.Bsize)+len(content)))
	var err error
	waitUntil(t, "a write is refused", func() bool {
		_, err = writer.WriteAt([]byte(content[:1]), 0)
		return err != nil
	})
	require.ErrorIs(t, err, unix.ENOSPC)
	require.Zero(t, statFileSystem(t, a).Bavail)
	require.NoError(t, writer.Close())
	requireSameBytes(t, content, loadFile(t, b))
	require.Contains(t, f.RunCommand("status").Stdout, "the cluster is full")
}
