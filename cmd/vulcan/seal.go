package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() {
	registerCommand(groupFiles, newSealCommand)
	registerCommand(groupFiles, newUnsealCommand)
}

func newSealCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "seal DIRECTORY",
		Short: "Make a tree immutable, so that mounts cache it",
		Long: `Make a tree immutable at its own path, for root too. Mounts then cache its names
and attributes in the kernel. No file may be open for writing or have a hard link
outside the tree. Only root can seal the files of other users.` + selfServiceHelp,
		Example: "  vulcan seal /software/bwa-0.7.18",
		Args:    cobra.ExactArgs(1),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			result, err := cluster.Seal(ctx, arguments[0])
			if err != nil {
				return err
			}
			return global.printResult(result, func(output io.Writer) {
				fmt.Fprintln(output, "sealed", formatTreeSize(result.FileCount, result.DirectoryCount, result.Bytes))
			})
		}),
	}
}

func newUnsealCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "unseal DIRECTORY",
		Short: "Make a sealed tree mutable, or deletable, again",
		Long: `Make a sealed tree mutable again, with the same owners, times and hard links. Only
root and the user who has sealed it may do that. A process that works inside the
tree must enter it again. This also undoes an interrupted seal.` + selfServiceHelp,
		Example: "  vulcan unseal /software/bwa-0.7.18",
		Args:    cobra.ExactArgs(1),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			if err := cluster.Unseal(ctx, arguments[0]); err != nil {
				return err
			}
			return global.printResult(map[string]string{"path": arguments[0]}, func(output io.Writer) {
				fmt.Fprintf(output, "unsealed %s; processes inside it must enter it again\n", formatPath(arguments[0]))
			})
		}),
	}
}
