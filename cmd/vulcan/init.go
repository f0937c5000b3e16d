package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
)

// defaultPlannedFileCount gives 16 shards.
const defaultPlannedFileCount = 50_000_000

func init() { registerCommand(groupAdmin, newInitCommand) }

func newInitCommand(options *globalOptions) *cobra.Command {
	var directory string
	var plannedFileCount uint64
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY HOST:PORT...",
		Short: "Create the certificate authority and configuration of a new cluster",
		Long: `Create the certificate authority, the administrator's configuration, and the
files of the initial metadata nodes at the given addresses (usually 3 or 5).
Every other machine joins with a token.

--planned-files chooses the number of shards. "vulcan shard grow" can raise it later.`,
		Example: "  vulcan init --dir ~/vulcan --planned-files 400_000_000 meta-a:7400 meta-b:7400 meta-c:7400",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, addresses []string) error {
			if err := makePathsAbsolute(&directory); err != nil {
				return err
			}
			shardCount := placement.PlanShardCount(plannedFileCount, len(addresses))
			configs, err := enrollment.InitializeCluster(directory, addresses, shardCount)
			if err != nil {
				return err
			}
			return options.printResult(configs, func(w io.Writer) {
				fmt.Fprintf(w, "The cluster will have %d shards, chosen for %s files (--planned-files).\n",
					shardCount, humanize.Commaf(float64(plannedFileCount)))
				for index, path := range configs.MetaConfigs {
					fmt.Fprintf(w, "Copy %s/* to %s on %s, and run 'systemctl enable --now vulcan-meta' there.\n",
						filepath.Dir(path), defaultConfigDirectory, addresses[index])
				}
				fmt.Fprintf(w, "Administer the cluster with --config %s.\n", configs.AdminConfig)
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` that receives the keys and configuration")
	command.Flags().Uint64Var(&plannedFileCount, "planned-files", defaultPlannedFileCount,
		"largest `number` of files and directories that the cluster is to hold")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}
