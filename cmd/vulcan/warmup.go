package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/tools/warmup"
)

func init() {
	registerCommand(groupFiles, newWarmupCommand)
}

func newWarmupCommand(global *globalOptions) *cobra.Command {
	var parallelism uint8
	command := &cobra.Command{
		Use:   "warmup PATH...",
		Short: "Load files of a mount into this machine's caches",
		Long: `Read the files at or under each PATH, which is a local path inside a mount, so
that later jobs on this machine do not fetch them. They stay in the kernel's page
cache while memory allows, and in the mount's disk cache if the configuration
sets client.disk_cache_directory.`,
		Example: "  vulcan warmup /mnt/vulcan/references/GRCh38",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			bar := newProgressBar("reading", -1, progressbar.OptionShowBytes(true))
			result, err := warmup.ReadTrees(command.Context(), paths, max(int(parallelism), 1),
				func(count int) { _ = bar.Add(count) })
			_ = bar.Finish() // Progress output is best effort.
			if err != nil {
				return err
			}
			return global.printResult(result, func(output io.Writer) {
				fmt.Fprintf(output, "read %s in %d files\n",
					humanize.IBytes(uint64(result.ByteCount)), result.FileCount)
			})
		},
	}
	command.Flags().Uint8Var(&parallelism, "parallelism", 4, "number of concurrent reads")
	return command
}
