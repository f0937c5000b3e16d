package main

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

func init() {
	registerCommand(groupFiles, newDiskUsageCommand)
}

type pathUsage struct {
	Path string `json:"path"`
	client.Usage
	rawPath
}

func newDiskUsageCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "du PATH...",
		Short: "Report the logical and deduplicated size of trees",
		Long: `Report the size of the current versions in each tree. LOGICAL is the sum of the
file sizes, ALLOCATED leaves out holes, and DEDUPLICATED counts each block once.
The cluster stores three copies of each block.` + selfServiceHelp,
		Example: "  vulcan du /runs /references",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, paths []string) error {
			var usages []pathUsage
			for _, path := range paths {
				usage, err := cluster.DiskUsage(ctx, path)
				if err != nil {
					return err
				}
				usages = append(usages, pathUsage{path, usage, newRawPath(path)})
			}
			return global.printResult(usages, func(output io.Writer) { writeUsages(output, usages) })
		}),
	}
}

func writeUsages(output io.Writer, usages []pathUsage) {
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintln(table, "LOGICAL\tALLOCATED\tDEDUPLICATED\tFILES\tDIRECTORIES\tPATH")
	for _, usage := range usages {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\n",
			humanize.IBytes(uint64(usage.LogicalBytes)), humanize.IBytes(uint64(usage.AllocatedBytes)),
			humanize.IBytes(uint64(usage.DeduplicatedBytes)),
			usage.FileCount, usage.DirectoryCount, formatPath(usage.Path))
	}
}
