package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/tools/fsck"
)

func init() { registerCommand(groupAdmin, newFsckCommand) }

func newFsckCommand(options *globalOptions) *cobra.Command {
	var checkOptions fsck.Options
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check the namespace and the copies of every block",
		Long: `Check directories, link counts, and that every block of every file and of its history
has three good copies. The cluster stays in use. The exit code is 0 if nothing is
damaged, and 10 otherwise; the output then names the damaged paths.`,
		Example: "  vulcan fsck\n  vulcan fsck --quick --json | jq -r '.problems[].path'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				bar := newProgressBar("Checking inodes", -1)
				checkOptions.ReportProgress = func(inodeCount uint64) { _ = bar.Set64(int64(inodeCount)) }
				var report *fsck.Report
				err := client.ReadBetweenSplits(command.Context(), "vulcan fsck", func() (err error) {
					report, err = fsck.Check(command.Context(), client, checkOptions)
					return err
				})
				if _ = bar.Finish(); err != nil {
					return err
				}
				err = options.printResult(newFsckOutput(report), func(w io.Writer) { writeFsckReport(w, report) })
				if err != nil || report.ProblemCount == 0 {
					return err
				}
				return exitError{
					fmt.Errorf("the file system is damaged (problems: %d)", report.ProblemCount), exitUnhealthy,
				}
			})
		},
	}
	command.Flags().BoolVar(&checkOptions.TrustIndex, "quick", false,
		"trust the storage nodes' indexes instead of rereading every copy")
	return command
}

type fsckProblem struct {
	fsck.Problem
	rawPath
}

// fsckOutput is the JSON form of a report.
type fsckOutput struct {
	*fsck.Report
	Problems []fsckProblem `json:"problems"`
}

func newFsckOutput(report *fsck.Report) fsckOutput {
	output := fsckOutput{report, make([]fsckProblem, len(report.Problems))}
	for index, problem := range report.Problems {
		output.Problems[index] = fsckProblem{problem, newRawPath(problem.Path)}
	}
	return output
}

func writeFsckReport(w io.Writer, report *fsck.Report) {
	for _, problem := range report.Problems {
		fmt.Fprintf(w, "%s: %q: %s\n", problem.Kind, problem.Path, escapeText(problem.Description))
	}
	for _, node := range report.UnreachableNodes {
		fmt.Fprintf(w, "unreachable: %s\n", node)
	}
	fmt.Fprintf(w, "Checked %d directories, %d files and %d blocks. Problems: %d.\n",
		report.DirectoryCount, report.FileCount, report.BlockCount, report.ProblemCount)
}
