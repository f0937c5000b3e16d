package faulttest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	runawayUID         = 64000
	runawayClientCount = 4
	// Each client of the runaway user has these numbers of concurrent callers.
	runawayCreatorCount = 1024
	runawayListerCount  = 16
	runawayWriterCount  = 4
	runawayFileBytes    = 16 << 20
)

// runRunaway runs a wave beside a user who saturates the cluster. No call of either may fail.
func (s *session) runRunaway() error {
	ctx, stopLoad := context.WithCancel(s.ctx)
	defer stopLoad()
	var (
		callers   errgroup.Group
		callCount atomic.Int64
	)
	for index := range runawayClientCount {
		cluster, err := client.Connect(s.ctx, client.Options{
			ConfigFile: s.GetAdminConfigPath(), Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			return err
		}
		defer cluster.Close()
		userCtx := fairqueue.WithUser(s.ctx, fairqueue.NewUser(runawayUID))
		calls, err := listRunawayCalls(userCtx, cluster, fmt.Sprintf("/runaway%d", index))
		if err != nil {
			return err
		}
		for _, call := range calls {
			callers.Go(func() (err error) {
				for ; err == nil && ctx.Err() == nil; callCount.Add(1) {
					err = call()
				}
				return err
			})
		}
	}
	waveErr := newWaveScenario(func(*session, []testbed.Node) error { return nil })(s)
	stopLoad()
	if err := callers.Wait(); err != nil {
		return errors.Join(waveErr, fmt.Errorf("a call of the runaway user failed: %w", err))
	}
	fmt.Fprintf(s.options.Output, "the runaway user finished %d operations\n", callCount.Load())
	return waveErr
}

// listRunawayCalls creates directory, and returns the operation that each caller repeats in it.
func listRunawayCalls(ctx context.Context, cluster *client.Client, directory string) (calls []func() error, _ error) {
	for index := range runawayCreatorCount {
		path := fmt.Sprintf("%s/empty%d", directory, index)
		calls = append(calls, func() error {
			return errors.Join(cluster.WriteFile(ctx, path, nil, 0o644), cluster.Remove(ctx, path))
		})
	}
	for range runawayListerCount {
		calls = append(calls, func() error {
			_, err := cluster.ReadDir(ctx, directory)
			return err
		})
	}
	contents := make([]byte, runawayFileBytes)
	_, _ = rand.Read(contents) // It never fails.
	for index := range runawayWriterCount {
		// Equal contents load the links and the hashing of the storage nodes, but do not fill their disks.
		path := fmt.Sprintf("%s/large%d", directory, index)
		calls = append(calls, func() error { return cluster.WriteFile(ctx, path, contents, 0o644) })
	}
	return calls, cluster.Mkdir(ctx, directory, 0o755)
}
