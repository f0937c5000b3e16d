package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/tools/bench"
)

func init() {
	registerCommand(groupLocal, newBenchCommand)
}

func newBenchCommand(global *globalOptions) *cobra.Command {
	var options bench.Options
	var showCalls bool
	var retention time.Duration
	command := &cobra.Command{
		Use:   "bench WORKLOAD --mounts M1,M2,...",
		Short: "Measure a file system with a verified workload",
		Long: `Measure any POSIX file system. Every byte and listing is verified; a failed job
or a wrong answer gives exit code 1. Each mount is a separate client of one namespace.

Workloads:
  wave        thousands of pipeline jobs that publish into one run directory
  wave-check  read again what "wave --keep" saved with the same --seed
  ops         each call alone (parts: namespace, large-io, small-io)
  hotdir      3,000 jobs publish into one directory (parts: create, rename, directory-rename)
  hotfile     every mount reads one cold reference at the same time
  large-files streams, regions and page faults in files that exceed the cache
  churn       uploads, rewrites and deletions that race garbage collection
  publish     all mounts rename over the same names, race to create and read the results
  peak        open loop at production ratios (parts: metadata, write, read)
  single-caller  tar, du, ls, Python imports, git status and rm, one at a time

With --config, hotfile, large-files, churn and peak also report on Vulcan's storage nodes.
Several machines share a run if each gets the same options, --seed and
--worker-count, and its own --worker-index.`,
		Example: `  vulcan bench wave --mounts "$(vulcan cluster up --dir /var/tmp/vulcan | tail -n 1)"
  vulcan bench ops --mounts /mnt/a,/mnt/b --parts namespace --json
  vulcan bench wave --mounts /mnt/a,/mnt/b --seed 7 --worker-count 6 --worker-index 0`,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: bench.ListWorkloads(),
		RunE: func(command *cobra.Command, arguments []string) error {
			if global.configPath == "" {
				return runBench(command.Context(), global, arguments[0], options, showCalls)
			}
			return global.useControlClient(command.Context(), func(client *controlclient.Client) error {
				options.Storage = &bench.StorageObserver{Control: client}
				if command.Flags().Changed("retention") {
					options.Storage.Retention = &retention
				}
				return runBench(command.Context(), global, arguments[0], options, showCalls)
			})
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Mounts, "mounts", nil, "comma-separated `paths` of this machine's mounts")
	flags.Float64Var(&options.Scale, "scale", 1,
		"factor on job counts, file counts, large file sizes and offered rates")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data (default random)")
	flags.IntVar(&options.JobCount, "jobs", 0, "wave, hotdir, publish: job count, independent of --scale")
	flags.IntVar(&options.JobsPerMount, "jobs-per-mount", 0,
		"wave, ops, publish: concurrent jobs on each mount (default 16, 8, 8)")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 6, "churn, peak: storage node count that sizes the load")
	flags.DurationVar(&options.Duration, "duration", 0, "churn, peak: time under load (default 30s, 10s)")
	flags.DurationVar(&retention, "retention", 0,
		"churn with --config: as in 'gc run', for the whole cluster (default: its meta.retention)")
	flags.StringSliceVar(&options.Parts, "parts", nil, "ops, hotdir, peak: run only these `parts`")
	flags.StringVar(&options.User, "user", "", "run the workload as the user with this `name`; requires root")
	flags.BoolVar(&options.IsSealed, "sealed", false, "wave, single-caller: seal the software and the references first")
	flags.BoolVar(&options.KeepFiles, "keep", false, "keep the run's files")
	flags.BoolVar(&showCalls, "calls", false, "also print the latency of each kind of system call")
	flags.IntVar(&options.WorkerIndex, "worker-index", 0, "this machine's index, from 0")
	flags.IntVar(&options.WorkerCount, "worker-count", 1, "number of machines that share the run")
	flags.StringSliceVar(&options.ManagerAddresses, "manager-addresses", nil,
		"wave: one `HOST:PORT` per machine, to run each job's manager on another machine")
	_ = command.MarkFlagRequired("mounts") // The flag exists.
	command.AddCommand(newBenchMetadataCommand(global))
	return command
}

// runBench runs a workload with a progress bar, and prints its report.
func runBench(
	ctx context.Context, global *globalOptions, workload string, options bench.Options, showCalls bool,
) error {
	bar := newProgressBar("", -1)
	options.Progress = func(progress bench.Progress) {
		if progress.Done == 0 {
			_ = bar.Clear()
			bar = newProgressBar(progress.Stage, int64(cmp.Or(progress.Total, -1)))
		}
		_ = bar.Set(progress.Done)
	}
	report, err := bench.Run(ctx, workload, options)
	if _ = bar.Clear(); err != nil {
		return err
	}
	err = global.printResult(report, func(output io.Writer) {
		report.WriteText(output)
		if showCalls {
			fmt.Fprintln(output)
			report.WriteCalls(output)
		}
	})
	return cmp.Or(err, report.Err())
}
