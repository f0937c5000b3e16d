package goapi

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
)

var largeLimit = client.QuotaAmount{Bytes: 1 << 30}

func (f *fixture) createSymlinks(directory string, count int) {
	require.NoError(f, f.MkdirAll(f.Context(), f.getPath(directory), 0o755))
	var tasks errgroup.Group
	for index := range count {
		tasks.Go(func() error { return f.Symlink(f.Context(), "target", f.getPath(fmt.Sprint(directory, "/", index))) })
	}
	require.NoError(f, tasks.Wait())
}

// startSequentialSetQuota returns when SetQuota, which visits one inode at a time, has changed inodeCount.
func (f *fixture) startSequentialSetQuota(name string, inodeCount int64) *errgroup.Group {
	sequential, err := client.Connect(f.Context(), client.Options{Parallelism: 1})
	require.NoError(f, err)
	command := new(errgroup.Group)
	command.Go(func() error {
		return errors.Join(sequential.SetQuota(f.Context(), f.getPath(name), largeLimit), sequential.Close())
	})
	require.Eventually(f, func() bool {
		_, err := f.GetProjectID(f.Context(), f.getPath(name))
		return err == nil && getQuotaUsage(f.T, f.Client, f.getPath(name)).Files >= inodeCount
	}, time.Minute, time.Millisecond)
	return command
}

func TestSetQuotaFollowsRenamesAheadOfItsWalk(t *testing.T) {
	const linkCount = 400
	f, ctx := newSerialFixture(t), t.Context()
	f.writeText("project/a/kept", "1")
	f.writeText("project/a/leaving", "22")
	f.createSymlinks("project/m", linkCount)
	f.createSymlinks("project/z/temporary", 0)
	command := f.startSequentialSetQuota("project", 10)
	for _, name := range []string{"kept", "leaving"} {
		require.NoError(t, f.Rename(ctx, f.getPath("project/a/"+name), f.getPath("project/z/temporary/"+name)))
	}
	require.NoError(t, f.Rename(ctx, f.getPath("project/z/temporary/kept"), f.getPath("project/z/kept")))
	if leaving := f.getPath("project/z/temporary/leaving"); f.Rename(ctx, leaving, f.getPath("outside")) != nil {
		require.NoError(t, f.Remove(ctx, leaving), "the walk has ended, so the rename gave EXDEV")
	}
	require.NoError(t, errors.Join(f.Remove(ctx, f.getPath("project/z/temporary")), command.Wait()))
	expected := client.QuotaAmount{Bytes: 1, Files: linkCount + 5}
	require.Equal(t, expected, getQuotaUsage(t, f.Client, f.getPath("project")))
}

func TestSetQuotaFindsFileThatMovesByLinkAndUnlink(t *testing.T) {
	f, ctx := newSerialFixture(t), t.Context()
	f.createSymlinks("project/a", 0)
	f.createSymlinks("project/m", 400)
	f.writeText("project/z/file", "1")
	command, source := f.startSequentialSetQuota("project", 10), f.getPath("project/z/file")
	require.NoError(t, f.Link(ctx, source, f.getPath("project/a/file")))
	require.NoError(t, errors.Join(f.Remove(ctx, source), command.Wait()))
	require.EqualValues(t, 1, getQuotaUsage(t, f.Client, f.getPath("project")).Bytes)
}

func TestOverlappingSetQuotaKeepsNestedProjectWhole(t *testing.T) {
	const linkCount = 400
	f := newSerialFixture(t)
	f.createSymlinks("lab/wheat", linkCount)
	outer := f.startSequentialSetQuota("lab", 3)
	require.NoError(t, errors.Join(f.SetQuota(t.Context(), f.getPath("lab/wheat"), largeLimit), outer.Wait()))
	require.EqualValues(t, 1, getQuotaUsage(t, f.Client, f.getPath("lab")).Files)
	require.EqualValues(t, 1+linkCount, getQuotaUsage(t, f.Client, f.getPath("lab/wheat")).Files)
}

func TestSetQuotaCountsDirectoriesThatAreBeingCreated(t *testing.T) {
	// From the 17th subdirectory on, a mkdir spans two shards.
	const roundCount, jobCount, localDirectoryCount = 12, 16, 18
	f, ctx := newFixture(t), t.Context()
	for round := range roundCount {
		project := f.getPath(fmt.Sprint(round))
		require.NoError(t, f.Mkdir(ctx, project, 0o755))
		var createdCount atomic.Int64
		var isStopped atomic.Bool
		var jobs errgroup.Group
		for job := range jobCount {
			jobs.Go(func() error {
				parent := fmt.Sprint(project, "/", job)
				err := f.Mkdir(ctx, parent, 0o755)
				for err == nil && !isStopped.Load() && createdCount.Load() < 1000 {
					err = f.Mkdir(ctx, fmt.Sprint(parent, "/", createdCount.Add(1)), 0o755)
				}
				return err
			})
		}
		require.Eventually(t, func() bool { return createdCount.Load() > jobCount*localDirectoryCount },
			time.Minute, time.Millisecond)
		err := f.SetQuota(ctx, project, largeLimit)
		isStopped.Store(true)
		require.NoError(t, errors.Join(err, jobs.Wait()))
		require.Equal(t, 1+jobCount+createdCount.Load(), getQuotaUsage(t, f.Client, project).Files)
	}
}

func TestChangeOfLimitTakesNoSharedFile(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.writeText("reference", "ACGT")
	f.writeText("project/own", "1")
	require.NoError(t, f.SetQuota(ctx, f.getPath("project"), client.QuotaAmount{Bytes: 2}))
	require.NoError(t, f.Link(ctx, f.getPath("reference"), f.getPath("project/reference")))
	require.NoError(t, f.SetQuota(ctx, f.getPath("project"), client.QuotaAmount{Bytes: 3}))
	require.EqualValues(t, 1, getQuotaUsage(t, f.Client, f.getPath("project")).Bytes)
}

func TestProjectWithoutLimitIsListed(t *testing.T) {
	f := newFixture(t)
	f.writeText("project/file", "ACGT")
	require.NoError(t, f.SetQuota(t.Context(), f.getPath("project"), client.QuotaAmount{}))
	require.Equal(t, client.QuotaAmount{Bytes: 4, Files: 2}, getQuotaUsage(t, f.Client, f.getPath("project")))
}
