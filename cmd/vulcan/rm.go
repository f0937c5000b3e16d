package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() {
	registerCommand(groupFiles, newRemoveCommand)
}

func newRemoveCommand(global *globalOptions) *cobra.Command {
	var isRecursive, isDryRun bool
	removePath := func(ctx context.Context, cluster fileService, path string) error {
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
		Short: "Remove files and directories, in parallel",
		Long: "Remove files and directories, in parallel. Until the retention period ends,\n" +
			"\"vulcan restore\" brings them back." + selfServiceHelp,
		Example: "  vulcan rm --recursive --dry-run /scratch/run42\n  vulcan rm --recursive /scratch/run42",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, paths []string) error {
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
