package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/tools/bench"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	demoScale    = 0.125
	demoJobCount = 400
)

var demoSpec = localcluster.Spec{
	Meta:    localcluster.Tier{Count: 3},
	Storage: localcluster.Tier{Count: 6},
	Mount:   localcluster.Tier{Count: 4},
}

func init() { registerCommand(groupLocal, newDemoCommand) }

func newDemoCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a small pipeline wave on a temporary cluster",
		Long: "Start a cluster under $TMPDIR, run verified pipeline jobs through its mounts,\n" +
			"print the result and delete the cluster. It needs FUSE and 4 GB of disk.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := lifecycle.CheckSupport(); err != nil {
				return err
			}
			if !options.json {
				fmt.Fprintf(os.Stderr,
					"Starting %d metadata nodes, %d storage nodes and %d mounts for a wave of %d jobs.\n",
					demoSpec.Meta.Count, demoSpec.Storage.Count, demoSpec.Mount.Count, demoJobCount)
			}
			return localcluster.RunTemporary(command.Context(), os.TempDir(), demoSpec,
				func(cluster *localcluster.Cluster) error {
					wave := bench.Options{
						Mounts: cluster.ListMountPaths(cluster.Nodes), Scale: demoScale, JobCount: demoJobCount,
					}
					return runBench(command.Context(), options, "wave", wave, false)
				})
		},
	}
}
