package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/snapshotfs"
)

func init() {
	registerCommand(groupFiles, func(global *globalOptions) *cobra.Command {
		return newParentCommand("snapshot", "Keep, compare and restore trees as they were at one instant",
			newSnapshotCreateCommand(global), newSnapshotListCommand(global), newSnapshotDeleteCommand(global),
			newSnapshotDiffCommand(global), newSnapshotRestoreCommand(global), newSnapshotMountCommand(global),
			newSnapshotScheduleCommand(global), newSnapshotRunCommand(global), newSnapshotSeriesCommand(global))
	})
}

const sharedSnapshotUsage = "admit every user who can search the directory, and not only its owner"

func newSnapshotCreateCommand(global *globalOptions) *cobra.Command {
	var options client.SnapshotOptions
	command := &cobra.Command{
		Use:   "create PATH NAME",
		Short: "Capture a tree at one instant",
		Long: `Capture the saved state of the directory PATH at one instant. Writers continue,
and no data is copied. You must own PATH.` + selfServiceHelp,
		Example: "  vulcan snapshot create /runs/42 before-realign",
		Args:    cobra.ExactArgs(2),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			bar := newProgressBar("capturing", -1, progressbar.OptionSetRenderBlankState(true))
			options.ReportProgress = func(inodeCount uint64) { _ = bar.Set64(int64(inodeCount)) }
			created, err := cluster.CreateSnapshot(ctx, arguments[0], arguments[1], options)
			if _ = bar.Finish(); err != nil {
				return err
			}
			return global.printResult(created, func(output io.Writer) {
				fmt.Fprintf(output, "captured %s as of %s\n",
					formatTreeSize(created.FileCount, created.DirectoryCount, created.Bytes),
					created.Time.Format(time.RFC3339Nano))
			})
		}),
	}
	command.Flags().BoolVar(&options.IsShared, "shared", false, sharedSnapshotUsage)
	return command
}

func newSnapshotListCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list PATH",
		Short:   "List the snapshots of a directory",
		Long:    "List the snapshots of PATH that you may enter, oldest first." + selfServiceHelp,
		Example: "  vulcan snapshot list /runs/42",
		Args:    cobra.ExactArgs(1),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			snapshots, err := cluster.ListSnapshots(ctx, arguments[0])
			if err != nil {
				return err
			}
			return global.printResult(snapshots, func(output io.Writer) {
				table := newTableWriter(output)
				defer table.Flush()
				fmt.Fprintln(table, "SERIES\tNAME\tTIME\tFILES\tBYTES\tSHARED")
				for _, listed := range snapshots {
					fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%t\n", listed.Series, listed.Name,
						listed.Time.Format(time.RFC3339), humanize.Comma(listed.FileCount),
						humanize.IBytes(uint64(listed.Bytes)), listed.IsShared)
				}
			})
		}),
	}
}

func newSnapshotDeleteCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "delete PATH NAME",
		Short:   "Delete a snapshot and release its blocks",
		Long:    "Delete a snapshot of a directory that you own." + selfServiceHelp,
		Example: "  vulcan snapshot delete /runs/42 before-realign",
		Args:    cobra.ExactArgs(2),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			if err := cluster.DeleteSnapshot(ctx, arguments[0], arguments[1]); err != nil {
				return err
			}
			return global.printResult(map[string]string{"deleted": arguments[1]}, func(io.Writer) {})
		}),
	}
}

func newSnapshotDiffCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "diff PATH OLD NEW",
		Short:   "List the paths that differ between two snapshots",
		Long:    "List the added, removed and modified paths. --json prints one object per line." + selfServiceHelp,
		Example: "  vulcan snapshot diff /runs/42 monday tuesday",
		Args:    cobra.ExactArgs(3),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			output := bufio.NewWriter(os.Stdout)
			printChange := func(change client.SnapshotChange) error {
				if global.json {
					return json.NewEncoder(output).Encode(struct {
						client.SnapshotChange
						rawPath
					}{change, newRawPath(change.Path)})
				}
				_, err := fmt.Fprintf(output, "%-8s  %s\n", change.Kind, formatPath(change.Path))
				return err
			}
			err := cluster.DiffSnapshots(ctx, arguments[0], arguments[1], arguments[2], printChange)
			return cmp.Or(err, output.Flush())
		}),
	}
}

func newSnapshotRestoreCommand(global *globalOptions) *cobra.Command {
	var destination string
	command := &cobra.Command{
		Use:   "restore PATH NAME --to DESTINATION",
		Short: "Copy a snapshot into the live tree",
		Long: `Copy a snapshot to DESTINATION, which must not exist, and appears only when it is
complete. The copy shares the snapshot's blocks.` + selfServiceHelp,
		Example: "  vulcan snapshot restore /runs/42 monday --to /runs/42.monday",
		Args:    cobra.ExactArgs(2),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			bar := newProgressBar("restoring", -1, progressbar.OptionSetRenderBlankState(true))
			if session, hasSession := cluster.(*client.Client); hasSession {
				cluster = session.WithCopyProgress(func(client.CopyResult) { _ = bar.Add(1) })
			}
			result, err := cluster.RestoreSnapshot(ctx, arguments[0], arguments[1], destination)
			if _ = bar.Finish(); err != nil {
				return err
			}
			return global.printCopyResult("restored", result)
		}),
	}
	command.Flags().StringVar(&destination, "to", "", "the `path` of the copy")
	_ = command.MarkFlagRequired("to")
	return command
}

func newSnapshotMountCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "mount DIRECTORY",
		Short: "Mount all snapshots read-only, in the foreground",
		Long: `Show each snapshot as DIRECTORY/SERIES/NAME until the command is stopped. SERIES is
the inode number of the snapshot's directory. It needs root, and credentials
without a scope.`,
		Example: "  vulcan snapshot mount /mnt/snapshots --config /etc/vulcan/mount.toml",
		Args:    cobra.ExactArgs(1),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			return snapshotfs.ServeMount(ctx, clientcore.Get(cluster), arguments[0])
		}),
	}
}
