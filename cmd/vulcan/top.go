package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

func init() { registerCommand(groupAdmin, newTopCommand) }

func newTopCommand(options *globalOptions) *cobra.Command {
	var (
		duration time.Duration
		limit    int
	)
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest clients, users, directories and blocks",
		Long: "Count the calls that all nodes serve during an interval. Calls that a client's\n" +
			"cache answers do not count.",
		Example: "  vulcan top --duration 10s\n  watch vulcan top",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			activity, err := cluster.SampleActivity(ctx, duration, limit)
			if err != nil {
				return err
			}
			return options.printResult(activity, func(w io.Writer) { writeActivity(w, activity) })
		}),
	}
	command.Flags().DurationVar(&duration, "duration", 2*time.Second, "length of the interval")
	command.Flags().IntVar(&limit, "limit", 10, "rows per table")
	return command
}

func writeActivity(w io.Writer, activity client.Activity) {
	table := newTableWriter(w)
	writeLoads := func(heading string, loads []client.Load) {
		fmt.Fprintf(table, "CALLS/S\tBYTES/S\tWAITING\t%s\n", heading)
		for _, load := range loads {
			fmt.Fprintf(table, "%.1f\t%s\t%.1f\t%s\n", load.CallsPerSecond,
				humanize.IBytes(uint64(load.BytesPerSecond)), load.WaitingCount, formatPath(load.Name))
		}
		fmt.Fprintln(table)
	}
	writeLoads("CLIENT", activity.Clients)
	writeLoads("USER", activity.Users)
	if len(activity.Limited) > 0 {
		writeLoads("LIMITED", activity.Limited)
	}
	writeLoads("DIRECTORY", activity.Directories)
	writeLoads("BLOCK READ", activity.Blocks)
	table.Flush()
	if len(activity.SilentAddresses) > 0 {
		fmt.Fprintln(w, "No answer from", strings.Join(activity.SilentAddresses, ", "))
	}
}
