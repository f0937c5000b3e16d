package goapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
)

func getQuotaUsage(t *testing.T, cluster *client.Client, path string) client.QuotaAmount {
	quotas, err := cluster.ListQuotas(t.Context())
	require.NoError(t, err)
	index := slices.IndexFunc(quotas, func(quota client.Quota) bool { return quota.Path == path })
	require.GreaterOrEqual(t, index, 0)
	return quotas[index].Usage
}

func TestSetQuotaDuringRenamesCountsExactlyTheTree(t *testing.T) {
	const directoryCount, jobCount, entriesPerJob = 64, 4, 20
	f := newFixture(t)
	getName := func(directory, job, entry int) string { return fmt.Sprintf("project/%d/%d.%d", directory, job, entry) }
	for directory := range directoryCount {
		f.writeText(fmt.Sprintf("project/%d/fixed", directory), "")
	}
	var isStopped atomic.Bool
	var jobs errgroup.Group
	for job := range jobCount {
		for entry := range entriesPerJob { // Every other entry is a directory with a file.
			f.writeText(getName(0, job, entry)+[]string{"", "/file"}[entry%2], "x")
		}
		jobs.Go(func() (err error) {
			for directories := make([]int, entriesPerJob); err == nil && !isStopped.Load(); {
				entry, target := rand.N(entriesPerJob), rand.N(directoryCount)
				source, destination := getName(directories[entry], job, entry), getName(target, job, entry)
				err, directories[entry] = f.Rename(t.Context(), f.getPath(source), f.getPath(destination)), target
			}
			return err
		})
	}
	project := f.getPath("project")
	expected := client.QuotaAmount{
		Bytes: jobCount * entriesPerJob, Files: 1 + 2*directoryCount + jobCount*entriesPerJob*3/2,
	}
	for range 3 {
		require.NoError(t, f.SetQuota(t.Context(), project, client.QuotaAmount{Bytes: 1 << 30}))
		require.Equal(t, expected, getQuotaUsage(t, f.Client, project))
		require.NoError(t, f.RemoveQuota(t.Context(), project))
		require.ErrorIs(t, f.RemoveQuota(t.Context(), project), client.ErrNoQuota, "no inode is left in the project")
	}
	isStopped.Store(true)
	require.NoError(t, jobs.Wait())
}

func TestSetQuotaMovesOnlyFilesWithAllLinksInTheTree(t *testing.T) {
	f := newFixture(t)
	ctx, limit := t.Context(), client.QuotaAmount{Bytes: 1 << 20}
	f.writeText("outer/shared", "1")
	f.writeText("outer/inner/private", "22")
	require.NoError(t, f.SetQuota(ctx, f.getPath("outer"), limit))
	require.NoError(t, f.Link(ctx, f.getPath("outer/shared"), f.getPath("outer/inner/shared")))
	require.NoError(t, f.Link(ctx, f.getPath("outer/inner/private"), f.getPath("outer/inner/link")))
	require.NoError(t, f.SetQuota(ctx, f.getPath("outer/inner"), limit))
	require.EqualValues(t, 1, getQuotaUsage(t, f.Client, f.getPath("outer")).Bytes)
	require.EqualValues(t, 2, getQuotaUsage(t, f.Client, f.getPath("outer/inner")).Bytes)
}

func TestWriteFileBeyondQuotaKeepsPreviousVersion(t *testing.T) {
	f := newFixture(t)
	ctx, path := t.Context(), f.getPath("project/file")
	f.writeText("project/file", "previous")
	require.NoError(t, f.SetQuota(ctx, f.getPath("project"), client.QuotaAmount{Bytes: 100}))
	require.ErrorIs(t, f.WriteFile(ctx, path, make([]byte, 101), 0o644), syscall.EDQUOT)
	content, err := f.ReadFile(ctx, path)
	require.NoError(t, err)
	require.Equal(t, "previous", string(content))
}

func TestTruncateByPathFreesRestOfLastBlock(t *testing.T) {
	f := newFixture(t)
	ctx, path, text := t.Context(), f.getPath("file"), generateText(1<<20)
	f.writeText("file", text)
	require.NoError(t, f.Truncate(ctx, path, 100))
	layout, err := f.Inspect(ctx, path)
	require.NoError(t, err)
	require.Len(t, layout.Extents, 1)
	require.EqualValues(t, 100, layout.Extents[0].BlockLength)
	content, err := f.ReadFile(ctx, path)
	require.NoError(t, err)
	require.Equal(t, text[:100], string(content))
}
