package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

type mirroredSnapshot struct {
	ID        string    `json:"id"`
	Name      string    `json:"name"`
	Time      time.Time `json:"time"`
	FileCount uint64    `json:"file_count"`
	Bytes     uint64    `json:"bytes"`
	ClusterID string    `json:"cluster_id"`
	Path      string    `json:"path"`
	rawPath
}

func newMirrorListCommand(global *globalOptions) *cobra.Command {
	return withTarget(&cobra.Command{
		Use:     "list TARGET --key-file FILE",
		Short:   "List the snapshots at a target, oldest first",
		Example: "  vulcan mirror list s3://offsite/vulcan --key-file mirror.key",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, opened *target.Target, _ []string) error {
		roots, err := mirror.ListRoots(ctx, opened)
		if err != nil {
			return err
		}
		rows := []mirroredSnapshot{}
		for _, root := range roots {
			if err = errors.Join(err, root.Err); root.Err == nil {
				rows = append(rows, mirroredSnapshot{
					root.ID, root.Snapshot.Name, root.GetTime(), root.Snapshot.FileCount, root.Snapshot.AllocatedBytes,
					root.ClusterId, string(root.Path), newRawPath(string(root.Path)),
				})
			}
		}
		return errors.Join(err, global.printResult(rows, func(output io.Writer) {
			table := newTableWriter(output)
			defer table.Flush()
			fmt.Fprintln(table, "NAME\tTIME\tFILES\tBYTES\tID\tCLUSTER\tDIRECTORY")
			for _, row := range rows {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", row.Name, row.Time.Format(time.RFC3339),
					humanize.Comma(int64(row.FileCount)), humanize.IBytes(row.Bytes), row.ID, row.ClusterID,
					formatPath(row.Path))
			}
		}))
	})
}

func writeMirrorDeletion(output io.Writer, result mirror.DeleteResult) {
	fmt.Fprintf(output, "deleted %s and %s\n", english.Plural(result.SnapshotCount, "snapshot", ""),
		english.Plural(result.BlockCount, "block", ""))
}

func newMirrorDeleteCommand(global *globalOptions) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "delete TARGET [NAME...] --key-file FILE",
		Short: "Delete snapshots at a target, and all blocks that no other snapshot needs",
		Long: `Delete the snapshots with these names or IDs at TARGET, and then every block that
no remaining snapshot needs, including those of interrupted pushes. It fails while
a push runs.`,
		Example: "  vulcan mirror delete s3://offsite/vulcan monday --key-file mirror.key",
		Args:    cobra.MinimumNArgs(1),
	}
	addMirrorPathFlag(command, &directory)
	return withTarget(command, func(ctx context.Context, opened *target.Target, names []string) error {
		result, err := mirror.DeleteSnapshots(ctx, opened, directory, names)
		if len(result.Outdated) > 0 {
			if err := global.recordOutdatedSeries(ctx, opened.Location, result.Outdated); err != nil {
				slog.Warn("the newest snapshot of a directory is deleted, and its cluster may report too low a lag "+
					"until the next push", "error", err)
			}
		}
		if err != nil {
			return err
		}
		return global.printResult(result, func(output io.Writer) { writeMirrorDeletion(output, result) })
	})
}

func (o *globalOptions) recordOutdatedSeries(
	ctx context.Context, location string, outdated []mirror.OutdatedSeries,
) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	cluster, err := o.connectClient(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return mirror.RecordOutdatedSeries(ctx, cluster, location, outdated)
}

func newMirrorUnlockCommand(global *globalOptions) *cobra.Command {
	return withTarget(&cobra.Command{
		Use:   "unlock TARGET --key-file FILE",
		Short: "Remove the locks of commands that were killed on another machine",
		Long: `Remove all locks of TARGET. First make sure that no push or delete is running on
any machine: if both run at once, a snapshot can lose blocks.`,
		Example: "  vulcan mirror unlock s3://offsite/vulcan --key-file mirror.key",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, opened *target.Target, _ []string) error {
		count, err := mirror.RemoveLocks(ctx, opened)
		if err != nil {
			return err
		}
		return global.printResult(map[string]int{"removed_lock_count": count}, func(output io.Writer) {
			fmt.Fprintf(output, "removed %s\n", english.Plural(count, "lock", ""))
		})
	})
}

type mirrorStatus struct {
	Series         uint64    `json:"series"`
	Path           string    `json:"path"`
	IsDeleted      bool      `json:"is_deleted"`
	Target         string    `json:"target"`
	PushedTime     time.Time `json:"pushed_time,omitzero"`
	LagSeconds     float64   `json:"lag_seconds"`
	ActiveSnapshot string    `json:"active_snapshot,omitempty"`
	rawPath
}

func listMirrors(ctx context.Context, cluster *client.Client) ([]mirrorStatus, error) {
	core := clientcore.Get(cluster)
	all, err := snapshot.LocateAllSeries(ctx, clientcore.GetTree(cluster))
	rows := []mirrorStatus{}
	for _, series := range all {
		for _, record := range series.Mirrors {
			row := mirrorStatus{
				Series: series.Directory, Path: series.PresentPath, rawPath: newRawPath(series.PresentPath),
				IsDeleted: series.IsDeleted, Target: record.Location, ActiveSnapshot: record.ActiveSnapshot,
				LagSeconds: series.GetMirrorLag(record, core.Clock.Now()).Seconds(),
			}
			if record.PushedTimeNs != 0 {
				row.PushedTime = time.Unix(0, record.PushedTimeNs)
			}
			rows = append(rows, row)
		}
	}
	return rows, err
}

func newMirrorStatusCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "List the targets that the cluster has used, with their lag",
		Example: "  vulcan mirror status",
		Args:    cobra.NoArgs,
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			rows, err := listMirrors(ctx, cluster)
			if err != nil {
				return err
			}
			return global.printResult(rows, func(output io.Writer) {
				table := newTableWriter(output)
				defer table.Flush()
				fmt.Fprintln(table, "DIRECTORY\tTARGET\tCOPY AS OF\tLAG\tUNFINISHED")
				for _, row := range rows {
					pushedTime := "none"
					if !row.PushedTime.IsZero() {
						pushedTime = row.PushedTime.Format(time.RFC3339)
					}
					fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", formatSeriesPath(row.Path, row.IsDeleted), row.Target,
						pushedTime, time.Duration(row.LagSeconds)*time.Second, row.ActiveSnapshot)
				}
			})
		}),
	}
}

func newMirrorForgetCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "forget PATH TARGET",
		Short: "Remove a target from the cluster's records, and end its alert",
		Long: `Remove a row of "vulcan mirror status", which shows both arguments. The target
itself keeps its data. It needs an administrator's credentials.`,
		Example: "  vulcan mirror forget /runs /mnt/offsite/vulcan",
		Args:    cobra.ExactArgs(2),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			rows, err := listMirrors(ctx, cluster)
			store, isFound := snapshot.NewStore(clientcore.Get(cluster)), false
			for _, row := range rows {
				if err == nil && row.Path == path.Join("/", arguments[0]) && row.Target == arguments[1] {
					isFound, err = true, store.RemoveMirror(ctx, row.Series, row.Target)
				}
			}
			if err == nil && !isFound {
				err = fmt.Errorf("'vulcan mirror status' lists no target %q of %q", arguments[1], arguments[0])
			}
			if err != nil {
				return err
			}
			return global.printResult(map[string]string{"forgotten": arguments[1]}, func(io.Writer) {})
		}),
	}
}
