package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/workload"
)

func addRecorderFlags(command *cobra.Command, options *workload.Options, outputPath *string) {
	flags := command.Flags()
	flags.StringSliceVar(&options.Mounts, "mounts", nil, "comma-separated `paths` of this machine's mounts")
	flags.StringVar(&options.RunName, "run", faulttest.DefaultRunName,
		"`name` that the recorders of one run share, and no earlier run used")
	flags.StringVar(outputPath, "output", "", "new history `file`")
	_ = command.MarkFlagRequired("mounts") // The flags exist.
	_ = command.MarkFlagRequired("output")
}

func newRecordCommand() *cobra.Command {
	var options workload.Options
	var outputPath, configPath string
	var classes []string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "record --mounts M1,M2,... --output FILE",
		Short: "Run the contended workload on existing mounts and record every call",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			if duration > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, duration)
				defer cancel()
			}
			for _, class := range classes {
				options.Classes = append(options.Classes, history.Class(class))
			}
			if options.Retention > 0 {
				connected, err := client.Connect(command.Context(), client.Options{ConfigFile: configPath})
				if err != nil {
					return err
				}
				defer connected.Close()
				options.Client = connected
			}
			return faulttest.RecordHistory(ctx, options, outputPath)
		},
	}
	addRecorderFlags(command, &options, &outputPath)
	command.Flags().DurationVar(&duration, "duration", 0, "time to record (default until SIGINT or SIGTERM)")
	command.Flags().Uint64Var(&options.ObjectsPerPeriod, "objects", 1,
		"objects of each class in use at a time; the same on all recorders, about a quarter of all their mounts")
	command.Flags().DurationVar(&options.Retention, "retention", 0,
		"restore revisions that are younger than this; the mounts must show the cluster's root")
	command.Flags().StringVar(&configPath, "config", "", "configuration `file` of the client that restores")
	command.Flags().StringSliceVar(&classes, "classes", nil, "classes of objects in the load (default all)")
	return command
}

func newAuditCommand() *cobra.Command {
	var options workload.Options
	var outputPath string
	command := &cobra.Command{
		Use:   "audit --mounts M1,M2,... --output FILE HISTORY...",
		Short: "Record the final state of every object in the histories, after the faults have ended",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return faulttest.AuditHistories(command.Context(), options, paths, outputPath)
		},
	}
	addRecorderFlags(command, &options, &outputPath)
	return command
}

func newCheckCommand() *cobra.Command {
	var clockError time.Duration
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check the merged histories of all recorders and audits of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			_, err := faulttest.CheckHistories(paths, clockError, os.Stdout)
			return err
		},
	}
	command.Flags().DurationVar(&clockError, "clock-error", 0,
		"bound on the difference between the recorders' wall clocks when they started")
	return command
}
