package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func init() {
	registerCommand(groupAdmin, func(global *globalOptions) *cobra.Command {
		return newParentCommand("quota", "Limit the bytes and files of project directories",
			newQuotaSetCommand(global), newQuotaListCommand(global), newQuotaRemoveCommand(global))
	})
}

func newQuotaSetCommand(global *globalOptions) *cobra.Command {
	var byteLimit config.ByteSize
	var fileLimit int64
	command := &cobra.Command{
		Use:   "set DIRECTORY",
		Short: "Make a directory a project and set its limits",
		Long: `Make a directory a project and set its limits. A limit that is not given stays as
it is. Creates and writes beyond a limit fail with EDQUOT. A rename into or out of
a project fails with EXDEV, upon which mv copies. Jobs may use the tree meanwhile.
Repeat the command if it was interrupted.`,
		Example: "  vulcan quota set /projects/wheat --bytes 20TiB --files 5000000",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
		var update client.QuotaUpdate
		if command.Flags().Changed("bytes") {
			update.Bytes = &byteLimit.Bytes
		}
		if command.Flags().Changed("files") {
			update.Files = &fileLimit
		}
		return cluster.UpdateQuota(ctx, arguments[0], update)
	})
	command.Flags().Var(&byteLimit, "bytes", "limit on the size of the current versions, without holes; 0 is unlimited")
	command.Flags().Int64Var(&fileLimit, "files", 0, "limit on the `count` of files and directories; 0 is unlimited")
	command.MarkFlagsOneRequired("bytes", "files")
	return command
}

func newQuotaRemoveCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "remove DIRECTORY",
		Short:   "Return a project directory to its parent's project",
		Example: "  vulcan quota remove /projects/wheat",
		Args:    cobra.ExactArgs(1),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			return cluster.RemoveQuota(ctx, arguments[0])
		}),
	}
}

type listedQuota struct {
	client.Quota
	rawPath
}

func newQuotaListCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show the usage and limits of projects",
		Long: `Show the usage and limits of all projects. Without a configuration whose key you
can read, show those that you can reach through a local mount.`,
		Example: "  vulcan quota list --json",
		Args:    cobra.NoArgs,
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, _ []string) error {
			quotas, err := cluster.ListQuotas(ctx)
			if err != nil {
				return err
			}
			listed := make([]listedQuota, len(quotas))
			for index, quota := range quotas {
				listed[index] = listedQuota{quota, newRawPath(quota.Path)}
			}
			return global.printResult(listed, func(output io.Writer) { writeQuotas(output, quotas) })
		}),
	}
}

func writeQuotas(output io.Writer, quotas []client.Quota) {
	formatBytes := func(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
	formatLimit := func(limit int64, format func(int64) string) string {
		if limit == 0 {
			return "none"
		}
		return format(limit)
	}
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintln(table, "BYTES\tLIMIT\tFILES\tLIMIT\tHISTORY\tSNAPSHOTS\tDIRECTORY")
	for _, quota := range quotas {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			formatBytes(quota.Usage.Bytes), formatLimit(quota.Limit.Bytes, formatBytes),
			humanize.Comma(quota.Usage.Files), formatLimit(quota.Limit.Files, humanize.Comma),
			formatBytes(quota.HistoryBytes), formatBytes(quota.SnapshotBytes),
			cmp.Or(formatPath(quota.Path), fmt.Sprintf("(inode %d)", quota.Inode)))
	}
}
