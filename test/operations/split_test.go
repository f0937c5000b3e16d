package operations

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// sumMetaMetric returns the sum of one series over the metadata nodes.
func (f fixture) sumMetaMetric(series string) (sum float64) {
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`)
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		match := pattern.FindStringSubmatch(testcluster.ScrapeMetrics(f.t, node))
		require.NotNil(f.t, match, "%s has no series %s", node.Name, series)
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(f.t, err)
		sum += value
	}
	return sum
}

// runForEachIndex calls task concurrently for the indexes in [start, end).
func runForEachIndex(t *testing.T, start, end int, task func(index int) error) {
	var tasks errgroup.Group
	tasks.SetLimit(128)
	for index := start; index < end; index++ {
		tasks.Go(func() error { return task(index) })
	}
	require.NoError(t, tasks.Wait())
}

// growUntilSplit creates directory, and adds the symbolic links link0, link1 and so on from
// two sessions, until the partitions have some of them.
func (f fixture) growUntilSplit(directory string) (linkCount int) {
	const batchSize, maxLinkCount = 256, 60000
	sessions := []*client.Client{f.Connect(f.t), f.Connect(f.t)}
	defer sessions[0].Close()
	defer sessions[1].Close()
	require.NoError(f.t, sessions[0].Mkdir(f.t.Context(), directory, 0o755))
	for isSplit := false; !isSplit; linkCount += batchSize {
		require.Less(f.t, linkCount, maxLinkCount, "the directory was not split")
		isSplit = f.sumMetaMetric("vulcan_meta_directory_splits_total") > 0
		runForEachIndex(f.t, linkCount, linkCount+batchSize, func(index int) error {
			return sessions[index%2].Symlink(f.t.Context(), "target", fmt.Sprintf("%s/link%d", directory, index))
		})
	}
	return linkCount
}

func TestSplitDirectory(t *testing.T) {
	t.Parallel()
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}), t: t}
	api, run, otherRun := f.Connect(t), f.Mounts[0]+"/run", f.Mounts[1]+"/run"
	linkCount := f.growUntilSplit("/run")
	getStat := func(path string) (stat syscall.Stat_t) {
		require.NoError(t, syscall.Lstat(path, &stat))
		return stat
	}
	requireEntryCount := func(expected int) {
		entries, err := os.ReadDir(otherRun)
		require.NoError(t, err)
		require.Equal(t, expected, len(entries))
	}

	// A repeated listing reads no page, and has the changes that precede its first read.
	const pageReads = `vulcan_meta_shard_call_seconds_count{method="read_directory"}`
	const subdirectoryCount = 12
	requireEntryCount(linkCount)
	requireEntryCount(linkCount)
	opened, err := os.Open(otherRun)
	require.NoError(t, err)
	require.NoError(t, os.Chown(run, 0, 77))
	require.NoError(t, os.Chmod(run, 0o775|os.ModeSetgid))
	for index := range subdirectoryCount {
		require.NoError(t, os.Mkdir(fmt.Sprint(run, "/new", index), 0o755))
		require.NoError(t, os.Rename(fmt.Sprint(run, "/new", index), fmt.Sprint(run, "/job", index)))
		require.EqualValues(t, 77, getStat(fmt.Sprint(otherRun, "/job", index)).Gid)
	}
	names, err := opened.Readdirnames(-1)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.Equal(t, linkCount+subdirectoryCount, len(names))
	// A change of leader makes one listing read pages.
	require.Eventually(t, func() bool {
		pageReadCount := f.sumMetaMetric(pageReads)
		requireEntryCount(linkCount + subdirectoryCount)
		return f.sumMetaMetric(pageReads) == pageReadCount
	}, time.Minute, time.Millisecond)

	// The attributes cover all partitions.
	require.EqualValues(t, 1, getStat(otherRun).Nlink)
	require.NoError(t, os.Chtimes(run, time.Time{}, time.Unix(1000, 0)))
	require.EqualValues(t, 1000, getStat(otherRun).Mtim.Sec)
	require.NoError(t, os.WriteFile(run+"/result", []byte("ACGT"), 0o644))
	info, err := api.Stat(t.Context(), "/run")
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), info.ModTime(), time.Hour)
	require.ErrorIs(t, api.Rename(t.Context(), "/run", "/run/job0/run"), syscall.EINVAL)

	// The partitions follow a change of project, and do not count as inodes.
	inodeCount := 1 + linkCount + subdirectoryCount + 1
	f.RequireCommand("quota", "set", "/run", "--files", "1000000")
	require.NoError(t, os.Symlink("target", fmt.Sprint(run, "/link", linkCount)))
	linkCount++
	quotas, err := api.ListQuotas(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, inodeCount+1, quotas[0].Usage.Files)
	f.RequireCommand("fsck")

	// History has the entries of the directory and of its partitions.
	beforeRemoval := time.Now().Format(time.RFC3339Nano)
	runForEachIndex(t, 0, linkCount, func(index int) error {
		return api.Remove(t.Context(), fmt.Sprint("/run/link", index))
	})
	requireEntryCount(subdirectoryCount + 1)
	require.ErrorIs(t, syscall.Rmdir(run), syscall.ENOTEMPTY)
	require.NoError(t, os.RemoveAll(otherRun))
	require.NoDirExists(t, run)
	f.RequireCommand("fsck")
	f.RequireCommand("restore", "/run", "--at", beforeRemoval)
	requireEntryCount(linkCount + subdirectoryCount + 1)
}

// Setting the mtime clears those of the partitions, which must not uncover the previous explicit mtime.
func TestStatOfSplitDirectoryNeverHasReplacedMtime(t *testing.T) {
	t.Parallel()
	const roundCount, readerCount = 40, 8
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{StorageCount: 3}), t: t}
	f.growUntilSplit("/run")
	ctx, writer, reader := t.Context(), f.Connect(t), f.Connect(t)
	var replacedSeconds atomic.Int64
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			for replaced := int64(0); replaced < roundCount; replaced = replacedSeconds.Load() {
				info, err := reader.Stat(ctx, "/run")
				if err != nil {
					return err
				}
				if seconds := info.ModTime().Unix(); seconds <= replaced {
					return fmt.Errorf("stat returned mtime %d after a create had replaced mtime %d", seconds, replaced)
				}
			}
			return nil
		})
	}
	for seconds := int64(1); seconds <= roundCount; seconds++ {
		require.NoError(t, writer.Chtimes(ctx, "/run", time.Time{}, time.Unix(seconds, 0)))
		require.NoError(t, writer.Symlink(ctx, "target", fmt.Sprint("/run/added", seconds)))
		replacedSeconds.Store(seconds)
	}
	require.NoError(t, readers.Wait())
}

func TestBackupRestoresSplitDirectory(t *testing.T) {
	f := startFixture(t, 3)
	linkCount := f.growUntilSplit("/run")
	path, _ := f.createBackup()
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	api := f.Connect(t)
	entries, err := api.ReadDir(t.Context(), "/run")
	require.NoError(t, err)
	require.Equal(t, linkCount, len(entries))
	require.NoError(t, api.RemoveAll(t.Context(), "/run"))
	f.collectGarbage("--retention", "0s")
	f.RequireCommand("fsck")
}
