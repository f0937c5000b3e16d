package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

func init() {
	registerCommand(groupFiles, newCatCommand)
}

func newCatCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "cat PATH...",
		Short:   "Write files to stdout, without a mount",
		Example: "  vulcan cat /runs/42/reads.fastq.gz | zcat | head",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, paths []string) error {
			for _, path := range paths {
				if err := transfer.GetStream(ctx, cluster, path, os.Stdout); err != nil {
					return err
				}
			}
			return nil
		}),
	}
}
