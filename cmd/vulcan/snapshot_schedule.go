package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func newSnapshotScheduleCommand(global *globalOptions) *cobra.Command {
	var schedule client.SnapshotSchedule
	var isRemoval bool
	command := &cobra.Command{
		Use:   "schedule PATH",
		Short: "Set or remove the snapshot schedule of a directory",
		Long: `Store a schedule, which "vulcan snapshot run" applies. Removing it keeps its
snapshots.`,
		Example: "  vulcan snapshot schedule /runs --every 24h --keep 30",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(*cobra.Command, []string) error {
			if isRemoval != (schedule == client.SnapshotSchedule{}) {
				return errors.New("expected either --every and --keep above 0, or --remove")
			}
			return nil
		}),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			if err := cluster.SetSnapshotSchedule(ctx, arguments[0], schedule); err != nil {
				return err
			}
			return global.printResult(schedule, func(io.Writer) {})
		}),
	}
	flags := command.Flags()
	flags.DurationVar(&schedule.Interval, "every", 0, "the `interval` between snapshots")
	flags.IntVar(&schedule.RetainedCount, "keep", 0, "the `count` of scheduled snapshots to retain")
	flags.BoolVar(&schedule.IsShared, "shared", false, sharedSnapshotUsage)
	flags.BoolVar(&isRemoval, "remove", false, "remove the schedule")
	return command
}

func newSnapshotRunCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "run",
		Short:   "Create the scheduled snapshots that are due, and delete the expired ones",
		Example: "  vulcan snapshot run   # from cron or a systemd timer",
		Args:    cobra.NoArgs,
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			result, err := cluster.RunSnapshotSchedules(ctx)
			return cmp.Or(err, global.printResult(result, func(output io.Writer) {
				fmt.Fprintf(output, "snapshots created: %d, deleted: %d\n", result.CreatedCount, result.DeletedCount)
			}))
		}),
	}
}

type listedSeries struct {
	Series        uint64                  `json:"series"`
	Path          string                  `json:"path"`
	IsDeleted     bool                    `json:"is_deleted"`
	SnapshotCount int                     `json:"snapshot_count"`
	PinnedBytes   uint64                  `json:"pinned_bytes"`
	Schedule      client.SnapshotSchedule `json:"schedule,omitzero"`
	rawPath
}

func newSnapshotSeriesCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "series",
		Short:   "List the directories that have snapshots or a schedule",
		Example: "  vulcan snapshot series",
		Args:    cobra.NoArgs,
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			all, err := snapshot.LocateAllSeries(ctx, clientcore.GetTree(cluster))
			if err != nil {
				return err
			}
			rows := make([]listedSeries, len(all))
			for index, series := range all {
				rows[index] = listedSeries{
					Series: series.Directory, Path: series.PresentPath, SnapshotCount: len(series.Snapshots),
					PinnedBytes: series.PinnedBytes, rawPath: newRawPath(series.PresentPath),
					IsDeleted: series.IsDeleted,
					Schedule: client.SnapshotSchedule{
						Interval:      time.Duration(series.Schedule.GetIntervalNs()),
						RetainedCount: int(series.Schedule.GetRetainedCount()), IsShared: series.Schedule.GetIsShared(),
					},
				}
			}
			return global.printResult(rows, func(output io.Writer) { writeSeriesRows(output, rows) })
		}),
	}
}

func writeSeriesRows(output io.Writer, rows []listedSeries) {
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintln(table, "SERIES\tSNAPSHOTS\tPINNED\tSCHEDULE\tDIRECTORY")
	for _, row := range rows {
		schedule := "none"
		if row.Schedule.Interval != 0 {
			schedule = fmt.Sprintf("every %s, keep %d", row.Schedule.Interval, row.Schedule.RetainedCount)
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\n", row.Series, row.SnapshotCount, humanize.IBytes(row.PinnedBytes),
			schedule, formatSeriesPath(row.Path, row.IsDeleted))
	}
}

func formatSeriesPath(path string, isDeleted bool) string {
	if isDeleted {
		return formatPath(path) + " (deleted)"
	}
	return formatPath(path)
}

// snapshotStatusTimeout keeps an unavailable shard from delaying the status.
const snapshotStatusTimeout = time.Second

// summarizeSnapshots returns nil if a shard does not answer.
func summarizeSnapshots(ctx context.Context, control *controlclient.Client) *controlpb.SnapshotSummary {
	ctx, cancel := context.WithTimeout(ctx, snapshotStatusTimeout)
	defer cancel()
	if _, err := control.RefreshMap(ctx); err != nil {
		return nil
	}
	all, err := snapshottree.ListAllSeries(ctx, control)
	if err != nil {
		return nil
	}
	summary := new(controlpb.SnapshotSummary)
	for _, series := range all {
		summary.Count += uint64(len(series.Snapshots))
		summary.PinnedBytes += series.PinnedBytes
	}
	return summary
}

func writeSnapshotSummary(output io.Writer, summary *controlpb.SnapshotSummary) {
	if summary == nil {
		fmt.Fprintln(output, "Snapshots: unknown")
	} else if summary.Count > 0 {
		fmt.Fprintf(output, "Snapshots: %d, which pin %s\n", summary.Count, humanize.IBytes(summary.PinnedBytes))
	}
}
