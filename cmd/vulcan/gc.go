package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() { registerCommand(groupAdmin, newGCCommand) }

func newGCCommand(options *globalOptions) *cobra.Command {
	var retention time.Duration
	run := &cobra.Command{
		Use:   "run",
		Short: "Reclaim the current garbage now",
		Long: `Run GC cycles until what is garbage now is deleted from every storage node that
is up. Garbage collection also runs by itself, and never stops writers.

Replaced and deleted versions that are younger than the retention are kept, for
'vulcan history' and 'vulcan restore'.`,
		Example: "  vulcan gc run\n  vulcan gc run --retention 0s   # also discard all history",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var override *time.Duration
			if command.Flags().Changed("retention") {
				override = &retention
			}
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				bar := newProgressBar("Collecting", -1)
				result, err := client.CollectGarbage(command.Context(), override,
					func(progress controlclient.Collection) {
						bar.Describe("Waiting for " + progress.WaitingFor)
						_ = bar.Set64(int64(progress.DeletedCopyCount))
					})
				if _ = bar.Finish(); err != nil {
					return err
				}
				return options.printResult(result, func(w io.Writer) {
					fmt.Fprintf(w, "Deleted %d block copies (%s).\n",
						result.DeletedCopyCount, humanize.IBytes(result.DeletedBytes))
				})
			})
		},
	}
	run.Flags().DurationVar(&retention, "retention", 0,
		"keep history for this long (default: the cluster's meta.retention)")
	return newParentCommand("gc", "Control garbage collection", run, newGCResumeCommand(options))
}

func newGCResumeCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "resume",
		Short: "Delete blocks again after 'vulcan node declare-lost'",
		Long: `A declared loss of disks can take the hold of a backup, so GC then deletes no blocks.
Run this once you have decided not to restore such a backup. Each backup that
'vulcan backup list' omits or shows as partial can then lose its blocks.`,
		Example: "  vulcan gc resume",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				request := &controlpb.ResumeGCRequest{}
				if _, err := controlclient.Call(command.Context(), client, controlpb.ResumeGC, request); err != nil {
					return err
				}
				return options.printResult(struct{}{}, func(w io.Writer) { fmt.Fprintln(w, "GC deletes blocks.") })
			})
		},
	}
}
