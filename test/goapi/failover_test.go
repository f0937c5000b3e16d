package goapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const progressTimeout = time.Minute

// onceOnlyWorker repeats operations that fail or corrupt the log if they take
// effect twice, or if a path resolves through a stale lease.
type onceOnlyWorker struct {
	*client.Client
	directory  string
	roundCount atomic.Int64
	longest    time.Duration
}

func (w *onceOnlyWorker) runRound(ctx context.Context) error {
	work, published := w.directory+"/work", fmt.Sprint(w.directory, "-published")
	for _, operation := range []func() error{
		func() error { return w.Mkdir(ctx, work, 0o755) },
		func() error { return w.Symlink(ctx, "target", work+"/link") },
		func() error { return w.Rename(ctx, work, published) },
		func() error { return w.Unlink(ctx, published+"/link") },
		func() error { return w.Remove(ctx, published) },
		func() error {
			if _, err := w.Stat(ctx, published); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(fmt.Errorf("%s exists after its removal", published), err)
			}
			return nil
		},
		func() error {
			log, err := w.OpenFile(ctx, w.directory+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return err
			}
			return errors.Join(getError(log.Write([]byte{'.'})), log.Close())
		},
	} {
		start := time.Now()
		if err := operation(); err != nil {
			return err
		}
		w.longest = max(w.longest, time.Since(start))
	}
	w.roundCount.Add(1)
	return nil
}

func TestN1MutationsTakeEffectOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	group, ctx := errgroup.WithContext(t.Context())
	workers := make([]*onceOnlyWorker, 6)
	for index := range workers {
		worker := &onceOnlyWorker{Client: cluster.Connect(t), directory: fmt.Sprint("/worker", index)}
		workers[index] = worker
		require.NoError(t, worker.Mkdir(ctx, worker.directory, 0o755))
		group.Go(func() (err error) {
			for !isStopped.Load() && err == nil {
				err = worker.runRound(ctx)
			}
			return err
		})
	}
	waitForProgress := func() {
		for _, worker := range workers {
			target := worker.roundCount.Load() + 3
			require.Eventually(t, func() bool {
				return worker.roundCount.Load() >= target || ctx.Err() != nil
			}, progressTimeout, time.Millisecond)
		}
	}
	nodes := cluster.ListNodes(localcluster.RoleMeta)
	waitForProgress()
	require.NoError(t, cluster.SignalNode(nodes[0], syscall.SIGSTOP))
	waitForProgress()
	require.NoError(t, cluster.SignalNode(nodes[0], syscall.SIGCONT))
	waitForProgress()
	require.NoError(t, cluster.KillNodes(nodes[1:2]))
	waitForProgress()

	isStopped.Store(true)
	require.NoError(t, group.Wait())
	for _, worker := range workers {
		info, err := worker.Stat(t.Context(), worker.directory+"/log")
		require.NoError(t, err)
		require.Equal(t, worker.roundCount.Load(), info.Size())
		t.Logf("%s: longest call %s", worker.directory, worker.longest)
	}
}

func TestN5MinorityServesNoLeasedPathAfterExpiry(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	connected, err := client.Connect(t.Context(), client.Options{
		ConfigFile: cluster.GetAdminConfigPath(), Timeout: 5 * time.Second,
	})
	require.NoError(t, err)
	defer connected.Close()
	root := connected.WithUser(client.User{})
	require.NoError(t, root.MkdirAll(t.Context(), "/a/b", 0o755))
	// Opening a directory makes no call while its path is leased.
	openDirectory := func() error { return getError(root.Open(t.Context(), "/a/b")) }
	for range 50 {
		require.NoError(t, openDirectory())
	}
	require.NoError(t, cluster.KillNodes(cluster.ListNodes(localcluster.RoleMeta)[1:]))
	time.Sleep(lease.DefaultDuration)
	require.ErrorIs(t, openDirectory(), client.ErrUnavailable)
}
