package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/bench"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestRollingRestartFailsNoJob(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	restarts, finishRestarts := context.WithCancel(t.Context())
	defer finishRestarts()
	var load errgroup.Group
	load.Go(func() error {
		for restarts.Err() == nil {
			report, err := bench.Run(t.Context(), "wave", bench.Options{
				Mounts: cluster.Mounts, Scale: 0.01, JobCount: 100, JobsPerMount: 2,
			})
			if err == nil {
				err = report.Err()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	for _, node := range cluster.Nodes {
		if node.Role != localcluster.RoleMount {
			require.NoError(t, cluster.Down([]localcluster.Node{node}))
			cluster.StartStoppedNodes()
			cluster.RequireCommand("status", "--wait", "2m")
		}
	}
	finishRestarts()
	require.NoError(t, load.Wait())
	cluster.RequireCommand("status", "--wait", "2m")
	cluster.RequireCommand("fsck")
}
