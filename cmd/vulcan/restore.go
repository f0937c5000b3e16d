package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

func init() {
	registerCommand(groupFiles, newRestoreCommand)
}

func newRestoreCommand(global *globalOptions) *cobra.Command {
	var options client.RestoreOptions
	var maxAge time.Duration
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Bring back an overwritten or deleted file or tree",
		Long: `Bring back the latest overwritten or deleted revision of a file, or the deleted
entries of a tree. No data is copied.

A file that is restored over an existing one becomes its new version, and the
version that it replaces stays in the history. Within a tree, names that exist are
left as they are, so an interrupted restore can be repeated.`,
		Example: `  vulcan restore /runs/42/samples.csv
  vulcan restore /runs/42/samples.csv --revision 8195.3 --to /runs/42/samples.old
  vulcan restore /runs/42 --deleted-within 1h`,
		Args: cobra.ExactArgs(1),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			if maxAge != 0 {
				options.Since = time.Now().Add(-maxAge)
			}
			result, err := cluster.Restore(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return global.printCopyResult("restored", result)
		}),
	}
	command.Flags().StringVar(&options.Revision, "revision", "", "the `id` of a revision that \"vulcan history\" lists")
	command.Flags().StringVar(&options.Destination, "to", "", "restore to this `path` instead")
	command.Flags().DurationVar(&maxAge, "deleted-within", 0, "in a tree, restore only the entries deleted within this `duration`")
	return command
}
