package testcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// RunWithSharedCluster is a TestMain that runs a package's tests and examples
// with $VULCAN_CONFIG naming the administrator's configuration of one cluster.
func RunWithSharedCluster(m *testing.M) {
	if err := runWithSharedCluster(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithSharedCluster(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "vulcan-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Create(directory, localcluster.Spec{
		Meta: localcluster.Tier{Count: 3}, Storage: localcluster.Tier{Count: 4},
	})
	if err != nil {
		return err
	}
	if cluster.Executable, err = buildOnce(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down(cluster.Nodes)) }()
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	if err := errors.Join(cluster.Up(ctx, cluster.Nodes),
		os.Setenv(config.EnvironmentVariable, cluster.GetAdminConfigPath())); err != nil {
		return err
	}
	if m.Run() != 0 {
		for _, node := range cluster.Nodes {
			log, _ := os.ReadFile(cluster.GetLogPath(node)) // The tests have failed already.
			fmt.Fprintf(os.Stderr, "end of the log of %s:\n%s\n", node.Name, log[max(len(log)-logTailBytes, 0):])
		}
	}
	return nil
}
