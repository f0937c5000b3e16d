package main

import (
	"context"

	"github.com/spf13/cobra"
)

func init() {
	registerCommand(groupFiles, newCloneCommand)
}

func newCloneCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "clone SOURCE DESTINATION",
		Short: "Copy a file or tree without copying its data",
		Long: `Copy a file or tree to DESTINATION, which must not exist. The copy shares its
blocks with the source and changes independently. Each file is one whole version,
but a tree that is being changed is not copied as a snapshot.` + selfServiceHelp,
		Example: "  vulcan clone /runs/42 /experiments/42-realign",
		Args:    cobra.ExactArgs(2),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			result, err := cluster.Clone(ctx, arguments[0], arguments[1])
			if err != nil {
				return err
			}
			return global.printCopyResult("cloned", result)
		}),
	}
}
