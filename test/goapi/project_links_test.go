package goapi

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
)

func TestRepeatedSetQuotaTakesSharedFiles(t *testing.T) {
	f, ctx := newSerialFixture(t), t.Context()
	project := f.getPath("project")
	f.createSymlinks("project/m", 400)
	f.writeText("project/z/file", "1")
	require.NoError(t, f.Link(ctx, f.getPath("project/z/file"), f.getPath("copy")))
	sequential, err := client.Connect(ctx, client.Options{Parallelism: 1})
	require.NoError(t, err)
	defer sequential.Close()
	commandCtx, interrupt := context.WithCancel(ctx)
	var command errgroup.Group
	command.Go(func() error { return sequential.SetQuota(commandCtx, project, client.QuotaAmount{Bytes: 1 << 20}) })
	require.Eventually(t, func() bool {
		_, err := f.GetProjectID(ctx, project)
		return err == nil
	}, time.Minute, time.Millisecond)
	interrupt()
	t.Log("the first command gave", command.Wait())
	require.NoError(t, f.SetQuota(ctx, project, largeLimit))
	require.EqualValues(t, 1, getQuotaUsage(t, f.Client, project).Bytes)

	f.writeText("reference", "22")
	require.NoError(t, f.Link(ctx, f.getPath("reference"), f.getPath("project/reference")))
	require.NoError(t, f.SetQuota(ctx, project, largeLimit))
	require.EqualValues(t, 3, getQuotaUsage(t, f.Client, project).Bytes)
}

func TestSetQuotaCountsLinksThatAreBeingRenamed(t *testing.T) {
	const directoryCount, jobCount = 100, 16
	f, ctx := newSerialFixture(t), t.Context()
	getPath := func(directory, job, link int) string {
		return f.getPath(fmt.Sprintf("outer/inner/%d/%d.%d", directory, job, link))
	}
	for directory := range directoryCount {
		f.createSymlinks(fmt.Sprint("outer/inner/", directory), 0)
	}
	require.NoError(t, f.SetQuota(ctx, f.getPath("outer"), largeLimit))
	// Links 0 and 1 name one file. Link 2 names a file that also has a link outside the tree.
	for job := range jobCount {
		require.NoError(t, errors.Join(
			f.WriteFile(ctx, getPath(0, job, 0), make([]byte, 1), 0o644),
			f.Link(ctx, getPath(0, job, 0), getPath(0, job, 1)),
			f.WriteFile(ctx, getPath(0, job, 2), make([]byte, 1000), 0o644),
			f.Link(ctx, getPath(0, job, 2), f.getPath(fmt.Sprint("outer/", job)))))
	}
	var isStopped atomic.Bool
	var jobs errgroup.Group
	for job := range jobCount {
		jobs.Go(func() (err error) {
			for directories := make([]int, 3); err == nil && !isStopped.Load(); {
				link, target := rand.N(len(directories)), rand.N(directoryCount)
				err = f.Rename(ctx, getPath(directories[link], job, link), getPath(target, job, link))
				directories[link] = target
			}
			return err
		})
	}
	err := f.startSequentialSetQuota("outer/inner", 0).Wait()
	isStopped.Store(true)
	require.NoError(t, errors.Join(err, jobs.Wait()))
	require.EqualValues(t, jobCount, getQuotaUsage(t, f.Client, f.getPath("outer/inner")).Bytes)
}

func TestRemoveQuotaFindsLinksInTheEnclosingProject(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.createSymlinks("outer/inner", 0)
	outer, inner := f.getPath("outer"), f.getPath("outer/inner")
	require.NoError(t, errors.Join(f.SetQuota(ctx, outer, largeLimit), f.SetQuota(ctx, inner, largeLimit)))
	for name, text := range map[string]string{"outer/kept": "1", "outside": "22"} {
		f.writeText("outer/inner/file", text)
		require.NoError(t, errors.Join(f.Link(ctx, inner+"/file", f.getPath(name)), f.Remove(ctx, inner+"/file")))
	}
	require.NoError(t, f.RemoveQuota(ctx, inner))
	require.EqualValues(t, 1, getQuotaUsage(t, f.Client, outer).Bytes)
}
