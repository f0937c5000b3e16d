package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os/user"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/usage"
)

func init() {
	registerCommand(groupFiles, newUsageCommand)
}

// usageRow is a subdirectory, an owner, a class of age or a sealed tree.
type usageRow struct {
	Name string `json:"name"`
	usage.Totals
	rawPath
}

type usageResult struct {
	Time time.Time `json:"time"`
	usage.Totals
	Rows []usageRow `json:"rows"`
	// SealedTrees is set only for ages by atime.
	SealedTrees     []usageRow `json:"sealed_trees,omitzero"`
	UnreadableCount int64      `json:"unreadable_count"`
}

func newUsageCommand(global *globalOptions) *cobra.Command {
	var grouping, timeName string
	command := &cobra.Command{
		Use:   "usage DIRECTORY",
		Short: "Report what is large, whose it is, and what has gone unread",
		Long: `Report the files and bytes of a tree by subdirectory, owner or age. A directory
with 10,000 files or more is answered from the last "vulcan usage scan". Write a
directory named scan as ./scan.` + selfServiceHelp,
		Example: "  vulcan usage /projects\n  vulcan usage /projects/wheat --by age --time atime",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(command *cobra.Command, _ []string) error {
			switch {
			case !slices.Contains([]string{"directory", "owner", "age"}, grouping):
				return fmt.Errorf("--by is %q, expected directory, owner or age", grouping)
			case timeName != "mtime" && timeName != "atime":
				return fmt.Errorf("--time is %q, expected mtime or atime", timeName)
			case grouping != "age" && command.Flags().Changed("time"):
				return fmt.Errorf("--time needs --by age, and --by is %q", grouping)
			}
			return nil
		}),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, paths []string) error {
			summary, err := cluster.SummarizeUsage(ctx, paths[0])
			if err != nil {
				return err
			}
			return global.printUsage(summary, grouping, timeName)
		}),
	}
	command.Flags().StringVar(&grouping, "by", "directory", "the `grouping`: directory, owner or age")
	command.Flags().StringVar(&timeName, "time", "mtime", "the `time` that --by age uses: mtime or atime")
	command.AddCommand(newUsageScanCommand(global))
	return command
}

func newUsageScanCommand(global *globalOptions) *cobra.Command {
	var filesPerSecond int
	command := &cobra.Command{
		Use:     "scan",
		Short:   "Walk the file system, and store the sums of its large directories",
		Long:    "Walk the file system as root, and store the sums of its large directories.",
		Example: "  vulcan usage scan --rate 100000",
		Args: cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
			if filesPerSecond < 1 {
				return fmt.Errorf("--rate is %d, expected at least 1", filesPerSecond)
			}
			return nil
		}),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			bar := newProgressBar("scanning", -1)
			// An error of the terminal must not end the scan.
			summary, err := usage.Scan(ctx, clientcore.GetTree(cluster), filesPerSecond, func() { _ = bar.Add(1) })
			if _ = bar.Finish(); err != nil {
				return treeclient.WrapPathError("scan", "/", err)
			}
			return global.printUsage(summary, "directory", "")
		}),
	}
	command.Flags().IntVar(&filesPerSecond, "rate", 50_000, "the highest `count` of files to read in a second")
	return command
}

func (o *globalOptions) printUsage(summary *client.UsageSummary, grouping, timeName string) error {
	result := usageResult{Time: summary.Time, Totals: summary.Totals, UnreadableCount: summary.UnreadableCount}
	switch {
	case grouping == "directory":
		result.Rows = listPartRows(summary.Subdirectories, summary.Totals)
	case grouping == "owner":
		result.Rows = listOwnerRows(summary.Owners)
	case timeName == "mtime":
		result.Rows = listAgeRows(summary.ByModification)
	default:
		result.Rows, result.SealedTrees = listAgeRows(
			summary.ByAccess,
		), listPartRows(
			summary.SealedTrees,
			summary.Sealed,
		)
	}
	return o.printResult(result, func(output io.Writer) {
		writeUsageRows(output, map[string]string{"directory": "DIRECTORY", "owner": "OWNER", "age": "AGE"}[grouping],
			append(result.Rows, usageRow{Name: "(total)", Totals: result.Totals}))
		if len(result.SealedTrees) > 0 {
			fmt.Fprintln(output)
			writeUsageRows(output, "SEALED TREE, WHICH RECORDS NO READS", result.SealedTrees)
		}
		fmt.Fprintf(output, "\ncounted at %s\n", result.Time.Local().Format(time.DateTime))
		if result.UnreadableCount > 0 {
			fmt.Fprintf(
				output,
				"directories that you cannot read, whose contents are missing: %d\n",
				result.UnreadableCount,
			)
		}
	})
}

func writeUsageRows(output io.Writer, heading string, rows []usageRow) {
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintln(table, "BYTES\tFILES\t"+heading)
	for _, row := range rows {
		fmt.Fprintf(
			table,
			"%s\t%s\t%s\n",
			humanize.IBytes(uint64(row.Bytes)),
			humanize.Comma(row.Files),
			formatPath(row.Name),
		)
	}
}

// listPartRows adds a row named "." for what parts lack of total.
func listPartRows(parts []usage.Part, total usage.Totals) []usageRow {
	rows := []usageRow{}
	for _, part := range parts {
		rows = append(rows, usageRow{cmp.Or(string(part.Path), "."), part.Totals, newRawPath(string(part.Path))})
		total.Files, total.Bytes = total.Files-part.Files, total.Bytes-part.Bytes
	}
	if total.Files > 0 {
		rows = append(rows, usageRow{Name: ".", Totals: total})
	}
	return rows
}

func listOwnerRows(owners map[uint32]usage.Totals) (rows []usageRow) {
	for uid, totals := range owners {
		name := strconv.FormatUint(uint64(uid), 10)
		if owner, err := user.LookupId(name); err == nil {
			name = owner.Username
		}
		rows = append(rows, usageRow{Name: name, Totals: totals})
	}
	slices.SortFunc(
		rows,
		func(a, b usageRow) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name)) },
	)
	return rows
}

func listAgeRows(ages usage.AgeTotals) (rows []usageRow) {
	minDays := 0
	for class, maxDays := range usage.AgeLimitDays {
		rows = append(rows, usageRow{Name: fmt.Sprintf("%d to %d days", minDays, maxDays), Totals: ages[class]})
		minDays = maxDays
	}
	return append(rows, usageRow{Name: fmt.Sprintf("over %d days", minDays), Totals: ages[len(ages)-1]})
}
