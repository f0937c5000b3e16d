package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	// wideTreeDirectoryCount is the number of directories in /wide. It causes one progress report of a snapshot.
	wideTreeDirectoryCount = 1100
	// blockedDuration is the time after which a call counts as blocked. A slow machine only exceeds it.
	blockedDuration = 5 * time.Second
)

func TestKnownBugsOfClients(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	files := cluster.Connect(t)
	require.NoError(t, files.Mkdir(t.Context(), "/wide", 0o755))
	runForEachIndex(t, 0, wideTreeDirectoryCount, func(index int) error {
		return files.Mkdir(t.Context(), fmt.Sprint("/wide/", index), 0o755)
	})
	runCase := func(name string, check func(fixture)) {
		t.Run(name, func(t *testing.T) { check(fixture{cluster, t}) })
	}
	runCase("UsageCountsAMovingDirectoryOnce", checkUsageCountsAMovingDirectoryOnce)
	runCase("SpaceIsReclaimedBesideASnapshot", checkSpaceIsReclaimedBesideASnapshot)
	runCase("LastTransferObeysTheCapOnBytes", checkLastTransferObeysTheCapOnBytes)
	runCase("SnapshotObeysTheCapOnCalls", checkSnapshotObeysTheCapOnCalls)
	runCase("SealDoesNotWaitForAKilledMount", checkSealDoesNotWaitForAKilledMount) // It ends the mount.
}

// Each round moves a directory before a later call of the walk, to a parent that the walk visits earlier.
func checkUsageCountsAMovingDirectoryOnce(f fixture) {
	const inodeCount = 5
	ctx, files := f.t.Context(), f.Connect(f.t)
	require.NoError(f.t, errors.Join(
		files.MkdirAll(ctx, "/usage/first", 0o755), files.MkdirAll(ctx, "/usage/second/moved/child", 0o755)))
	scanner, err := client.Connect(ctx, client.Options{ConfigFile: f.GetAdminConfigPath(), Parallelism: 1})
	require.NoError(f.t, err)
	defer scanner.Close()
	isMiscounted := false
	for moveIndex := int64(1); !isMiscounted; moveIndex++ {
		var callCount atomic.Int64
		summary, err := scanner.SummarizeUsage(hookedContext{ctx, func() {
			if callCount.Add(1) == moveIndex {
				assert.NoError(f.t, files.Rename(ctx, "/usage/second/moved", "/usage/first/moved"))
			}
		}}, "/usage")
		require.NoError(f.t, err)
		if callCount.Load() < moveIndex {
			require.EqualValues(f.t, inodeCount, summary.Files)
			break
		}
		isMiscounted = summary.Files != inodeCount
		require.NoError(f.t, files.Rename(ctx, "/usage/first/moved", "/usage/second/moved"))
	}
	knownbug.ExpectFailure(f.t, "usage-of-moving-directory", isMiscounted, "the walk misses a directory")
}

func checkSpaceIsReclaimedBesideASnapshot(f fixture) {
	ctx, files := f.t.Context(), f.Connect(f.t)
	collected := make(chan testcluster.Result, 1)
	isBlocked := false
	// The callback suspends the creation, which needs no block of the file that is written meanwhile.
	collectGarbage := sync.OnceFunc(func() {
		assert.NoError(f.t, errors.Join(
			files.WriteFile(ctx, "/scratch", generateContents("/scratch"), 0o644), files.Remove(ctx, "/scratch")))
		go func() { collected <- f.RunCommand("gc", "run", "--json", "--retention", "0s") }()
		time.Sleep(blockedDuration)
		isBlocked = len(collected) == 0
	})
	_, err := f.Connect(f.t).CreateSnapshot(ctx, "/wide", "slow",
		client.SnapshotOptions{ReportProgress: func(uint64) { collectGarbage() }})
	require.NoError(f.t, err)
	result := <-collected
	require.Zero(f.t, result.ExitCode, result.Stderr)
	knownbug.ExpectFailure(f.t, "history-1", isBlocked, "garbage collection waits for the creation of a snapshot")
}

// setOwnLimit limits the test's user until the end of the case.
func (f fixture) setOwnLimit(flags ...string) {
	uid := fmt.Sprint(os.Geteuid())
	f.RequireCommand(append([]string{"limit", "set", "--user", uid}, flags...)...)
	f.t.Cleanup(func() { f.RequireCommand("limit", "remove", "--user", uid) })
}

// waitUntilDelayed repeats call until a cap delays it.
func (f fixture) waitUntilDelayed(call func() error) {
	f.waitUntil("the cap delays a call", func() bool {
		startTime := time.Now()
		require.NoError(f.t, errors.Join(call(), call()))
		return time.Since(startTime) > time.Second/2
	})
}

func checkLastTransferObeysTheCapOnBytes(f fixture) {
	const programCount, fileBytes, bytesPerSecond = 8, 1 << 20, 64 << 10
	f.setOwnLimit("--bytes", fmt.Sprint(bytesPerSecond))
	ctx, running := f.t.Context(), f.Connect(f.t)
	f.waitUntilDelayed(func() error { return running.WriteFile(ctx, "/capped", make([]byte, bytesPerSecond), 0o644) })
	startTime := time.Now()
	for range programCount {
		files, err := client.Connect(ctx, client.Options{ConfigFile: f.GetAdminConfigPath()})
		require.NoError(f.t, err)
		require.NoError(f.t, files.WriteFile(ctx, "/capped", make([]byte, fileBytes), 0o644))
		require.NoError(f.t, files.Close())
	}
	const cappedDuration = programCount * fileBytes / bytesPerSecond * time.Second
	knownbug.ExpectFailure(f.t, "history-4", time.Since(startTime) < cappedDuration/2,
		"successive programs write at over twice the cap")
}

func checkSnapshotObeysTheCapOnCalls(f fixture) {
	f.setOwnLimit("--calls", "1")
	ctx, files := f.t.Context(), f.Connect(f.t)
	f.waitUntilDelayed(func() error { return files.Chmod(ctx, "/wide", 0o755) })
	startTime := time.Now()
	_, err := files.CreateSnapshot(ctx, "/wide", "capped", client.SnapshotOptions{})
	require.NoError(f.t, err)
	const cappedDuration = wideTreeDirectoryCount * time.Second // Each directory needs a listing.
	knownbug.ExpectFailure(f.t, "tenants-13", time.Since(startTime) < cappedDuration/2,
		"the creation of a snapshot calls the shards at over twice the cap")
}

func checkSealDoesNotWaitForAKilledMount(f fixture) {
	files := f.Connect(f.t)
	writeFiles(f.t, files, "/sealed", 1)
	f.RequireCommand("seal", "/sealed")
	f.RequireCommand("unseal", "/sealed")
	require.NoError(f.t, f.KillNodes(f.ListNodes(localcluster.RoleMount)))
	ctx, cancel := context.WithTimeout(f.t.Context(), blockedDuration)
	defer cancel()
	_, err := files.Seal(ctx, "/sealed")
	if err != nil {
		require.Error(f.t, ctx.Err(), "the seal has failed before the deadline: %v", err)
	}
	knownbug.ExpectFailure(f.t, "seal-after-kill", err != nil, "a seal waits for the session of a killed mount")
}
