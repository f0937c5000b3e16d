package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

type mirrorRestoreReport struct {
	client.CopyResult
	Snapshot string           `json:"snapshot"`
	Failures []restoreFailure `json:"failures,omitzero"`
}

func newMirrorRestoreCommand(global *globalOptions) *cobra.Command {
	var options target.Options
	var selector mirror.Selector
	var skipsDamaged bool
	command := &cobra.Command{
		Use:   "restore TARGET DESTINATION --key-file FILE",
		Short: "Copy a snapshot from a target into a cluster",
		Long: `Copy the newest snapshot at TARGET to DESTINATION, and verify every hash.
DESTINATION must not exist, or must be / in an empty cluster. It appears only when
it is complete. Run it as root to restore the owners.`,
		Example: "  vulcan mirror restore s3://offsite/vulcan /runs --key-file mirror.key",
		Args:    cobra.ExactArgs(2),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			options.Location = arguments[0]
			opened, err := target.Open(ctx, options)
			if err != nil {
				return err
			}
			root, err := mirror.FindNewestRoot(ctx, opened, selector)
			if err == nil && selector.Name == "" {
				err = mirror.CheckNewestRoot(ctx, cluster, opened, opened.Location, root)
			}
			if err != nil {
				return err
			}
			reportProgress, finish := startTransferBar("restoring")
			report := mirrorRestoreReport{Snapshot: root.Snapshot.Name}
			var damaged []mirror.DamagedEntry
			if skipsDamaged {
				report.CopyResult, damaged, err = mirror.RestoreIntactEntries(
					ctx, opened, root, cluster, arguments[1], reportProgress)
			} else {
				report.CopyResult, err = mirror.RestoreRoot(ctx, opened, root, cluster, arguments[1], reportProgress)
			}
			if finish(); err != nil {
				return err
			}
			recordErr := recordRestoredTarget(ctx, cluster, arguments[1], opened.Location, options.KeyFile)
			for _, entry := range damaged {
				report.Failures = append(report.Failures,
					restoreFailure{entry.Path, formatError(entry.Err), newRawPath(entry.Path)})
			}
			err = global.printResult(report, func(output io.Writer) {
				for _, failure := range report.Failures {
					fmt.Fprintf(output, "damaged: %s: %s\n", formatPath(failure.Path), failure.Error)
				}
				fmt.Fprintf(output, "restored %s from snapshot %s of %s, as of %s\n",
					formatTreeSize(report.FileCount, report.DirectoryCount, report.Bytes), root.Snapshot.Name,
					formatPath(string(root.Path)), root.GetTime().Format(time.RFC3339))
			})
			if err = cmp.Or(err, recordErr); err == nil && len(damaged) > 0 {
				err = exitError{
					fmt.Errorf("the tree is partial: %s", english.Plural(len(damaged), "failure", "")), exitOmitted,
				}
			}
			return err
		}),
	}
	command.Flags().BoolVar(&skipsDamaged, "skip-damaged", false,
		"omit and list the files whose blocks the target has lost, and then exit with 3")
	addTargetFlags(command, &options)
	addSelectorFlags(command, &selector)
	return command
}

// recordRestoredTarget only warns without an administrator's credentials, which a restore does not need.
func recordRestoredTarget(ctx context.Context, cluster *client.Client, destination, location, keyFile string) error {
	keyFile, err := filepath.Abs(keyFile)
	if err == nil {
		err = mirror.RecordRestoredTarget(ctx, cluster, destination, location, keyFile)
	}
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s is restored, but 'vulcan erase' searches %s only after a push to it: %w",
		destination, location, err)
	if errors.Is(err, fs.ErrPermission) {
		fmt.Fprintln(os.Stderr, "Warning:", err)
		return nil
	}
	return err
}
