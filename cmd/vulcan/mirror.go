package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

func init() {
	registerCommand(groupAdmin, func(global *globalOptions) *cobra.Command {
		return newParentCommand("mirror", "Keep encrypted copies of snapshots at another site",
			newMirrorPushCommand(global), newMirrorRestoreCommand(global), newMirrorVerifyCommand(global),
			newMirrorListCommand(global), newMirrorDeleteCommand(global), newMirrorUnlockCommand(global),
			newMirrorStatusCommand(global), newMirrorForgetCommand(global))
	})
}

// startTransferBar shows a progress bar until finish is called.
func startTransferBar(description string) (report func(mirror.Totals), finish func()) {
	bar := newProgressBar(description, -1, progressbar.OptionShowBytes(true))
	return func(totals mirror.Totals) { _ = bar.Set64(totals.Bytes) }, func() { _ = bar.Finish() }
}

func formatBlockTotals(totals mirror.Totals) string {
	return fmt.Sprintf("%s (%s)", english.Plural(int(totals.BlockCount), "block", ""),
		humanize.IBytes(uint64(totals.Bytes)))
}

func addSelectorFlags(command *cobra.Command, selector *mirror.Selector) {
	command.Flags().StringVar(&selector.Name, "snapshot", "", "select the snapshot with this `name` or ID")
	addMirrorPathFlag(command, &selector.Path)
}

func addMirrorPathFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "path", "", "select the snapshots that were pushed from this `directory`")
}

func newMirrorPushCommand(global *globalOptions) *cobra.Command {
	var options target.Options
	var retainedCount uint16
	var isRepair bool
	var adoptedCluster string
	command := &cobra.Command{
		Use:   "push PATH TARGET --key-file FILE",
		Short: "Send a directory's snapshots to an S3 bucket or a directory",
		Long: `Send the snapshots of PATH that TARGET lacks, newest first, and of those only the
new blocks. TARGET is a directory or s3://BUCKET/PREFIX. The first push creates
the key file. After an interruption, run the command again. It needs an
administrator's credentials.`,
		Example: "  vulcan mirror push /runs s3://offsite/vulcan --key-file /etc/vulcan/mirror.key --keep 30",
		Args:    cobra.ExactArgs(2),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			push, err := mirror.NewPush(ctx, cluster, arguments[0])
			if err != nil {
				return err
			}
			options.Location, options.UsedLocations = arguments[1], push.UsedLocations
			options.CanInitialize = adoptedCluster == ""
			opened, err := target.Open(ctx, options)
			if err != nil {
				return err
			}
			if opened.HasCreatedKey {
				fmt.Fprintf(os.Stderr, "Created the key file %s. Keep a copy of it off site: "+
					"without it, the target cannot be read.\n", options.KeyFile)
			}
			if push.KeyFile, err = filepath.Abs(options.KeyFile); err != nil {
				return err
			}
			report, finish := startTransferBar("sending")
			push.Target, push.Location, push.ReportProgress = opened, opened.Location, report
			push.RetainedCount, push.IsRepair, push.AdoptedCluster = int(retainedCount), isRepair, adoptedCluster
			push.ReportWait = func(deadline time.Time) {
				slog.Warn("waiting, because the target may still execute an unanswered request of an earlier deletion",
					"until", deadline.Format(time.RFC3339))
			}
			result, err := mirror.PushSnapshots(ctx, push)
			if finish(); err != nil {
				return err
			}
			return global.printResult(result, func(output io.Writer) {
				fmt.Fprintf(output, "pushed %s in %s\n", english.Plural(len(result.Snapshots), "snapshot", ""),
					formatBlockTotals(result.Totals))
				if adoptedCluster != "" {
					fmt.Fprintf(output, "adopted %s\n", english.Plural(result.AdoptedCount, "snapshot", ""))
				}
				if result.Deleted.SnapshotCount > 0 {
					writeMirrorDeletion(output, result.Deleted)
				}
			})
		}),
	}
	addTargetFlags(command, &options)
	command.Flags().Uint16Var(&retainedCount, "keep", 0,
		"keep only this `count` of the newest snapshots of this cluster's PATH at the target (default all)")
	command.Flags().StringVar(&adoptedCluster, "adopt", "",
		"count the snapshots of PATH that a lost `cluster` has pushed as this cluster's")
	command.Flags().Lookup("adopt").NoOptDefVal = mirror.AnyCluster
	command.Flags().BoolVar(&isRepair, "repair", false, "read the target's blocks, and replace the damaged ones")
	return command
}

// withTarget makes command run on the existing target that its first argument names. It needs no cluster.
func withTarget(
	command *cobra.Command, run func(ctx context.Context, opened *target.Target, arguments []string) error,
) *cobra.Command {
	var options target.Options
	addTargetFlags(command, &options)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.Location = arguments[0]
		opened, err := target.Open(command.Context(), options)
		if err != nil {
			return err
		}
		return run(command.Context(), opened, arguments[1:])
	}
	return command
}

func newMirrorVerifyCommand(global *globalOptions) *cobra.Command {
	var selector mirror.Selector
	command := &cobra.Command{
		Use:   "verify TARGET --key-file FILE",
		Short: "Read and check every block of a target's snapshots",
		Long: `Check that every snapshot at TARGET can be restored. It needs no cluster. The exit
code is 10 if one is damaged or incomplete, and 1 if the target cannot be read.`,
		Example: "  vulcan mirror verify s3://offsite/vulcan --key-file mirror.key",
		Args:    cobra.ExactArgs(1),
	}
	addSelectorFlags(command, &selector)
	return withTarget(command, func(ctx context.Context, opened *target.Target, _ []string) error {
		report, finish := startTransferBar("verifying")
		result, err := mirror.VerifySnapshots(ctx, opened, selector, report)
		if finish(); err != nil {
			return err
		}
		err = global.printResult(result, func(output io.Writer) {
			for _, damaged := range result.Damaged {
				fmt.Fprintf(output, "snapshot %q of %q (%s):\n", damaged.Name, damaged.Path, damaged.ID)
				for _, problem := range damaged.Problems {
					fmt.Fprintf(output, "  %s\n", problem)
				}
			}
			fmt.Fprintf(output, "checked %s in %s; damaged: %d\n", english.Plural(result.SnapshotCount, "snapshot", ""),
				formatBlockTotals(result.Totals), len(result.Damaged))
		})
		if err == nil && result.HasUnreadableObjects {
			err = exitError{errors.New("objects are unreadable, which an outage can cause too; check the target's " +
				"storage first, and run 'vulcan mirror push --repair' if they stay unreadable"), exitUnhealthy}
		} else if err == nil && len(result.Damaged) > 0 {
			err = exitError{errors.New("the target is damaged; run 'vulcan mirror push --repair', and delete " +
				"the damaged snapshots that the cluster no longer has"), exitUnhealthy}
		}
		return err
	})
}
