package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

func init() {
	registerCommand(groupFiles, newHistoryCommand)
}

func newHistoryCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "history PATH",
		Short: "List the overwritten, deleted and renamed revisions of a path",
		Long: `List the retained revisions of a path, oldest first. The path and its ancestors
may have been deleted. A version that a later one only appended to is not listed.` + selfServiceHelp,
		Example: "  vulcan history /runs/42/samples.csv",
		Args:    cobra.ExactArgs(1),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			revisions, err := cluster.History(ctx, arguments[0])
			if err != nil {
				return err
			}
			return global.printResult(revisions, func(output io.Writer) { writeRevisions(output, revisions) })
		}),
	}
}

func writeRevisions(output io.Writer, revisions []client.Revision) {
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintln(table, "REVISION\tMODE\tSIZE\tMODIFIED\tSTATUS")
	for _, revision := range revisions {
		status := string(revision.Status)
		if !revision.EndTime.IsZero() {
			status += " " + revision.EndTime.Format(time.DateTime)
		}
		if revision.IsDiscarded {
			status += " (discarded by a concurrent save)"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n",
			revision.ID, revision.Mode, revision.Size, revision.ModificationTime.Format(time.DateTime), status)
	}
}
