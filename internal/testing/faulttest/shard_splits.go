package faulttest

import (
	"context"
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	// With few shards, each split moves many of the workload's objects.
	initialShardCount = 2
	splitsPerFault    = 2
)

func configureSplits(node testbed.Node, file *config.File) {
	shortenTimers(node, file)
	file.Meta.ShardCount = initialShardCount
}

// runSplits is runRandomFaults with shard splits: first without a fault, and then during each.
func (s *session) runSplits() error {
	shardCount := initialShardCount
	growDuring := func(disturb func() error) error {
		shardCount += splitsPerFault
		arguments := []string{"shard", "grow", "--count", fmt.Sprint(shardCount)}
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		go s.RunCommand(ctx, arguments...) //nolint:errcheck // A fault may end the command, which is repeated.
		return runSteps(
			func() error { return s.sleepUpTo(2 * time.Second) },
			disturb,
			func() error {
				ctx, cancel := context.WithTimeout(ctx, testbed.RecoveryTimeout)
				defer cancel()
				return s.WaitUntilSucceeds(ctx, arguments...)
			},
		)
	}
	names := selectFaults(s.options.Faults)
	return s.checkWorkloadDuring(func() error {
		if err := growDuring(func() error { return nil }); err != nil {
			return err
		}
		return s.injectFaults(names, func(name string) error {
			return growDuring(func() error { return s.applyFault(name) })
		})
	}, areAllTolerated(names))
}
