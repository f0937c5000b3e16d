package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() { registerCommand(groupAdmin, newShardCommand) }

func newShardCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("shard", "Change the number of metadata shards", newShardGrowCommand(options))
}

type growthResult struct {
	ShardCount uint32  `json:"shard_count"`
	Seconds    float64 `json:"seconds"`
}

func newShardGrowCommand(options *globalOptions) *cobra.Command {
	var count uint32
	command := &cobra.Command{
		Use:   "grow --count N",
		Short: "Split metadata shards while the cluster keeps serving",
		Long: `Split one shard at a time until there are N. Shards cannot be merged.
The cluster continues if this command is interrupted; run it again to wait.
To stop after the running split, give the current number of shards.`,
		Example: "  vulcan shard grow --count 32",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				start, bar := time.Now(), newProgressBar("", int64(count))
				finalCount, err := client.GrowShards(command.Context(), count, func(status *controlpb.Status) {
					bar.Describe(describeGrowth(status.Growth))
					_ = bar.Set(int(status.ShardCount))
				})
				if _ = bar.Clear(); err != nil {
					return err
				}
				return options.printResult(growthResult{finalCount, time.Since(start).Seconds()}, func(w io.Writer) {
					fmt.Fprintf(w, "The cluster has %d shards.\n", finalCount)
				})
			})
		},
	}
	command.Flags().Uint32Var(&count, "count", 0, "the `number` of shards to reach")
	_ = command.MarkFlagRequired("count")
	return command
}

func describeGrowth(growth *controlpb.GrowthStatus) string {
	if growth.Target == 0 {
		return escapeText(growth.State)
	}
	return fmt.Sprintf("splitting shard %d, %s copied, %s",
		growth.Source, humanize.IBytes(growth.CopiedBytes), escapeText(growth.State))
}
