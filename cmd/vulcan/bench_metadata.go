package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/bench"
)

func newBenchMetadataCommand(global *globalOptions) *cobra.Command {
	var options bench.MetadataOptions
	var sessionCount int
	command := &cobra.Command{
		Use:   "metadata",
		Short: "Measure the metadata service through the Go API, without mounts",
		Example: `  vulcan bench metadata --config /var/tmp/vulcan/admin.toml
  vulcan bench metadata --parts mixed --files 10000000 --keep`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for range sessionCount {
				session, err := client.Connect(command.Context(), client.Options{
					ConfigFile: global.configPath, Parallelism: options.Concurrency,
				})
				if err != nil {
					return err
				}
				defer session.Close()
				options.Sessions = append(options.Sessions, session)
			}
			report, err := bench.RunMetadata(command.Context(), options)
			if err != nil {
				return err
			}
			return global.printResult(report, report.WriteText)
		},
	}
	flags := command.Flags()
	flags.IntVar(&sessionCount, "sessions", 4, "number of clients, each with its own connections")
	flags.IntVar(&options.Concurrency, "concurrency", 1024, "calls in flight over all sessions")
	flags.IntVar(&options.FileCount, "files", 100_000, "files that the part \"mixed\" creates and reads")
	flags.DurationVar(&options.Duration, "duration", 5*time.Second, "length of each part")
	flags.StringSliceVar(&options.Parts, "parts", nil,
		"run only these `parts`: "+strings.Join(bench.MetadataParts, ", "))
	flags.BoolVar(&options.KeepFiles, "keep", false, "keep the run's files")
	return command
}
