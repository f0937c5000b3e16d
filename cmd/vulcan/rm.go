package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

func init() {
	registerCommand(groupFiles, newRemoveCommand)
}

func newRemoveCommand(global *globalOptions) *cobra.Command {
	var isRecursive, isDryRun bool
	removePath := func(ctx context.Context, cluster *client.Client, path string) error {
		if isDryRun {
			usage, err := cluster.DiskUsage(ctx, path)
			if err != nil {
				return err
			}
			return global.printResult(pathUsage{path, usage, newRawPath(path)}, func(output io.Writer) {
				fmt.Fprintf(output, "%s has %s\n",
					formatPath(path), formatTreeSize(usage.FileCount, usage.DirectoryCount, usage.LogicalBytes))
			})
		}
		if !isRecursive {
			return cluster.Remove(ctx, path)
		}
		if _, err := cluster.Lstat(ctx, path); err != nil {
			return err
		}
		return cluster.RemoveAll(ctx, path)
	}
	command := &cobra.Command{
		Use:   "rm PATH...",
		Short: "Remove files and directories, without a mount",
		Long: "Remove files and directories, without a mount. Until the retention period ends,\n" +
			"\"vulcan restore\" brings them back.",
		Example: "  vulcan rm --recursive --dry-run /scratch/run42\n  vulcan rm --recursive /scratch/run42",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, paths []string) error {
			for _, path := range paths {
				if err := removePath(ctx, cluster, path); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false,
		"remove directories with their contents, in parallel")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "report what each path contains, and remove nothing")
	return command
}
